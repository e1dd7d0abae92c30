//! A workload in which a mirror follows an origin that changes, fails and is caught in mid-write. It
//! also stalls, cuts bodies, lies about times, denies files to a look, and leaves one out of its listing.
//!
//! Every version must be a tree that the origin had, and the last one the tree that it has. The role is
//! the real one. Its slices are the real ones too, but the first site's user runs them, since a
//! simulated resource can't wait.

use super::curators::{patiently, read};
use crate::{User, Verdict, Workload};
use futures_util::future::{Either, select};
use futures_util::{Stream, StreamExt, stream};
use selvedge_dataset::{Cuts, Error};
use selvedge_mirror::{Body, Fault, Listed, Meter, Mirror, Origin, Plan, Slice, Source, Validator};
use selvedge_role::Resource;
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, Duration, Generation, Rng};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};

const NAME: &str = "mirrored";

/// Only these are ever deleted. A file that comes and goes between two looks is beyond the promise.
const FIRST: [&str; 6] = ["a", "b.csv", "b/c", "b/d/e", "f/g", "h"];
const LATER: [&str; 5] = ["a/now-a-folder", "b/d", "b/x", "f", "z/y/x"];

/// How long after recovery the mirror must have caught up.
const LIMIT: Duration = Duration::from_secs(600);

/// Each file's content, by a number that no other has had.
type Tree = BTreeMap<Vec<u8>, u64>;

/// An effect, as one owner has sent it.
pub(super) type Ticket = (Generation, u64, u64);

#[derive(Default)]
pub(super) struct State {
    /// All that the origin has had, the present last.
    pub trees: Vec<Tree>,
    pub fails: bool,
    states_sizes: bool,
    /// The name that the present slice's listing lacks.
    hidden: Option<&'static str>,
    /// Where each file was last cut. Nobody could tell two equal cuts from its end.
    cuts: BTreeMap<Vec<u8>, usize>,
    is_served: bool,
    generation: Generation,
    asked: Option<(Ticket, Slice)>,
    answered: Option<(Ticket, Bytes)>,
}

/// The origin, the resource and the workload of one run.
#[derive(Clone, Default)]
pub struct Mirrors(Arc<Mutex<State>>);

pub(super) fn content(number: u64) -> Vec<u8> {
    let mut bytes = vec![0; [9, 400, 400, 3000][number as usize % 4]];
    Rng::new(number ^ 0x6f72_6967).fill(&mut bytes);
    bytes
}

fn contents(tree: &Tree) -> BTreeMap<Vec<u8>, Vec<u8>> {
    tree.iter().map(|(path, &number)| (path.clone(), content(number))).collect()
}

pub(super) fn paths() -> impl Iterator<Item = &'static str> {
    FIRST.into_iter().chain(LATER)
}

pub(super) fn plan() -> Plan {
    Plan {
        source: Source { url: "http://origin.example/".into(), ..Source::default() },
        every_ms: 2000,
        keep: Some(4),
        settings: Default::default(),
        max_shrink_percent: 100,
        allows_drift: false,
        on_miss: None,
    }
}

impl Resource for Mirrors {
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String> {
        let (mut state, generation) = (self.state(), effect.fence.generation);
        let slice: Option<Slice> =
            serde_json::from_slice(&effect.payload).expect("a mirror sends slices");
        let Some(slice) = slice else { return Ok("null".into()) };
        let ticket = (generation, effect.origin, effect.seq);
        state.generation = state.generation.max(generation);
        match &state.answered {
            _ if generation < state.generation => Err("a later owner has been here".into()),
            Some((answered, answer)) if *answered == ticket => Ok(answer.clone()),
            _ if !state.is_served => {
                Ok(serde_json::to_vec(&slice.failed(Fault::new("closed"))).expect("JSON").into())
            }
            _ => {
                state.asked = Some((ticket, slice));
                Err("the slice is under way".into())
            }
        }
    }
}

