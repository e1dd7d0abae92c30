//! Which waiting transfer goes next, and which is refused.

use super::{Flow, Path, Stage};
use crate::backlog::Waiter;
use crate::destination::{Destination, FAR};
use crate::window::Class;
use alloc::collections::BTreeMap;
use selvedge_types::spans::RECENT;
use selvedge_types::{Duration, Time};

/// In units: a chunk of up to 256 KiB.
const SHORT: u64 = 32;

impl Flow {
    fn has_room(&self, now: Time, to: Destination, stage: Stage) -> bool {
        self.fits(now, to, stage) || self.is_due_a_pass(now, to)
    }

    fn fits(&self, now: Time, to: Destination, stage: Stage) -> bool {
        self.accounts(to).all(|it| it.has_room(now, stage, self.backlog.is_overloaded(now)))
    }

    /// A line that carries only one slow destination's parts seems as slow, and that destination's
    /// older transfers then take all its room. So now and then an idle one may show that it is not.
    fn is_due_a_pass(&self, now: Time, to: Destination) -> bool {
        let is_idle = |it: &Path| it.account.total() == 0 && now - it.arrived >= RECENT;
        self.class == Class::Foreground
            && now >= self.next_pass[to.line()]
            && now - self.line_moved < RECENT
            && self.paths.get(&to).is_none_or(is_idle)
    }

    /// A part is about to go to `to`, which uses up the pass if it needs that.
    pub(super) fn take_pass(&mut self, now: Time, to: Destination, stage: Stage) {
        if !self.fits(now, to, stage) && self.is_due_a_pass(now, to) {
            self.next_pass[to.line()] = now + RECENT;
        }
    }

    /// Whether transfer `id`, which has waited since `began`, may send a part now. If not, it is queued, and
    /// [`Flow::poll`] gives its id when it is its turn. Lower ids go first.
    pub fn admit(
        &mut self,
        now: Time,
        to: Destination,
        stage: Stage,
        id: u64,
        began: Time,
    ) -> bool {
        self.review(now);
        let fresh = self.backlog.first_fresh;
        let has_room = self.has_room(now, to, stage) && self.may_pass(now, to, stage, id);
        let waiting = &mut self.path(to).waiting[stage as usize];
        let is_admitted =
            has_room && head(waiting, fresh).is_none_or(|head| head >= (id < fresh, id));
        if is_admitted {
            waiting.remove(&id);
        } else {
            self.enqueue(now, to, stage, id, began);
        }
        if stage == Stage::Opening {
            self.backlog.on_opening(now, id);
        }
        is_admitted
    }

    /// Whether transfer `id` may take room that others might want. One that is left over begins only
    /// on a line that is mostly idle. First parts are small, so in an overload more transfers would
    /// begin than ever end, unless the older ones went first.
    fn may_pass(&self, now: Time, to: Destination, stage: Stage, id: u64) -> bool {
        let (far, fresh) = (&self.lines[FAR], self.backlog.first_fresh);
        let has_older = |other: &Destination| {
            let path = &self.paths[other];
            (*other == to || path.account.has_room(now, Stage::Bulk, true))
                && now - path.arrived < RECENT
                && path.waiting[Stage::Bulk as usize].range(fresh..id).next().is_some_and(
                    |(id, &since)| self.short.contains(id) || self.backlog.goes_first(now, since),
                )
        };
        match stage {
            Stage::Bulk => true,
            Stage::Opening if id < fresh => far.total() < far.window.size() / 4,
            Stage::Opening => {
                self.short.is_empty() && !self.backlog.is_full(now)
                    || !self.queued.iter().filter(|it| it.line() == to.line()).any(has_older)
            }
        }
    }

    /// Transfer `id`, which has begun and waits, has `total` bytes. Nothing waits for a long one to end.
    pub fn note_total(&mut self, id: u64, total: u32) {
        self.short.extend((u64::from(total) <= SHORT * self.unit).then_some(id));
    }

    /// Queues a transfer whether or not there is room.
    pub fn enqueue(&mut self, now: Time, to: Destination, stage: Stage, id: u64, began: Time) {
        if !self.has_queue(to.line()) {
            self.backlog.on_queue(now, to.line());
        }
        self.path(to).waiting[stage as usize].insert(id, began);
        self.queued.insert(to);
    }

