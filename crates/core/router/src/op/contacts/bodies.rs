//! An operation's body: when it may go, in which parts, and whether it is still moving.

use super::{Contacts, Heard, LAST_ATTEMPT, MOVING_ATTEMPTS, Run, attempt_of};
use selvedge_flow::{Assembly, Destination, Flow, Place, Stage, Waiter, cut};
use selvedge_net::WIDE_AREA;
use selvedge_types::net::Lane;
use selvedge_types::request::{Portion, ReadPart, Request, RequestKind, WritePart};
use selvedge_types::{Bytes, Duration, Hash, OpId, PeerId, Time, ViewVersion};

/// For how long an upload that has begun to move may stand still.
const STORING: Duration = Duration::from_secs(5);
/// A holder on a line like the writer's takes twice as long to spread a chunk as to get it. It is
/// given twice that.
const WAITS_PER_COPY: u32 = 4;
/// A full line starves some of its links, and each loss takes seconds to notice. So long a silence
/// of one holder costs a write none of its budget, while that line delivers other chunks.
const SILENCE_ON_FULL_LINE: Duration = Duration::from_secs(60);
/// A part that waits for a thin uplink is taken to be in a moving queue for this long.
const THIN_QUEUE: Duration = Duration::from_secs(3);
/// An operation that waits for room looks this often whether the queue is moving.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// How far one request has got with a body that moves in parts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// Everything before this has been sent or asked for.
    pub next: u32,
    /// Whether a read is of a cache, or a write is to be spread.
    pub is_indirect: bool,
    /// The request whose upload this one goes on with, and from where.
    pub resumes: Option<(OpId, u32)>,
}

impl Progress {
    fn next_part(&self, total: u32) -> Portion {
        let resumes = self.resumes.map(|(op, _)| op);
        Portion::Write(WritePart { offset: self.next, total, spread: self.is_indirect, resumes })
    }
}

/// The parts of a chunk that a read has so far. Any holder can supply the rest.
#[derive(Clone, Debug)]
pub(super) struct Download {
    parts: Assembly,
    /// The peer that is asked for more.
    source: PeerId,
}

/// When holders first and last said that a part of a read had left, and where the last one is.
#[derive(Clone, Copy, Debug)]
pub(super) struct Announced {
    from: Destination,
    first: Time,
    last: Time,
    /// How often they have said so. Parts that keep getting lost are not waited for without end.
    count: u8,
    /// Whether the last waits for a thin uplink.
    is_thin: bool,
}

impl Run<'_, '_> {
    fn destination(&self, peer: PeerId) -> Destination {
        let place = Place { me: self.cx.sender.peer, home: self.health.home };
        match self.stores {
            true => place.writing_to(self.view, peer),
            false => place.reading_from(self.view, peer),
        }
    }

    fn round_trip(&self, peer: PeerId) -> Option<Duration> {
        self.view.member(peer).and_then(|it| self.health.round_trip(it.site))
    }

    fn is_far(&self, peer: PeerId) -> bool {
        self.round_trip(peer) >= Some(WIDE_AREA)
    }

    fn flow(&mut self) -> &mut Flow {
        if self.stores { &mut self.flows.up } else { &mut self.flows.down }
    }

    pub fn is_small(&self, body: &Bytes) -> bool {
        self.flows.up.is_small(self.cx.probe.size_of(body))
    }

    pub fn is_cheap_to_write_to(&self, peer: PeerId) -> bool {
        let to = self.destination(peer);
        matches!(to, Destination::Local(_)) || self.flows.up.is_fast(self.cx.now, to)
    }

    pub fn is_line_congested(&self, peer: PeerId) -> bool {
        self.flows.down.is_congested(self.cx.now, self.destination(peer))
    }

    /// Whether `peer` is behind a line that is short of room, be it the writer's own.
    pub fn is_slow_to_spread(&self, peer: PeerId) -> bool {
        let (up, now) = (&self.flows.up, self.cx.now);
        match self.destination(peer) {
            Destination::Local(_) => up.is_line_slow(now),
            to => up.is_slow(now, to),
        }
    }

