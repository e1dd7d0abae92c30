//! Compacts the role journal by writing every replica again, a little at a time.

use super::budget::Budget;
use super::coverage::Coverage;
use super::entry::Entry;
use super::log::Log;
use super::partial::Page;
use super::replicas::Replicas;
use super::shelves::Key;
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_role::Lifecycle;
use selvedge_store::Lsn;
use selvedge_types::{Bytes, Cx, Duration, Fence, Generation, RoleId, Time, ViewVersion};

/// Roughly what a checkpoint writes for each role besides its state, and for each slot.
pub const ROLE_BYTES: u64 = 64;
const SLOT_BYTES: u64 = 8;

/// One step writes this part of a page, which takes about a millisecond with the smallest entries.
const SHARES_PER_PAGE: u64 = 2;

/// Even an empty journal counts for about half of this.
const LEAST_BYTES: u64 = 2 << 10;

/// How often it sees whether the rest of an unfinished one has come to fit.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How many shelves it has read ahead.
const SHELVES_AHEAD: usize = 64;

#[derive(Default)]
pub struct Checkpoint {
    /// While one runs: the roles still to write.
    remaining: Option<Vec<RoleId>>,
    /// Those whose copies from other holders have been written since it began.
    installed: BTreeSet<RoleId>,
    /// After those it goes through the shelves. This is the last point of the last one listed.
    shelved_to: Option<Key>,
    /// What the start found, while that may save space, and when to look at it next.
    found: Option<Coverage>,
    look_at: Time,
    /// The journal stays damaged until it has been written again.
    is_damaged: bool,
    /// The last part of a role that it gave the journal.
    last_part: Lsn,
    /// What the last one has written, counting a key that changed meanwhile only once.
    written: u64,
    /// How much more than estimated that was, for each of the slots that there were.
    excess_per_slot: u64,
    /// Its last record.
    end: Lsn,
    /// Whether the one under way may pass the peer's size.
    pub overdraws: bool,
}

impl Checkpoint {
    /// Takes what the start found in the journal.
    pub fn take_over(&mut self, found: Coverage, is_damaged: bool) {
        (self.found, self.is_damaged) = (Some(found), is_damaged);
    }

    fn begin(&mut self, replicas: &mut Replicas) {
        replicas.journal.begin_checkpoint();
        replicas.forget_carried();
        self.write_rest(replicas, &Coverage::default(), u64::MAX, 0);
    }

    /// Begins one now, unless one is under way.
    pub fn begin_early(&mut self, cx: &mut Cx, replicas: &mut Replicas) {
        if self.progress(replicas).is_none() {
            cx.mark("roles-checkpoint");
            self.begin(replicas);
        }
    }

    /// The journal has been given the role's whole state, which need not be written twice.
    pub fn on_installed(&mut self, role: &RoleId) {
        self.installed.extend(self.remaining.is_some().then(|| role.clone()));
    }

    /// Where space is short, goes on with what earlier processes have written, if the rest fits.
    fn resume(&mut self, cx: &mut Cx, replicas: &mut Replicas, budget: &Budget) -> bool {
        let Some(found) = self.found.take_if(|_| cx.now >= self.look_at) else { return false };
        let best = budget.is_tight().then(|| found.best(replicas, budget.checkpoint)).flatten();
        let Some((file, done)) = best else { return false };
        let fits = budget.fits_rest(done);
        self.overdraws = !fits && budget.must_overdraw(replicas.journal.bytes());
        if !fits && !self.overdraws && !self.is_needed(replicas) {
            (self.found, self.look_at) = (Some(found), cx.now + LOOK_EVERY);
            return false;
        }
        cx.mark("roles-checkpoint-resumed");
        replicas.journal.resume_checkpoint(file);
        self.write_rest(replicas, &found, file, done);
        true
    }

    /// Sets out to write what the files from `file` on lack.
    fn write_rest(&mut self, replicas: &mut Replicas, found: &Coverage, file: u64, done: u64) {
        let before = replicas.journal.pending_bytes();
        replicas.copying.take_if(|it| !found.has_parts(file) || found.has_state(file, &it.role));
        self.remaining = Some(write_slots(replicas, found, file));
        self.installed.clear();
        self.written = done + replicas.journal.pending_bytes() - before;
        (self.found, self.is_damaged) = (None, false);
        (self.shelved_to, replicas.shelves.in_checkpoint) = (None, None);
    }

