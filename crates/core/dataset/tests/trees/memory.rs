//! Chunks and pins in memory, and catalogs on the real engine.

use futures_util::FutureExt;
use selvedge_dataset::{
    Audit, Catalog, Cuts, Datasets, Fabric, Files, Kind, Options, Result, Source, Version,
};
use selvedge_role::{Call, Effect, Env, Input, Machine, Registry, State, Turn, outbox, reject};
use selvedge_types::net::Access;
use selvedge_types::operation::{Done, Failure, Operation, Outcome};
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::token::{Principal, TokenId};
use selvedge_types::{
    Bytes, Duration, Fence, Generation, Hash, OpId, PeerId, PinId, Probe, Rng, RoleId,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

pub type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Default)]
pub struct World {
    pub chunks: BTreeMap<Hash, (Bytes, BTreeSet<PinId>)>,
    pub pins: BTreeSet<PinId>,
    pub roles: BTreeMap<RoleId, State>,
    pub now_ms: u64,
    /// Numbers calls, pins and generations.
    pub serial: u64,
    /// What clients have asked for, and the bytes that they have sent.
    pub requests: u64,
    pub sent: u64,
    /// Writes fail once so many bytes have been sent.
    pub cut_at: Option<u64>,
    /// How many of the requests only asked to keep a chunk.
    pub keeps: u64,
    /// Whether what is absent reads as lost, as it does until the loss is accepted.
    pub lists_losses: bool,
    pub taken_down: BTreeSet<Hash>,
    pub before_commit: Option<Box<dyn FnOnce() + Send>>,
    pub before_put: Option<Box<dyn FnOnce() + Send>>,
    /// How long each audit takes.
    pub audit_ms: u64,
    /// How far the wall clock is ahead of the steady one.
    pub lead_ms: u64,
    pub keeps_owners: bool,
    /// The view that the last restore skipped to.
    pub restored_in: u64,
    /// What audits have asked for.
    pub audited: u64,
    /// The holder meets whatever a test takes from `chunks`, by how many it should have.
    pub mishaps: u64,
    /// Chunks that are found to be bad at the next request for them.
    pub rotten: BTreeSet<Hash>,
    pub is_full: bool,
    /// What each token has paid for each pin.
    pub bills: BTreeMap<(PinId, TokenId), u64>,
    /// The named token that clients have.
    pub token: Option<Principal>,
    payer: Option<Access>,
    held: usize,
    messages: u64,
    /// Each call has a new owner, who begins before the change's basis is read.
    has_given_basis: bool,
    generation: Generation,
    resolved: Vec<(CallId, Generation, selvedge_role::Result<Bytes>)>,
}

#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<World>>);

pub struct Nowhere;

impl selvedge_dataset::Sink for Nowhere {
    fn chunk(&mut self, _: selvedge_dataset::Chunk) -> Result {
        Ok(())
    }
}

pub fn now<T>(work: impl Future<Output = T>) -> T {
    let mut work = Box::pin(work);
    (0..1_000_000).find_map(|_| (&mut work).now_or_never()).expect("nothing here waits")
}

pub fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    Rng::new(seed).fill(&mut noise);
    noise
}

pub fn files(cuts: Cuts, contents: &Contents) -> Files {
    let mut files = Files::cut(cuts);
    contents.iter().for_each(|(path, bytes)| files.file(path, bytes.clone()).unwrap());
    files
}

/// Files of all forms, with names that sort around a slash.
pub fn draw(seed: u64, count: u64) -> Contents {
    let rng = &mut Rng::new(seed);
    let file = |_| {
        let folders =
            Vec::from_iter((0..rng.below(4)).map(|_| rng.pick(&["a/", "a-/", "a0/", "b/"])));
        let path = format!("{}a{}{}", folders.concat(), rng.pick(&[".", "z"]), rng.below(40));
        (path.into(), noise(rng.u64(), rng.pick(&[0, 1, 32, 33, 300, 1537, 9000])))
    };
    (0..count).map(file).collect()
}