    /// How long a chunk from `peer` may be expected to wait on its way.
    pub(super) fn queueing_delay(&self, peer: PeerId) -> Duration {
        self.flows.down.backlog(self.cx.now, self.destination(peer))
    }

    /// Whether the read has nothing but a place in a queue that is too long.
    pub fn is_shed_by_queue(&mut self) -> bool {
        let Contacts { precedence, list, queued_since, .. } = &*self.contacts;
        let is_idle = precedence.is_surplus || list.iter().all(|it| it.heard != Heard::Nothing);
        let is_waiting = self.is_queued && is_idle && !self.contacts.is_under_way();
        queued_since.filter(|_| is_waiting && !precedence.awaits_own_site).is_some_and(|since| {
            let waiter = Waiter { id: self.id, since, is_surplus: precedence.is_surplus };
            let others = self.flows.waiting - usize::from(self.was_queued);
            self.flows.down.sheds(self.cx.now, waiter, others, self.tuning.max_queued)
        })
    }

    /// Whether a write has sent nothing for so long that another copy of `body` is cheap beside that.
    /// Its holder may be spreading a whole queue of chunks, or be behind one at this end.
    /// While parts are on their way to `via`, the upload goes on or is resumed like any other.
    pub fn is_worth_another_copy(&mut self, via: PeerId, body: &Bytes) -> bool {
        if self.progress(via).is_some_and(|(op, _)| self.flows.up.is_owed(op.0, via)) {
            return false;
        }
        let cost = self.flows.up.time_on_line(self.cx.probe.size_of(body));
        // The line may yet turn out to be quicker, and another holder's queue may end.
        self.wake = self.wake.min(self.cx.now + LOOK_AGAIN);
        self.reached(self.contacts.had_turn + STORING + WAITS_PER_COPY * cost)
    }

    /// The write turns to another holder, which gets as long as the last.
    pub fn begin_turn(&mut self) {
        self.contacts.had_turn = self.cx.now;
    }

    /// Whether writes wait for room on the way to `peer`.
    pub fn has_queue(&self, peer: PeerId) -> bool {
        self.flows.up.has_queue_for(self.destination(peer))
    }

    /// Whether there is room for a part. If not, the operation gets a pass when there is.
    fn has_room(&mut self, peer: PeerId, stage: Stage) -> bool {
        let (now, to) = (self.cx.now, self.destination(peer));
        let (id, began) = (self.id, *self.contacts.queued_since.get_or_insert(now));
        if self.flow().admit(now, to, stage, id, began) {
            self.contacts.queued_since.take_if(|_| stage == Stage::Opening);
            self.contacts.had_turn = now;
            if stage == Stage::Bulk {
                self.contacts.end_wait();
            }
            return true;
        }
        self.cx.mark("router-awaits-window");
        self.is_queued = true;
        self.wake = self.wake.min(now + LOOK_AGAIN);
        let moved = self.flow().moved(now, to, stage);
        self.contacts.precedence.awaits_own_site |=
            self.homes.reads_files() && self.spares_line(peer);
        // Its turn comes nearer while the queue moves, unless it only keeps going to the back.
        let awaits_next_part = self.contacts.is_advancing() && self.progress(peer).is_some();
        let is_first = self.contacts.of(peer).is_none_or(|contact| contact.tries <= 1);
        // A line needs the time that it needs, but a wait for busy hosts counts as any other does.
        let awaits_line = !self.waits_for_hosts && (is_first || self.crowded_out(peer).is_some());
        if awaits_next_part || awaits_line {
            self.contacts.wait_in_queue(now, moved);
        }
        false
    }

    /// If a full line may hold or have dropped what a write awaits of `peer`, when that line last moved.
    fn crowded_out(&self, peer: PeerId) -> Option<Time> {
        let contact = self.contacts.of(peer).filter(|it| it.heard == Heard::Nothing)?;
        let is_patient = self.cx.now < contact.silent_since + SILENCE_ON_FULL_LINE;
        (self.stores
            && is_patient
            && self.view.is_up(peer)
            && self.contacts.attempts < LAST_ATTEMPT)
            .then(|| self.flows.up.moved_while_full(self.cx.now, self.destination(peer)))?
    }

