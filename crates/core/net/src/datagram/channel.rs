//! The datagrams between this process and one other, whoever that is.

use super::ledger::{Ledger, Overdue, Settled};
use super::passage::Passage;
use super::pieces::{Cutting, Joined, Joining};
use super::{Dropped, EMPTY_BYTES, Flags, Header, Hearing, Opened, ROOM, Session, packed_size};
use crate::Allowance;
use alloc::{collections::VecDeque, vec::Vec};
use selvedge_types::net::{Datagram, Frame, Lane, Outgoing, SocketAddr};
use selvedge_types::{Cx, Duration, Time};

/// How much longer the echo of a busy process may take. A link would only add to its work.
pub const BUSY_SLACK: Duration = Duration::from_secs(2);
/// A body that is this late raises an alarm. No queue gets longer than the second without passing the
/// first, so what is later than that has met a pause, or a machine that had to be found first.
const LATE: core::ops::Range<Duration> = Duration::from_millis(40)..Duration::from_secs(1);
/// A long round takes so many times what frames wait on average.
const DELAYS_PER_ROUND: u32 = 8;
/// A process that reads its socket this late may have lost packets there.
const UNREAD_FOR: Duration = Duration::from_millis(5);
/// For how long pieces are small after a long datagram has vanished.
const SMALL_FOR: Duration = Duration::from_secs(600);

/// How one frame is to be sent.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    /// What the answer needs, if it is a question. Only those of [`Lane::Data`] are followed up.
    pub round_trip: Option<Duration>,
    pub is_doubled: bool,
}

/// What a lane's next datagram will hold.
#[derive(Clone, Default)]
struct Draft {
    frames: Vec<Outgoing>,
    bytes: usize,
    round_trip: Option<Duration>,
    flags: Flags,
}

/// A frame that goes in pieces.
#[derive(Clone)]
struct Long {
    send: Outgoing,
    round_trip: Option<Duration>,
    allowance: Allowance,
    /// Once it has begun to leave.
    cutting: Option<Cutting>,
}

/// An address that has yet to show that it receives.
#[derive(Clone, Copy)]
struct Unproven {
    /// The first number that is sent there. Only who receives it can acknowledge it.
    challenge: u64,
    /// The bytes that have come from there, less those that were sent.
    credit: usize,
}

/// What a datagram has brought.
pub struct Taken {
    pub frames: Vec<Frame>,
    /// How its sender hears this process.
    pub hearing: Hearing,
    /// How many packets it was sent in, and whether one before it has been missed.
    pub packets: u32,
    pub has_missed: bool,
    /// Whether none has passed it.
    pub is_newest: bool,
    /// Whether it is the echo of a full-sized ping.
    pub has_passed: bool,
    /// The fate of what was sent, without the losses of a busy receiver, which are not the path's.
    pub settled: Settled,
    /// Whether a question or its answer is lost, so that callers should ask again.
    pub needs_retry: bool,
    /// Whether a body that was sent to the other has met a queue, or heavy loss.
    pub is_alarming: bool,
}

#[derive(Clone)]
pub struct Channel {
    session: Session,
    /// Where its datagrams go.
    pub address: SocketAddr,
    unproven: Option<Unproven>,
    /// What they say of the way from there.
    pub hearing: Hearing,
    passage: Passage,
    /// The first padded ping that has yet to be echoed.
    trial: Option<u64>,
    ledger: Ledger,
    /// Whether the other's last frame said that it is short of time.
    is_busy: bool,
    delay: Duration,
    /// For each lane, whether the copy of its last datagram has yet to come.
    owes_copy: [bool; 3],
    drafts: Vec<(Lane, Draft)>,
    longs: VecDeque<Long>,
    /// When their next burst may leave.
    paced_until: Time,
    /// Whether that time has come.
    may_burst: bool,
    small_until: Time,
    joining: Joining,
    /// Whether the process has the memory to begin joining another datagram.
    pub(super) may_join: bool,
    /// When a piece was last read late.
    lagged: Option<Time>,
    /// When the newest datagram of the data lane reached the machine.
    newest_arrived: Time,
}

impl Channel {
    pub fn new(session: Session, address: SocketAddr) -> Channel {
        Channel {
            session,
            address,
            unproven: None,
            hearing: Hearing::Unknown,
            passage: Passage::OPEN,
            trial: None,
            ledger: Ledger::default(),
            is_busy: false,
            delay: Duration::ZERO,
            owes_copy: [false; 3],
            drafts: Vec::new(),
            longs: VecDeque::new(),
            paced_until: Time(0),
            may_burst: false,
            small_until: Time(0),
            joining: Joining::default(),
            may_join: true,
            lagged: None,
            newest_arrived: Time(0),
        }
    }