    fn is_needed(&self, replicas: &Replicas) -> bool {
        self.is_damaged || replicas.journal.needs_checkpoint()
    }

    /// About how large one would be now.
    pub fn size(&self, replicas: &Replicas) -> u64 {
        estimate(replicas) + self.excess_per_slot * replicas.slots.len() as u64
    }

    /// What the one that has yet to replace the old files has written.
    pub fn progress(&self, replicas: &Replicas) -> Option<u64> {
        let journal = &replicas.journal;
        let is_running = self.remaining.is_some()
            || journal.durable() < self.end
            || journal.is_replacing_files();
        let owed = replicas.copying.as_ref().map_or(0, |it| it.owed);
        is_running.then_some(self.written.saturating_sub(owed))
    }

    fn is_due(&self, replicas: &Replicas, budget: &Budget) -> bool {
        let least = replicas.tuning.checkpoint_bytes.min(budget.base());
        let usual = least.max(3 * replicas.totals.state_bytes).max(2 * budget.checkpoint);
        let bytes = replicas.journal.bytes();
        // So little garbage may be an error of the estimate, which no checkpoint would end.
        let is_wanted = budget.wants_checkpoint(bytes)
            || budget.is_last_chance(bytes) && replicas.journal.last() > self.end;
        let is_large = bytes > usual.max(LEAST_BYTES) || bytes > LEAST_BYTES && is_wanted;
        (is_large || replicas.journal.wastes_files() || replicas.carried.wants_checkpoint)
            && (budget.fits_checkpoint() || budget.must_overdraw(bytes))
            && self.progress(replicas).is_none()
    }

    /// Starts or continues a checkpoint, if one is due. Each batch that is written calls this
    /// again, so the disk sets the pace.
    pub fn step(&mut self, cx: &mut Cx, replicas: &mut Replicas, budget: &Budget) {
        self.overdraws &= self.progress(replicas).is_some();
        if !self.resume(cx, replicas, budget)
            && (self.is_needed(replicas) || self.is_due(replicas, budget))
        {
            cx.mark("roles-checkpoint");
            self.overdraws = budget.must_overdraw(replicas.journal.bytes());
            return self.begin(replicas);
        }
        // Only one share is unwritten at a time, so a call's record is never behind more.
        if self.remaining.is_none() || replicas.journal.written() < self.last_part {
            return;
        }
        let (before, share) =
            (replicas.journal.pending_bytes(), replicas.tuning.page_bytes / SHARES_PER_PAGE);
        // It keeps pace with other records, which the old files would otherwise grow by many times.
        let share = before.clamp(share, 4 * share);
        let (mut spent, mut is_done) = (0, false);
        while !is_done && spent < share {
            if self.remaining.as_ref().is_some_and(Vec::is_empty)
                && !cx.bug("checkpoint-skips-shelves")
                && let Some(is_listed) = self.list_shelf(replicas)
            {
                spent += if is_listed { 0 } else { share };
                continue;
            }
            match self.write_part(cx, replicas, share) {
                Some(bytes) => spent += bytes,
                None => is_done = true,
            }
        }
        self.written += replicas.journal.pending_bytes() - before;
        if is_done {
            replicas.journal.end_checkpoint();
            let excess = self.written.saturating_sub(estimate(replicas));
            self.excess_per_slot = excess.div_ceil(replicas.slots.len().max(1) as u64);
            self.installed.clear();
            (self.remaining, self.end) = (None, replicas.journal.last());
        }
    }

    /// Lists the roles that the next shelf may have kept from it, if there is such a shelf. Says
    /// `false` while that is being read.
    fn list_shelf(&mut self, replicas: &mut Replicas) -> Option<bool> {
        let shelves = &mut replicas.shelves;
        shelves.in_checkpoint = None;
        let key = shelves.after(self.shelved_to).next()?;
        shelves.in_checkpoint = Some(key);
        if !shelves.want(key) {
            let ahead = Vec::from_iter(shelves.after(Some(key)).take(SHELVES_AHEAD));
            ahead.into_iter().for_each(|key| _ = shelves.want(key));
            return Some(false);
        }
        self.shelved_to = Some((key.0, shelves.end_of(key)));
        let roles = replicas.roles_of(key).filter(|role| replicas.roles[*role].was_away);
        self.remaining = Some(roles.cloned().collect());
        Some(true)
    }

