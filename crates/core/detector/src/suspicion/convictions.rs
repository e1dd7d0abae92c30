//! Remembers the quick convictions of processes. One that is up again has shown that evidence wrong.

use alloc::collections::BTreeMap;
use selvedge_types::{Duration, Incarnation, PeerId, Time};
use selvedge_view::{Cause, State, View};

const REMEMBERED: Duration = Duration::from_secs(300);

#[derive(Clone, Default)]
pub(crate) struct Convictions(BTreeMap<(Incarnation, Cause), Time>);

impl Convictions {
    pub fn on_view(&mut self, now: Time, view: &View) {
        self.0.retain(|_, at| now - *at < REMEMBERED);
        let conviction = |peer: PeerId| {
            let member = view.member(peer)?;
            let State::Down(cause @ (Cause::Refused | Cause::Unacknowledged)) = member.state else {
                return None;
            };
            Some(((member.incarnation?, cause), now))
        };
        match view.changed_members() {
            Some(changed) => self.0.extend(changed.iter().copied().filter_map(conviction)),
            None => self.0.extend(view.members().map(|(peer, _)| peer).filter_map(conviction)),
        }
    }

    pub fn has_recent(&self, now: Time, process: Incarnation, cause: Cause) -> bool {
        self.0.get(&(process, cause)).is_some_and(|&at| now - at < REMEMBERED)
    }
}