#[derive(Clone)]
pub(super) struct Simulated(pub Mirrors, pub User);

impl Simulated {
    fn validator(&self, number: u64) -> Validator {
        let bytes = self.0.state().states_sizes.then(|| content(number).len() as u64);
        let modified = self.misbehaves(10).then_some(3);
        let (tag, may_be_cut) = (Some(number.to_string()), bytes.is_none());
        Validator { tag, bytes, modified, may_be_cut, ..Validator::default() }
    }

    fn misbehaves(&self, one_in: u64) -> bool {
        self.0.state().fails && self.1.random(one_in) == 0
    }

    /// For a spell it hides a name that the slice's tree has. No mirror can miss any other.
    async fn choose_hidden(&self, slice: &Slice) -> Option<&'static str> {
        let is_spell = self.0.state().trees.len() % 4 == 3 && self.0.state().fails;
        let root = serde_json::to_value(slice).expect("JSON")["root"].take();
        let root = serde_json::from_value(root).ok().filter(|_| is_spell)?;
        self.1.datasets().child(root, b"h").await.ok()?.map(|_| "h")
    }

    /// What the origin has after a while, unless it fails.
    async fn ask(&self) -> Result<Tree, Fault> {
        let span = if self.1.random(100) == 0 { 6000 } else { 30 };
        self.1.sleep(Duration::from_millis(self.1.random(span))).await;
        let state = self.0.state();
        match state.fails && self.1.random(40) == 0 {
            true => Err(Fault::new("the origin has failed")),
            false => Ok(state.trees.last().cloned().unwrap_or_default()),
        }
    }
}

impl Origin for Simulated {
    fn lists_all(&self) -> bool {
        false
    }

    /// Each name is as of another moment.
    fn list(&self, after: &[u8]) -> impl Stream<Item = Result<Listed, Fault>> {
        stream::try_unfold(after.to_vec(), move |after| async move {
            let hidden = self.0.state().hidden.unwrap_or_default().as_bytes();
            let next = self.ask().await?.into_iter().find(|it| it.0 > after && it.0 != hidden);
            Ok(next.map(|(path, number)| {
                let validator = (self.1.random(2) == 0).then(|| self.validator(number));
                (Listed { path: path.clone(), validator }, path)
            }))
        })
    }

    async fn look(&self, path: &[u8]) -> Result<Option<Validator>, Fault> {
        let number = self.ask().await?.get(path).copied();
        Ok(number.filter(|_| !self.misbehaves(20)).map(|it| self.validator(it)))
    }

    /// A file's second half is from whatever has been written over it by then.
    async fn read(&self, path: &[u8]) -> Result<Option<(Validator, Body)>, Fault> {
        let Some(&number) = self.ask().await?.get(path) else { return Ok(None) };
        let (origin, path, mut first) = (self.clone(), path.to_vec(), content(number));
        first.truncate(first.len() / 2);
        let half = first.len();
        let second = async move {
            let now = origin.ask().await?.get(&path).copied().unwrap_or(number);
            let mut rest = Vec::from_iter(content(now).into_iter().skip(half));
            if origin.misbehaves(20) {
                let cuts = &mut origin.0.state().cuts;
                let cut = cuts.entry(path).and_modify(|it| *it += 1).or_default();
                rest.truncate(*cut % rest.len().max(1));
            }
            Ok(rest.into())
        };
        Ok(Some((
            self.validator(number),
            stream::iter([Ok(first.into())]).chain(stream::once(second)).boxed(),
        )))
    }
}

