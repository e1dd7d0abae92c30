//! Lets the readers of a version share their questions to its catalog.
//!
//! **A reader gets only the answer to a question that was sent after it asked.** So it sees every
//! change that was acknowledged before its request began. The one exception is a gateway that is
//! set to serve through cuts: out of reach of most peers, it gives what it has [`Served`].

use crate::connections::lock;
use crate::moment::Moment;
use crate::rounds::{Round, Rounds};
use selvedge_dataset::{Dataset, Fabric, Result, Served, Store};
use selvedge_live::PeerHandle;
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, SmolStr, Time, net::Access, op_id::Patron};
use std::sync::{Arc, Mutex};
use std::time::Instant;
use tokio::runtime::Handle;
use tokio::sync::Notify;

/// The next question waits so long at most for the last one's answer, since a catalog may be far.
const PATIENCE: Duration = Duration::from_millis(2);

/// How often it looks for a majority, and asks the catalogs about all that has been served.
const LOOK: Duration = Duration::from_millis(200);
/// A gateway that has not looked for so long has stood still.
const STANDSTILL: Duration = Duration::from_secs(4);

/// A dataset, a number unless it is the latest, and the token that the catalog is to judge.
type Question = (SmolStr, Option<u64>, Access);
type Answer = Result<Option<Dataset>>;

pub struct Catalogs {
    peer: PeerHandle,
    rounds: Rounds<Question, Answer>,
    /// The peer's, where they are asked.
    runtime: Handle,
    serves_through_cuts: bool,
    served: Mutex<Served>,
    has_served: Notify,
    began: Instant,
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
    pub fn new(peer: PeerHandle, serves_through_cuts: bool) -> Catalogs {
        let (rounds, served, has_served) = Default::default();
        let (runtime, began) = (Handle::current(), Instant::now());
        Catalogs { peer, rounds, runtime, serves_through_cuts, served, has_served, began }
    }

    fn now(&self) -> Time {
        Time(0) + self.began.elapsed()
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
        if !self.serves_through_cuts {
            return round.answer(Asker(peer).catalogued(&name, version).await);
        }
        round.answer(match self.while_cut_off(&name, version).await {
            Some(dataset) => Ok(Some(dataset)),
            None => self.ask_catalog(peer, &name, version).await,
        });
    }

    async fn ask_catalog(&self, peer: PeerHandle, name: &str, version: Option<u64>) -> Answer {
        let sent = lock(&self.served).send(self.now());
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
        let dataset = lock(&self.served).standing(self.now(), name, version?)?;
        (!self.has_majority().await).then_some(dataset)
    }

    async fn has_majority(&self) -> bool {
        self.peer.visit(|host| host.peer().has_majority(host.now().time)).await != Some(false)
    }

    /// Keeps what has been served up to date, and watches for a cut. It never ends.
    pub async fn follow(self: Arc<Self>) {
        self.has_served.notified().await;
        let mut looked = Moment::now();
        loop {
            tokio::time::sleep(LOOK).await;
            let has_majority = self.has_majority().await;
            let mut served = lock(&self.served);
            if std::mem::replace(&mut looked, Moment::now()).age() > STANDSTILL {
                served.doubt_all();
            }
            for renewal in served.look(self.now(), has_majority) {
                // A catalog that is away must not hold up the others.
                let me = self.clone();
                tokio::spawn(async move {
                    let answer = Asker(me.peer.clone()).call(renewal.call()).await;
                    lock(&me.served).renew(renewal, answer);
                });
            }
        }
    }
}