impl World {
    fn env<'a>(
        &self,
        role: &'a RoleId,
        probe: &'a Probe,
        client: &'a Option<Principal>,
    ) -> Env<'a> {
        Env {
            role,
            generation: self.generation,
            wall_ms: self.now_ms + self.lead_ms,
            seed: 1,
            state_bytes: 0,
            restored_in: self.restored_in,
            client: client.as_ref(),
            probe,
        }
    }

    fn turn(&mut self, role: &RoleId, input: Input) -> Turn {
        let probe = Probe::default();
        let client = self.token.clone().filter(|_| matches!(input, Input::Call { .. }));
        let (env, state) =
            (self.env(role, &probe, &client), self.roles.entry(role.clone()).or_default());
        let process = Default::default();
        let machine = Machine { steady_ms: self.now_ms, has_memory: true, process };
        let turn = Registry::default().with_role::<Catalog>().turn_on(machine, state, &env, input);
        assert_eq!(turn.warning, None);
        for (key, value) in turn.writes.clone() {
            match value {
                Some(value) => state.insert(key[..].into(), value),
                None => state.remove(&key[..]),
            };
        }
        self.resolved.extend(turn.resolved.clone());
        turn
    }

    fn put(&mut self, pin: PinId, bytes: Bytes) -> Outcome {
        let hash = Hash::of(&bytes);
        self.held += usize::from(!self.chunks.contains_key(&hash));
        self.chunks.entry(hash).or_insert((bytes, BTreeSet::new()));
        self.keep(pin, hash)
    }

    fn keep(&mut self, pin: PinId, hash: Hash) -> Outcome {
        if self.taken_down.contains(&hash) {
            self.chunks.remove(&hash);
            return Err(Failure::Gone(Refusal::TakenDown.to_string()));
        }
        if !self.pins.contains(&pin) {
            self.drop_pin(pin);
            return Err(Failure::Gone("the pin is dropped".into()));
        }
        let pinned =
            self.chunks.get_mut(&hash).map(|(bytes, pins)| (pins.insert(pin), bytes.len()));
        if let (Some((true, bytes)), Some(Access::Named(token))) = (pinned, self.payer) {
            *self.bills.entry((pin, token)).or_default() += bytes as u64;
        }
        Ok(pinned.map_or(Done::Absent, |_| Done::Stored(hash)))
    }

    fn get(&self, hash: Hash) -> Outcome {
        if self.lists_losses && !self.chunks.contains_key(&hash) {
            return Err(Failure::Refused {
                cause: "lost".into(),
                retry_after: Failure::OPERATOR_WAIT,
            });
        }
        Ok(self.chunks.get(&hash).map_or(Done::Absent, |(bytes, _)| Done::Chunk(bytes.clone())))
    }

    pub fn drop_pin(&mut self, pin: PinId) {
        self.pins.remove(&pin);
        let freed = self.chunks.extract_if(.., |_, it| it.1.is_disjoint(&self.pins)).count();
        self.held = self.held.saturating_sub(freed);
    }

    /// Runs an audit to its end. Its requests are no client's.
    fn audit(&mut self, role: &RoleId, scope: &[u8]) -> Bytes {
        let fence = Fence { role: role.clone(), generation: self.generation };
        let (mut audit, counts) =
            (Audit::new(scope, fence, vec![PeerId(0)]).unwrap(), (self.requests, self.keeps));
        let mut asked = Vec::new();
        while audit.advance(|operation| {
            asked.push(operation);
            OpId(asked.len() as u64)
        }) {
            for (op, operation) in (1..).zip(asked.drain(..)) {
                let (payer, operation) = operation.split();
                self.payer = payer;
                audit.on_outcome(OpId(op), self.execute(operation), |_, _| false);
            }
        }
        self.audited += self.requests - counts.0;
        (self.requests, self.keeps) = counts;
        self.now_ms += self.audit_ms;
        audit.result().expect("nothing here fails for a while")
    }

    /// Does a role's first effect, and says whether it had one.
    fn perform(&mut self, role: &RoleId) -> bool {
        let Some((number, effect)) = outbox(&self.roles[role], 0).next() else { return false };
        self.serial += 1;
        let outcome = match effect {
            Effect::Keep(pin, hash) => self.keep(pin, hash),
            Effect::PutPinned(pin, bytes) => self.put(pin, bytes),
            Effect::Get(hash) => self.get(hash),
            Effect::Audit(scope) if let Some(it) = Audit::of_room(&scope, || self.is_full) => {
                Ok(Done::Chunk(it))
            }
            Effect::Audit(scope) => Ok(Done::Chunk(self.audit(role, &scope))),
            Effect::CreatePin(_) => {
                self.pins.insert(PinId(self.serial));
                Ok(Done::Chunk(self.serial.to_le_bytes().to_vec().into()))
            }
            Effect::DropPin(pin) => {
                self.drop_pin(pin);
                Ok(Done::Chunk(Bytes::new()))
            }
            Effect::Message { invocation: to, seq } => {
                let from = Fence { role: role.clone(), generation: self.generation };
                let id = &CallId::Message { from, seq, backlog: 0 };
                let turn =
                    self.turn(&to.role, Input::Call { id, method: &to.method, args: &to.args });
                let (generation, result) = turn.reply.unwrap().unwrap();
                Ok(Done::Reply { generation, result })
            }
            other => panic!("a catalog does not {other:?}"),
        };
        let result = match outcome {
            Ok(Done::Reply { result, .. }) => result,
            Ok(Done::Chunk(bytes)) => Ok(bytes),
            Ok(Done::Stored(hash)) => Ok(hash.0.to_vec().into()),
            Ok(_) => Err(reject(Effect::NO_SUCH_CHUNK)),
            Err(gone) => Err(reject(gone)),
        };
        self.turn(role, Input::Finished { effect: number, result });
        true
    }

    /// Has the mirror of `obs` send a message, and does all that follows at once.
    pub fn as_mirror<T>(&mut self, call: Call<T>) {
        self.messages += 1;
        let (role, to) =
            (RoleId::new("dataset-mirror", "obs").unwrap(), call.into_invocation().unwrap());
        let from = Fence { role, generation: Generation(1) };
        let id = &CallId::Message { from, seq: self.messages, backlog: 0 };
        self.turn(&to.role, Input::Start);
        self.turn(&to.role, Input::Call { id, method: &to.method, args: &to.args });
        while self.perform(&to.role) {}
    }

    /// Takes the first step of a walk that has been asked for.
    pub fn until_new_pin(&mut self, name: &str) {
        let role = &Catalog::of(name).free_now().into_invocation().unwrap().role;
        self.turn(role, Input::Timer);
        assert!(self.perform(role) && self.pins.len() == 2);
    }

    fn change_owners(&mut self) {
        if !self.keeps_owners {
            self.generation = Generation(self.serial);
        }
    }

    /// Lets time pass, and gives each catalog a new owner after every effect and timer.
    pub fn pass(&mut self, seconds: u64) {
        let (start, end) = (self.now_ms, self.now_ms + 1000 * seconds);
        for role in &Vec::from_iter(self.roles.keys().cloned()) {
            self.now_ms = start;
            loop {
                self.serial += 1;
                self.change_owners();
                let due = self.turn(role, Input::Start).next_timer.filter(|&due| due <= end);
                if !self.perform(role) {
                    let Some(due) = due else { break };
                    self.now_ms = due.max(self.now_ms);
                    self.turn(role, Input::Timer);
                }
            }
        }
        self.now_ms = end;
    }

    fn execute(&mut self, operation: Operation) -> Outcome {
        (self.requests, self.serial) = (self.requests + 1, self.serial + 1);
        self.keeps += u64::from(matches!(operation, Operation::Keep { .. }));
        if let Operation::Get(hash) | Operation::GetHeld(hash) | Operation::Keep { hash, .. } =
            &operation
            && self.rotten.remove(hash)
        {
            self.chunks.remove(hash);
        }
        match operation {
            Operation::Get(hash) | Operation::GetHeld(hash) => self.get(hash),
            Operation::Keep { hash, pin, .. } => self.keep(pin, hash),
            Operation::PutPinned { .. } if self.cut_at.is_some_and(|most| self.sent >= most) => {
                Err(Failure::Unknown("the line is cut".into()))
            }
            Operation::PutPinned { bytes, pin, .. } => {
                self.sent += bytes.len() as u64;
                self.put(pin, bytes)
            }
            Operation::Query(to) => {
                self.has_given_basis = to.method == "basis";
                if self.has_given_basis {
                    self.change_owners();
                }
                let (probe, empty) = (Probe::default(), State::new());
                let (env, state) =
                    (self.env(&to.role, &probe, &None), self.roles.get(&to.role).unwrap_or(&empty));
                let registry = Registry::default().with_role::<Catalog>();
                let result =
                    registry.query_at(Some(self.now_ms), state, &env, &to.method, &to.args);
                Ok(Done::Reply { generation: self.generation, result })
            }
            Operation::Call { invocation: to, .. } => {
                let id = &CallId::Session { stamp: self.now_ms + 1, session: 1, seq: self.serial };
                if !std::mem::take(&mut self.has_given_basis) {
                    self.change_owners();
                }
                self.turn(&to.role, Input::Start);
                self.resolved.clear();
                let turn =
                    self.turn(&to.role, Input::Call { id, method: &to.method, args: &to.args });
                while turn.reply.is_none() && self.resolved.is_empty() {
                    assert!(self.perform(&to.role));
                }
                let result =
                    turn.reply.map_or_else(|| self.resolved.remove(0).2, |it| it.unwrap().1);
                Ok(Done::Reply { generation: self.generation, result })
            }
            Operation::Inspect { .. } => {
                self.mishaps += self.held.abs_diff(self.chunks.len()) as u64;
                self.held = self.chunks.len();
                Ok(Done::Report(format!("{:?}", (self.mishaps, self.taken_down.len())).into()))
            }
            other => panic!("datasets do not {other:?}"),
        }
    }
}

