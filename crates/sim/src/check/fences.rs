//! No resource accepts an effect of generation g after it has accepted one of g + 1.

use crate::world::NodeId;
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, Fence, Generation, Hash, RoleId, SlotId, SmolStr, Table, ViewVersion};

/// What the holders of one slot have acknowledged under one role's fences.
#[derive(Default)]
struct Acks {
    /// The highest generation for which a quorum has acknowledged.
    accepted: Generation,
    /// The highest for which each holder has acknowledged in each epoch. Its own lower ones are
    /// late.
    highest: Table<(NodeId, ViewVersion), Generation>,
    /// Who has acknowledged each write in each epoch, and whether that was after a later generation
    /// was accepted.
    writes: Table<(ViewVersion, Generation, Hash), Vec<(NodeId, bool)>>,
}

/// One holder's acknowledgement of a fenced write.
pub struct Ack<'a> {
    pub node: NodeId,
    pub slot: SlotId,
    pub epoch: ViewVersion,
    pub hash: Hash,
    pub fence: &'a Fence,
}

/// The fenced resource is a slot's quorum, all of which answers in one epoch.
#[derive(Default)]
pub struct Fences(Table<(SlotId, RoleId), Acks>);

impl Fences {
    /// A quorum may complete late if it began early. One made wholly of late acknowledgements may
    /// not.
    pub fn acked(
        &mut self,
        Ack { node, slot, epoch, hash, fence }: Ack,
        is_quorum: impl Fn(&[NodeId]) -> bool,
    ) -> Result<(), String> {
        let Fence { role, generation } = fence;
        let acks = self.0.entry((slot, role.clone())).or_default();
        let highest = acks.highest.entry((node, epoch)).or_default();
        *highest = (*highest).max(*generation);
        let voices = acks.writes.entry((epoch, *generation, hash)).or_default();
        voices.push((node, *generation < acks.accepted.max(*highest)));
        let those = |only_late: bool| -> Vec<NodeId> {
            voices.iter().filter(|(_, late)| *late || !only_late).map(|(node, _)| *node).collect()
        };
        if is_quorum(&those(true)) {
            return Err(format!(
                "a quorum of slot {slot} acknowledged chunk {hash:?} from generation {generation} \
                 of {role}, after one had acknowledged generation {}",
                acks.accepted
            ));
        }
        if is_quorum(&those(false)) {
            acks.accepted = acks.accepted.max(*generation);
        }
        Ok(())
    }
}

#[derive(Default)]
struct Ledger {
    /// The highest that has arrived.
    generation: Generation,
    /// The highest that the resource has answered without an error.
    accepted: Generation,
    /// Each with its origin and number.
    effects: Vec<(u64, u64, Bytes)>,
}

/// Stands in for every outside resource, and checks the token as a real one must.
#[derive(Default)]
pub struct Resources(Table<(SmolStr, RoleId), Ledger>);

impl Resources {
    /// Returns whether the resource accepts the effect. Only committed effects may arrive, so even
    /// a stale owner's must be the ones that every other owner sends, with none left out.
    pub fn receive(&mut self, effect: &OutsideEffect) -> Result<bool, String> {
        let OutsideEffect { resource, fence: Fence { role, generation }, origin, seq, payload } =
            effect;
        let ledger = self.0.entry((resource.clone(), role.clone())).or_default();
        let (known, count) = (ledger.effects.len(), *seq as u32 as usize);
        let rises = ledger.effects.last().is_none_or(|(_, last, _)| last < seq);
        match count.checked_sub(1).and_then(|index| ledger.effects.get(index)) {
            Some((from, number, first)) if (from, number, first) == (origin, seq, payload) => {}
            Some(_) => return Err(format!("{role} sent {resource} two different effects {count}")),
            None if count == known + 1 && rises => {
                ledger.effects.push((*origin, *seq, payload.clone()))
            }
            None => {
                return Err(format!("{role} sent {resource} effect {count} after effect {known}"));
            }
        }
        ledger.generation = ledger.generation.max(*generation);
        Ok(ledger.generation == *generation)
    }

    /// The resource has taken the effect.
    pub fn accepted(&mut self, effect: &OutsideEffect) -> Result<(), String> {
        let OutsideEffect { resource, fence: Fence { role, generation }, .. } = effect;
        let accepted = &mut self.0.entry((resource.clone(), role.clone())).or_default().accepted;
        if generation < accepted {
            return Err(format!(
                "the resource {resource} accepted an effect from generation {generation} of \
                 {role} after one from generation {accepted}; check its `FenceRecord`"
            ));
        }
        *accepted = *generation;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resource_may_take_an_old_generation_only_until_it_takes_a_later_one() {
        let mut resources = Resources::default();
        let effect = |generation| {
            let fence = Fence { role: "a/b".parse().unwrap(), generation: Generation(generation) };
            OutsideEffect { resource: "db".into(), fence, origin: 1, seq: 1, payload: Bytes::new() }
        };
        assert_eq!(resources.receive(&effect(2)), Ok(true));
        assert!(resources.accepted(&effect(1)).is_ok() && resources.accepted(&effect(2)).is_ok());
        assert!(resources.accepted(&effect(1)).is_err());
        let renamed = OutsideEffect { origin: 2, ..effect(3) };
        assert!(resources.receive(&renamed).is_err(), "a later owner keeps an effect's origin");
    }

    #[test]
    fn only_a_quorum_of_late_acks_breaks_the_fence() {
        let mut fences = Fences::default();
        let mut ack = |node, epoch, generation, chunk: &[u8]| {
            let fence = Fence { role: "a/b".parse().unwrap(), generation: Generation(generation) };
            let (slot, epoch, hash) = (SlotId(0), ViewVersion(epoch), Hash::of(chunk));
            fences.acked(Ack { node, slot, epoch, hash, fence: &fence }, |nodes| nodes.len() >= 2)
        };
        assert!(ack(1, 1, 1, b"early").is_ok());
        assert!(ack(1, 1, 3, b"split").is_ok() && ack(2, 2, 3, b"split").is_ok());
        assert!(ack(1, 2, 2, b"new").is_ok() && ack(2, 2, 2, b"new").is_ok());
        assert!(ack(3, 1, 1, b"early").is_ok() && ack(3, 1, 1, b"late").is_ok());
        assert!(ack(1, 2, 1, b"late").is_ok(), "answers of two epochs are no quorum");
        assert!(ack(1, 1, 1, b"late").is_err());
    }
}
