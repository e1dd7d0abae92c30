//! Lists a fabric's roles, by merging what its peers hold.
//!
//! Where copies differ, the one with the newest log counts, so a holder that is behind neither
//! hides a role nor brings back one that was deleted.

use crate::{Lifecycle, State};
use alloc::collections::BTreeMap;
use alloc::{format, string::String, vec::Vec};
use futures_util::{FutureExt, StreamExt, stream};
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
    /// The first few receivers that have not taken its next message, and why. Only its owner knows.
    #[serde(default)]
    pub undelivered: BTreeMap<RoleId, String>,
    /// Why its migration has failed, if it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unmigrated: Option<String>,
    /// How many of its async calls are parked.
    #[serde(default)]
    pub parked: usize,
    /// Why the last of those was. Only its owner knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parked_because: Option<String>,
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

/// One peer's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copies {
    /// In order of address.
    pub copies: Vec<Copy>,
    /// Whether it may have left out deleted roles, which it shows only if they are named.
    pub omits_deleted: bool,
}

/// Whether the role is deleted, and has nothing that an operator should see.
pub fn is_gone(state: &State) -> bool {
    let lifecycle = Lifecycle::of(state);
    lifecycle.is_deleted()
        && !lifecycle.is_suspended()
        && lifecycle.set_aside().is_empty()
        && crate::waiting_messages(state).is_empty()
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
        let (mut newest, mut omitting) = (BTreeMap::new(), Vec::new());
        ask(peers, topic, &execute, |peer, Copies { copies, omits_deleted }| {
            // Beyond the end of a full page, its peer's copies are not known yet.
            let end = copies.get(Topic::MAX_ROLES - 1).map(|copy| copy.listed.role.clone());
            after = after.take().into_iter().chain(end).min();
            omitting.extend(omits_deleted.then_some(peer));
            merge(&mut newest, copies);
        })
        .await?;
        newest.retain(|role, copy| !copy.is_gone && after.as_ref().is_none_or(|end| role <= end));
        // What is left may be old copies of roles that their other holders have put away.
        let mut found = newest.into_iter().peekable();
        while roles.len() < limit && found.peek().is_some() {
            let mut some = BTreeMap::from_iter(found.by_ref().take(Topic::MAX_ROLES));
            let topic = Topic::Copies(some.keys().cloned().collect());
            ask(&omitting, topic, &execute, |_, page| merge(&mut some, page.copies)).await?;
            roles.extend(some.into_values().filter(|copy| !copy.is_gone).map(|copy| copy.listed));
        }
        if after.is_none() {
            break;
        }
    }
    roles.truncate(limit);
    Ok(roles)
}

async fn ask<F: Future<Output = Outcome>>(
    peers: &[PeerId],
    topic: Topic,
    execute: &impl Fn(Operation) -> F,
    mut take: impl FnMut(PeerId, Copies),
) -> Result<(), Failure> {
    let ask =
        |peer| execute(Operation::Inspect { peer, topic: topic.clone() }).map(move |it| (peer, it));
    let mut answers = stream::iter(peers.to_vec()).map(ask).buffer_unordered(AT_ONCE);
    while let Some((peer, answer)) = answers.next().await {
        take(peer, decode(answer?)?);
    }
    Ok(())
}

fn merge(newest: &mut BTreeMap<RoleId, Copy>, copies: Vec<Copy>) {
    let place = |Copy { listed, index, .. }: &Copy| {
        (listed.generation, *index, listed.undelivered.len(), listed.parked_because.is_some())
    };
    for copy in copies {
        if newest.get(&copy.listed.role).is_none_or(|known| place(known) < place(&copy)) {
            newest.insert(copy.listed.role.clone(), copy);
        }
    }
}

fn decode(answer: Done) -> Result<Copies, Failure> {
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
            let (set_aside, waiting, undelivered) = Default::default();
            let listed = Listed {
                role,
                generation,
                state_bytes: 0,
                suspended: false,
                set_aside,
                waiting,
                undelivered,
                unmigrated: None,
                parked: 0,
                parked_because: None,
            };
            Copy { listed, index: 1, is_gone: true }
        };
        let seconds = Cell::new(0);
        let execute = async |question| {
            let Operation::Inspect { topic: Topic::Replicas { after, .. }, .. } = question else {
                unreachable!()
            };
            seconds.set(seconds.get() + 4);
            let later = (0..1000).map(copy).filter(|it| Some(&it.listed.role) > after.as_ref());
            let page =
                Copies { copies: later.take(Topic::MAX_ROLES).collect(), omits_deleted: false };
            Ok(Done::Report(serde_json::to_vec(&page).unwrap().into()))
        };
        let selection = Selection { kind: None, after: None, limit: 1 };
        list(&[PeerId(0)], selection, execute).now_or_never().unwrap().ok();
        assert!(seconds.get() <= 10, "the list took over 10 s");
    }
}
