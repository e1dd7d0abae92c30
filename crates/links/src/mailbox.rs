//! How other tasks reach the task that owns a core.

use selvedge_types::net::Access;
use selvedge_types::op_id::Patron;
use selvedge_types::operation::{Failure, Operation, Outcome};
use selvedge_types::{Duration, OpId, Table};
use std::task::{Context, Poll};
use tokio::sync::{mpsc, oneshot};

/// The most commands that may wait for the event loop.
const CAPACITY: usize = 1 << 16;

/// Calls its function exactly once, even if the event loop ends first.
struct Reply(Option<Box<dyn FnOnce(Outcome) + Send>>);

impl Reply {
    fn send(mut self, outcome: Outcome) {
        if let Some(done) = self.0.take() {
            done(outcome);
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        if let Some(done) = self.0.take() {
            done(Err(stopped()));
        }
    }
}

fn stopped() -> Failure {
    Failure::Unknown("the event loop stopped before the operation ended".into())
}

type Visit<S> = Box<dyn FnOnce(&mut S) + Send>;

enum Mail<S> {
    Submit(Operation, Option<Patron>, Reply),
    Visit(Visit<S>),
}

/// Something for the owner of the state `S` to do.
pub enum Command<S> {
    /// Start this operation, and pass its outcome to [`Mailbox::finish`].
    Submit(OpId, Operation),
    /// Run this on the state.
    Visit(Visit<S>),
}

/// The sending side, for any task or thread.
pub struct Handle<S>(mpsc::Sender<Mail<S>>, Option<Patron>, Option<Access>);

impl<S> Clone for Handle<S> {
    fn clone(&self) -> Self {
        Handle(self.0.clone(), self.1, self.2)
    }
}

impl<S> Handle<S> {
    /// A clone whose operations count as `patron`'s, when some must wait or be refused.
    pub fn for_patron(&self, patron: Patron) -> Handle<S> {
        Handle(self.0.clone(), Some(patron), self.2)
    }

    /// A clone whose operations are for a client that has proved `access`.
    pub fn on_behalf(self, access: Access) -> Handle<S> {
        Handle(self.0, self.1, Some(access))
    }

    /// Starts `operation`, and calls `done` once with its outcome. `done` runs on the event loop,
    /// so it must not block.
    pub fn submit_with(&self, operation: Operation, done: impl FnOnce(Outcome) + Send + 'static) {
        let operation = match (self.2, operation) {
            (
                Some(access),
                it @ (Operation::Call { .. } | Operation::LateCall { .. } | Operation::Query(_)),
            )
            | (Some(access @ Access::Named(_)), it) => Operation::OnBehalf(access, it.into()),
            (_, operation) => operation,
        };
        let cause = match self.0.try_reserve() {
            Ok(room) => {
                return room.send(Mail::Submit(operation, self.1, Reply(Some(Box::new(done)))));
            }
            Err(mpsc::error::TrySendError::Full(())) => "too many operations are waiting",
            Err(mpsc::error::TrySendError::Closed(())) => "the event loop has stopped",
        };
        done(Err(Failure::Refused {
            cause: cause.into(),
            retry_after: Duration::from_millis(100),
        }));
    }

    /// Starts `operation` at once, and gives its outcome when awaited.
    pub fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + use<S> {
        let (sender, receiver) = oneshot::channel();
        self.submit_with(operation, |outcome| drop(sender.send(outcome)));
        async { receiver.await.unwrap_or_else(|_| Err(stopped())) }
    }

    /// Runs `visit` on the state between two inputs. Gives `None` if the event loop has stopped.
    pub async fn visit<T: Send + 'static>(
        &self,
        visit: impl FnOnce(&mut S) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let visit = Box::new(|state: &mut S| drop(sender.send(visit(state))));
        self.0.send(Mail::Visit(visit)).await.ok()?;
        receiver.await.ok()
    }
}

/// The receiving side, which remembers who waits for each operation.
pub struct Mailbox<S> {
    mail: mpsc::Receiver<Mail<S>>,
    waiting: Table<OpId, Reply>,
    last: OpId,
}

impl<S> Mailbox<S> {
    /// Both sides.
    pub fn new() -> (Handle<S>, Mailbox<S>) {
        let (sender, mail) = mpsc::channel(CAPACITY);
        (Handle(sender, None, None), Mailbox { mail, waiting: Table::default(), last: OpId(0) })
    }

    /// The next command, or `None` with the task's waker registered.
    pub fn poll(&mut self, cx: &mut Context) -> Option<Command<S>> {
        match self.mail.poll_recv(cx) {
            Poll::Ready(Some(Mail::Visit(visit))) => Some(Command::Visit(visit)),
            Poll::Ready(Some(Mail::Submit(operation, patron, reply))) => {
                self.last.0 += 1;
                let op = patron.map_or(self.last, |it| OpId::for_patron(it, self.last.0));
                self.waiting.insert(op, reply);
                Some(Command::Submit(op, operation))
            }
            Poll::Ready(None) | Poll::Pending => None,
        }
    }

    /// Hands an outcome to whoever waits for it.
    pub fn finish(&mut self, op: OpId, outcome: Outcome) {
        if let Some(reply) = self.waiting.remove(&op) {
            reply.send(outcome);
        }
    }

    /// Whether every handle is gone and every operation has ended.
    pub fn is_abandoned(&self) -> bool {
        self.waiting.is_empty() && self.mail.is_closed() && self.mail.is_empty()
    }
}
