//! Chooses delegates by how promptly they have answered.

use super::PROOF_LIFE;
use crate::context::DetectorCx;
use alloc::vec::Vec;
use selvedge_types::{Cx, Duration, PeerId, Table, Time};
use selvedge_view::View;

/// How many delegates of a group are tried in haste. Every delegate in use costs links and
/// messages, so a further one is tried only in place of one that gives no sign of life.
pub(super) const WINDOW: usize = 3;
/// When all of those are this many hedges late, one more is tried.
const HOPELESS: u32 = 8;
/// How many may ever be tried.
const CANDIDATES: usize = 12;
/// How often a delegate that was passed over gets a question as well, so that askers converge on
/// the first that works. They go by the wall clock, so that their questions share its work.
const RETRY_MS: u64 = 4000;
/// The same in a small fabric, when none of a group gives a sign of life.
const QUICK_RETRY_MS: u64 = 800;
/// How far apart the turns of delegates with neighbouring ids begin. It is prime, so few coincide.
const STAGGER_MS: u64 = 617;
/// How long an unused delegate is remembered.
const MEMORY: Duration = Duration::from_secs(60);

/// How readily an asker turns to other delegates.
#[derive(Clone, Copy)]
pub(super) struct DelegateTimeouts {
    /// How long a delegate may take before the next is asked.
    answer: Duration,
    /// How much longer, times its rank, it may be silent before it leaves the window.
    silence: Duration,
    /// How many untried delegates are asked at once.
    guesses: usize,
}

impl DelegateTimeouts {
    /// For when silence may mean a slow network or an overload.
    pub fn wary(dcx: &DetectorCx, answer: Duration) -> DelegateTimeouts {
        DelegateTimeouts { answer, silence: answer + dcx.hedge() * 3, guesses: 1 }
    }

    /// For when others answer promptly, so that silence means a pause or a cut.
    pub fn brisk(answer: Duration, guesses: usize) -> DelegateTimeouts {
        DelegateTimeouts { answer, silence: Duration::ZERO, guesses }
    }
}

#[derive(Clone, Default)]
struct Record {
    asked: Time,
    asked_wall_ms: u64,
    /// The oldest question since its last answer, and since when the delay is held against it.
    owing: Option<(Time, Time)>,
    /// The newest question that it answered.
    answered: Option<Time>,
    /// When it last gave a sign of life.
    alive: Time,
    /// How long its last two answers took.
    took: [Duration; 2],
}

impl Record {
    fn waited(&self, now: Time) -> Duration {
        self.owing.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// How long an answer may be expected to take. One late answer is a pause, which is over.
    fn delay(&self, now: Time) -> Duration {
        self.waited(now).max(self.took[0].min(self.took[1]))
    }

    /// Whether it is late, and was asked so lately that another question would only add load.
    fn is_burdened(&self, now: Time, hedge: Duration) -> bool {
        let waited = self.waited(now);
        let is_late = waited > hedge || self.delay(now) > hedge * 2;
        is_late && now - self.asked < (self.delay(now) / 2).clamp(hedge, hedge * 2)
    }
}

#[derive(Clone, Default)]
pub(super) struct Delegates {
    records: Table<PeerId, Record>,
}

impl Delegates {
    /// Forgets those that went down or came up, since their record is of other times.
    pub fn on_view(&mut self, now: Time, old: &View, new: &View) {
        self.records.retain(|&delegate, record| {
            old.is_up(delegate) == new.is_up(delegate) && now - record.asked < MEMORY
        });
    }

    /// Leaves `span`, in which this peer could not have heard anyone, out of the delegates' delays.
    pub fn discount(&mut self, now: Time, span: Duration) {
        for (_, since) in self.records.values_mut().filter_map(|record| record.owing.as_mut()) {
            *since = (*since + span).min(now);
        }
    }

    /// The first `excused` of the answer's delay is not held against the delegate.
    pub fn asked(&mut self, cx: &Cx, delegate: PeerId, excused: Duration) {
        let record = self.records.entry(delegate).or_default();
        (record.asked, record.asked_wall_ms) = (cx.now, cx.wall_ms);
        let (_, since) = record.owing.get_or_insert((cx.now, Time::NEVER));
        *since = (*since).min(cx.now + excused);
    }

    /// Notes a sign of life, which may be the answer to the question put at `asked`.
    pub fn heard(&mut self, now: Time, delegate: PeerId, asked: Option<Time>) {
        let Some(record) = self.records.get_mut(&delegate) else { return };
        (record.alive, record.answered) = (now, record.answered.max(asked));
        if let Some(asked) = asked
            && let Some((_, since)) = record.owing.take_if(|(oldest, _)| *oldest <= asked)
        {
            record.took = [now - asked.max(since), record.took[0]];
        }
    }

