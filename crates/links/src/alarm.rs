//! The event loop's one timer.
//!
//! It is the kernel's and not tokio's, whose wheel wakes the process once more for each wait over
//! 64 ms. Waking is most of what an idle peer costs. It counts a suspend, as the core's clock does.

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{Interest, unix::AsyncFd};

/// The alarm rings this late, so that deadlines close together share a round.
const SLACK: Duration = Duration::from_micros(500);
/// An early ring costs a wake-up, which is far more than setting the alarm again. But a busy loop
/// puts its deadline off in every round, so that is done at most this often.
const PUT_OFF_INTERVAL: Duration = Duration::from_micros(200);

/// A task that always waits should use one too. While any of tokio's timers is pending, each sleep of
/// the process sets and cancels a timer in the kernel.
pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Option<Instant>,
    set_at: Instant,
}

impl Alarm {
    /// One that is not set.
    #[expect(deprecated, reason = "it is sound for an `OwnedFd`, and its successor is unsafe")]
    pub fn new() -> io::Result<Alarm> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        let timer = AsyncFd::with_interest(timer, Interest::READABLE)?;
        Ok(Alarm { timer, set_for: None, set_at: Instant::now() })
    }

    /// Waits for `span`.
    pub async fn sleep(&mut self, span: Duration) {
        let until = Instant::now() + span;
        std::future::poll_fn(|cx| self.poll(cx, until)).await
    }

    /// Ready if `until` has passed. Otherwise the task is woken by then.
    pub fn poll(&mut self, cx: &mut Context, until: Instant) -> Poll<()> {
        while let Poll::Ready(Ok(mut rang)) = self.timer.poll_read_ready(cx) {
            rang.clear_ready();
            self.set_for = None;
        }
        let now = Instant::now();
        if until <= now {
            return Poll::Ready(());
        }
        let is_early = |set| until > set + SLACK && now > self.set_at + PUT_OFF_INTERVAL;
        if self.set_for.is_none_or(|set| until + SLACK < set || is_early(set)) {
            let wait = Timespec::try_from(until - now + SLACK).expect("an instant is a timespec");
            let once = Itimerspec { it_value: wait, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                .expect("the timer is open, and the wait is positive");
            (self.set_for, self.set_at) = (Some(until), now);
        }
        Poll::Pending
    }
}
