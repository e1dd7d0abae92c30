//! An owner's judgement of which roles are hot, and how many gatherers each needs.
//!
//! A role is hot if a crowd calls it often, and frames have to wait for the machine's processor. Both
//! show long before requests are late. Once hot it stays so until its calls have been few, or the
//! machine has had room, for a long time.

use super::hot_roles::HEAT_LIFE;
use selvedge_net::BUSY;
use selvedge_types::net::{Endpoint, LATE};
use selvedge_types::request::Heat;
use selvedge_types::{Cx, Duration, RoleId, Table, Time};
use selvedge_view::View;

/// Calls a second. One that comes alone costs the owner over three packets, and a gatherer two.
const HOT_RATE: u32 = 200;
const COOL_RATE: u32 = HOT_RATE / 2;
const GATHERERS_SHARE: u32 = 200;
/// The first gatherers together send the owner one packet in this time. Each further one adds half
/// of it to their interval, so the packets stay under twice as many.
const PACKET_SPACING: Duration = Duration::from_micros(2500);
const FIRST_GATHERERS: u32 = 16;
/// With fewer, many callers would be far from them all.
const FEWEST_GATHERERS: u32 = 12;
const MOST_GATHERERS: u32 = 256;
/// The figures above suit a machine that can't take in more calls a second than this, one by one.
/// For one that has taken in several times as many, they are scaled.
const SLOW_MACHINES_RATE: u32 = 8000;

/// A sudden crowd starves the owner within a tenth of a second, before it could be sure of anything.
/// So these few calls at this rate are a *surge*, if few callers have come twice.
const SURGE_CALLS: u32 = 24;
const SURGE_RATE: u32 = 300;
/// For a role that is hot, it takes this many times the rate that its gatherers are meant for.
const SURGE_TIMES: u32 = 3;
/// Its first calls are the nearest callers', and a machine that is behind takes them in slower than
/// they come. So it gets gatherers for this many times their rate, up to a limit, until it is measured.
const SURGE_GROWTH: u32 = 4;
const SURGE_GATHERERS: u32 = 64;
/// They send less often than so many otherwise would, since the holders have a backlog to work off.
const SURGE_SLOWDOWN: u16 = 2;
/// A hot role's backlog looks like a surge, so none counts for this long after the owner was late.
const BACKLOG_LASTS: Duration = Duration::from_secs(2);
/// Rates are taken over this long.
const SPAN: Duration = Duration::from_millis(800);
/// A role gets fewer gatherers once they would have been enough for this long.
const SHRINKS_AFTER: Duration = Duration::from_secs(3);
/// It gets none once its calls have been few for the first of these, or its owner's machine has had
/// room for the second.
const COOLS_AFTER: Duration = Duration::from_secs(10);
const ROOM_FOR: Duration = Duration::from_secs(60);

/// A machine is busy if frames wait this long on average, as they do on a core that is half taken.
const BUSY_WAIT: Duration = Duration::from_micros(400);
/// The average is over this many spans. No frame counts for so much that one pause would do.
const WAIT_SPANS: u32 = 16;
const WAIT_SPAN: Duration = Duration::from_millis(25);
const LONGEST_WAIT: Duration = Duration::from_millis(5);

/// Some requests for a role.
#[derive(Clone, Copy)]
pub enum Demand {
    /// One, straight from its caller.
    Caller(Endpoint),
    /// So many at a gatherer, which has heard of this heat.
    Batch(u32, Heat),
}

/// Calls, counted by when they reached the machine, since a starved peer takes them late.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    since: Time,
    calls: u32,
}

impl Tally {
    /// Gives the rate, and begins again.
    fn end(&mut self, arrived: Time) -> u32 {
        let Tally { since, calls } = core::mem::replace(self, Tally { since: arrived, calls: 0 });
        (f64::from(calls) / (arrived - since).as_secs_f64()) as u32
    }
}