    /// Takes `delegate` to be late beyond any timeout, if it owes an answer. True if that is news.
    pub fn give_up(&mut self, delegate: PeerId) -> bool {
        let owing = self.records.get_mut(&delegate).and_then(|record| record.owing.as_mut());
        owing.is_some_and(|(_, since)| core::mem::take(since) > Time(0))
    }

    /// Whether `delegate` was asked at `since` or later.
    pub fn was_asked(&self, delegate: PeerId, since: Time) -> bool {
        self.records.get(&delegate).is_some_and(|record| record.asked >= since)
    }

    /// Whether `delegate` answered a question from `since` or later, and said no more after
    /// `until`.
    pub fn is_done(&self, delegate: PeerId, since: Time, until: Time) -> bool {
        let record = self.records.get(&delegate);
        record.is_some_and(|record| record.answered >= Some(since) && record.alive <= until)
    }

    /// The delay that the delegates of a third of the groups have lately kept within. However many
    /// dead ones were tried, they don't make the network look slow. Nor does one other site, even
    /// if it has lent every group its delegate.
    pub fn usual_delay(&self, dcx: &DetectorCx, now: Time) -> Duration {
        let recent = self.records.iter().filter(|(_, record)| now - record.asked < PROOF_LIFE);
        let site_of = |peer| dcx.view.member(peer).map(|member| member.site);
        let mut sites = recent.clone().map(|(&delegate, _)| site_of(delegate));
        if sites.next().is_some_and(|one| one != site_of(dcx.me) && sites.all(|it| it == one)) {
            return Duration::ZERO;
        }
        let mut delays: Vec<_> = recent.map(|(_, it)| it.waited(now).max(it.took[0])).collect();
        delays.sort_unstable();
        delays.get(delays.len().min(dcx.view.groups().len()) / 3).copied().unwrap_or_default()
    }

    /// Whom to ask now: the first candidate that answers in time or is untried, and failing that
    /// the first that is not much slower than the others. Those that were passed over are added
    /// when their turn has come.
    pub fn choose(
        &self,
        cx: &Cx,
        dcx: &DetectorCx,
        candidates: impl Iterator<Item = PeerId>,
        DelegateTimeouts { answer, silence, guesses }: DelegateTimeouts,
    ) -> Vec<PeerId> {
        let (now, hedge) = (cx.now, dcx.hedge());
        let (mut chosen, mut passed, mut living) = (Vec::new(), Vec::new(), Vec::new());
        for (rank, delegate) in (1..).zip(candidates.take(CANDIDATES)) {
            let record = self.records.get(&delegate);
            let Some(record) = record.filter(|record| record.delay(now) > answer) else {
                chosen.push(delegate);
                if passed.is_empty() || record.is_some() || chosen.len() >= guesses {
                    break;
                }
                continue;
            };
            passed.push((delegate, record.asked_wall_ms));
            if record.waited(now).min(now - record.alive) <= answer + silence * rank {
                living.push((delegate, record.delay(now)));
            }
            let is_hopeless = living.iter().all(|&(_, delay)| delay > answer + hedge * HOPELESS);
            if living.len() >= WINDOW + usize::from(is_hopeless) {
                break;
            }
        }
        let is_dead = chosen.is_empty() && living.is_empty();
        if chosen.is_empty() {
            let least = living.iter().map(|&(_, delay)| delay).min().unwrap_or_default();
            let best = living.iter().find(|(_, delay)| *delay <= least * 2).map(|it| it.0);
            chosen.extend(best.or(passed.first().map(|it| it.0)));
        }
        // Each delegate's turns begin at its own moment, or all groups would try theirs together.
        let period = if is_dead && !dcx.is_large() { QUICK_RETRY_MS } else { RETRY_MS };
        let turn = |delegate: PeerId, ms: u64| {
            ms.wrapping_add(u64::from(delegate.0) * STAGGER_MS) / period
        };
        for (delegate, asked_ms) in passed {
            if turn(delegate, asked_ms) != turn(delegate, cx.wall_ms) && !chosen.contains(&delegate)
            {
                chosen.push(delegate);
            }
        }
        chosen.retain(|delegate| {
            !self.records.get(delegate).is_some_and(|it| it.is_burdened(now, hedge))
        });
        chosen
    }
}
