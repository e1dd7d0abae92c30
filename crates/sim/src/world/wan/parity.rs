//! The internet's random loss, and how much of it parity packets hide.

use super::flight::Packets;
use super::transport::Transport;
use selvedge_net::fec::GROUP_PACKETS;
use selvedge_scenario::Share;
use selvedge_types::Rng;

/// The packets that share their parity. A restored packet is taken to arrive on time.
#[derive(Default)]
pub struct Group {
    /// How many more packets it takes.
    room: u64,
    /// Its parity packets that arrive and have restored nothing yet.
    spare: u64,
    /// What its parity adds to each packet.
    percent: u64,
}

impl Group {
    /// Opens a group if none is open, for the `waiting` packets that the flow has to send.
    pub fn open(&mut self, transport: &dyn Transport, waiting: u64, loss: Share, rng: &mut Rng) {
        if self.room == 0 {
            self.room = waiting.clamp(1, GROUP_PACKETS.into());
            let parity = transport.parity(self.room);
            self.spare = (0..parity).filter(|_| !loss.happens(rng)).count() as u64;
            self.percent = 100 * parity / self.room;
        }
    }

    /// Adds `packets` to the group, and their share of its parity to them.
    pub fn protect(&mut self, packets: &mut Packets) {
        self.room = self.room.saturating_sub(packets.sent);
        packets.enlarge(self.percent);
    }

    /// Loses `packets` at random, but for those that parity restores.
    pub fn lose(&mut self, packets: &mut Packets, loss: Share, rng: &mut Rng) {
        for behind in (0..packets.left).rev().filter(|_| loss.happens(rng)) {
            if self.spare > 0 {
                (self.spare, packets.restored) = (self.spare - 1, packets.restored + 1);
            } else {
                packets.left -= 1;
                packets.is_tail_lost |= behind == 0;
            }
        }
    }
}