    /// The next transfer whose turn it is.
    pub fn poll(&mut self, now: Time) -> Option<u64> {
        self.review(now);
        let paths = &self.paths;
        self.queued.retain(|to| paths[to].waiting.iter().any(|it| !it.is_empty()));
        let turns = self.queued.iter().flat_map(|&to| [(to, Stage::Opening), (to, Stage::Bulk)]);
        let ((_, id), to, stage) = turns
            .filter(|&(to, stage)| self.has_room(now, to, stage))
            .filter_map(|(to, stage)| {
                Some((
                    head(&paths[&to].waiting[stage as usize], self.backlog.first_fresh)?,
                    to,
                    stage,
                ))
            })
            .filter(|&((_, id), to, stage)| self.may_pass(now, to, stage, id))
            .min()?;
        self.path(to).waiting[stage as usize].remove(&id);
        Some(id)
    }

    /// Notes an answer of any kind from `from`. Returns whether it ends an outage. What was under way
    /// is then lost, and the transfers that are late already must not make the later ones late too.
    pub fn on_heard(&mut self, now: Time, from: Destination) -> bool {
        let ends_outage = self.has_queue(from.line()) && self.backlog.on_heard(now, from.line());
        if ends_outage {
            self.write_off(|_, to| to.line() == from.line());
        }
        ends_outage
    }

    /// Queues are about to be long for a reason that passes, so nothing is refused for a while.
    pub fn expect_backlog(&mut self, now: Time) {
        self.backlog.expect(now);
    }

    /// Whether no transfer waits.
    pub fn is_idle(&self) -> bool {
        self.queued.is_empty()
    }

    fn has_queue(&self, line: usize) -> bool {
        self.queued.iter().any(|to| to.line() == line)
    }

    /// Whether to refuse `waiter`, because `others` wait too, more than `limit` of them for too long.
    pub fn sheds(&mut self, now: Time, waiter: Waiter, others: usize, limit: usize) -> bool {
        let queued = || (0..self.lines.len()).filter(|&line| self.has_queue(line));
        let is_still = |line| self.backlog.is_still(now, line);
        // The two lines begin as one, so the queue of either may be what holds up the other.
        let is_full = |line| !is_still(line) && self.lines[line].window.is_congested(now);
        if !waiter.is_surplus && queued().any(is_still) && !queued().any(is_full) {
            return false;
        }
        if others >= limit {
            self.backlog.on_full(now, self.bulk_wait(now));
        }
        self.backlog.sheds(now, waiter, others, limit)
    }

    /// Takes transfer `id` out of every queue.
    pub fn leave(&mut self, id: u64) {
        self.short.remove(&id);
        for to in &self.queued {
            let waiting = self.paths.get_mut(to).into_iter().flat_map(|path| &mut path.waiting);
            waiting.for_each(|waiting| _ = waiting.remove(&id));
        }
    }

    /// When [`Flow::poll`] may have a transfer although no part has arrived.
    pub fn deadline(&self, now: Time) -> Time {
        let accounts = self.queued.iter().flat_map(|&to| self.accounts(to));
        let rests = accounts.map(|it| it.window.rests_until()).filter(|&until| until > now);
        if self.queued.is_empty() { Time::NEVER } else { rests.fold(self.review_at, Time::min) }
    }

    /// The age of the oldest transfer in the destination's queue.
    pub fn wait(&self, now: Time, to: Destination) -> Duration {
        let waiting = self.paths.get(&to).into_iter().flat_map(|path| &path.waiting);
        waiting
            .filter_map(|it| Some(now - *it.range(self.backlog.first_fresh..).next()?.1))
            .max()
            .unwrap_or_default()
    }

    /// The age of the oldest transfer that has begun, and waits in a queue that moves.
    fn bulk_wait(&self, now: Time) -> Duration {
        let paths = self.queued.iter().map(|to| &self.paths[to]);
        let moving = paths.filter(|path| now - path.arrived < RECENT);
        let oldest = moving.filter_map(|it| it.waiting[Stage::Bulk as usize].first_key_value());
        oldest.map(|(_, &since)| now - since).max().unwrap_or_default()
    }

    /// When the queue that a transfer to `to` waits in last moved.
    pub fn moved(&self, now: Time, to: Destination, stage: Stage) -> Time {
        let waits_for_itself = |path: &&Path| {
            let is_full = !path.account.has_room(now, stage, self.backlog.is_overloaded(now));
            // Until a later part has passed its own, they may only be behind others' on the line.
            is_full && path.sent < self.latest_arrived
                || path.account.window.is_congested(now) && !self.has_shown_queue(now, to)
        };
        self.paths.get(&to).filter(waits_for_itself).map_or(self.line_moved, |path| path.arrived)
    }
}

/// The next transfer of a queue, after whether it is left over from an outage.
fn head(waiting: &BTreeMap<u64, Time>, first_fresh: u64) -> Option<(bool, u64)> {
    let (&id, _) = waiting.range(first_fresh..).next().or(waiting.first_key_value())?;
    Some((id < first_fresh, id))
}
