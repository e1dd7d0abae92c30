//! Lets those who keep asking a role the same thing share their questions.
//!
//! **Each gets only the answer to a question that was sent after it asked.**

use crate::{Gateway, connections::lock};
use selvedge_dataset::Fabric;
use selvedge_live::PeerHandle;
use selvedge_types::operation::{Failure, Invocation, Operation, Outcome};
use selvedge_types::{Duration, net::Access, op_id::Patron};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// The method, whether it only reads, and the token that the role is to judge.
type Question = (Invocation, bool, Option<Access>);
type Waiter = (Patron, oneshot::Sender<Outcome>);

pub struct Questions {
    peer: PeerHandle,
    /// Who waits for the next sending of each question that has a task.
    waiting: Mutex<HashMap<Question, Vec<Waiter>>>,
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
        Questions { peer, waiting: Mutex::default(), runtime: Handle::current() }
    }

    async fn keep_asking(self: Arc<Self>, question: Question) {
        let (invocation, is_query, access) = question.clone();
        let operation = if is_query {
            Operation::Query(invocation)
        } else {
            Operation::Call { invocation, key: None }
        };
        while let Some(askers) = self.take_askers(&question) {
            // One client's flood must get no other client refused.
            let mut peer = match askers.iter().all(|it| it.0 == askers[0].0) {
                true => self.peer.for_patron(askers[0].0),
                false => self.peer.clone(),
            };
            if let Some(access) = access {
                peer = peer.on_behalf(access);
            }
            let outcome = peer.execute(operation.clone()).await;
            askers.into_iter().for_each(|it| drop(it.1.send(outcome.clone())));
        }
    }

    fn take_askers(&self, question: &Question) -> Option<Vec<Waiter>> {
        let mut waiting = lock(&self.waiting);
        let askers = std::mem::take(waiting.get_mut(question)?);
        if askers.is_empty() {
            waiting.remove(question);
            return None;
        }
        Some(askers)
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
        let begin = |question: &Question| {
            all.runtime.spawn(all.clone().keep_asking(question.clone()));
            Vec::new()
        };
        let (sender, answer) = oneshot::channel();
        lock(&all.waiting).entry(question).or_insert_with_key(begin).push((*patron, sender));
        let cause = "the peer has stopped".into();
        answer.await.unwrap_or(Err(Failure::Refused { cause, retry_after: Duration::ZERO }))
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }
}
