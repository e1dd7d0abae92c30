//! Tells a shortage that passes from one that lasts. Only the second refuses anything.
//!
//! A stall, a site's loss or its return leaves even a fabric with room to spare short for seconds.
//! That looks just like an overload until it is over, so only time can tell them apart.

use selvedge_types::{Duration, Time};

/// The backlog is looked at this often.
const SPAN: Duration = Duration::from_millis(400);
/// The limit on how long it has grown times how long serving it would take, both in seconds. Twice
/// what the fabric serves reaches it in 2.6 s, and a quarter too much in 5.3 s.
const MOST: f64 = 7.0;
/// A shortage that comes back within this time is the same one.
const REMEMBERED: Duration = Duration::from_secs(5);
/// A stall, and the extra work that it leaves, are over within this time.
const STANDS_FOR: Duration = Duration::from_secs(4);
const MOST_FORGIVEN: Duration = Duration::from_secs(15);
/// An operation that stands looks for a seat again sooner than this.
pub const LOOKS_WITHIN: Duration = Duration::from_millis(400);

/// A caller's patience with the backlog in front of its window.
#[derive(Clone, Debug, Default)]
pub(crate) struct Patience {
    /// When this span began, how many waited then, and how many have begun since.
    began: Time,
    waiting: usize,
    begun: u32,
    /// The most that have lately begun in a second. A stall must not lower it.
    rate: f64,
    /// By how much the backlog has grown while the fabric served all that it could, and in what time.
    excess: usize,
    lasted: Duration,
    /// For how long there has been a backlog while anything was served.
    standing: Duration,
    /// How much of that time has been put down to peers that went or came.
    forgiven: Duration,
    spent_until: Time,
}

impl Patience {
    /// Counts an operation that begins while so many are `waiting`. The last was `served` then.
    pub fn on_begun(&mut self, now: Time, waiting: usize, served: Time) {
        self.begun += 1;
        let span = now - self.began;
        if span < SPAN {
            return;
        }
        let rate = f64::from(self.begun) / span.as_secs_f64();
        if now - served < SPAN {
            self.rate = rate.max(self.rate * 31.0 / 32.0);
            self.standing = (self.standing + span) * (waiting > 0).into();
            self.forgiven *= (waiting > 0).into();
            // In a stall, only that counts which the fabric could not have served without it.
            let is_stall = 2.0 * rate < self.rate && self.standing <= STANDS_FOR;
            let lost = if is_stall { (self.rate - rate) * span.as_secs_f64() } else { 0.0 };
            let excess = (self.excess + waiting).saturating_sub(self.waiting + lost as usize);
            self.excess = excess.min(waiting);
            self.lasted = (self.lasted + span) * (self.excess > 0).into();
        }
        let weight = self.lasted.as_secs_f64() * self.excess as f64;
        if waiting > self.waiting && weight > MOST * self.rate {
            self.on_refused(now);
        }
        (self.began, self.waiting, self.begun) = (now, waiting, 0);
    }

    /// Peers have gone or come back, which explains the backlog so far, unless that keeps happening.
    pub fn forgive(&mut self) {
        if self.forgiven < MOST_FORGIVEN {
            self.forgiven += core::mem::take(&mut self.standing);
            (self.excess, self.lasted) = (0, Duration::ZERO);
        }
    }

    /// The oldest are about to fail although they go first. Only an outage excuses that.
    pub fn on_outrun(&mut self, now: Time) {
        if self.standing + self.forgiven > STANDS_FOR {
            self.on_refused(now);
        }
    }

    pub fn on_refused(&mut self, now: Time) {
        self.spent_until = now + REMEMBERED;
    }

    pub fn is_spent(&self, now: Time) -> bool {
        now < self.spent_until
    }
}

/// The operations that wait for peers which have raised their bars. A few have seats, and gain
/// priority. The others stand, and gain none, or together they would pass any bar.
#[derive(Clone, Debug, Default)]
pub struct Bench {
    seated: usize,
    /// Since when some have stood, and until when that counts as unbroken.
    crowded: (Time, Time),
}

/// What an operation gets at the [`Bench`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// It has one until it calls [`Bench::leave`].
    Seat,
    /// It may look again.
    Standing,
    /// The shortage has lasted.
    None,
}

impl Bench {
    /// Looks for one of so many `seats`.
    pub fn join(&mut self, now: Time, seats: usize) -> Place {
        if self.seated < seats {
            self.seated += 1;
            return Place::Seat;
        }
        let since = if now < self.crowded.1 { self.crowded.0 } else { now };
        let has_lasted = now - since >= STANDS_FOR;
        self.crowded = (since, now + if has_lasted { REMEMBERED } else { LOOKS_WITHIN });
        if has_lasted { Place::None } else { Place::Standing }
    }

    /// Frees a seat.
    pub fn leave(&mut self) {
        self.seated -= 1;
    }
}
