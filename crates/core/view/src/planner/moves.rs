//! When slots move towards the target.

use super::gathering::{brings_room, gather, is_cramped, keeps_logs_waiting};
use super::rations::Rations;
use super::room::Room;
use super::steps::{
    down_beside_bad_disk, has_bad_disk, has_holder, has_urgent_moves, is_gone, is_outdated,
    is_repair, lacks_memory, refill, stays, step, waits_for_memory, without_memory,
};
use super::{Roster, Round, apart};
use crate::view::Row;
use crate::{Edit, Member, Tuning, View};
use alloc::{collections::BTreeMap, vec, vec::Vec};
use core::cell::LazyCell;
use selvedge_types::{Backoff, Cx, Holders, PeerId, SlotId, Time, ViewVersion};

/// However busy the roster is, rebalancing waits for at most this many quiet times.
const MAX_QUIET_TIMES: u32 = 30;

/// The longest that a move may take is this many doublings of the timeout.
const MAX_TIMEOUTS: u32 = 8;

#[derive(Clone, Debug)]
pub(super) struct Moves {
    /// What tells the target's inputs apart, and the target if it is still needed.
    inputs: (ViewVersion, Holders),
    target: Option<Vec<Holders>>,
    /// When the first and the last change of inputs that is not yet acted on were seen.
    unrest: Option<(Time, Time)>,
    /// Whether every slot was at its target when they were last compared.
    balanced: bool,
    running: BTreeMap<SlotId, Running>,
    yielded: BTreeMap<SlotId, Time>,
    /// How many moves a peer may take part in. The planner does not know the sizes of slots, so
    /// this grows while moves end within a round and shrinks while they don't.
    window: u32,
    /// How many moves one view may begin for each peer that has set a limit.
    paces: BTreeMap<PeerId, u32>,
    /// Whether one of those held any move back in the last round.
    pub is_paced: bool,
    /// Whether the window held any move back in the last round.
    limited: bool,
    /// How often moves have run out of time since the slots were last balanced. That doubles the
    /// time, since a move that is given up loses what it had copied.
    timeouts: u32,
    rations: Rations,
}

#[derive(Clone, Debug)]
struct Running {
    placed: ViewVersion,
    started: Time,
    /// The next holders that are ready, each with the version that admitted the process that said so.
    ready: Vec<(PeerId, ViewVersion)>,
    /// The same for those that have caught up, if roles wait for that.
    have_logs: Vec<(PeerId, ViewVersion)>,
}

impl Running {
    fn is_ready(&self, view: &View, next: &[PeerId]) -> bool {
        next.iter().all(|&peer| {
            view.member(peer).is_some_and(|m| m.is_up() && self.ready.contains(&(peer, m.admitted)))
        })
    }

    /// Whether most of the holders have the logs that the move brings, however it ends.
    fn has_heard(&self, view: &View, row: &Row) -> bool {
        let has_logs = |&peer: &PeerId| {
            view.member(peer).is_some_and(|it| self.have_logs.contains(&(peer, it.admitted)))
        };
        let Some(next) = row.next().filter(|_| view.has_unheard(row)) else { return false };
        let count =
            row.holders().into_iter().filter(|it| next.contains(it) && has_logs(it)).count();
        count * 2 > row.holders().len().max(next.len()) && next.iter().all(|&it| view.is_up(it))
    }

    /// Whether the move may end. It does not wait for a holder that stays and has a bad disk.
    ///
    /// What the slot acknowledged is on two of its holders, of whom one at most leaves. So with the
    /// incoming holder it is on two of the next three. Only what a missing holder brings back must
    /// be copied to a majority. If that holder can't write, the other two must have everything.
    fn may_finish(&self, view: &View, row: &Row) -> bool {
        let Some(next) = row.next() else { return false };
        let is_excused = |peer: PeerId| {
            next.is_full()
                && (row.holders().contains(&peer) && has_bad_disk(view, peer)
                    || hands_over(view, row, peer))
        };
        let late = || next.iter().copied().filter(|&peer| !self.is_ready(view, &[peer]));
        late().all(is_excused) && (row.missing().is_empty() || late().count() <= 1)
    }