    /// Sends its address no more than it [earns](Channel::earn), until that has shown that it receives.
    /// If this fails, the channel must end.
    #[must_use]
    pub fn challenge(&mut self, secret: u32) -> bool {
        self.longs.clear();
        self.unproven = self.session.skip(secret).map(|it| Unproven { challenge: it, credit: 0 });
        self.unproven.is_some()
    }

    /// So many `bytes` have come from its address.
    pub fn earn(&mut self, bytes: usize) {
        self.unproven.iter_mut().for_each(|it| it.credit = it.credit.saturating_add(bytes));
    }

    pub fn is_proven(&self) -> bool {
        self.unproven.is_none()
    }

    /// Whether a short `frame` would be sent.
    pub fn affords(&self, frame: &Frame) -> bool {
        self.unproven.is_none_or(|Unproven { credit, .. }| {
            let drafted: usize = self.drafts.iter().map(|it| 2 * (EMPTY_BYTES + it.1.bytes)).sum();
            drafted + EMPTY_BYTES + packed_size(frame) <= credit
        })
    }

    fn draft(&mut self, lane: Lane) -> &mut Draft {
        let place = self.drafts.iter().position(|it| it.0 == lane).unwrap_or_else(|| {
            self.drafts.push((lane, Draft::default()));
            self.drafts.len() - 1
        });
        &mut self.drafts[place].1
    }

    /// Asks for an echo. That of a padded ping shows that the path carries any datagram.
    pub fn ping(&mut self, is_padded: bool) {
        let flags = &mut self.draft(Lane::Data).flags;
        (flags.wants_echo, flags.has_copy) = (true, true);
        flags.is_padded |= is_padded;
    }

    /// Whether datagrams are thought to get through. Finds out if that is in doubt.
    pub fn passes(&mut self, now: Time) -> bool {
        if self.passage.take_ping(now) {
            self.ping(true);
        }
        self.passage.is_open()
    }

    /// Has [`Channel::passes`] say no until another ping has been echoed.
    pub fn doubt(&mut self) {
        if self.passage.is_open() {
            self.passage.doubt();
            self.trial = None;
        }
    }

    /// Says whether this process has lately lost datagrams, to anybody.
    pub(super) fn set_hasty(&mut self, is_hasty: bool) {
        self.ledger.is_hasty = is_hasty && !self.is_busy;
    }

    /// Adds a frame that fits [`ROOM`] to the next datagram of its lane.
    pub fn push(&mut self, cx: &mut Cx, send: Outgoing, terms: Terms) {
        let size = packed_size(&send.frame);
        if self.draft(send.lane).bytes + size > self.session.room() {
            self.seal(cx);
        }
        let draft = self.draft(send.lane);
        draft.bytes += size;
        draft.flags.has_copy |= terms.is_doubled;
        draft.round_trip = draft.round_trip.max(terms.round_trip);
        draft.frames.push(send);
    }

    /// Adds a frame whose body a gate has admitted on these terms. Its head fits [`ROOM`].
    pub fn push_body(
        &mut self,
        cx: &mut Cx,
        send: Outgoing,
        terms: Terms,
        mut allowance: Allowance,
    ) {
        let (body, send) =
            (cx.probe.size_of(&send.frame.body), Outgoing { lane: Lane::Data, ..send });
        if packed_size(&send.frame) <= ROOM && body as usize <= ROOM {
            return self.push(cx, send, terms);
        }
        assert!(self.is_proven(), "a body for an address that may not want it");
        if !terms.is_doubled {
            allowance = allowance.lossless();
        }
        if cx.now < self.small_until {
            allowance = allowance.in_small_packets();
        }
        self.longs.push_back(Long { send, round_trip: terms.round_trip, allowance, cutting: None });
        self.pace(cx);
    }

    /// Whether a long datagram would arrive before short ones have pushed it out of the window.
    pub fn has_room_for_body(&mut self) -> bool {
        if self.session.room() < ROOM {
            self.ping(false);
        }
        // A piece has no preface, and no credit counts it.
        !self.ledger.is_crowded() && self.session.room() == ROOM && self.is_proven()
    }

    /// Sends the bursts that are due.
    fn pace(&mut self, cx: &mut Cx) {
        self.may_burst = false;
        while cx.now >= self.paced_until
            && let Some(mut long) = self.longs.pop_front()
        {
            let mut frames = Vec::new();
            let mut cutting =
                long.cutting.take().unwrap_or_else(|| self.begin(cx, &long, &mut frames));
            let bytes = long.allowance.burst_bytes();
            let burst = cutting.burst(cx.now, &mut self.session, self.address, bytes);
            self.paced_until =
                cx.now + long.allowance.time_for(burst.packets().len() * burst.weight);
            cx.out.datagrams.push(Datagram { frames, ..burst });
            match cutting.is_done() {
                true => self.ledger.on_sent(cx.now, cutting.number, long.round_trip, true),
                false => self.longs.push_front(Long { cutting: Some(cutting), ..long }),
            }
        }
        if self.longs.is_empty() {
            self.longs = VecDeque::new();
        }
    }