    /// Whether a read may be sent to `peer` now. Small chunks from nearby wait only for a line that
    /// they have filled.
    pub fn may_read(&mut self, peer: PeerId) -> bool {
        let (down, now, to) = (&self.flows.down, self.cx.now, self.destination(peer));
        if self.contacts.precedence.is_surplus
            && !matches!(to, Destination::Local(_))
            && !self.contacts.is_under_way()
            && !self.contacts.precedence.awaits_own_site
        {
            (self.is_queued, self.contacts.queued_since) = (true, Some(now));
            self.wake = self.wake.min(now + LOOK_AGAIN);
            return false;
        }
        down.is_small(self.flows.usual_bytes) && !self.is_far(peer) && !down.is_congested(now, to)
            || self.has_room(peer, Stage::Opening)
    }

    /// The part that a read first asks `peer` for. It counts until it is `overdue`.
    pub(super) fn first_part(&mut self, peer: PeerId, op: OpId, overdue: Time) -> ReadPart {
        let (now, to) = (self.cx.now, self.destination(peer));
        let gap = self.contacts.download.as_ref().and_then(|it| it.parts.gap(0));
        let (offset, left) =
            gap.as_ref().map_or((0, u32::MAX), |gap| (gap.start, gap.end - gap.start));
        // On a line that may be very slow, two first parts would be a dear way to spare a round trip.
        let is_hedge = self.contacts.list.iter().any(|it| it.heard == Heard::Nothing);
        let is_probe = is_hedge && !self.flows.down.is_measured(to);
        let most =
            if is_probe { 2 * self.tuning.unit } else { self.flows.down.part(to, Stage::Opening) };
        let most = most.min(left);
        let bytes = if gap.is_some() { most } else { most.min(self.flows.usual_bytes) };
        self.flows.down.ask(now, (op.0, peer, offset), to, Stage::Opening, bytes, overdue);
        let down = &self.flows.down;
        // Among calls, small chunks that queue would hold those up, and would seem lost.
        let may_queue = down.is_congested(now, to) || self.is_far(peer) && down.is_half_full(to);
        let yields = down.is_small(self.flows.usual_bytes) && may_queue;
        ReadPart {
            offset,
            most,
            announce: !down.is_fast(now, to),
            yields,
            sharing: self.contacts.sharing,
        }
    }

    /// `peer` has put a part of request `op` on its link.
    pub fn on_announced(&mut self, peer: PeerId, op: OpId) {
        let contact = self.contacts.of_mut(peer).filter(|it| it.attempt == attempt_of(op));
        contact.into_iter().for_each(|it| it.is_announced = true);
        let count = self.contacts.announced.map_or(1, |it| it.count.saturating_add(1));
        if count <= MOVING_ATTEMPTS || self.contacts.is_advancing() {
            self.follow_announced_part();
            let (from, last) = (self.destination(peer), self.cx.now);
            let first = self.contacts.announced.map_or(last, |it| it.first);
            let is_thin = self.speed(peer).is_thin();
            self.contacts.announced = Some(Announced { from, first, last, count, is_thin });
        }
        self.excuse(peer, op, Duration::ZERO);
    }

    /// `peer` has said that the chunk has `total` bytes, and may have brought a part of it. Gives
    /// the chunk once it is whole.
    pub fn on_part(
        &mut self,
        peer: PeerId,
        total: u32,
        part: Option<(u32, &Bytes)>,
    ) -> Option<Bytes> {
        let source = self.contacts.download.as_ref().map(|it| it.source);
        let takes_over = source.is_none_or(|source| source == peer || !self.is_awaited(source));
        if takes_over && self.contacts.download.as_ref().is_none_or(|it| it.parts.total() != total)
        {
            let download = Assembly::new(total).map(|parts| Download { parts, source: peer });
            self.contacts.has_read_in_vain |= self.contacts.download.is_some();
            self.contacts.download = download.map(Into::into);
        }
        let download = self.contacts.download.as_mut().filter(|it| it.parts.total() == total)?;
        download.source = if takes_over { peer } else { download.source };
        let (offset, part) = part?;
        let is_new = download.parts.add(self.cx.probe, offset, part);
        let whole = download.parts.whole(self.cx.probe);
        if is_new {
            self.contacts.advance(self.cx.now);
            // An earlier refusal is no longer what keeps it.
            self.contacts.obstacle = None;
        }
        // If the read goes on after this, the whole was not the chunk.
        self.contacts.has_read_in_vain |= whole.is_some();
        self.contacts.download.take_if(|_| whole.is_some());
        // A hedge that came second is asked for no more, so the read must not wait for it.
        let is_done = |(op, _): (OpId, _)| !self.flows.down.is_owed(op.0, peer);
        if !takes_over && whole.is_none() && self.progress(peer).is_some_and(is_done) {
            self.contacts.forget(peer);
        }
        whole
    }

