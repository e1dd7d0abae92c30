//! The datagrams between this process and one other, whoever that is.

use super::ledger::{Ledger, Overdue, Settled};
use super::passage::Passage;
use super::{Dropped, Flags, Hearing, ROOM, Session, packed_size};
use alloc::vec::Vec;
use selvedge_types::net::{Datagram, Frame, Lane, Outgoing, SocketAddr};
use selvedge_types::{Cx, Duration, Time};

/// How much longer the echo of a busy process may take. A link would only add to its work.
pub const BUSY_SLACK: Duration = Duration::from_secs(2);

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

/// What a datagram has brought.
pub struct Taken {
    pub frames: Vec<Frame>,
    /// How its sender hears this process.
    pub hearing: Hearing,
    /// How many packets it was sent in, and whether one before it has been missed.
    pub packets: u32,
    pub has_missed: bool,
    /// Whether it is the echo of a full-sized ping.
    pub has_passed: bool,
    /// The fate of what was sent, without the losses of a busy receiver, which are not the path's.
    pub settled: Settled,
    /// Whether a question or its answer is lost, so that callers should ask again.
    pub needs_retry: bool,
}

#[derive(Clone)]
pub struct Channel {
    session: Session,
    /// Where its datagrams go.
    pub address: SocketAddr,
    /// What they say of the way from there.
    pub hearing: Hearing,
    passage: Passage,
    /// The first padded ping that has yet to be echoed.
    trial: Option<u64>,
    ledger: Ledger,
    /// Whether the other's last frame said that it is short of time.
    is_busy: bool,
    /// For each lane, whether the copy of its last datagram has yet to come.
    owes_copy: [bool; 3],
    drafts: Vec<(Lane, Draft)>,
}

impl Channel {
    pub fn new(session: Session, address: SocketAddr) -> Channel {
        Channel {
            session,
            address,
            hearing: Hearing::Unknown,
            passage: Passage::OPEN,
            trial: None,
            ledger: Ledger::default(),
            is_busy: false,
            owes_copy: [false; 3],
            drafts: Vec::new(),
        }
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

    /// Adds a frame that fits [`ROOM`] to the next datagram of its lane.
    pub fn push(&mut self, cx: &mut Cx, send: Outgoing, terms: Terms) {
        let size = packed_size(&send.frame);
        if self.draft(send.lane).bytes + size > ROOM {
            self.seal(cx);
        }
        let draft = self.draft(send.lane);
        draft.bytes += size;
        draft.flags.has_copy |= terms.is_doubled;
        draft.round_trip = draft.round_trip.max(terms.round_trip);
        draft.frames.push(send);
    }

    pub(super) fn has_drafts(&self) -> bool {
        !self.drafts.is_empty()
    }

    /// Sends what has been added.
    pub(super) fn seal(&mut self, cx: &mut Cx) {
        for (lane, Draft { frames, round_trip, flags, .. }) in core::mem::take(&mut self.drafts) {
            let number = self.session.next(lane);
            if flags.is_padded && flags.wants_echo {
                self.trial.get_or_insert(number);
            }
            if lane == Lane::Data && !frames.is_empty() {
                self.ledger.on_sent(cx.now, number, round_trip);
            }
            let flags = Flags { hearing: self.hearing, ..flags };
            let bytes = self.session.seal(lane, flags, frames.iter().map(|send| &send.frame));
            let copies = 1 + u8::from(flags.has_copy);
            cx.out.datagrams.push(Datagram { to: self.address, bytes, copies, frames });
        }
    }

    /// Takes a datagram. Only one that is returned is known to be the other's.
    pub fn open(&mut self, cx: &mut Cx, bytes: &[u8]) -> Result<Taken, Dropped> {
        let lane = super::Header::read(bytes).ok_or(Dropped::Unsound)?.lane;
        let opened = self.session.open(bytes).inspect_err(|&dropped| {
            if dropped == Dropped::Repeated {
                self.owes_copy[lane as usize] = false;
                cx.mark("datagram-repeated");
            }
        })?;
        let (flags, receipt) = (opened.flags, opened.receipt);
        let lacks_copy = core::mem::replace(&mut self.owes_copy[lane as usize], flags.has_copy);
        if let Some(Ok(envelope)) = opened.frames.first().map(Frame::open) {
            self.is_busy = envelope.sender.is_overloaded();
        }
        let (mut settled, mut has_passed) = (Settled::default(), false);
        if lane == Lane::Data {
            settled = self.ledger.on_receipt(cx.now, receipt);
            // Only a padded ping has a padded echo.
            let is_echo = flags.is_padded && !flags.wants_echo;
            has_passed = self.trial.take_if(|&mut it| is_echo && it < receipt.end).is_some();
        }
        if self.is_busy {
            settled.lost = 0;
        }
        if has_passed {
            self.passage = Passage::OPEN;
        } else if settled.lost > 0 {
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
        Ok(Taken {
            frames: opened.frames,
            hearing: flags.hearing,
            packets: 1 + u32::from(flags.has_copy),
            has_missed: lacks_copy || !opened.is_next,
            has_passed,
            settled,
            needs_retry: settled.lost_question || settled.was_late && !opened.is_next,
        })
    }

    /// Pings if a question is late. Says whether even that has had no echo, within `slack` more.
    pub(super) fn tick(&mut self, now: Time, slack: Duration) -> bool {
        let slack = slack.max(BUSY_SLACK * self.is_busy.into());
        let overdue = self.ledger.poll(now, self.session.next(Lane::Data), slack);
        match overdue {
            Some(Overdue::Ping) => self.ping(false),
            Some(Overdue::Silence) => self.doubt(),
            None => {}
        }
        matches!(overdue, Some(Overdue::Silence))
    }

    pub(super) fn deadline(&self) -> Time {
        self.ledger.deadline()
    }
}
