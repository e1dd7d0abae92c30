//! Keeps recovered chunks that may have been dropped to half of each holder's room.

use selvedge_types::{MAX_CHUNK_BYTES, PeerId};
use selvedge_view::View;
use std::collections::BTreeMap;

/// More than a holder writes for a chunk besides its body.
const RECORD_BYTES: u64 = 512;

/// A holder's figure lags behind what it is sent, so this keeps its own count.
#[derive(Default)]
pub struct Allowance {
    /// What each holder said before it was sent anything, less the chunks with live pins.
    rooms: BTreeMap<PeerId, u64>,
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
        ask: impl AsyncFn(PeerId) -> u64,
    ) -> bool {
        let bytes = bytes as u64 + RECORD_BYTES;
        for &peer in holders {
            if is_doubtful && !self.credits.contains_key(&peer) {
                // Others may have written meanwhile.
                let room = ask(peer).await.min(*self.rooms.get(&peer).unwrap_or(&u64::MAX));
                let credit = self.credit(view, peer, room);
                self.credits.insert(peer, credit);
            } else if !is_doubtful && !self.rooms.contains_key(&peer) {
                self.rooms.insert(peer, ask(peer).await);
            }
        }
        let counts = if is_doubtful { &mut self.credits } else { &mut self.rooms };
        let takes = !is_doubtful || holders.iter().all(|peer| counts[peer] >= bytes);
        for &peer in holders.iter().filter(|_| takes) {
            counts.entry(peer).and_modify(|it| *it = it.saturating_sub(bytes));
        }
        takes
    }

    /// A half that is less than a chunk would hold back every run. Such a holder is as good as
    /// full, and is left to fill if no write needs it.
    fn credit(&mut self, view: &View, peer: PeerId, room: u64) -> u64 {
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

    const MIB: u64 = 1 << 20;

    /// How many of 100 doubtful chunks of 1 MiB the last three peers take after so many `live`
    /// ones, if they keep saying that they have these `rooms` in MiB.
    fn taken(view: &View, rooms: [u64; 3], live: usize) -> usize {
        let first = view.roster_len() as u32 - 3;
        let (holders, mut allowance) =
            ([0, 1, 2].map(|it| PeerId(first + it)), Allowance::default());
        let mut takes = |is_doubtful| {
            let ask = async |peer: PeerId| rooms[(peer.0 - first) as usize] * MIB;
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
