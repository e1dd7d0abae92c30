//! Whether a client's view is recent. An idle client follows no views, so its own may be of any age.

use crate::Client;
use selvedge_types::Duration;
use selvedge_types::operation::Operation;
use std::time::SystemTime;

/// A view that was the newest this long ago is recent. Takedowns are promised within 30 s.
const RECENT: Duration = Duration::from_secs(20);

/// How often a client that needs a recent view has it confirmed.
const RENEWAL: Duration = Duration::from_secs(5);

/// How many questions about takedowns the holders get at once, while there is no recent view.
pub const QUESTIONS: usize = 8;

/// When confirmations were begun. It is the wall clock, which goes on while a laptop sleeps.
#[derive(Default)]
pub struct Recency {
    last: Option<SystemTime>,
    last_success: Option<SystemTime>,
}

impl Recency {
    pub fn confirm(&mut self, begun: SystemTime) {
        (self.last, self.last_success) = (Some(begun), Some(begun));
    }
}

fn is_within(span: Duration, time: Option<SystemTime>) -> bool {
    time.and_then(|it| it.elapsed().ok()).is_some_and(|age| age < span)
}

impl Client {
    /// Asking keeps it recent, in the background.
    pub(crate) fn has_recent_view(&self) -> bool {
        let mut recency = self.recency.lock().unwrap();
        let is_recent = is_within(RECENT, recency.last_success);
        if !is_within(RENEWAL, recency.last) {
            let (begun, shared) = (*recency.last.insert(SystemTime::now()), self.recency.clone());
            drop(recency);
            self.submit_with(Operation::ConfirmView, move |outcome| {
                if outcome.is_ok() {
                    shared.lock().unwrap().confirm(begun);
                }
            });
        }
        is_recent
    }
}

#[tokio::test]
async fn a_client_with_no_recent_view_asks_about_few_takedowns_at_once() {
    use futures_util::FutureExt;
    use selvedge_dataset::{Fabric, Store};
    use selvedge_types::{Hash, net::Access, operation::Outcome};

    /// Counts what the client is asked to send.
    #[derive(Clone)]
    struct Counted(Client, std::sync::mpsc::Sender<()>);

    impl Fabric for Counted {
        async fn execute(&self, operation: Operation) -> Outcome {
            self.1.send(()).unwrap();
            Fabric::execute(&self.0, operation).await
        }

        async fn sleep(&self, span: Duration) {
            self.0.sleep(span).await;
        }

        async fn turn_to_ask(&self) -> impl Send {
            self.0.turn_to_ask().await
        }
    }

    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let credentials = selvedge_links::Authority::generate().unwrap().client(Access::Read);
    let options = crate::Options::new(credentials, vec![silent.local_addr().unwrap()]);
    let (counter, asked) = std::sync::mpsc::channel();
    let client = Counted(Client::start(options).unwrap(), counter);
    let mut questions =
        Vec::from_iter((0..100).map(|it| Box::pin(client.is_banned(Hash::of(&[it])))));
    questions.iter_mut().for_each(|it| assert!(it.now_or_never().is_none()));
    assert_eq!(asked.try_iter().count(), QUESTIONS);
}
