//! Keeps a crowd of callers from sending more packets than the peer's machine can pay for.
//!
//! A machine pays for a packet before the peer can refuse what is in it, and pays little more for
//! one with several requests. So the peer publishes a gap on every frame, and each caller leaves
//! that much time between its packets. The queue that drowns a machine may lie where no process
//! can see it, so the peer looks for it by timing pings to a few others.

use arrayvec::ArrayVec;
use selvedge_types::net::{Endpoint, LONGEST_GAP, Lane};
use selvedge_types::request::{Answer, Ask, Request};
use selvedge_types::{Cx, Duration, OpId, PeerId, Time, ViewVersion};
use selvedge_view::View;

/// The gap is adjusted this often.
const PERIOD: Duration = Duration::from_millis(50);
/// This many callers are no crowd, since a busy one's requests share packets anyway.
const FEW: usize = 16;
/// Packets that come less often than this are not what makes a machine late.
const HARMLESS_SPACING: Duration = Duration::from_millis(3);
/// The gap widens while frames wait longer than this.
const LONGEST_DELAY: Duration = Duration::from_millis(20);
/// What each period adds to it then, besides a tenth.
const STEP: Duration = Duration::from_millis(8);
/// A shorter one is not published, so that a brief delay changes nothing.
const LEAST_GAP: Duration = Duration::from_millis(40);
/// A long delay raises it at once, but no further than this.
const LONGEST_LEAP: Duration = Duration::from_millis(600);
/// How many peers are pinged. A delay that all but one of them show is this machine's own.
const ECHOES: usize = 5;
/// Each is replaced within this time, since it may have stopped or its route may have changed.
const ECHO_LIFE: Duration = Duration::from_secs(20);
/// Marks the ids of these pings. The other bits are the time at which one was sent.
const ECHO: u64 = 7 << 61;

/// A peer that is pinged, one ping at a time.
struct Echo {
    to: Endpoint,
    until: Time,
    /// When the ping that is on its way was sent.
    sent: Option<Time>,
    shortest: Option<Duration>,
    /// How much longer than the shortest the last ping took.
    delay: Duration,
}

impl Echo {
    /// Unknown until the link is open.
    fn delay(&self, now: Time) -> Option<Duration> {
        let waited = self.sent.map_or(Duration::ZERO, |sent| now - sent);
        Some(self.delay.max(waited.saturating_sub(self.shortest?)))
    }
}

#[derive(Default)]
pub struct Crowd {
    /// The last callers, oldest first.
    callers: ArrayVec<Endpoint, FEW>,
    /// The requests of this period whose callers were not among those.
    packets: u32,
    /// When this period began, and when its first frame arrived.
    began: (Time, Time),
    /// Whether the last period had enough of them to matter.
    is_crowded: bool,
    echoes: ArrayVec<Echo, ECHOES>,
    /// The shortest wait for the processor in this period.
    wait: Duration,
    delay: Duration,
    /// Periods in a row without a delay.
    clear: u32,
    gap: Duration,
}

impl Crowd {
    /// The time that callers leave between packets. It is zero unless the machine is overloaded.
    /// A starved peer adjusts it seldom, so the answer to a frame that has `waited` long tells that.
    pub fn gap(&self, waited: Duration) -> Duration {
        let is_starved = selvedge_types::x() & 1 == 0 && self.is_crowded && waited > 4 * PERIOD;
        let gap = if is_starved { self.gap.max(waited.min(LONGEST_LEAP)) } else { self.gap };
        if gap < LEAST_GAP { Duration::ZERO } else { gap }
    }

    /// How long frames wait, if the longest gap has not been enough.
    pub fn stubborn_delay(&self) -> Duration {
        if self.gap == LONGEST_GAP || selvedge_types::x() & 16 != 0 {
            self.delay
        } else {
            Duration::ZERO
        }
    }

    pub fn on_request(&mut self, from: Endpoint) {
        if !self.callers.iter().rev().any(|&caller| caller == from) {
            self.packets += 1;
            if self.callers.is_full() {
                self.callers.remove(0);
            }
            self.callers.push(from);
        }
    }

    pub fn is_echo(answer: &Answer) -> bool {
        answer.op.0 & ECHO == ECHO
    }

