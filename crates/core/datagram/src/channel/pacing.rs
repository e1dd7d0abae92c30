//! Sends a channel's long datagrams one after another, at their gate's pace.

use super::{Channel, Draft, Terms};
use crate::pieces::Cutting;
use crate::{Flags, ROOM, packed_size};
use alloc::{collections::VecDeque, vec::Vec};
use selvedge_line::Allowance;
use selvedge_types::net::{Datagram, Lane, Outgoing};
use selvedge_types::{Cx, Duration};

/// A frame that goes in pieces.
#[derive(Clone)]
pub(super) struct Long {
    send: Outgoing,
    round_trip: Option<Duration>,
    allowance: Allowance,
    /// Once it has begun to leave.
    cutting: Option<Cutting>,
}

impl Channel {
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
    pub(super) fn pace(&mut self, cx: &mut Cx) {
        self.may_burst = false;
        while cx.now >= self.paced_until
            && let Some(mut long) = self.longs.pop_front()
        {
            let mut frames = Vec::new();
            let mut cutting =
                long.cutting.take().unwrap_or_else(|| self.begin(cx, &long, &mut frames));
            let burst = cutting.burst(&mut self.session, self.address, long.allowance);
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
        let (flags, short) = (Flags { hearing: self.hearing, ..Flags::default() }, frames.iter());
        let (number, start) =
            self.session.begin_long(flags, short.map(|it| &it.frame), &send.frame);
        frames.push(send.clone());
        Cutting::new(number, (start, send.frame.body.clone()), size, *allowance)
    }
}