    /// Asks for as much more of the chunk as there is room for.
    pub fn download_more(&mut self, hash: Hash) {
        while let Some(Download { parts, source }) = self.contacts.download.as_deref()
            && let Some((op, progress)) = self.progress(*source)
            && let (peer, total, Some(gap)) = (*source, parts.total(), parts.gap(progress.next))
        {
            if !self.has_room(peer, Stage::Bulk) {
                self.flows.down.note_total(self.id, total);
                return self.excuse(peer, op, 2 * LOOK_AGAIN);
            }
            let (now, to) = (self.cx.now, self.destination(peer));
            let (offset, most) = (gap.start, self.part_size(to, gap.end - gap.start));
            self.flows.down.launch(now, (op.0, peer, offset), to, Stage::Bulk, most);
            self.set_progress(peer, Progress { next: offset + most, ..progress });
            let kind = if progress.is_indirect {
                RequestKind::GetCached { hash, homes: 1, may_fetch: true }
            } else {
                RequestKind::Get(hash)
            };
            let announce = !self.flows.down.is_fast(now, to);
            let portion = Portion::Read(ReadPart {
                offset,
                most,
                announce,
                yields: true,
                sharing: Default::default(),
            });
            let takedowns = self.view.must_heed(&kind);
            let request =
                Request { priority: u16::MAX, takedowns, portion, ..Request::new(op, kind) };
            self.send(peer, now, Lane::Data, &request, Bytes::new());
            self.excuse(peer, op, LOOK_AGAIN / 2);
        }
    }

    /// The size of the next part, of `left` bytes. It leaves no sliver for a last one.
    fn part_size(&mut self, to: Destination, left: u32) -> u32 {
        let part = self.flow().part(to, Stage::Bulk);
        if left.saturating_sub(part) < part / 4 { left } else { part }
    }

    /// Begins to send `body` to `peer`, if there is room. Returns whether there was.
    pub fn upload(
        &mut self,
        peer: PeerId,
        epoch: ViewVersion,
        kind: RequestKind,
        body: &Bytes,
        spread: bool,
    ) -> bool {
        if self.is_small(body) {
            let (now, request, to) = (self.cx.now, self.next_op().0, self.destination(peer));
            // No round trip can be measured behind these very writes, so such a site may be far.
            let is_unmeasured =
                !matches!(to, Destination::Local(_)) && self.round_trip(peer).is_none();
            // It waits only for a window that has had to shrink.
            if is_unmeasured || self.is_far(peer) {
                if self.flows.up.is_congested(now, to) && !self.has_room(peer, Stage::Opening) {
                    return false;
                }
                let bytes = self.cx.probe.size_of(body);
                self.flows.up.launch(now, (request, peer, 0), to, Stage::Opening, bytes);
            }
            self.flows.laggards.on_sent(now, peer, request);
            self.ask(peer, epoch, kind, body.clone());
            return true;
        }
        let (now, to, total) = (self.cx.now, self.destination(peer), self.cx.probe.size_of(body));
        // A long upload begins only in its turn, since a holder soon drops one that stands still.
        let is_short = total <= self.flows.up.short_bytes(to);
        let stage = if is_short { Stage::Opening } else { Stage::Bulk };
        if !self.has_room(peer, stage) {
            return false;
        }
        let fresh = Progress { next: 0, is_indirect: spread, resumes: None };
        let start = self.resumption(peer, total).unwrap_or(fresh);
        let (offset, flow) = (start.next, &mut self.flows.up);
        let is_whole = offset == 0
            && !spread
            && flow.is_fast(now, to)
            && total <= flow.part(to, Stage::Opening);
        let next = if is_whole { total } else { offset + self.part_size(to, total - offset) };
        let portion = if is_whole { Portion::Whole } else { start.next_part(total) };
        if offset > 0 {
            self.cx.mark("router-resumes-upload");
        }
        let id = (self.next_op().0, peer, offset);
        let overdue = self.flows.up.launch(now, id, to, stage, next - offset);
        let overdue = if start.is_indirect { overdue.max(now + STORING) } else { overdue };
        self.ask_for(peer, epoch, kind, portion, cut(self.cx.probe, body, offset..next), overdue);
        self.set_progress(peer, Progress { next, ..start });
        true
    }

