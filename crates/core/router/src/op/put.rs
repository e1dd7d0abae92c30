//! Storing a chunk: on every member that is up, until a quorum has acknowledged it in one epoch,
//! on two hosts if it can be.
//!
//! Where bytes are dear, the writer first asks who lacks the chunk, and sends one copy to a holder
//! that spreads it. The holders then acknowledge it like a chunk that they had already.

use super::{Heard, Run, bill::Bill};
use arrayvec::ArrayVec;
use selvedge_types::file::{FIRST_WINDOW, PART_BYTES};
use selvedge_types::net::Access;
use selvedge_types::operation::{Done, Failure, Outcome};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Duration, Fence, Hash, Holders, PeerId, PinId, SlotConfig};
use selvedge_view::Condition;

/// A quorum needs this many copies. If they would queue for the writer's line, one is quicker.
/// So it always is for a file, which has as many parts under way as it takes to fill the line.
const FAR_COPIES: u64 = 2;

const FULL: &str = "the fabric is full: the peers that would hold this chunk have no room. \
                    Retire versions, drop a pin of your own, or add peers";
const ONE_HOST: &str = "the fabric is full: only one host has room for this chunk. \
                        Retire versions, drop a pin of your own, or add peers on another host";
const MOVING: &str = "the peers that would hold this chunk are full, and have yet to hand it over \
                      to others that have room";

/// A handover needs no operator, but it takes seconds.
const HANDOVER_WAIT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Plan {
    Undecided,
    /// Each holder is sent the chunk, but this one only if it says that it lacks it.
    Direct {
        asks_first: Option<PeerId>,
    },
    /// The holders are being asked whether they lack it.
    Asking,
    /// The full holders are being asked whether they have room for it.
    Sounding,
    /// This one is being sent the only copy.
    Through(PeerId),
    /// It has done what it could.
    Spread,
    /// The writer has no body, and only adds its pin.
    Keeping,
}

#[derive(Clone, Debug)]
pub(crate) struct Put {
    pub hash: Hash,
    pub bytes: Bytes,
    pub pin: PinId,
    pub fence: Option<Fence>,
    pub plan: Plan,
    /// Whether a writer has given this peer the chunk to spread.
    pub is_spread: bool,
    /// The holders that have said that they lack it.
    needy: ArrayVec<PeerId, 5>,
    /// The holders whose disks have refused it.
    refusers: Holders,
    /// Whether a quorum has it, and only the last copy is still being sent.
    is_stored: bool,
    pub bill: Bill,
}

impl Put {
    pub fn new(bytes: Bytes, pin: PinId, fence: Option<Fence>) -> Put {
        let (hash, needy) = (Hash::of(&bytes), ArrayVec::new());
        Put {
            hash,
            bytes,
            pin,
            fence,
            plan: Plan::Undecided,
            is_spread: false,
            needy,
            refusers: Holders::new(),
            is_stored: false,
            bill: Bill::default(),
        }
    }

    pub fn keep(hash: Hash, pin: PinId, fence: Option<Fence>) -> Put {
        Put { hash, plan: Plan::Keeping, ..Put::new(Bytes::new(), pin, fence) }
    }

    pub fn on_lack(&mut self, run: &mut Run, peer: PeerId) {
        self.needy.retain(|&mut other| other != peer);
        if self.needy.is_full() {
            self.needy.remove(0);
        }
        self.needy.push(peer);
        run.contacts.forget(peer);
    }

    pub fn on_disk_refusal(&mut self, peer: PeerId) {
        if !self.refusers.contains(&peer) && !self.refusers.is_full() {
            self.refusers.push(peer);
        }
    }

    /// `peer` has got further. If it was only late with the one copy, the others need none.
    pub fn on_moved(&mut self, run: &Run, peer: PeerId) {
        if matches!(self.plan, Plan::Direct { .. }) && !self.is_stored && run.is_spreading(peer) {
            self.plan = Plan::Through(peer);
        }
    }