impl Mirrors {
    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the run")
    }

    /// Runs slices for as long as `work` takes.
    async fn serving<T>(&self, user: &User, work: impl Future<Output = T>) -> T {
        let (origin, datasets) = (Simulated(self.clone(), user.clone()), user.datasets());
        let serve = async {
            loop {
                user.sleep(Duration::from_millis(20)).await;
                let Some((ticket, slice)) = self.state().asked.clone() else { continue };
                let hidden = origin.choose_hidden(&slice).await;
                self.state().hidden = hidden;
                let sliced =
                    slice.run(&datasets, &origin, Cuts::TINY, &Meter::of(&slice), &drop).await;
                let mut state = self.state();
                state.answered = Some((ticket, serde_json::to_vec(&sliced).expect("JSON").into()));
                state.asked.take_if(|it| it.0 == ticket);
            }
        };
        self.state().is_served = true;
        let (Either::Left((ended, _)) | Either::Right((ended, _))) =
            select(pin!(work), pin!(serve)).await;
        self.state().is_served = false;
        ended
    }

    /// Gives the origin its first tree. Only a file whose size it states is streamed to readers.
    pub(super) fn open(&self, states_sizes: bool) {
        let mut state = self.state();
        state.trees.push(FIRST.iter().map(|it| it.as_bytes().into()).zip(0..).collect());
        state.states_sizes = states_sizes;
    }

    pub(super) async fn keep_changing(&self, user: &User) {
        self.state().fails = true;
        while !user.is_over() {
            let span = if user.random(2) == 0 { 300 } else { 8000 };
            user.sleep(Duration::from_millis(user.random(span))).await;
            self.change(user);
        }
    }

    /// Changes two files at one moment, so that a version with only one of them shows.
    fn change(&self, user: &User) {
        let mut state = self.state();
        let mut tree = state.trees.last().cloned().unwrap_or_default();
        for number in [0, 1].map(|it| 100 + 2 * state.trees.len() as u64 + it) {
            let path = paths().nth(user.random(11) as usize).expect("there are 11");
            let is_in = |inner: &[u8], outer: &[u8]| inner.starts_with(&[outer, b"/"].concat());
            let (is_first, path) = (FIRST.contains(&path), path.as_bytes());
            if is_first && tree.len() > 2 && user.random(3) == 0 {
                tree.remove(path);
            } else if (!is_first || tree.contains_key(path))
                && !tree.keys().any(|it| is_in(it, path) || is_in(path, it))
            {
                tree.insert(path.into(), number);
            }
        }
        state.trees.push(tree);
    }

    async fn catch_up(&self, user: &User) -> Verdict {
        let (mirror, give_up) = (Mirror::at(NAME), user.now() + LIMIT);
        let begun = patiently(user, async || Ok(user.call(mirror.sync(false)).await?)).await?;
        loop {
            match user.call(mirror.status()).await {
                Ok(Some(status)) if status.succeeded > begun => return Ok(()),
                status if user.now() > give_up => {
                    return Err(format!("the mirror lags: {status:?}"));
                }
                _ => user.sleep(Duration::from_millis(200)).await,
            }
        }
    }
}

impl Workload for Mirrors {
    type Record = ();

    async fn prepare(&self, user: User) -> Verdict {
        self.open(false);
        let add = async || Ok::<_, Error>(user.call(Mirror::at(NAME).add(plan())).await?);
        Ok(patiently(&user, add).await?)
    }

    async fn run(&self, user: User) -> Verdict {
        if user.site() > 0 {
            return Ok(());
        }
        self.serving(&user, self.keep_changing(&user)).await;
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        self.state().fails = false;
        self.serving(&user, self.catch_up(&user)).await?;
        let (datasets, had) =
            (user.datasets(), Vec::from_iter(self.state().trees.iter().map(contents)));
        let mut last = None;
        for version in patiently(&user, || datasets.versions(NAME)).await? {
            let found = patiently(&user, || read(&user, version)).await?;
            if !had.contains(&found) {
                return Err(format!("{NAME}@{} is no tree that the origin had", version.number));
            }
            last = Some(found);
        }
        (last.as_ref() == had.last())
            .then_some(())
            .ok_or(format!("{NAME} is not what the origin has"))
    }
}