    /// Writes about `bytes` of one role, if one is left, and says how much that was in memory.
    fn write_part(&mut self, cx: &mut Cx, replicas: &mut Replicas, bytes: u64) -> Option<u64> {
        // It stays listed until its last part, since a snapshot may end the copy before that.
        let remaining = self.remaining.as_mut()?;
        let role = remaining.last()?.clone();
        let is_dropped = |log: &Log| {
            cx.bug("checkpoint-drops-deleted") && Lifecycle::of(&log.state()).is_deleted()
        };
        let Some(replica) = replicas.get(&role).filter(|it| !is_dropped(&it.log)) else {
            remaining.pop();
            return Some(ROLE_BYTES);
        };
        let spent = bytes.min(ROLE_BYTES + replica.log.state_bytes());
        let generation = replica.seal;
        if self.installed.remove(&role) && !replica.was_away {
            remaining.pop();
            self.last_part = replicas.write(&Entry::Seal { role, generation });
            return Some(ROLE_BYTES);
        }
        let mut page = match replicas.copying.as_ref().filter(|it| it.role == role) {
            Some(copying) => copying.next_page(&replica.log, bytes),
            None => Page::of(&replica.log, None, bytes),
        };
        if !page.changes.is_empty() {
            cx.mark("checkpoint-follows-changes");
        }
        if cx.bug("checkpoint-skips-changes") {
            page.changes.clear();
        }
        let again =
            page.changes.iter().map(|(key, it)| key.len() + it.as_ref().map_or(0, Bytes::len));
        self.written = self.written.saturating_sub(again.sum::<usize>() as u64);
        let is_last = page.cursor().is_none();
        self.last_part = replicas.write(&Entry::Copy { role: role.clone(), page });
        if is_last {
            remaining.pop();
            replicas.write(&Entry::Seal { role, generation });
        }
        Some(spent)
    }
}

fn estimate(replicas: &Replicas) -> u64 {
    let (roles, slots) = (replicas.count() as u64, replicas.slots.len() as u64);
    replicas.totals.state_bytes
        + replicas.shelves.away().1
        + roles * ROLE_BYTES
        + slots * SLOT_BYTES
}

/// Writes what the files from `file` on lack, but for the roles' states. Returns the roles whose
/// states they lack, with the one to begin with last.
fn write_slots(replicas: &mut Replicas, found: &Coverage, file: u64) -> Vec<RoleId> {
    let (mut caught_up_in, mut entries, mut roles) = (Vec::new(), Vec::new(), Vec::new());
    let has_shelves = replicas.shelves.after(None).next().is_some();
    for (&slot, contents) in &replicas.slots {
        if contents.caught_up_in > ViewVersion(0) {
            caught_up_in.push((slot, contents.caught_up_in));
        }
        if contents.fences.floor() > Generation(0) && !found.has_floor(file, slot) {
            entries.push(Entry::Floor { slot, generation: contents.fences.floor() });
        }
        for (role, &generation) in contents.fences.iter() {
            if !found.has_fence(file, slot, role) {
                entries
                    .push(Entry::Fence { slot, fence: Fence { role: role.clone(), generation } });
            }
        }
        for role in contents.roles.iter() {
            if has_shelves && replicas.roles[role].was_away {
                continue;
            }
            if !found.has_state(file, role) {
                roles.push(role.clone());
            } else if !found.has_seal(file, role) {
                entries
                    .push(Entry::Seal { role: role.clone(), generation: replicas.seal_of(role) });
            }
        }
    }
    if !found.has_marks(file) {
        let (blank, chunks) = (replicas.blank, replicas.caught_up_chunks);
        replicas.write(&Entry::Marks { blank, caught_up_in, chunks });
        if replicas.takedowns != Default::default() {
            replicas.record_takedowns(replicas.takedowns, chunks);
        }
    }
    entries.iter().for_each(|entry| _ = replicas.write(entry));
    if let Some(copying) = &replicas.copying {
        roles.retain(|role| *role != copying.role);
        roles.push(copying.role.clone());
    }
    roles
}