    /// A holder has spread the chunk. If that is late, asking the holders is still cheaper than copies.
    pub fn on_spread(&mut self, run: &mut Run) {
        let is_late = matches!(self.plan, Plan::Direct { .. }) && !self.is_stored;
        // A holder that the write has turned away from may yet be the first.
        if matches!(self.plan, Plan::Through(_)) || is_late {
            self.plan = Plan::Spread;
            self.is_stored |= run.cx.bug("router-trusts-spread");
            for peer in self.needy.drain(..) {
                if !matches!(run.contacts.heard(peer), Some(Heard::Acked { .. })) {
                    run.contacts.forget(peer);
                }
            }
        }
    }

    pub fn drive(&mut self, run: &mut Run) -> Option<Outcome> {
        let config = run.view.slot(self.hash.slot(run.view.slot_count()));
        if self.bill.has_begun() {
            self.bill.close(run, self.request(false, Some((0, 1))));
        }
        let stored = |peer| run.acked(peer, config.epoch).is_some();
        let is_enough = self.is_enough(run, &config, stored);
        if !self.bill.holders.is_empty()
            || is_enough && !self.is_stored && self.bill.unpaid().is_some()
        {
            return self.pay(run, &config);
        }
        self.is_stored |=
            is_enough || (run.cx.bug("router-quorum-of-one") && config.members().any(stored));
        if self.is_stored {
            let is_direct = matches!(self.plan, Plan::Direct { .. });
            run.settled = Some(Ok(Done::Stored(self.hash)));
            let is_sending = is_direct && self.send(run, &config);
            return run.settled.take_if(|_| !is_sending);
        }
        if self.plan == Plan::Keeping {
            if run.has_quorum(&config) && run.may_write() {
                self.send(run, &config);
            }
            let needs_body = !self.needy.is_empty() && !self.may_do_without_body(run, &config);
            return needs_body.then_some(Ok(Done::Absent));
        }
        let is_full = |&peer: &PeerId| {
            let is_full =
                run.view.member(peer).is_some_and(|it| it.disk.condition == Condition::Full);
            is_full && config.up.contains(&peer) && !stored(peer)
        };
        let full: Holders = config.holders.iter().copied().filter(is_full).collect();
        if are_too_many(run, &config, &full) && run.has_quorum(&config) {
            return self.try_full_holders(run, config, &full);
        }
        if run.has_quorum(&config) && run.may_write() {
            self.choose(run, &config);
            self.send(run, &config);
        }
        None
    }

    /// Ends a write that a quorum has, once its token has paid for all of it.
    fn pay(&mut self, run: &mut Run, config: &SlotConfig) -> Option<Outcome> {
        let Some(unpaid) = self.bill.unpaid() else { return Some(Ok(Done::Stored(self.hash))) };
        if self.bill.holders.is_empty() {
            let is_coming =
                self.send(run, config) || config.up.iter().any(|&it| run.is_awaited(it));
            if is_coming {
                return None;
            }
            let holders = config.members().filter(|&it| run.acked(it, config.epoch).is_some());
            self.bill.holders = holders.take(self.bill.holders.capacity()).collect();
        }
        self.bill.collect(run, config, &self.needy, self.request(false, Some(unpaid)));
        None
    }

    fn request(&self, has_body: bool, unpaid: Option<(u8, u8)>) -> RequestKind {
        let (hash, pin, fence) = (self.hash, self.pin, self.fence.clone());
        RequestKind::Put { hash, pin, fence, has_body, unpaid }
    }

    /// A role's pin needs no second host, since freeing the room for one may depend on it.
    fn is_enough(&self, run: &Run, config: &SlotConfig, has_it: impl Fn(PeerId) -> bool) -> bool {
        match self.plan == Plan::Keeping && self.fence.is_some() {
            true => config.is_quorum(has_it),
            false => run.view.is_stored_safely(config, has_it),
        }
    }

