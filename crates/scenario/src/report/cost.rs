//! What a request costs, in counts that depend little on the machine.

use serde::Serialize;

/// What was counted during the load, upkeep included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Cost {
    /// The frames that peers received.
    pub frames: f64,
    /// The packets that peers and clients sent, if they can be told from other programs'.
    pub packets: Option<f64>,
    /// How often a peer's thread was woken.
    pub wakeups: f64,
}

impl Cost {
    /// What has been counted since `before`.
    #[must_use]
    pub fn since(self, before: Cost) -> Cost {
        Cost {
            frames: self.frames - before.frames,
            packets: self.packets.zip(before.packets).map(|(now, before)| now - before),
            wakeups: self.wakeups - before.wakeups,
        }
    }
}

impl super::Report {
    /// Shares what the whole load cost among its requests.
    pub fn set_cost(&mut self, Cost { frames, packets, wakeups }: Cost) {
        let kinds = self.requests.values().chain(self.stranded.values());
        let requests: u64 = kinds.map(|kind| kind.sent).sum();
        let each = |total: f64| (total / requests as f64 * 100.0).round() / 100.0;
        self.per_request = (requests > 0).then(|| Cost {
            frames: each(frames),
            packets: packets.map(each),
            wakeups: each(wakeups),
        });
    }
}