#[derive(Clone, Debug, Default)]
struct Role {
    /// For the rate, and for surges.
    span: Tally,
    burst: Tally,
    /// The last span's.
    rate: u32,
    /// Some of those who have called since the rate was last low.
    callers: Table<Endpoint, ()>,
    /// How many of their calls were not their first.
    repeats: u32,
    /// Whether it has been called by a crowd, or while the machine was overloaded.
    is_crowded: bool,
    /// Whether a surge has turned out to be a few callers'.
    has_misled: bool,
    hot: Option<Hot>,
}

#[derive(Clone, Copy, Debug)]
struct Hot {
    heat: Heat,
    /// See [`SLOW_MACHINES_RATE`].
    scale: u32,
    /// The spans that must end before a surge's rate is known.
    surging: u8,
    /// When it was found hot or inherited, or a request last waited long.
    behind: Time,
    announced: Time,
    /// When it last needed most of its gatherers, last needed any, and its machine was last busy.
    needed: Time,
    warm: Time,
    busy: Time,
}

impl Hot {
    fn new(now: Time, heat: Heat, scale: u32) -> Hot {
        Hot {
            heat,
            scale,
            surging: 0,
            behind: now,
            announced: now,
            needed: now,
            warm: now,
            busy: now,
        }
    }

    /// What an earlier owner has found.
    fn inherited(now: Time, heat: Heat) -> Hot {
        let scale = interval_of(heat.gatherers.into()).div_duration_f32(heat.interval());
        Hot { announced: now.before(HEAT_LIFE / 4), ..Hot::new(now, heat, (scale as u32).max(1)) }
    }

    /// Takes the rates of the last two spans. Returns the heat if it is to be announced.
    fn review(&mut self, now: Time, [last, rate]: [u32; 2], is_busy: bool) -> Option<Heat> {
        let (at, had) = (|rate| heat_at(self.heat.role, rate, self.scale), self.heat.gatherers);
        if 3 * u32::from(at(rate).gatherers) > 2 * u32::from(had) {
            self.needed = now;
        }
        if rate >= COOL_RATE {
            self.warm = now;
        }
        if is_busy {
            self.busy = now;
        }
        let surging = self.surging;
        self.surging = surging.saturating_sub(1);
        let heat = match surging {
            2.. => return None,
            1 => at(rate),
            _ if now - self.busy >= ROOM_FOR || now - self.warm >= COOLS_AFTER => {
                Heat::none(self.heat.role)
            }
            _ if now - self.needed >= SHRINKS_AFTER => at(rate.max(last)),
            _ if at(rate.min(last)).gatherers > had.saturating_add(had / 3) => at(rate.min(last)),
            _ if now - self.announced >= HEAT_LIFE / 3 => self.heat,
            _ => return None,
        };
        (self.heat, self.announced, self.needed) = (heat, now, now);
        Some(heat)
    }
}

fn interval_of(gatherers: u32) -> Duration {
    PACKET_SPACING * (gatherers + gatherers.min(FIRST_GATHERERS)) / 2
}

/// The rate that so many gatherers are meant for. Calls that came at one instant have no finite rate,
/// and a heat may come from the network, so neither figure has a bound.
fn rate_for(gatherers: u32, scale: u32) -> u32 {
    (gatherers * GATHERERS_SHARE).saturating_mul(scale)
}

fn heat_at(role: u64, rate: u32, scale: u32) -> Heat {
    let gatherers = rate.div_ceil(rate_for(1, scale)).clamp(FEWEST_GATHERERS, MOST_GATHERERS);
    let interval = interval_of(gatherers) / scale;
    Heat { role, gatherers: gatherers as u16, interval_ms: interval.as_millis().max(1) as u16 }
}

