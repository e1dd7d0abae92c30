//! Lets the readers of a version share their questions to its catalog.
//!
//! **A reader gets only the answer to a question that was sent after it asked.** So it sees every
//! change that was acknowledged before its request began. The one exception is a gateway that has
//! been out of reach of most peers for seconds: it gives what it has [`Served`].

use crate::connections::lock;
use crate::rounds::{Round, Rounds};
use futures_util::future::join_all;
use selvedge_dataset::{Dataset, Fabric, Result, Served, Store};
use selvedge_live::PeerHandle;
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, SmolStr, net::Access, op_id::Patron};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Instant, SystemTime};
use tokio::runtime::Handle;
use tokio::sync::Notify;

/// The next question waits so long at most for the last one's answer, since a catalog may be far.
const PATIENCE: Duration = Duration::from_millis(2);

/// How often the catalogs are asked about all that has been served.
const RENEWAL: Duration = Duration::from_secs(4);

/// The gateway is cut off once it has had no majority at so many looks in a row. A peer that was
/// only paused has one again before that.
const LOOK: Duration = Duration::from_secs(1);
const LOOKS: u32 = 3;

/// A dataset, a number unless it is the latest, and the token that the catalog is to judge.
type Question = (SmolStr, Option<u64>, Access);
type Answer = Result<Option<Dataset>>;

pub struct Catalogs {
    peer: PeerHandle,
    rounds: Rounds<Question, Answer>,
    /// The peer's, where they are asked.
    runtime: Handle,
    served: Mutex<Served>,
    has_served: Notify,
    is_cut_off: AtomicBool,
}

#[derive(Clone)]
struct Asker(PeerHandle);

impl Fabric for Asker {
    fn execute(&self, operation: Operation) -> impl Future<Output = Outcome> + Send {
        self.0.execute(operation)
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }
}

impl Catalogs {
    pub fn new(peer: PeerHandle) -> Catalogs {
        let (rounds, served, has_served, is_cut_off) = Default::default();
        Catalogs { peer, rounds, runtime: Handle::current(), served, has_served, is_cut_off }
    }

    pub async fn ask(
        self: &Arc<Self>,
        (patron, access): (Patron, Access),
        name: &str,
        version: Option<u64>,
    ) -> Answer {
        let begin = |it: &Question| drop(self.runtime.spawn(self.clone().keep_asking(it.clone())));
        self.rounds.join((SmolStr::new(name), version, access), patron, begin).await?
    }

    async fn keep_asking(self: Arc<Self>, question: Question) {
        while let Some(round) = self.rounds.take(&question) {
            let asked = tokio::spawn(self.clone().ask_for(round, question.clone()));
            let _ = tokio::time::timeout(PATIENCE, asked).await;
        }
    }

    async fn ask_for(self: Arc<Self>, round: Round<Answer>, (name, version, access): Question) {
        let peer = round.caller(&self.peer).on_behalf(access);
        round.answer(match self.while_cut_off(&name, version).await {
            Some(dataset) => Ok(Some(dataset)),
            None => self.ask_catalog(peer, &name, version).await,
        });
    }

    async fn ask_catalog(&self, peer: PeerHandle, name: &str, version: Option<u64>) -> Answer {
        let sent = lock(&self.served).send();
        let answer = Asker(peer).catalogued(name, version).await;
        lock(&self.served).note(sent, (name, version), &answer);
        self.has_served.notify_one();
        match answer {
            Err(selvedge_dataset::Error::Fabric(_)) => {
                self.while_cut_off(name, version).await.map_or(answer, |it| Ok(Some(it)))
            }
            answer => answer,
        }
    }

    async fn while_cut_off(&self, name: &str, version: Option<u64>) -> Option<Dataset> {
        let number = version.filter(|_| self.is_cut_off.load(Relaxed))?;
        let dataset = lock(&self.served).standing(name, number)?;
        (!self.has_majority().await).then_some(dataset)
    }

    async fn has_majority(&self) -> bool {
        self.peer.visit(|host| host.peer().has_majority(host.now().time)).await != Some(false)
    }

    /// Keeps what has been served up to date, and watches for a cut. It never ends.
    pub async fn follow(self: Arc<Self>) {
        self.has_served.notified().await;
        let watch = async {
            let (mut misses, mut looked) = (0_u32, (Instant::now(), SystemTime::now()));
            loop {
                tokio::time::sleep(LOOK).await;
                misses = if self.has_majority().await { 0 } else { misses.saturating_add(1) };
                // Only the wall clock counts the time for which a machine sleeps.
                let (steady, wall) =
                    std::mem::replace(&mut looked, (Instant::now(), SystemTime::now()));
                if steady.elapsed().max(wall.elapsed().unwrap_or_default()) > RENEWAL {
                    lock(&self.served).doubt_all();
                }
                self.is_cut_off.store(misses >= LOOKS, Relaxed);
            }
        };
        let renew = async {
            loop {
                tokio::time::sleep(RENEWAL).await;
                // A catalog that is away must not hold up the others.
                tokio::spawn(self.clone().renew());
            }
        };
        tokio::join!(watch, renew);
    }

    async fn renew(self: Arc<Self>) {
        let (renewals, me) = (lock(&self.served).renewals(), &*self);
        let renewed = renewals.into_iter().map(|renewal| async move {
            let answer = Asker(me.peer.clone()).call(renewal.call()).await;
            let is_linked = answer.is_ok() || me.has_majority().await;
            lock(&me.served).renew(renewal, answer, is_linked);
        });
        join_all(renewed).await;
    }
}