    /// Whether the move of an incomplete slot may end on the word of its incoming holder alone, since
    /// both others have bad disks. It then restores no missing holder.
    fn may_shift(&self, view: &View, row: &Row) -> bool {
        let (Some(next), Some(incoming)) = (row.next(), row.incoming()) else { return false };
        row.may_shift(|peer| view.is_up(peer))
            && self.is_ready(view, &[incoming])
            && next.iter().all(|&peer| peer == incoming || has_bad_disk(view, peer))
    }
}

impl Moves {
    pub fn new(tuning: &Tuning) -> Moves {
        Moves {
            // A fabric is founded at its target.
            inputs: (ViewVersion(1), Holders::new()),
            target: None,
            unrest: None,
            balanced: true,
            running: BTreeMap::new(),
            yielded: BTreeMap::new(),
            window: tuning.moves_per_peer.max(1),
            paces: BTreeMap::new(),
            is_paced: false,
            limited: false,
            timeouts: 0,
            rations: Rations::default(),
        }
    }

    pub fn on_view(&mut self, now: Time, view: &View) {
        let inputs = (view.retargeted(), view.stand_ins());
        if inputs != self.inputs {
            (self.inputs, self.target, self.balanced) = (inputs, None, false);
            self.unrest = Some((self.unrest.map_or(now, |(first, _)| first), now));
        }
        // A slot at its target moves too, if a fellow of such a holder goes down.
        self.balanced &= !has_holder(view, Member::has_bad_disk);
    }

    /// Notes that `from` is ready for the slot's present move. Returns whether it may now end.
    pub fn on_ready(&mut self, now: Time, view: &View, slot: SlotId, from: PeerId) -> bool {
        let (Some(row), Some(member)) = (view.row(slot), view.member(from)) else { return false };
        let running = self.running(now, slot, row);
        running.ready.retain(|(peer, _)| *peer != from);
        running.ready.push((from, member.admitted));
        running.may_finish(view, row) || running.may_shift(view, row)
    }

    /// Notes that `from` has the logs that the slot's present move brings.
    pub fn on_logs(&mut self, now: Time, view: &View, slot: SlotId, from: PeerId) {
        let (Some(row), Some(member)) = (view.row(slot), view.member(from)) else { return };
        let running = self.running(now, slot, row);
        running.have_logs.retain(|(peer, _)| *peer != from);
        running.have_logs.push((from, member.admitted));
    }

    /// Notes how many moves one view may begin for `from`. A pace can slow moves, but not stop them.
    pub fn on_pace(&mut self, from: PeerId, moves: u32) {
        self.paces.insert(from, moves.max(1));
    }

    fn running(&mut self, now: Time, slot: SlotId, row: &Row) -> &mut Running {
        let fresh = || Running {
            placed: row.placed(),
            started: now,
            ready: Vec::new(),
            have_logs: Vec::new(),
        };
        let running = self.running.entry(slot).or_insert_with(fresh);
        if running.placed != row.placed() {
            *running = fresh();
        }
        running
    }

