//! Keeps recovered chunks that may have been dropped to half of each holder's room.

use selvedge_types::{MAX_CHUNK_BYTES, PeerId};
use selvedge_view::{Member, View};
use std::collections::BTreeMap;

/// More than a holder writes for a chunk besides its body.
const RECORD_BYTES: u64 = 512;

/// A holder's figure lags behind what it is sent, so this keeps its own count.
#[derive(Default)]
pub struct Allowance {
    /// What each holder said before it was sent anything, less the chunks with live pins.
    rooms: BTreeMap<PeerId, Option<u64>>,
    /// What each may still take of the others, from the first of those on.
    credits: BTreeMap<PeerId, u64>,
    /// The holders that may fill up.
    given_up: Vec<PeerId>,
}

impl Allowance {
    /// Whether a chunk may be sent to `holders`, in which case it is counted. `ask` gives a holder's room.
    pub async fn takes(
        &mut self,
        view: &View,
        holders: &[PeerId],
        bytes: usize,
        is_doubtful: bool,
        ask: impl AsyncFn(PeerId) -> Option<u64>,
    ) -> bool {
        let bytes = bytes as u64 + RECORD_BYTES;
        for &peer in holders {
            if is_doubtful && !self.credits.contains_key(&peer) {
                // Others may have written meanwhile.
                let counted = self.rooms.get(&peer).copied().flatten();
                let credit =
                    self.credit(view, peer, ask(peer).await.into_iter().chain(counted).min());
                self.credits.insert(peer, credit);
            } else if !is_doubtful {
                let room = match self.rooms.get(&peer) {
                    Some(&room) => room,
                    None => ask(peer).await,
                };
                self.rooms.insert(peer, room.map(|it| it.saturating_sub(bytes)));
            }
        }
        let takes = !is_doubtful || holders.iter().all(|peer| self.credits[peer] >= bytes);
        for &peer in holders.iter().filter(|_| is_doubtful && takes) {
            self.credits.entry(peer).and_modify(|it| *it -= bytes);
        }
        takes
    }

    /// A half that is less than a chunk would hold back every run. Such a holder is as good as
    /// full, and is left to fill if no write needs it.
    fn credit(&mut self, view: &View, peer: PeerId, room: Option<u64>) -> u64 {
        let Some(room) = room else {
            // One that is away is sent it all later, and nobody knows what it has missed already.
            let has_limit = |it: &Member| it.disk.size.is_some() || it.disk.space.is_some();
            let host = |peer| view.member(peer).map(Member::host);
            let is_second_host = |slot| {
                let mut others = view.slot(slot).holders;
                others.retain(|it| *it != peer);
                others.iter().all(|&it| host(it) == host(others[0]) && host(it) != host(peer))
            };
            let is_needed = view.slots_of(peer).any(is_second_host);
            return if is_needed || view.member(peer).is_some_and(has_limit) {
                0
            } else {
                u64::MAX
            };
        };
        if room / 2 >= MAX_CHUNK_BYTES as u64 + RECORD_BYTES {
            return room / 2;
        }
        let with_it = [&self.given_up[..], &[peer]].concat();
        if !view.can_do_without(&with_it) {
            return 0;
        }
        self.given_up = with_it;
        u64::MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::test_views::fabric;
    use futures_util::FutureExt;
    use selvedge_types::Incarnation;
    use selvedge_view::{Cause, Edit};

    const MIB: u64 = 1 << 20;

    /// How many of 100 doubtful chunks of 1 MiB the last three peers take after so many `live`
    /// ones, if they keep saying that they have these `rooms` in MiB.
    fn taken(view: &View, rooms: [u64; 3], live: usize) -> usize {
        let first = view.roster_len() as u32 - 3;
        let (holders, mut allowance) =
            ([0, 1, 2].map(|it| PeerId(first + it)), Allowance::default());
        let mut takes = |is_doubtful| {
            let ask = async |peer: PeerId| {
                Some(rooms[(peer.0 - first) as usize] * MIB).filter(|_| view.is_up(peer))
            };
            let bytes = (MIB - RECORD_BYTES) as usize;
            allowance.takes(view, &holders, bytes, is_doubtful, ask).now_or_never().unwrap()
        };
        assert!((0..live).all(|_| takes(false)));
        (0..100).filter(|_| takes(true)).count()
    }

    #[test]
    fn each_holder_keeps_half_of_what_live_chunks_leave_however_old_its_figure() {
        let view = fabric(&[1, 2, 3], 0, None);
        assert_eq!(taken(&view, [1000, 1000, 30], 0), 15);
        assert_eq!(taken(&view, [1000, 1000, 30], 10), 10);
    }

    #[test]
    fn a_holder_that_could_stop_writes_is_owed_none_of_them_while_it_is_down() {
        let without_last = |hosts: &[u8], size| {
            let view = fabric(hosts, 0, size);
            let (peer, incarnation) = (PeerId(2), Incarnation(1));
            let view =
                view.prepare(vec![Edit::Down { peer, incarnation, cause: Cause::Refused }]).1;
            taken(&view, [1000; 3], 1)
        };
        assert_eq!(without_last(&[1, 2, 3], Some(64 * MIB)), 0);
        assert_eq!(without_last(&[1, 1, 3], None), 0);
        assert_eq!(without_last(&[1, 2, 3], None), 100);
    }

    #[test]
    fn a_nearly_full_holder_holds_a_recovery_back_only_if_writes_need_it() {
        let (rooms, size) = ([1000, 120, 3], Some(64 * MIB));
        assert_eq!(taken(&fabric(&[1, 2, 3], 0, None), rooms, 0), 60);
        assert_eq!(taken(&fabric(&[1, 2, 3, 4], 0, size), rooms, 0), 60);
        // The fabric would be full, or a slot would lack its second host or its quorum.
        assert_eq!(taken(&fabric(&[1, 2, 3], 0, size), rooms, 0), 0);
        assert_eq!(taken(&fabric(&[1, 1, 3], 0, None), rooms, 0), 0);
        assert_eq!(taken(&fabric(&[1, 2, 3], 1, None), rooms, 0), 0);
        assert_eq!(taken(&fabric(&[1, 2, 3], 0, None), [1000, 3, 3], 0), 0);
    }
}