    /// Numbers a long datagram, and lists its `frames`. Short ones go with it if it leaves at once.
    fn begin(
        &mut self,
        cx: &Cx,
        Long { send, allowance, .. }: &Long,
        frames: &mut Vec<Outgoing>,
    ) -> Cutting {
        let size = cx.probe.size_of(&send.frame.body) as usize;
        let may_ride = |(lane, draft): &mut (Lane, Draft)| {
            *lane == Lane::Data
                && draft.round_trip.is_none()
                && Flags { has_copy: false, ..draft.flags } == Flags::default()
                && size <= allowance.burst_bytes() * 5 / 4
        };
        frames.extend(self.drafts.pop_if(may_ride).into_iter().flat_map(|it| it.1.frames));
        let (flags, short) = (self.complete(cx.now, Flags::default()), frames.iter());
        let (number, start) =
            self.session.begin_long(flags, short.map(|it| &it.frame), &send.frame);
        frames.push(send.clone());
        Cutting::new(cx.now, number, (start, send.frame.body.clone()), size, *allowance)
    }

    /// Adds what every datagram says.
    fn complete(&self, now: Time, flags: Flags) -> Flags {
        let held_ms = (now - self.newest_arrived).as_millis().try_into().unwrap_or(u16::MAX);
        Flags { hearing: self.hearing, held_ms, ..flags }
    }

    pub(super) fn has_drafts(&self) -> bool {
        !self.drafts.is_empty() || self.may_burst
    }

    /// Sends what has been added.
    pub(super) fn seal(&mut self, cx: &mut Cx) {
        for (lane, Draft { frames, round_trip, flags, .. }) in core::mem::take(&mut self.drafts) {
            let number = self.session.next(lane);
            if flags.is_padded && flags.wants_echo {
                self.trial.get_or_insert(number);
            }
            if lane == Lane::Data && !frames.is_empty() {
                self.ledger.on_sent(cx.now, number, round_trip, false);
            }
            let flags = self.complete(cx.now, flags);
            let one = self.session.seal(lane, flags, frames.iter().map(|send| &send.frame));
            let stride = one.len();
            let mut copies = 1 + usize::from(flags.has_copy);
            if let Some(Unproven { credit, .. }) = &mut self.unproven {
                copies = copies.min(*credit / stride);
                *credit -= copies * stride;
            }
            let bytes = match copies {
                0 => continue,
                1 => one,
                _ => one.repeat(copies).into(),
            };
            cx.out.datagrams.push(Datagram {
                to: self.address,
                bytes,
                stride,
                weight: stride,
                frames,
            });
        }
        if self.may_burst {
            self.pace(cx);
        }
    }

    /// Takes a packet that `arrived` then. Only one that is returned is known to be the other's.
    pub fn open(&mut self, cx: &mut Cx, bytes: &[u8], arrived: Time) -> Result<Taken, Dropped> {
        let lane = Header::read(bytes).ok_or(Dropped::Unsound)?.lane;
        if lane == Lane::Bulk {
            return self.open_piece(cx, bytes, arrived);
        } else if cx.bug("window-forgets-numbers") {
            self.session.forget(lane);
        }
        let opened = self.session.open(bytes).inspect_err(|&dropped| {
            if dropped == Dropped::Repeated {
                self.owes_copy[lane as usize] = false;
                cx.mark("datagram-repeated");
            }
        })?;
        let has_copy = opened.flags.has_copy;
        let lacks_copy = core::mem::replace(&mut self.owes_copy[lane as usize], has_copy);
        let taken = self.take(cx, lane, opened, arrived, None);
        Ok(Taken { has_missed: taken.has_missed || lacks_copy, ..taken })
    }

    fn open_piece(&mut self, cx: &mut Cx, bytes: &[u8], arrived: Time) -> Result<Taken, Dropped> {
        let piece = self.session.open_piece(bytes)?;
        if cx.now - arrived > UNREAD_FOR {
            self.lagged = Some(cx.now);
        }
        let is_wanted = |number| self.may_join && !self.session.has(Lane::Data, number);
        let Joined { number, text, waited, packets, has_missed } =
            self.joining.add(cx.now, &piece, is_wanted)?;
        let opened = self.session.take(Lane::Data, number, &text)?;
        let taken = self.take(cx, Lane::Data, opened, arrived, Some(waited));
        Ok(Taken { packets, has_missed, ..taken })
    }