    pub fn plan(&mut self, cx: &mut Cx, round: &mut Round, roster: &Roster) {
        let view = round.view;
        self.running.retain(|&slot, _| view.row(slot).is_some_and(|row| row.next().is_some()));
        self.yielded.retain(|&slot, _| view.row(slot).is_some_and(|row| !row.yielded().is_empty()));
        self.is_paced = false;
        let mut load = Load::new(view);
        let mut finished = BTreeMap::new();
        let mut slow = 0;
        let timeout = Backoff::new(round.tuning.move_timeout, MAX_TIMEOUTS).wait(self.timeouts);
        let mut has_timed_out = false;
        let room = LazyCell::new(|| Room::new(view));
        for slot in view.unusual_slots() {
            let row = view.row(slot).expect("a view indexes only its own slots");
            if !row.yielded().is_empty() {
                let since = *self.yielded.entry(slot).or_insert(round.now);
                if round.reached(since + round.tuning.yield_time) {
                    round.edits.push(Edit::Unyield(slot));
                }
            }
            self.balanced &= row.next().is_none()
                && row.missing().is_empty()
                && without_memory(view, row, &row.holders()).is_none();
            let Some(next) = row.next() else { continue };
            let running = self.running(round.now, slot, row);
            let is_slow = running.started + round.interval * 4 <= round.now;
            let waits = cx.bug("planner-waits-for-bad-disk") && !running.is_ready(view, next);
            let may_finish = running.may_finish(view, row) && !waits;
            let has_copied = row
                .incoming()
                .is_none_or(|peer| running.is_ready(view, &[peer]) || hands_over(view, row, peer));
            assert!(has_copied || !may_finish, "no move ends before its incoming holder is ready");
            let is_early = cx.bug("planner-finishes-move-early")
                || cx.bug("planner-shift-restores") && running.may_shift(view, row)
                || cx.bug("planner-hands-over-to-one")
                    && row.incoming().is_some_and(|peer| hands_over(view, row, peer))
                    && !running.ready.is_empty();
            let is_hasty = cx.bug("planner-shifts-before-copy")
                && row.may_shift(|peer| view.is_up(peer))
                && next.iter().all(|&it| Some(it) == row.incoming() || has_bad_disk(view, it));
            if !apart::allows(cx, round, roster, row, &row.holders(), next) {
                cx.mark("planner-keeps-copies-apart");
                round.edits.push(Edit::CancelMove(slot));
            } else if may_finish || is_early {
                round.edits.push(Edit::FinishMove { slot, placed: row.placed() });
                finished.insert(slot, next);
            } else if is_slow && running.may_shift(view, row) || is_hasty {
                cx.mark("planner-shift");
                round.edits.push(Edit::Shift { slot, placed: row.placed() });
            } else if running.has_heard(view, row) && (is_slow || cx.rare("planner-hears-early")) {
                cx.mark("planner-hears-logs");
                round.edits.push(Edit::Hear { slot, placed: row.placed() });
            } else if serves_alone(view, row) {
                cx.mark("planner-keeps-second-copy");
            } else if round.reached(running.started + timeout) {
                has_timed_out = true;
                round.edits.push(Edit::CancelMove(slot));
            } else if is_stuck(round, roster, row)
                || keeps_logs_waiting(view, row)
                    && gather(view, &room, slot, row, &row.holders()).is_some_and(|it| it != *next)
                || !has_copied
                    && row.incoming().is_some_and(|peer| lacks_memory(view, peer))
                    && waits_for_memory(view, &room, slot, row)
                || is_slow
                    && waits_for_bad_disks(view, row)
                    && gather(view, &room, slot, row, &row.holders()).as_ref() != Some(next)
                || (!is_slow && cx.rare("planner-cancel"))
            {
                cx.mark("planner-cancel-move");
                round.edits.push(Edit::CancelMove(slot));
            } else {
                // A slow move keeps repairs away only from the peers that it is waiting for.
                // Holders that stay are soon ready, however large the slot. If one is not, it is
                // waiting for a lost holder or an operator, and must not starve other moves.
                let is_staying =
                    |it: &PeerId| row.holders().contains(it) && !has_bad_disk(view, *it);
                let staying: Holders = next.iter().copied().filter(is_staying).collect();
                // The same goes for a move that may wait for memory, since other slots may fit.
                let is_blocked = running.ready.is_empty()
                    || !running.is_ready(view, &staying)
                    || row.incoming().is_some_and(|peer| lacks_memory(view, peer));
                if is_slow && is_blocked {
                    continue;
                }
                slow += usize::from(is_slow);
                let repair = is_repair(view, &row.holders());
                for peer in row.members() {
                    let awaited = next.contains(&peer) && !running.is_ready(view, &[peer]);
                    load.add(peer, repair && (awaited || !is_slow));
                }
                round.reached(running.started + round.interval * 4);
            }
        }
        self.timeouts = self.timeouts.saturating_add(has_timed_out.into());
        if finished.len() > slow && self.limited {
            self.window = self.window.saturating_mul(4).min(round.tuning.moves_per_view.max(1));
        } else if slow > 3 * finished.len() {
            self.window = (self.window / 2).max(round.tuning.moves_per_peer.div_ceil(4)).max(1);
        }
        let is_due = !self.balanced && (self.is_quiet(round) || has_urgent_moves(view));
        if is_due {
            self.target.get_or_insert_with(|| view.target());
        }
        let overdrawn = self.rations.plan(cx, round, roster, self.target.as_deref());
        if is_due {
            self.start_moves(cx, round, roster, load, &finished, &overdrawn);
        }
    }