    /// How a new request goes on with an upload that has stood still, or lost its path. One that
    /// was refused, or got no further, begins again.
    fn resumption(&self, peer: PeerId, total: u32) -> Option<Progress> {
        let (contact, member) = self.contacts.of(peer).zip(self.view.member(peer))?;
        let (op, earlier) = (self.op(contact.attempt), contact.progress?);
        let next = self.flows.up.first_missing(op.0, peer).unwrap_or(earlier.next);
        let is_kept = self.contacts.may_have_run >> contact.attempt & 1 == 1
            && member.admitted <= contact.view
            && self.contacts.attempts < LAST_ATTEMPT;
        let began = earlier.resumes.map_or(0, |(_, offset)| offset);
        (is_kept && began < next && next < total).then_some(Progress {
            next,
            resumes: Some((op, next)),
            ..earlier
        })
    }

    /// Whether `peer` is at work on a chunk that it was sent to spread.
    pub fn is_spreading(&self, peer: PeerId) -> bool {
        self.progress(peer).is_some_and(|it| it.1.is_indirect)
    }

    /// Whether all of `body` has left for `peer`, which is to spread it.
    pub fn has_handed_over(&self, peer: PeerId, body: &Bytes) -> bool {
        let total = self.cx.probe.size_of(body);
        self.progress(peer).is_some_and(|(_, it)| it.is_indirect && it.next >= total)
    }

    /// Sends as much more of `body` as there is room for. Returns whether any is left.
    pub fn upload_more(
        &mut self,
        peer: PeerId,
        epoch: ViewVersion,
        kind: impl Fn() -> RequestKind,
        body: &Bytes,
    ) -> bool {
        let (now, total) = (self.cx.now, self.cx.probe.size_of(body));
        while let Some((op, progress)) = self.progress(peer).filter(|(_, it)| it.next < total) {
            if !self.has_room(peer, Stage::Bulk) {
                self.excuse(peer, op, 2 * LOOK_AGAIN);
                return true;
            }
            let (to, offset) = (self.destination(peer), progress.next);
            let next = offset + self.part_size(to, total - offset);
            self.flows.up.launch(now, (op.0, peer, offset), to, Stage::Bulk, next - offset);
            self.set_progress(peer, Progress { next, ..progress });
            let (portion, behalf) = (progress.next_part(total), self.contacts.behalf);
            let request =
                Request { epoch, priority: u16::MAX, portion, behalf, ..Request::new(op, kind()) };
            self.send(peer, now, Lane::Bulk, &request, cut(self.cx.probe, body, offset..next));
            self.excuse(peer, op, LOOK_AGAIN / 2);
        }
        false
    }

    /// `peer` has a part of request `op`.
    pub fn on_received(&mut self, peer: PeerId, op: OpId) {
        if self.progress(peer).is_none_or(|it| it.0 != op) {
            return;
        }
        self.contacts.advance(self.cx.now);
        self.contacts.end_silence(self.cx.now, peer);
        self.excuse(peer, op, STORING);
    }

    /// `peer` has all of request `op`'s chunk, and is sending it to the other holders.
    pub fn on_spreading(&mut self, peer: PeerId, op: OpId) {
        self.contacts.advance(self.cx.now);
        self.contacts.end_silence(self.cx.now, peer);
        self.postpone(peer, op, self.cx.now + STORING);
    }

