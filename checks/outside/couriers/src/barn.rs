//! A role that can be filled: with bytes, with timers, or with messages that wait.

use selvedge::{Context, Duration, Flow, Map, Result, role, stored};

const BALES: Map<u64, String> = Map::new("bales");
const FAR_OFF: Duration = Duration::from_secs(86_400);
const DROPS_PER_SPRAY: u64 = 4000;

#[stored]
#[derive(Clone, Default)]
pub struct Barn {
    /// The messages that it has sent and taken, each numbered by its sender.
    sent: u64,
    taken: u64,
    /// How many of those came out of turn.
    strays: u64,
    /// The calls of `lodge` that have committed.
    lodgers: u64,
}

/// What a barn is filled with.
#[stored]
#[derive(Clone, Copy, Debug, PartialEq)]
#[serde(rename_all = "lowercase")]
pub enum Load {
    Bytes(usize),
    Timer,
}

#[role(kind = "barn")]
impl Barn {
    /// Adds a load under each of `count` keys.
    pub fn fill(&mut self, cx: &mut Context, load: Load, first: u64, count: u64) {
        for key in first..first + count {
            match load {
                Load::Bytes(bytes) => BALES.insert(cx, &key, &"!".repeat(bytes)),
                Load::Timer => cx.set_timer(&key.to_string(), FAR_OFF, Barn::at(cx.name()).wake()),
            }
        }
    }

    pub fn clear(&mut self, cx: &mut Context, first: u64, count: u64) {
        for key in first..first + count {
            BALES.remove(cx, &key);
            cx.cancel_timer(&key.to_string());
        }
    }

    fn wake(&mut self) {}

    /// Adds one load, and counts that.
    pub fn lodge(&mut self, cx: &mut Context, load: Load) -> u64 {
        self.lodgers += 1;
        self.fill(cx, load, u64::MAX - 1 - self.lodgers, 1);
        self.lodgers
    }

    /// Has another barn lodge a load by a message, and then sends it a small one.
    pub fn post(&mut self, cx: &mut Context, to: String, load: Load) {
        cx.send(Barn::at(&to).lodge(load));
        self.pass(cx, &to, 0);
    }

    /// Has another barn lodge a load by a call.
    pub async fn carry(cx: Flow<'_, Self>, to: String, load: Load) -> Result<u64> {
        cx.call(Barn::at(to).lodge(load)).await
    }

    /// Sends messages that are each answered with thousands.
    pub fn provoke(&mut self, cx: &mut Context, to: String, sprays: u64) {
        (0..sprays).for_each(|_| self.pass(cx, &to, DROPS_PER_SPRAY));
    }

    fn take(&mut self, cx: &mut Context, from: String, number: u64, answers: u64) {
        self.strays += u64::from(number != self.taken);
        self.taken += 1;
        (0..answers).for_each(|_| self.pass(cx, &from, 0));
    }

    pub fn counts(&self) -> Barn {
        self.clone()
    }
}

impl Barn {
    fn pass(&mut self, cx: &mut Context, to: &str, answers: u64) {
        cx.send(Barn::at(to).take(cx.name().to_owned(), self.sent, answers));
        self.sent += 1;
    }
}