    /// Joiners come in crowds, and a slot that moves for each of them moves too often.
    fn is_quiet(&mut self, round: &mut Round) -> bool {
        let quiet = round.tuning.quiet;
        self.unrest.take_if(|&mut (first, last)| {
            round.reached((last + quiet).min(first + quiet * MAX_QUIET_TIMES))
        });
        self.unrest.is_none()
    }

    /// The target is about to change if it gives some peers more than fits. Only repairs go on
    /// meanwhile, and not to those `overdrawn` ones.
    fn start_moves(
        &mut self,
        cx: &mut Cx,
        round: &mut Round,
        roster: &Roster,
        mut load: Load,
        finished: &BTreeMap<SlotId, &Holders>,
        overdrawn: &[PeerId],
    ) {
        let view = round.view;
        let target = self.target.get_or_insert_with(|| view.target());
        if cx.bug("planner-puts-sizes-before-sites") && view.stand_ins().is_empty() {
            let mut all = view.candidates(view.takers());
            all.iter_mut().for_each(|candidate| candidate.ration = Some(0));
            *target = crate::target(&all, view.slot_count());
        }
        if cx.bug("planner-sheds-a-copy") {
            target.iter_mut().for_each(|goal| goal.retain(|peer| stays(view, *peer)));
        }
        let (mut repairs, mut others) = (Vec::new(), Vec::new());
        let (mut balanced, mut room) = (true, Room::new(view));
        overdrawn.iter().for_each(|&peer| room.close(peer));
        let unspent = apart::unspent(view, &room);
        for ((slot, row), goal) in view.rows().zip(target.iter()) {
            let complete = row.missing().is_empty();
            balanced &= row.next().is_none();
            // A slot may go on to its next move in the view that ends its last.
            let is_moving = row.next().is_some() && !(complete && finished.contains_key(&slot));
            let holders = match finished.get(&slot) {
                Some(&next) if !is_moving => next,
                _ => &row.holders(),
            };
            let goal = &apart::off_one_host(view, holders, goal, &unspent);
            let is_placed = holders.len() == goal.len() && goal.iter().all(|p| holders.contains(p));
            let is_short = without_memory(view, row, holders).is_some();
            if complete && is_placed && down_beside_bad_disk(view, holders).is_none() && !is_short {
                // The holder that it replaces is back. To go on would copy the slot there and back.
                if is_moving && holders.iter().all(|&peer| view.is_up(peer)) {
                    cx.mark("planner-recalls-move");
                    round.edits.push(Edit::CancelMove(slot));
                }
                continue;
            } else if is_moving {
                continue;
            }
            balanced = false;
            if holders.iter().filter(|&&peer| view.is_up(peer)).count() * 2 <= holders.len() {
                if let Some(holders) = refill(view, &room, slot, row, goal) {
                    cx.mark("planner-refill");
                    round.edits.push(Edit::Refill { slot, holders });
                }
            } else if let Some(next) = step(view, &room, slot, row, holders, goal, |next| {
                apart::allows(cx, round, roster, row, holders, next)
            }) {
                let repair = is_repair(view, holders) || !complete || is_short;
                let is_early = self.unrest.is_some() && holders.iter().all(|&p| stays(view, p));
                if !repair && (is_early || !overdrawn.is_empty()) {
                    continue;
                }
                let list = if repair { &mut repairs } else { &mut others };
                list.push((slot, holders.clone(), next, repair));
            }
        }
        // A slot with fewer copies that can be read goes first.
        repairs.sort_by_cached_key(|(_, holders, ..)| {
            holders.iter().filter(|&&it| view.member(it).is_some_and(Member::is_readable)).count()
        });
        // Slots whose copies share a host or a site are mended first.
        others.sort_by_cached_key(|(_, holders, next, _)| {
            view.crowding(next) >= view.crowding(holders)
        });
        self.limited = false;
        let mut paces = self.paces.clone();
        let mut allowance = round.tuning.moves_per_view.max(1);
        for (slot, holders, next, repair) in repairs.into_iter().chain(others) {
            let incoming = next.iter().copied().find(|peer| !holders.contains(peer));
            assert!(next.iter().all(|&peer| view.is_up(peer)), "a move needs every next holder up");
            let members = holders.iter().copied().chain(incoming);
            // A missing holder that comes back has the slot on its disk already.
            let newcomer = incoming.filter(|peer| !view.slot(slot).missing.contains(peer));
            // A slot with one holder takes no write until its move has begun.
            let up = || members.clone().filter(|&peer| view.is_up(peer));
            if holders.len() > 1 && up().any(|peer| paces.get(&peer) == Some(&0)) {
                self.is_paced = true;
                continue;
            }
            let is_due = holders.len() == 1 || load.allows(up(), repair, self.window);
            if allowance > 0 && newcomer.is_none_or(|peer| room.has_disk(peer)) && is_due {
                for peer in members {
                    load.add(peer, repair);
                    paces.entry(peer).and_modify(|left| *left = left.saturating_sub(1));
                }
                incoming.into_iter().for_each(|peer| room.take(peer));
                round.edits.push(Edit::StartMove { slot, next });
                allowance -= 1;
            } else {
                self.limited = true;
            }
        }
        if balanced {
            (self.balanced, self.target, self.timeouts) = (true, None, 0);
            self.window = round.tuning.moves_per_peer.max(1);
            self.paces.clear();
        }
    }
}

