//! How long members have been away, or unable to write.
//!
//! Every peer keeps these clocks and stores them, so a new proposer goes on where the last left off.
//! They count only time that the peer has seen pass, so they may be late and are never early.

use crate::{Condition, Member, View};
use alloc::collections::{BTreeMap, BTreeSet};
use selvedge_types::{Duration, PeerId, Time, ViewVersion};
use serde::{Deserialize, Serialize};

/// Clocks that are past their limit are read again no sooner than this.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// What keeps a member that is up from writing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Trouble {
    None,
    Stalled,
    FullOrFailing,
}

impl Trouble {
    pub fn of(member: &Member) -> Trouble {
        match member.disk.condition {
            _ if !member.is_up() || member.can_write() => Trouble::None,
            Condition::Sound => Trouble::Stalled,
            Condition::Full | Condition::Failing => Trouble::FullOrFailing,
        }
    }
}

/// One peer's grace clocks. Give them every view.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clocks {
    seen: ViewVersion,
    /// When this process last moved the readings on.
    #[serde(skip)]
    read_at: Option<Time>,
    /// When they stand still, if ever.
    #[serde(skip)]
    limit: Option<Time>,
    /// The time that this peer's processes have run within such limits.
    running: Duration,
    /// The part of it in which at most a third of the roster was down. After a long cut heals, the
    /// last to come back so get their full time too.
    calm: Duration,
    is_calm: bool,
    /// The reading of `calm` when this peer first had a version that took members down, or a later
    /// one. A site that fails needs one entry.
    absences: BTreeMap<ViewVersion, Duration>,
    /// Each with the version since which the member is up, and the reading of `running`.
    troubles: BTreeMap<PeerId, (ViewVersion, Trouble, Duration)>,
    /// When this process last saw the fabric cease to be full. Never, while it is.
    #[serde(skip)]
    relieved: Option<Time>,
}

impl Clocks {
    /// Has the clocks stand still from `limit` on, unless this is called again.
    pub fn run_until(&mut self, now: Time, limit: Time) {
        self.advance(now);
        self.limit = Some(limit);
    }

    fn advance(&mut self, now: Time) {
        let Some(read_at) = &mut self.read_at else { return };
        let since = core::mem::replace(read_at, now);
        let passed = self.limit.map_or(now, |limit| limit.max(since).min(now)) - since;
        self.running += passed;
        if self.is_calm {
            self.calm += passed;
        }
    }

    /// Notes who is down or in trouble in `view`, with no time passing.
    pub fn follow(&mut self, view: &View) {
        let (version, seen) = (view.version(), core::mem::replace(&mut self.seen, view.version()));
        match view.changed_members().filter(|_| version.0 == seen.0 + 1) {
            _ if version == seen => {}
            Some(changed) => changed.iter().for_each(|&peer| self.observe(view, peer)),
            None => {
                // A trouble may have ended and begun again in the views between.
                self.troubles.retain(|_, _| version.0 == seen.0 + 1);
                (0..view.id_limit() as u32).for_each(|id| self.observe(view, PeerId(id)));
            }
        }
        self.is_calm = view.may_put_out();
    }

    /// Moves the clocks on to `now`, when `view` is the newest.
    pub fn on_view(&mut self, now: Time, view: &View) {
        self.advance(now);
        if self.read_at.replace(now).is_some() && view.version() == self.seen {
            return;
        }
        self.follow(view);
        let is_at_size = |&peer: &PeerId| view.member(peer).is_some_and(Member::has_reached_size);
        self.relieved = match self.troubles.keys().any(is_at_size) && view.is_full() {
            true => Some(Time::NEVER),
            false => self.relieved.map(|at| at.min(now)),
        };
        if self.absences.len() > 2 * (view.roster_len() - view.up_count()) {
            let down = view.members().filter(|(_, member)| !member.is_up());
            let entries = down.filter_map(|(_, member)| self.absences.range(member.since..).next());
            let needed = BTreeSet::from_iter(entries.map(|(&version, _)| version));
            self.absences.retain(|version, _| needed.contains(version));
        }
    }

    fn observe(&mut self, view: &View, peer: PeerId) {
        let member = view.member(peer).filter(|member| member.is_listed());
        if member.is_some_and(|it| !it.is_up() && self.absences.range(it.since..).next().is_none())
        {
            self.absences.insert(view.version(), self.calm);
        }
        match member.map(|it| (it.since, Trouble::of(it))) {
            None | Some((_, Trouble::None)) => drop(self.troubles.remove(&peer)),
            state if state == self.troubles.get(&peer).map(|it| (it.0, it.1)) => {}
            Some((since, trouble)) => {
                self.troubles.insert(peer, (since, trouble, self.running));
            }
        }
    }

    /// Whether any member is down, or unable to write.
    pub fn are_running(&self) -> bool {
        !self.absences.is_empty() || !self.troubles.is_empty()
    }

    /// The earliest that `member`, which is down, will have been so for `wait`. Never, while over a
    /// third of the roster is down.
    pub(super) fn away_for(&self, member: &Member, wait: Duration) -> Time {
        let began = self.absences.range(member.since..).next().filter(|_| self.is_calm);
        let end = |((_, &began), at): (_, Time)| {
            let left = wait.saturating_sub(self.calm.saturating_sub(began));
            let is_past_limit = self.limit.is_some_and(|limit| limit <= at);
            at + if is_past_limit { left.max(LOOK_AGAIN) } else { left }
        };
        began.zip(self.read_at).map_or(Time::NEVER, end)
    }

    /// When the fabric will have had room for `wait`. Never, while it is full.
    pub(super) fn roomy_for(&self, wait: Duration) -> Time {
        self.relieved.map_or(Time(0), |at| if at == Time::NEVER { at } else { at + wait })
    }

    /// For how long `peer` had been unable to write when the clocks were last moved on.
    pub(super) fn trouble_age(&self, peer: PeerId) -> Duration {
        self.troubles.get(&peer).map_or(Duration::ZERO, |it| self.running.saturating_sub(it.2))
    }
}