impl Role {
    fn count(&mut self, demand: Demand, crowd: usize) {
        let calls = if let Demand::Batch(calls, _) = demand { calls } else { 1 };
        for tally in [&mut self.span, &mut self.burst] {
            tally.calls = tally.calls.saturating_add(calls);
        }
        // Most roles are cold, and need no table.
        let is_warm = self.rate >= COOL_RATE || self.span.calls > SURGE_CALLS / 8;
        if let Demand::Caller(caller) = demand
            && is_warm
            && !self.is_crowded
        {
            self.repeats =
                self.repeats.saturating_add(self.callers.insert(caller, ()).is_some().into());
            self.is_crowded = self.callers.len() >= crowd;
        }
    }

    /// The rate of a surge that has just shown.
    fn surge(&mut self, now: Time, arrived: Time) -> Option<u32> {
        let (calls, least) = match self.hot {
            Some(Hot { heat, scale, .. }) => {
                let meant = rate_for(heat.gatherers.into(), scale);
                (meant / 2, meant.saturating_mul(SURGE_TIMES))
            }
            None => (SURGE_CALLS, SURGE_RATE),
        };
        let rate = (self.burst.calls >= calls).then(|| self.burst.end(arrived))?;
        let callers = self.callers.len() as u32;
        // A machine with a queue has no time to find out, since its next turn may be far off.
        let seem_many = self.repeats <= callers / 4 || now - arrived >= BUSY;
        let are_many =
            self.is_crowded || !self.has_misled && callers > SURGE_CALLS * 2 / 3 && seem_many;
        (rate >= least
            && are_many
            && self.hot.is_none_or(|hot| hot.surging == 0 && arrived - hot.behind >= BACKLOG_LASTS))
        .then_some(rate)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Meter {
    /// By their points.
    roles: Table<u64, Role>,
    next_sweep: Time,
    /// When this span of waits began, its frames, and the sum of their waits.
    waits: (Time, u32, Duration),
    mean_wait: Duration,
    /// When the frame that is being handled reached the machine.
    arrived: Time,
    hot_until: Time,
}

impl Meter {
    /// Counts a frame that reached the machine at `arrived`.
    pub fn on_frame(&mut self, now: Time, arrived: Time) {
        let (began, frames, sum) = &mut self.waits;
        (*frames, *sum) = (*frames + 1, *sum + (now - arrived).min(LONGEST_WAIT));
        if now - *began >= WAIT_SPAN {
            self.mean_wait = (self.mean_wait * (WAIT_SPANS - 1) + *sum / *frames) / WAIT_SPANS;
            self.waits = (now, 0, Duration::ZERO);
        }
        self.arrived = arrived;
    }

    /// Notes a request whose caller has just been here. Such requests share packets, so no rate has them.
    pub fn on_repeat(&mut self, name: &RoleId) {
        if let Some(role) = self.roles.get_mut(&name.point()) {
            role.repeats = role.repeats.saturating_add(1);
        }
    }

    /// Whether a hot role has just been called here.
    pub fn has_hot_role(&self, now: Time) -> bool {
        now < self.hot_until
    }

    /// Counts requests for a role, of which this peer has `heard` that it is hot, or not. Returns what
    /// the fabric must now be told.
    pub fn count(
        &mut self,
        cx: &mut Cx,
        view: &View,
        name: &RoleId,
        heard: Option<Heat>,
        demand: Demand,
    ) -> Option<Heat> {
        let (now, arrived, point) = (cx.now, self.arrived, name.point());
        if now >= self.next_sweep {
            self.next_sweep = now + SPAN;
            let life = |role: &Role| if role.hot.is_some() { COOLS_AFTER } else { 3 * SPAN };
            self.roles.retain(|_, role| arrived - role.span.since < life(role));
        }
        let role = self.roles.entry(point).or_insert_with(|| {
            let theirs = if let Demand::Batch(_, heat) = demand { Some(heat) } else { None };
            let hot = heard.or(theirs).filter(Heat::is_hot).map(|heat| Hot::inherited(now, heat));
            let tally = Tally { since: arrived, calls: 0 };
            Role { span: tally, burst: tally, is_crowded: hot.is_some(), hot, ..Role::default() }
        });
        role.count(demand, cx.probe.scale.crowd);
        if let Some(hot) = &mut role.hot {
            self.hot_until = now + SPAN;
            if now - arrived >= LATE {
                hot.behind = now;
            }
        }
        let is_overloaded = cx.sender.send_interval_ms > 0;
        let is_busy = is_overloaded || self.mean_wait >= BUSY_WAIT;
        role.is_crowded |= is_overloaded;

        let heat = if cx.rare("role-seems-hot") && (role.hot.is_none() || cx.rng.one_in(16)) {
            let (gatherers, interval_ms) = (cx.rng.pick(&[0, 1, 2, 9]), cx.rng.pick(&[1, 16, 80]));
            role.is_crowded = true;
            role.hot.insert(Hot::new(now, Heat { role: point, gatherers, interval_ms }, 1)).heat
        } else if let Some(rate) = role.surge(now, arrived)
            && (is_busy || role.hot.is_some() || now - arrived >= LONGEST_WAIT)
        {
            cx.mark("role-surges");
            let scale = role.hot.map_or(role.rate / SLOW_MACHINES_RATE, |hot| hot.scale).max(1);
            let most = rate_for(SURGE_GATHERERS, scale);
            let meant = match role.hot {
                Some(_) => rate.clamp(most, most.saturating_mul(2)),
                None => rate.saturating_mul(SURGE_GROWTH).min(most),
            };
            let heat = heat_at(point, meant, scale);
            let heat = Heat { interval_ms: heat.interval_ms * SURGE_SLOWDOWN, ..heat };
            role.span.end(arrived);
            role.rate = rate.max(role.rate);
            // The first span has the backlog in it.
            role.hot.insert(Hot { surging: 2, ..Hot::new(now, heat, scale) }).heat
        } else if arrived - role.span.since >= SPAN {
            let rates = [role.rate, role.span.end(arrived)];
            let [before, rate] = rates;
            // Callers that wait for their answers have been slowed by the batches. Others have not.
            role.is_crowded |= role.hot.is_some() && rate >= before / 2;
            (role.rate, role.burst) = (rate, role.span);
            match &mut role.hot {
                Some(_) if !role.is_crowded => {
                    role.has_misled = true;
                    Heat::none(point)
                }
                Some(hot) => hot.review(now, rates, is_busy)?,
                None if rate >= HOT_RATE && role.is_crowded && is_busy => {
                    let scale = (rate / SLOW_MACHINES_RATE).max(1);
                    role.hot.insert(Hot::new(now, heat_at(point, rate, scale), scale)).heat
                }
                None if rate < COOL_RATE => {
                    *role = Role { span: role.span, burst: role.span, ..Role::default() };
                    return None;
                }
                None => return None,
            }
        } else {
            return None;
        };
        role.hot.take_if(|_| !heat.is_hot());
        let is_owner = cx.sender.peer.is_some() && view.owner(name) == cx.sender.peer;
        is_owner
            .then_some(heat)
            .inspect(|heat| cx.mark(if heat.is_hot() { "role-is-hot" } else { "role-cools" }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_inherited_heat_and_no_rate_overflows() {
        let now = Time::default() + Duration::from_secs(100);
        for (gatherers, interval_ms) in [(1, 0), (12, 1), (u16::MAX, 0), (u16::MAX, u16::MAX)] {
            let mut hot = Hot::inherited(now, Heat { role: 1, gatherers, interval_ms });
            let burst = Tally { since: now, calls: u32::MAX };
            let mut role = Role { burst, is_crowded: true, hot: Some(hot), ..Role::default() };
            assert_eq!(role.surge(now, now), None, "a backlog is no surge");
            let heat = hot.review(now + SHRINKS_AFTER, [u32::MAX; 2], true).unwrap();
            assert!(heat.is_hot());
        }
        assert_eq!(rate_for(SURGE_GATHERERS, u32::MAX / SLOW_MACHINES_RATE), u32::MAX);
    }
}