/// For each peer, the moves that it takes part in: all of them, and the repairs among them.
struct Load(Vec<(u32, u32)>);

impl Load {
    fn new(view: &View) -> Load {
        Load(vec![(0, 0); if view.retargeted().0 > 1 { view.id_limit() } else { 0 }])
    }

    fn add(&mut self, peer: PeerId, repair: bool) {
        if let Some((all, repairs)) = self.0.get_mut(peer.0 as usize) {
            *all += 1;
            *repairs += u32::from(repair);
        }
    }

    /// A repair waits only for other repairs.
    fn allows(&self, peers: impl Iterator<Item = PeerId>, repair: bool, window: u32) -> bool {
        let mut loads = peers.filter_map(|peer| self.0.get(peer.0 as usize));
        loads.all(|&(all, repairs)| if repair { repairs } else { all } < window)
    }
}

/// Whether `peer` is a missing holder with a bad disk, which joins the slot only to hand its data
/// over. It has been up for the whole move, so no other holder is ready without having heard it.
fn hands_over(view: &View, row: &Row, peer: PeerId) -> bool {
    row.missing().contains(&peer)
        && has_bad_disk(view, peer)
        && view.member(peer).is_some_and(|member| member.since < row.placed())
}

/// Whether an incomplete slot's move brings no room, and may never end. It gives way to a better one.
fn waits_for_bad_disks(view: &View, row: &Row) -> bool {
    let is_cramped = || row.next().is_some_and(|next| is_cramped(view, next));
    let waits = |it| has_bad_disk(view, it) || !brings_room(view, row, it) && is_cramped();
    !row.missing().is_empty() && row.incoming().map_or_else(is_cramped, waits)
}

/// Whether the incoming holder has the only copies in reach of what a sole holder acknowledged.
/// Reads find them while the move stands, and no other move could start in its place.
fn serves_alone(view: &View, row: &Row) -> bool {
    let [holder] = row.holders()[..] else { return false };
    view.member(holder).is_some_and(|it| !it.is_up() && !it.out)
        && row.incoming().is_some_and(|peer| view.is_up(peer))
}

/// A move narrows the slot's quorum, so one that can't end is given up.
fn is_stuck(round: &mut Round, roster: &Roster, row: &Row) -> bool {
    let (view, timeout) = (round.view, round.tuning.down_holder_timeout);
    let sources = row.holders().iter().filter(|&&peer| view.is_up(peer)).count();
    let can_write = |peer| view.member(peer).is_none_or(Member::can_write);
    let needed = |peer: &PeerId| {
        sources * 2 <= row.holders().len() || row.next().is_some_and(|next| next.contains(peer))
    };
    row.incoming().is_some_and(|peer| !can_write(peer) && !hands_over(view, row, peer))
        || is_outdated(view, row)
        || row.holders().iter().filter(|peer| needed(peer)).any(|&peer| {
            let down_since = roster.down_since(view, peer);
            is_gone(view, peer) || down_since.is_some_and(|since| round.reached(since + timeout))
        })
}
