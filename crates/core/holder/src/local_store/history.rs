//! Which of a role's turns the peer keeps for a capture. It keeps nothing that a deletion or a
//! takedown has removed.

use super::log::Log;
use super::record::{Pos, Record};
use super::replicas::Replicas;
use alloc::{format, string::String, vec, vec::Vec};
use selvedge_capture::{Anchor, Logged, Part};
use selvedge_role::bodies::chunk_in;
use selvedge_role::inspect::deletes;
use selvedge_role::{Lifecycle, decode_writes};
use selvedge_types::operation::HistoryCursor;
use selvedge_types::{PinId, RoleId};
use selvedge_view::View;

/// How many of the last owner's records a new one keeps, and how large each may be.
const INHERITED: (usize, usize) = (16, 4 << 10);

fn anchor(log: &Log) -> Anchor {
    (log.state().into_owned(), log.state_bytes())
}

/// Whether a record is small, and has nothing that is deleted or taken down.
fn may_inherit(view: &View, Logged { writes, replaced, .. }: &Logged) -> bool {
    let is_down = |hash| view.check_not_deleted(&hash, PinId::PERMANENT).is_err();
    let is_clean = |(number, (key, new)): (usize, (_, Option<&[u8]>))| {
        let old = replaced.iter().filter(|it| it.0 == number).map(|it| it.1.clone());
        let mut values = old.chain(new.iter().map(|it| writes.slice_ref(it)));
        !deletes((key, new))
            && (view.takedowns() == 0 || !values.any(|it| chunk_in(key, &it).is_some_and(is_down)))
    };
    writes.len() + replaced.iter().map(|it| it.1.len()).sum::<usize>() <= INHERITED.1
        && decode_writes(writes).enumerate().all(is_clean)
}

impl Replicas {
    /// Logs the record of a turn that this peer has run with the input `given`. Nothing after the
    /// index `keep_after` leaves the tail.
    pub fn log_turn(
        &mut self,
        view: &View,
        role: &RoleId,
        record: Record,
        keep_after: u64,
        given: &[u8],
    ) {
        let (last, pos) = (self.last_of(role), record.pos);
        self.extend(role, (last, last), vec![record], keep_after);
        let log = &self.roles[role].log;
        if Lifecycle::of(&log.state()).is_deleted() || self.has_had_taken_down(view, role) {
            return self.histories.forget(role);
        }
        let mut recent = log.recent();
        let own = recent.next().expect("a record stays in the tail until it commits");
        let is_takeover =
            pos.generation > last.generation && last.index > 0 && !self.histories.is_open(role);
        if is_takeover {
            let inherited = recent.take(INHERITED.0).take_while(|it| may_inherit(view, it));
            for record in Vec::from_iter(inherited).into_iter().rev() {
                self.histories.push(role, record, &[], true);
            }
        }
        self.histories.push(role, own, given, is_takeover);
        self.histories.trim(role, |role| anchor(&self.roles[role].log));
    }

    /// The role's log is about to go on from `joint` with `records` that another peer has sent.
    pub(super) fn end_history(&mut self, role: &RoleId, joint: Pos, records: &[Record]) {
        if !self.histories.has(role) {
            return;
        }
        match records.iter().flat_map(Record::borrowed_writes).any(deletes) {
            true => self.histories.forget(role),
            false => self.histories.hand_over(role, anchor(&self.roles[role].log), joint.index),
        }
    }

    /// What `cursor` asks for, and the ends of the role's closed stretches.
    pub fn history(
        &self,
        view: &View,
        cursor: &HistoryCursor,
    ) -> Result<(Option<Part>, Vec<Pos>), String> {
        let role = &cursor.role;
        let Some(log) = self.get(role).map(|it| &it.log).filter(|it| it.last().index > 0) else {
            return Err(format!("no holder that answered has any state of {role}"));
        };
        let lent = self.lent(view, view.takedowns()).ok_or("a takedown is under way; try again")?;
        if let Some((hash, _)) = lent.iter().find(|it| it.1 == *role) {
            return Err(format!("a call of {role} has the chunk {hash}, which is taken down"));
        }
        if Lifecycle::of(&log.state()).is_deleted() {
            return Err(format!("{role} is deleted, and its turns with it"));
        }
        Ok((self.histories.part(cursor, &log.state(), log.last()), self.histories.closed(role)))
    }
}
