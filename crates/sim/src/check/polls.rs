//! A read that did without the owner rests on a quorum, in one epoch, that had just its record.

use super::{Chain, Checked, Promise};
use crate::world::NodeId;
use selvedge_types::request::Progress;
use selvedge_types::{OpId, Pos, RoleId, Table, ViewVersion};

/// The bits of a request's id that count its operation's requests.
const ATTEMPTS: u64 = 127;

/// `reader` has taken the state at `record` for the answer to `op`.
pub struct Conclusion<'a> {
    pub reader: NodeId,
    pub op: OpId,
    pub role: &'a RoleId,
    pub record: Pos,
    pub epoch: ViewVersion,
}

/// What replicas have told each reader.
#[derive(Default)]
pub struct Polls(Table<u64, Vec<(NodeId, ViewVersion, Progress)>>);

impl Polls {
    pub fn answered(
        &mut self,
        node: NodeId,
        op: OpId,
        epoch: ViewVersion,
        said: Progress,
    ) -> Checked {
        self.0.entry(op.0 & !ATTEMPTS).or_default().push((node, epoch, said));
        if said.is_firm && said.seal != said.last.generation {
            let detail =
                format!("it told a reader that {:?} is firm, under seal {}", said.last, said.seal);
            return Err((Promise::Fencing, detail));
        }
        Ok(())
    }

    pub fn concluded(
        &mut self,
        chain: &Chain,
        Conclusion { reader, op, role, record, epoch }: Conclusion,
    ) -> Checked {
        let answers = self.0.remove(&op.0).unwrap_or_default();
        let Some(view) = chain.views.get(&epoch) else { return Ok(()) };
        let is_quorum = |counts: &dyn Fn(&Progress) -> bool| {
            let agreeing = answers.iter().filter(|(_, of, said)| *of == epoch && counts(said));
            // What a peer tells itself is in no frame.
            let nodes: Vec<NodeId> = agreeing.map(|(node, ..)| *node).chain([reader]).collect();
            chain.is_quorum(role.slot(view.slot_count()), epoch, &nodes)
        };
        let lacked = if !is_quorum(&|said| said.seal == record.generation && said.last >= record) {
            "had it on disk under its own seal"
        } else if !is_quorum(&|said| said.last <= record) {
            "had no later record"
        } else {
            return Ok(());
        };
        let detail =
            format!("it read {role} at {record:?}, and no quorum of epoch {epoch} {lacked}");
        Err((Promise::Linearizability, detail))
    }
}
