//! Lists a fabric's roles, by merging what its peers hold.
//!
//! Where copies differ, the one with the newest log counts, so a holder that is behind neither
//! hides a role nor brings back one that was deleted.

use alloc::collections::BTreeMap;
use alloc::{format, string::String, vec::Vec};
use futures_util::{StreamExt, stream};
use selvedge_types::operation::{Done, Failure, Operation, Outcome, Topic};
use selvedge_types::{Generation, PeerId, RoleId, SmolStr};
use serde::{Deserialize, Serialize};

/// How many peers are asked at a time.
const AT_ONCE: usize = 256;

/// A role that has state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Its address.
    pub role: RoleId,
    /// The generation that last changed it.
    pub generation: Generation,
    /// The size of its state.
    pub state_bytes: u64,
    /// Whether an operator has suspended it.
    pub suspended: bool,
    /// The methods that ran away, and how.
    pub set_aside: BTreeMap<SmolStr, String>,
    /// The first few senders whose next message it has put off, and why.
    #[serde(default)]
    pub waiting: BTreeMap<RoleId, String>,
}

/// One holder's copy, as [`Topic::Replicas`] reports it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copy {
    /// What it says of the role.
    pub listed: Listed,
    /// Its last record's index.
    pub index: u64,
    /// Whether there is nothing to list.
    pub is_gone: bool,
}

/// Which roles to list.
#[derive(Clone, Debug)]
pub struct Selection {
    /// Only this kind.
    pub kind: Option<SmolStr>,
    /// Only those after this one.
    pub after: Option<RoleId>,
    /// At most so many.
    pub limit: usize,
}

/// The selected roles in order of address. It fails unless every one of `peers` answers.
pub async fn list<F: Future<Output = Outcome>>(
    peers: &[PeerId],
    Selection { kind, mut after, limit }: Selection,
    execute: impl Fn(Operation) -> F,
) -> Result<Vec<Listed>, Failure> {
    let mut roles = Vec::new();
    while roles.len() < limit {
        let topic = Topic::Replicas { kind: kind.clone(), after: after.take() };
        let questions = peers.iter().map(|&peer| Operation::Inspect { peer, topic: topic.clone() });
        let questions: Vec<_> = questions.collect();
        let mut answers = stream::iter(questions).map(&execute).buffer_unordered(AT_ONCE);
        let mut newest = BTreeMap::<RoleId, Copy>::new();
        while let Some(answer) = answers.next().await {
            let page = decode(answer?)?;
            // Beyond the end of a full page, its peer's copies are not known yet.
            let end = page.get(Topic::MAX_ROLES - 1).map(|copy| copy.listed.role.clone());
            after = after.into_iter().chain(end).min();
            for copy in page {
                let place = |copy: &Copy| (copy.listed.generation, copy.index);
                if newest.get(&copy.listed.role).is_none_or(|known| place(known) < place(&copy)) {
                    newest.insert(copy.listed.role.clone(), copy);
                }
            }
        }
        let is_known = |copy: &Copy| after.as_ref().is_none_or(|end| copy.listed.role <= *end);
        let known = newest.into_values().take_while(is_known);
        roles.extend(known.filter(|copy| !copy.is_gone).map(|copy| copy.listed));
        if after.is_none() {
            break;
        }
    }
    roles.truncate(limit);
    Ok(roles)
}

fn decode(answer: Done) -> Result<Vec<Copy>, Failure> {
    let Done::Report(json) = answer else { return Err(Failure::Invalid("no report came".into())) };
    serde_json::from_slice(&json).map_err(|why| Failure::Invalid(format!("a bad report: {why}")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use core::cell::Cell;
    use futures_util::FutureExt;

    /// The peer has a thousand deleted roles, and takes 4 s for each answer.
    #[test]
    #[should_panic(expected = "the list took over 10 s")]
    fn known_issue_a_list_of_many_roles_has_no_limit_on_its_whole_time() {
        let copy = |number| {
            let (role, generation) =
                (RoleId::new("list", format!("{number:04}")).unwrap(), Generation(1));
            let (set_aside, waiting) = Default::default();
            let listed =
                Listed { role, generation, state_bytes: 0, suspended: false, set_aside, waiting };
            Copy { listed, index: 1, is_gone: true }
        };
        let seconds = Cell::new(0);
        let execute = async |question| {
            let Operation::Inspect { topic: Topic::Replicas { after, .. }, .. } = question else {
                unreachable!()
            };
            seconds.set(seconds.get() + 4);
            let later = (0..1000).map(copy).filter(|it| Some(&it.listed.role) > after.as_ref());
            let page = Vec::from_iter(later.take(Topic::MAX_ROLES));
            Ok(Done::Report(serde_json::to_vec(&page).unwrap().into()))
        };
        let selection = Selection { kind: None, after: None, limit: 1 };
        list(&[PeerId(0)], selection, execute).now_or_never().unwrap().ok();
        assert!(seconds.get() <= 10, "the list took over 10 s");
    }
}