    pub fn on_echo(&mut self, now: Time, from: Endpoint, op: OpId) {
        if let Some(echo) = self.echoes.iter_mut().find(|echo| echo.to == from)
            && let Some(sent) = echo.sent.take_if(|sent| ECHO | sent.0 == op.0)
        {
            let shortest = echo.shortest.map_or(now - sent, |it| it.min(now - sent));
            (echo.shortest, echo.delay) = (Some(shortest), now - sent - shortest);
        }
    }

    pub fn on_frame(&mut self, cx: &mut Cx, view: &View, arrived: Time) {
        self.wait = self.wait.min(cx.now - arrived);
        let periods = ((cx.now - self.began.0).as_millis() / PERIOD.as_millis()).min(200) as u32;
        if periods == 0 {
            return;
        }
        // A starved peer takes few frames, so their rate is judged by when they arrived.
        let packets = core::mem::take(&mut self.packets);
        let is_crowded =
            packets > FEW as u32 && HARMLESS_SPACING * packets > arrived - self.began.1;
        (self.is_crowded, self.began) = (is_crowded, (cx.now, arrived));
        // Answers that waited for a pause of this peer say nothing about its machine's queue.
        if periods > 3 {
            self.echoes
                .iter_mut()
                .for_each(|echo| (echo.sent, echo.delay) = (None, Duration::ZERO));
        }
        let delay = core::mem::replace(&mut self.wait, Duration::MAX).max(self.echo_delay(cx.now));
        let before = core::mem::replace(&mut self.delay, delay);
        if is_crowded && delay.min(before) > LONGEST_DELAY {
            cx.mark("crowd-is-spaced");
            self.clear = 0;
            // A queue that is shrinking needs no more help.
            if delay >= before - before / 8 && selvedge_types::x() & 1 == 0 {
                // Callers refuse at the longest gap, so the last of the way takes a few seconds.
                let step = (self.gap / 10 + STEP).min((LONGEST_GAP - self.gap) / 32 + STEP / 4);
                let leap = delay.min(before).min(LONGEST_LEAP);
                self.gap = (self.gap + step * periods.min(8)).clamp(leap, LONGEST_GAP);
            }
        } else {
            // Slowly while the crowd lasts, since a machine tips over soon after it is late.
            self.clear = self.clear.saturating_add(periods).min(if is_crowded { 60 } else { 400 });
            let step = self.gap * self.clear / 8000 + Duration::from_micros(100);
            self.gap = self.gap.saturating_sub(step * periods);
        }
        if is_crowded && selvedge_types::x() & 4 == 0 {
            self.ping(cx, view);
        } else {
            self.echoes.iter_mut().for_each(|echo| echo.delay = Duration::ZERO);
        }
    }

    fn echo_delay(&mut self, now: Time) -> Duration {
        self.echoes.retain(|echo| now < echo.until);
        let mut delays: ArrayVec<_, ECHOES> =
            self.echoes.iter().filter_map(|echo| echo.delay(now)).collect();
        delays.sort_unstable();
        if delays.len() < 2 { Duration::ZERO } else { delays[delays.len() / ECHOES] }
    }

    fn ping(&mut self, cx: &mut Cx, view: &View) {
        let now = cx.now;
        for _ in self.echoes.len()..ECHOES {
            let peer = PeerId(cx.rng.below(view.id_limit() as u64) as u32);
            let to =
                view.endpoint(peer).filter(|_| view.is_up(peer) && Some(peer) != cx.sender.peer);
            if let Some(to) = to.filter(|&to| self.echoes.iter().all(|echo| echo.to != to)) {
                let until = now + cx.rng.between(ECHO_LIFE / 4, ECHO_LIFE);
                self.echoes.push(Echo {
                    to,
                    until,
                    sent: None,
                    shortest: None,
                    delay: Duration::ZERO,
                });
            }
        }
        for echo in self.echoes.iter_mut().filter(|echo| echo.sent.is_none()) {
            echo.sent = Some(now);
            let ping = Request {
                op: OpId(ECHO | now.0),
                epoch: ViewVersion(0),
                priority: 0,
                ask: Ask::Ping,
            };
            cx.send(echo.to, Lane::Control, &ping);
        }
    }
}
