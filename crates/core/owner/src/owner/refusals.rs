//! The effects that outside resources go on refusing, so that operators hear of them.
//!
//! An owner can't tell a resource that is down from one that has a higher generation, as after a
//! restore. So it passes on the resource's own words, beside the generation that it sent.

use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
use selvedge_types::operation::RefusedEffect;
use selvedge_types::{Duration, Generation, RoleId, SmolStr, Time};

/// A refusal that ends sooner is no news.
const PATIENCE: Duration = Duration::from_secs(2);
/// So much of a resource's error is kept.
const CAUSE_BYTES: usize = 200;

struct Refusal {
    /// The activation's own generation, and the one that the resource was sent.
    generation: Generation,
    sent: Generation,
    /// When it was first refused, and whether that has lasted.
    since: Time,
    has_lasted: bool,
    cause: String,
}

#[derive(Default)]
pub struct Refusals(BTreeMap<(RoleId, SmolStr), Refusal>);

impl Refusals {
    /// Takes a resource's answer to a role: `cause` is its error, if it gave one.
    pub fn note(
        &mut self,
        now: Time,
        key: (RoleId, SmolStr),
        (generation, sent): (Generation, Generation),
        cause: Option<&str>,
    ) {
        let earlier = self.0.remove(&key).filter(|it| it.generation == generation);
        let Some(cause) = cause else { return };
        let since = earlier.map_or(now, |it| it.since);
        let cause = cause[..cause.floor_char_boundary(CAUSE_BYTES)].into();
        let has_lasted = now - since >= PATIENCE;
        self.0.insert(key, Refusal { generation, sent, since, has_lasted, cause });
    }

    /// The first few that have lasted, and how many more there are. It forgets those of
    /// generations that have ended.
    pub fn list(
        &mut self,
        is_running: impl Fn(&RoleId, Generation) -> bool,
    ) -> (Vec<RefusedEffect>, u32) {
        self.0.retain(|(role, _), it| is_running(role, it.generation));
        let mut lasting = self.0.iter().filter(|(_, it)| it.has_lasted);
        let listed = lasting.by_ref().take(RefusedEffect::MOST_LISTED).map(
            |((role, resource), Refusal { sent, cause, .. })| RefusedEffect {
                role: role.clone(),
                resource: resource.clone(),
                generation: *sent,
                text: format!(
                    "{role}, in generation {sent}, waits for the resource {resource:?}: {cause}"
                ),
            },
        );
        (listed.collect(), lasting.count() as u32)
    }
}