    /// Tells the other what became of a long datagram of its own.
    fn complain(&mut self, has_spoilt: bool, alarms: bool) {
        let flags = &mut self.draft(Lane::Data).flags;
        flags.has_copy = true;
        flags.has_spoilt |= has_spoilt;
        flags.alarms |= alarms;
    }

    /// Learns from a datagram. The last piece of a long one has `waited` for its turn to leave.
    fn take(
        &mut self,
        cx: &mut Cx,
        lane: Lane,
        opened: Opened,
        arrived: Time,
        waited: Option<Duration>,
    ) -> Taken {
        let (flags, receipt) = (opened.flags, opened.receipt);
        if let Some(Ok(envelope)) = opened.frames.first().map(Frame::open) {
            self.is_busy = envelope.sender.is_overloaded() || envelope.sender.is_late();
            self.delay = envelope.sender.delay();
        }
        let (mut settled, mut has_passed) = (Settled::default(), false);
        if lane == Lane::Data {
            settled = self.ledger.on_receipt(cx.now, receipt);
            self.unproven.take_if(|it| it.challenge < receipt.end);
            // Only a padded ping has a padded echo.
            let is_echo = flags.is_padded && !flags.wants_echo;
            has_passed = self.trial.take_if(|&mut it| is_echo && it < receipt.end).is_some();
            if opened.is_newest {
                self.newest_arrived = arrived;
            }
        }
        if self.is_busy {
            settled.lost = 0;
        }
        // Both hosts' waits are left out, so that a busy processor does not pass for a full line.
        let on_hosts = Duration::from_millis(flags.held_ms.into()) + waited.unwrap_or_default();
        // No stamp shows how long a sealed datagram waited for the end of its sender's round.
        let on_hosts = on_hosts + DELAYS_PER_ROUND * (self.delay + cx.sender.delay());
        let late = settled.timed.filter(|&(earliest, _)| {
            LATE.contains(&(arrived - (earliest + on_hosts)))
                && !self.is_busy
                && !cx.sender.is_late()
        });
        if late.is_some() && waited.is_some() {
            self.complain(false, true);
        }
        if settled.lost_long && !flags.has_spoilt && !self.is_busy {
            self.small_until = cx.now + SMALL_FOR;
        }
        if has_passed {
            self.passage = Passage::OPEN;
        } else if settled.lost > 0 || flags.has_spoilt {
            cx.mark("datagram-lost");
            self.doubt();
        }
        if flags.wants_echo {
            // An echo of its own, which a ping in the other direction can't be taken for.
            self.seal(cx);
            self.draft(Lane::Data).flags =
                Flags { has_copy: true, is_padded: flags.is_padded, ..Flags::default() };
            self.seal(cx);
        }
        let is_gap = !opened.is_next && opened.is_newest && self.joining.is_empty();
        Taken {
            frames: opened.frames,
            hearing: flags.hearing,
            packets: 1 + u32::from(flags.has_copy),
            has_missed: is_gap,
            is_newest: opened.is_newest,
            has_passed,
            settled,
            needs_retry: settled.lost_question || settled.was_late && is_gap || flags.has_spoilt,
            is_alarming: flags.alarms || late.is_some_and(|(_, was_long)| was_long),
        }
    }

    /// Does what is due, and pings if a question is late. Says whether callers should ask again: even
    /// that ping has had no echo, within `slack` more, or a long datagram has been given up.
    pub(super) fn tick(&mut self, now: Time, slack: Duration) -> bool {
        self.may_burst |= !self.longs.is_empty() && now >= self.paced_until;
        let spoilt = self.joining.give_up(now);
        if let Some(is_lost) = spoilt {
            self.complain(true, is_lost && self.lagged.is_none_or(|at| now - at > LATE.end));
            self.doubt();
        }
        let slack = slack.max(BUSY_SLACK * self.is_busy.into());
        let overdue = self.ledger.poll(now, self.session.next(Lane::Data), slack);
        match overdue {
            Some(Overdue::Ping) => self.ping(false),
            Some(Overdue::Silence) => self.doubt(),
            None => {}
        }
        spoilt.is_some() || matches!(overdue, Some(Overdue::Silence))
    }

    pub(super) fn deadline(&self) -> Time {
        let is_paced = !self.longs.is_empty() && !self.may_burst;
        let burst = if is_paced { self.paced_until } else { Time::NEVER };
        self.ledger.deadline().min(self.joining.deadline()).min(burst)
    }

    /// The most memory that the datagrams which it is joining can take.
    pub(super) fn joining_bytes(&self) -> usize {
        self.joining.bytes()
    }
}
