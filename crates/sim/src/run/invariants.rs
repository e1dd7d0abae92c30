//! The checks of a program's own roles: its workloads' invariants, and work that can never end.

use super::{Halted, Runner};
use crate::check::{Outlook, Promise, unrecovered};
use crate::users::Stage;
use crate::world::{Nanos, NodeId, SECOND, nanos};
use selvedge_scenario::{Director, Excuse, SETTLE};

/// Longer than a role waits before it tries failed work again.
const LONGEST_RETRY: Nanos = 400 * SECOND;

/// The marks of work that waits for another build, and what to say if none comes.
const WAITS: [(&str, &str); 2] = [
    ("role-flow-parked", "an async call is parked; `--log events` shows why"),
    ("outbox-awaits-kind", "a message waits for a kind of role that the program does not register"),
];

/// The same for work that may only wait for room, which a timer can still make.
const PUT_OFF: [(&str, &str); 2] = [
    ("role-letter-waits", "a message is put off again and again; `--log events` shows why"),
    ("role-timer-waits", "a timer is put off again and again; `--log events` shows why"),
];

/// The panics in role code, which the engine catches.
#[derive(Default)]
pub struct RolePanics {
    pub count: u64,
    /// With its place in the source.
    pub last: String,
}

impl Runner<'_> {
    /// Runs the workloads' checks, though the faults would allow some slot to wait, unless one does.
    pub(super) fn check_workloads_if_served(&mut self, site: usize) -> Result<(), Halted> {
        if self.scripts.is_empty() {
            return Ok(());
        }
        // The read-back may have uncovered rot, which takes a moment to mend.
        let hitch = |run: &mut Self| unrecovered(&run.world, &run.checkers, &run.hopeful_outlook());
        if !self.may_serve() || self.wait(nanos(SETTLE), hitch)?.is_some() || !self.may_serve() {
            self.excused.insert(Excuse::WorkloadChecks, self.scripts.len() as u64);
            return Ok(());
        }
        self.spawn(site, Stage::Check);
        self.finish_stage()
    }

    /// Whether everything was read back, and every slot has a quorum that runs.
    fn may_serve(&self) -> bool {
        let mut findings = self.evidence.findings.iter();
        findings.all(|it| it.unread_chunks.is_empty() && it.unread_lists.is_empty())
            && self.hopeful_outlook().is_whole(self.checkers.chain.newest())
    }

    /// Counts on every peer that is in reach and can write, whatever has befallen it.
    fn hopeful_outlook(&self) -> Outlook {
        let can_write = |&node: &NodeId| {
            let disk = &self.world.node(node).disk;
            let is_cramped =
                disk.size.is_some_and(|size| size < 2 * disk.files.bytes() + (8 << 20));
            !(disk.dead || disk.full || is_cramped || disk.has_reached_size())
        };
        let reachable = self.director.iter().flat_map(Director::reachable_peers);
        let connected: Vec<_> = reachable.map(|peer| peer as NodeId).filter(can_write).collect();
        let Outlook { mut lost, leaving, .. } = self.outlook();
        lost.retain(|node| !connected.contains(node));
        Outlook { connected, leaving, lost, ..Outlook::default() }
    }

    /// A resource may refuse an effect for a while, but must take it in the end.
    pub(super) fn check_effects_are_taken(&mut self) -> Result<(), Halted> {
        let start = self.world.now;
        self.wait(LONGEST_RETRY, |run| run.outside.refused(start, 0))?;
        // One that nobody sends again waits for an owner, which other checks judge.
        if let Some(detail) = self.outside.refused(start, start) {
            self.violate(Promise::Liveness, detail);
        }
        Ok(())
    }

    /// A message or a timer may be put off for as long, and no longer.
    pub(super) fn check_nothing_is_put_off(&mut self) -> Result<(), Halted> {
        let counts = |run: &Self| PUT_OFF.map(|(mark, _)| run.waits(mark));
        let (start, mut seen) = (self.world.now, counts(self));
        let mut end = if seen == [0; 2] { start } else { start + LONGEST_RETRY };
        while self.world.now < end {
            self.run_until(self.world.now + SECOND)?;
            let before = std::mem::replace(&mut seen, counts(self));
            let Some(risen) = (0..seen.len()).find(|&it| seen[it] > before[it]) else { continue };
            if self.world.now > start + LONGEST_RETRY {
                self.violate(Promise::Liveness, PUT_OFF[risen].1.to_owned());
                break;
            }
            end = self.world.now + LONGEST_RETRY;
        }
        Ok(())
    }

    /// With no user left, what still panics or is parked is work that the fabric has accepted and
    /// will never finish.
    pub(super) fn check_nothing_is_stuck(&mut self) -> Result<(), Halted> {
        // Nobody hears of that, and it is not tried again.
        if let lost @ 1.. = self.times_marked("role-letter-crashes") {
            let last = &self.role_panics.last;
            let detail = format!(
                "messages crashed {lost} times, and were dropped; `--log events` shows why. {last}"
            );
            self.violate(Promise::Liveness, detail.trim_end().to_owned());
        }
        let (panics, waits) = (self.role_panics.count, WAITS.map(|(mark, _)| self.waits(mark)));
        if panics + waits.iter().sum::<u64>() == 0 {
            return Ok(());
        }
        self.begin("stuck work");
        let stuck = |run: &Self| match run.role_panics.count > panics {
            true => Some(format!("a call, message or timer is stuck: {}", run.role_panics.last)),
            false => (WAITS.into_iter().zip(waits))
                .find(|&((mark, _), before)| run.waits(mark) > before)
                .map(|((_, detail), _)| detail.to_owned()),
        };
        let end = self.world.now + LONGEST_RETRY;
        while stuck(self).is_none() && self.world.now < end {
            self.run_until(self.world.now + SECOND)?;
        }
        stuck(self).into_iter().for_each(|detail| self.violate(Promise::Liveness, detail));
        Ok(())
    }

    /// Work rightly waits for a newer build for as long as an older one runs. And the simulator's
    /// own upgrade parks a call on purpose.
    fn waits(&self, mark: &'static str) -> u64 {
        let may_wait = self.runs_two_builds() || self.world.shared.settings.upgrade;
        if may_wait { 0 } else { self.times_marked(mark) }
    }

    /// Whether a founder still runs the build that the others are upgraded from.
    pub(super) fn runs_two_builds(&self) -> bool {
        let founders = 0..self.fleet.founding.roster_len() as NodeId;
        let mut running = founders.map(|id| self.world.node(id)).filter(|it| it.process.is_some());
        self.is_upgrade && running.any(|node| self.fleet.has_first_build(node.boot))
    }

    pub(super) fn times_marked(&self, mark: &'static str) -> u64 {
        self.world.sites.iter().filter_map(|site| site.local.marks.get(mark)).sum()
    }
}
