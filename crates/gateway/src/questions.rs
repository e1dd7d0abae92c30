//! Lets those who keep asking a role the same thing share their questions.

use crate::{Gateway, rounds::Rounds};
use selvedge_dataset::Fabric;
use selvedge_live::PeerHandle;
use selvedge_types::operation::{Invocation, Operation, Outcome};
use selvedge_types::{Duration, net::Access, op_id::Patron};
use std::sync::Arc;
use tokio::runtime::Handle;

/// The method, whether it only reads, and the token that the role is to judge.
type Question = (Invocation, bool, Option<Access>);

pub struct Questions {
    peer: PeerHandle,
    rounds: Rounds<Question, Outcome>,
    runtime: Handle,
}

/// Equal calls count as one.
#[derive(Clone)]
pub struct Asker(Arc<Questions>, Option<Access>, Patron);

impl Gateway {
    /// Asks for the present client: on behalf of its token, or else as the peer.
    pub(crate) fn asker(&self, access: Option<Access>) -> Asker {
        Asker(self.questions.clone(), access, crate::patron::current())
    }
}

impl Questions {
    pub fn new(peer: PeerHandle) -> Questions {
        Questions { peer, rounds: Rounds::default(), runtime: Handle::current() }
    }

    async fn keep_asking(self: Arc<Self>, question: Question) {
        let (invocation, is_query, access) = question.clone();
        let operation = if is_query {
            Operation::Query(invocation)
        } else {
            Operation::Call { invocation, key: None }
        };
        while let Some(round) = self.rounds.take(&question) {
            let mut peer = round.caller(&self.peer);
            if let Some(access) = access {
                peer = peer.on_behalf(access);
            }
            round.answer(peer.execute(operation.clone()).await);
        }
    }
}

impl Fabric for Asker {
    async fn execute(&self, operation: Operation) -> Outcome {
        let Asker(all, access, patron) = self;
        let question = match operation {
            Operation::Query(invocation) => (invocation, true, *access),
            Operation::Call { invocation, key: None } => (invocation, false, *access),
            other => unreachable!("only roles are asked, and not {other:?}"),
        };
        let begin = |it: &Question| drop(all.runtime.spawn(all.clone().keep_asking(it.clone())));
        all.rounds.join(question, *patron, begin).await?
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }
}