    /// The write fails if too many of the holders that are `full` refuse it. They may have the chunk already, or room
    /// again, so they are asked, but alone and at first without the body: if they refuse, nobody has stored it.
    fn try_full_holders(
        &mut self,
        run: &mut Run,
        mut config: SlotConfig,
        full: &Holders,
    ) -> Option<Outcome> {
        let refusers: Holders =
            full.iter().copied().filter(|it| self.refusers.contains(it)).collect();
        if !are_too_many(run, &config, &refusers) {
            if run.may_write() {
                config.up.retain(|peer| full.contains(peer) && !self.refusers.contains(peer));
                let is_open = |&peer: &PeerId| !self.needy.contains(&peer) && may_answer(run, peer);
                let has_begun = matches!(self.plan, Plan::Direct { .. });
                self.plan = match !has_begun && config.up.iter().any(is_open) {
                    true => Plan::Sounding,
                    false => Plan::Direct { asks_first: None },
                };
                self.send(run, &config);
            }
            return None;
        }
        let (cause, retry_after) =
            if run.view.is_full() || !run.view.has_room_beside(&config.holders) {
                (FULL, Failure::OPERATOR_WAIT)
            } else if refusers.iter().any(|&peer| run.view.has_successor(&config.holders, peer)) {
                (MOVING, HANDOVER_WAIT)
            } else {
                (ONE_HOST, Failure::OPERATOR_WAIT)
            };
        if run.contacts.nothing_can_have_run() {
            run.cx.mark("router-fabric-full");
            return Some(Err(Failure::Refused { cause: cause.into(), retry_after }));
        }
        let is_open = config.up.iter().any(|&peer| run.is_awaited(peer));
        (!is_open).then(|| Err(Failure::Unknown(cause.into())))
    }

    fn choose(&mut self, run: &mut Run, config: &SlotConfig) {
        let direct = Plan::Direct { asks_first: None };
        self.plan = match self.plan {
            Plan::Undecided => {
                let unstored = run.flows.unstored_bytes;
                let is_file = run.cx.probe.size_of(&self.bytes) as usize >= PART_BYTES
                    && unstored >= (FIRST_WINDOW * PART_BYTES) as u64;
                // The copies leave from the better uplink.
                let (own, best) = (run.uplink().speed(), run.view.best_speed(&config.up));
                let is_line_dear = own.steps_below(best) > 0
                    || best.is_none_or(|best| best.steps_below(Some(own)) == 0)
                        && (is_file || !run.flows.up.line_carries(FAR_COPIES * unstored));
                let is_dear = !run.is_small(&self.bytes)
                    && is_line_dear
                    && !config.is_quorum(|peer| run.is_cheap_to_write_to(peer));
                // A fenced chunk is stored only by holders that have checked its fence.
                if is_dear && self.fence.is_none() { Plan::Asking } else { direct }
            }
            Plan::Asking => {
                let is_settled = !config.up.iter().any(|&it| run.is_awaited(it) && !run.rank(it).1);
                match self.fit(run, config).min_by_key(|&peer| load(run, config, peer)) {
                    Some(via) if is_settled || load(run, config, via) == (0, false, 0) => {
                        Plan::Through(via)
                    }
                    _ => Plan::Asking,
                }
            }
            Plan::Through(via) if !config.up.contains(&via) || !may_answer(run, via) => direct,
            Plan::Through(via) => Plan::Through(self.successor(run, config, via).unwrap_or(via)),
            Plan::Spread if !self.may_do_without_body(run, config) => direct,
            Plan::Sounding => direct,
            plan => plan,
        };
    }

    /// Whether a quorum may yet acknowledge it, leaving out those that lack it.
    fn may_do_without_body(&self, run: &mut Run, config: &SlotConfig) -> bool {
        let mut hopeful = config.up.clone();
        hopeful.retain(|&mut it| !self.needy.contains(&it) && is_hopeful(run, config, it));
        self.is_enough(run, config, |peer| hopeful.contains(&peer))
    }

    /// The holders that could be given the one copy.
    fn fit(&self, run: &Run, config: &SlotConfig) -> impl Iterator<Item = PeerId> {
        let needy = self.needy.iter().copied();
        needy.filter(|peer| Some(*peer) != run.cx.sender.peer && config.up.contains(peer))
    }

    /// The holder to turn to, if `via` keeps the write waiting and the way to that one is clear.
    fn successor(&self, run: &mut Run, config: &SlotConfig, via: PeerId) -> Option<PeerId> {
        if !self.is_enough(run, config, |peer| peer != via && config.up.contains(&peer))
            || !run.is_worth_another_copy(via, &self.bytes)
        {
            return None;
        }
        let is_clear = |&peer: &PeerId| {
            peer != via && !run.has_queue(peer) && run.acked(peer, config.epoch).is_none()
        };
        let others = self.fit(run, config).filter(is_clear);
        let other = others.min_by_key(|&peer| (run.is_spreading(peer), load(run, config, peer)))?;
        run.cx.mark("router-changes-spreader");
        run.begin_turn();
        Some(other)
    }