    /// `peer` is itself fetching what request `op` asks for, and that last moved `idle` ago.
    pub fn on_held(&mut self, peer: PeerId, op: OpId, until: Time, idle: Duration) {
        let moved = self.cx.now.before(idle);
        self.contacts.moved = self.contacts.moved.max(moved);
        self.postpone(peer, op, until);
    }

    /// Asks `peer` how the request that it is working on stands, and waits `timeout` for a word.
    pub fn remind(&mut self, peer: PeerId, kind: RequestKind, timeout: Duration) {
        let Some(((op, _), member)) = self.progress(peer).zip(self.view.member(peer)) else {
            return;
        };
        let (now, request) =
            (self.cx.now, Request { priority: u16::MAX, ..Request::new(op, kind) });
        let overdue = now + timeout + self.health.timeout(member.site, self.tuning.hedge_slack);
        self.health.expect(now, peer, member, overdue);
        self.postpone(peer, op, overdue);
        self.send(peer, now, Lane::Data, &request, Bytes::new());
    }

    /// The request that `peer` is working on, and how far that has got.
    fn progress(&self, peer: PeerId) -> Option<(OpId, Progress)> {
        let contact = self.contacts.of(peer).filter(|it| it.heard == Heard::Nothing)?;
        Some((self.op(contact.attempt), contact.progress?))
    }

    fn set_progress(&mut self, peer: PeerId, progress: Progress) {
        self.contacts.of_mut(peer).into_iter().for_each(|it| it.progress = Some(progress));
    }

    /// Gives `peer` more time for request `op`, unless it owes a part that is overdue.
    pub fn excuse(&mut self, peer: PeerId, op: OpId, time: Duration) {
        let now = self.cx.now;
        let until = self.flow().overdue(now, op.0, peer).unwrap_or(now + time);
        // Any holder can finish a read, but a write that turns to another begins again.
        let is_dear = self.stores && (self.is_spreading(peer) || self.contacts.has_moved());
        let until = if is_dear { until.max(self.contacts.moved + STORING) } else { until };
        self.postpone(peer, op, until);
    }

    fn postpone(&mut self, peer: PeerId, op: OpId, until: Time) {
        let contact = self.contacts.of_mut(peer).filter(|it| it.heard == Heard::Nothing);
        let contact = contact.filter(|it| it.attempt == attempt_of(op) && until > self.cx.now);
        if let Some(contact) = contact {
            (contact.overdue, contact.again) = (until, until + self.tuning.resend);
            contact.is_timed = false;
            self.wake = self.wake.min(until);
        }
    }

    /// Puts off giving up while parts arrive that were ahead of an announced one. The holders of a
    /// site share a trunk, and a part may still come when its request is overdue or replaced.
    fn follow_announced_part(&mut self) {
        let Some(Announced { from, first, last, is_thin, .. }) = self.contacts.announced else {
            return;
        };
        if is_thin {
            self.contacts.wait_on_link(first, self.cx.now.min(last + THIN_QUEUE));
        }
        if let Some(moved) = self.flows.down.moved_ahead(from, last) {
            self.contacts.wait_on_link(first, moved);
        }
        self.wake = self.wake.min(self.cx.now + LOOK_AGAIN);
    }

    /// Puts off hedging, resending and giving up for as long as the operation's parts are queued or moving.
    pub fn wait_for_moving_parts(&mut self) {
        self.follow_announced_part();
        let now = self.cx.now;
        for place in 0..self.contacts.list.len() {
            let contact = &self.contacts.list[place];
            let (peer, op, asked) = (contact.peer, self.op(contact.attempt), contact.sent);
            let is_on_link = contact.is_announced && contact.heard == Heard::Nothing;
            if contact.progress.is_some()
                && contact.overdue <= now
                && let Some(until) = self.flow().overdue(now, op.0, peer)
            {
                self.postpone(peer, op, until);
                if is_on_link && until > now {
                    self.contacts.wait_on_link(asked, self.flows.link_moved(peer));
                }
            }
            if let Some(moved) = self.crowded_out(peer) {
                self.contacts.wait_on_link(asked, moved);
                self.wake = self.wake.min(now + LOOK_AGAIN);
            }
        }
    }
}