impl Fabric for Memory {
    async fn execute(&self, operation: Operation) -> Outcome {
        let is_commit = matches!(&operation, Operation::Call { invocation, .. } if invocation.method == "commit");
        let interlude = self.world().before_commit.take_if(|_| is_commit);
        let is_put = matches!(operation, Operation::PutPinned { .. });
        let interlude = interlude.or_else(|| self.world().before_put.take_if(|_| is_put));
        interlude.into_iter().for_each(|interlude| interlude());
        let mut world = self.world();
        world.payer = world.token.as_ref().map(Principal::access);
        world.execute(operation)
    }

    async fn sleep(&self, _: Duration) {
        std::future::pending().await
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        Some(self.world().taken_down.contains(hash))
    }
}

impl Memory {
    pub fn world(&self) -> MutexGuard<'_, World> {
        self.0.lock().unwrap()
    }

    pub fn datasets(&self) -> Datasets<Memory> {
        Datasets(self.clone())
    }

    pub fn publish(&self, name: &str, contents: &Contents, keep: Option<u64>) -> Result<Version> {
        let options = Options { keep, ..Options::default() };
        now(self.datasets().publish(name, files(Cuts::TINY, contents).allow_empty(true), options))
    }

    pub fn read(&self, address: &str) -> Result<Contents> {
        let (datasets, mut found) = (self.datasets(), Contents::new());
        let mut walk = datasets.walk(now(datasets.open(&address.parse()?))?.0.root);
        while let Some((path, entry)) = now(walk.next())? {
            if let Kind::File(file) = entry.kind {
                let bytes = now(datasets.bytes(&file))?;
                assert_eq!((file.hash(), file.bytes()), (Hash::of(&bytes), bytes.len() as u64));
                found.insert(path, bytes);
            }
        }
        Ok(found)
    }

    pub fn stored(&self) -> BTreeSet<Hash> {
        self.world().chunks.keys().copied().collect()
    }
}

/// The chunks that these trees have.
pub fn chunks_of(trees: &[&Contents]) -> BTreeSet<Hash> {
    let fresh = Memory::default();
    trees.iter().for_each(|tree| _ = fresh.publish("fresh", tree, None).unwrap());
    fresh.stored()
}