    /// Whether a small chunk's copy for `peer` is left to repair, because it has a backlog of them.
    fn may_skip(&self, run: &mut Run, config: &SlotConfig, peer: PeerId) -> bool {
        let is_behind = |run: &Run, peer| run.flows.laggards.is_behind(run.cx.now, peer);
        if !is_behind(run, peer) || !run.is_small(&self.bytes) {
            return false;
        }
        let mut prompt = config.up.clone();
        prompt.retain(|&mut peer| {
            !is_behind(run, peer) && !run.rank(peer).1 && is_hopeful(run, config, peer)
        });
        self.is_enough(run, config, |peer| prompt.contains(&peer))
    }

    /// Whether this peer would be the only holder to have charged a token for the chunk. If it then
    /// died, repair would make the other copies for nothing.
    fn is_own_copy_early(&self, run: &mut Run, config: &SlotConfig, me: PeerId) -> bool {
        let others = || config.up.iter().copied().filter(|&it| it != me);
        let has_it =
            |it| run.acked(it, config.epoch).is_some() || run.has_handed_over(it, &self.bytes);
        !self.bill.has_begun() && !others().any(has_it) && others().any(|it| may_answer(run, it))
    }

    /// Sends what is due. Returns whether some holder has yet to be sent all that it needs.
    fn send(&mut self, run: &mut Run, config: &SlotConfig) -> bool {
        let mut is_sending = false;
        let is_billed =
            matches!(run.contacts.behalf, Some(Access::Named(_))) && self.fence.is_none();
        let last = run.cx.sender.peer.filter(|me| is_billed && config.up.contains(me));
        for peer in config.up.iter().copied().filter(|&it| Some(it) != last).chain(last) {
            if Some(peer) == last && self.is_own_copy_early(run, config, peer) {
                return true;
            }
            let (heard, is_needy) = (run.contacts.heard(peer), self.needy.contains(&peer));
            let has_acked = matches!(heard, Some(Heard::Acked { .. }));
            let has_body = !has_acked
                && match self.plan {
                    Plan::Direct { asks_first } => is_needy || asks_first != Some(peer),
                    Plan::Through(via) if via == peer => true,
                    Plan::Sounding | Plan::Keeping => false,
                    _ => run.cx.sender.peer == Some(peer),
                };
            if is_needy && !has_body && !has_acked || self.may_skip(run, config, peer) {
                continue;
            }
            let kind = || self.request(has_body, None);
            let spread = self.plan == Plan::Through(peer);
            if !(self.is_stored && heard.is_some()) && run.may_ask(peer, config.epoch) {
                if has_body {
                    is_sending |= !run.upload(peer, config.epoch, kind(), &self.bytes, spread);
                } else {
                    run.cx.mark("router-revouch");
                    run.ask(peer, config.epoch, kind(), Bytes::new());
                }
            }
            let has_more = has_body && run.upload_more(peer, config.epoch, kind, &self.bytes);
            is_sending |= run.is_awaited(peer) && (has_more || !has_body);
        }
        is_sending
    }
}

fn are_too_many(run: &Run, config: &SlotConfig, full: &[PeerId]) -> bool {
    run.view.are_too_many_full(config, full, || run.view.is_full())
}

/// The least is best. Spreading takes twice the chunk's bytes of that holder's own line.
fn load(run: &Run, config: &SlotConfig, peer: PeerId) -> (u8, bool, u32) {
    let steps = run.view.speed(peer).steps_below(run.view.best_speed(&config.up));
    (steps, run.is_slow_to_spread(peer), run.flows.spreads_at(peer))
}

fn is_hopeful(run: &mut Run, config: &SlotConfig, peer: PeerId) -> bool {
    run.acked(peer, config.epoch).is_some() || may_answer(run, peer)
}

/// Whether `peer` has yet to be asked, or its answer is not yet overdue.
fn may_answer(run: &mut Run, peer: PeerId) -> bool {
    run.contacts.heard(peer).is_none() || run.is_awaited(peer)
}
