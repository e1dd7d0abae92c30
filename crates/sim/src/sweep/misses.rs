//! A workload in which all sites read a mirror that fetches on a miss, while its origin changes and
//! fails, its files make room, and its only version is retired.
//!
//! Each whole read must give what the origin once had there, and at the end what it has. The role,
//! the fetches and the readers are the real ones, and the first site's user runs the fetches.

use super::curators::patiently;
use super::mirrors::{Mirrors, Simulated, Ticket, content, paths, plan};
use crate::{User, Verdict, Workload};
use futures_util::future::{Either, FusedFuture, select};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream::FuturesUnordered};
use selvedge_dataset::{Cuts, Error, Kind, Node};
use selvedge_mirror::{Errand, Fault, Found, Mirror, Note, Order, Plan, Reader, Report, Until};
use selvedge_role::Resource;
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, Duration, Generation};
use serde::Serialize;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};

const NAME: &str = "missed";
/// Room for one large file and a few small ones.
const MAX_BYTES: u64 = 4000;
const BUSY_SITES: u32 = 3;
/// How often it looks for the mirror to come to rest.
const LOOKS: usize = 3000;

type Key = (Generation, u64);

#[derive(Default)]
struct Board {
    is_served: bool,
    generation: Generation,
    /// The last effect that came, and its answer if it is a laying that has ended.
    last: Option<(Ticket, Option<Bytes>)>,
    fetches: BTreeMap<Key, Report>,
    /// What has yet to begin. Each poll has one order.
    due: Vec<(Ticket, Errand)>,
}

/// The resource and the workload of one run.
#[derive(Clone, Default)]
pub struct Misses {
    origin: Mirrors,
    board: Arc<Mutex<Board>>,
}

fn encode(answer: impl Serialize) -> Bytes {
    serde_json::to_vec(&answer).expect("it is plain data").into()
}

/// It can't wait, so it fails until it has something to say.
impl Resource for Misses {
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String> {
        let (board, generation) = (&mut *self.board(), effect.fence.generation);
        if generation < board.generation {
            return Err("a later owner has been here".into());
        }
        let ticket = (generation, effect.origin, effect.seq);
        let is_repeat = board.last.as_ref().is_some_and(|it| it.0 == ticket);
        let laid = board.last.take().filter(|_| is_repeat).and_then(|it| it.1);
        (board.generation, board.last) = (generation, Some((ticket, laid.clone())));
        let closed = || Fault::new("closed");
        let answer = match serde_json::from_slice(&effect.payload).expect("it sends errands") {
            Errand::Lay(_) if !board.is_served => Some(encode(Err::<(Node, u64), _>(closed()))),
            Errand::Survey(_) if !board.is_served => Some(encode(Err::<(), _>(closed()))),
            lay @ (Errand::Lay(_) | Errand::Survey(_)) => {
                board.due.extend((!is_repeat).then_some((ticket, lay)));
                laid
            }
            Errand::Poll(_, orders) if !board.is_served => {
                let failed = |it| Report::failed(closed()).beyond(it);
                Some(encode(Vec::from_iter(orders.iter().map(failed))))
            }
            Errand::Poll(terms, orders) => {
                let key = |it: &Order| (generation, it.id);
                board.fetches.retain(|it, _| orders.iter().any(|order| key(order) == *it));
                let mut reports = Vec::new();
                for order in &orders {
                    let begin = || {
                        board.due.push((ticket, Errand::Poll(terms.clone(), vec![order.clone()])));
                        Report::default()
                    };
                    reports
                        .push(board.fetches.entry(key(order)).or_insert_with(begin).beyond(order));
                }
                is_repeat.then(|| encode(reports))
            }
        };
        answer.ok_or("the errand is under way".into())
    }
}

struct Line<'a>(&'a Misses, Key);

impl Note for Line<'_> {
    fn note(&self, change: impl FnOnce(&mut Report)) {
        self.0.board().fetches.get_mut(&self.1).map(change);
    }
}

/// The file at `path`, unless the mirror says that there is none.
async fn read(user: &User, path: &str, streams: bool) -> Result<Option<Vec<u8>>, Error> {
    let datasets = user.datasets();
    selvedge_mirror::reopen(&datasets, user, NAME).await?;
    let (role, name) = (user.clone(), NAME.into());
    let reader = Reader { datasets: datasets.clone(), role, name, path: path.into() };
    let until = if streams { Until::Coming } else { Until::Whole };
    match reader.open(reader.kept().await?, until).await? {
        Some(Found::Kept(_, entry)) => match entry.kind {
            Kind::File(file) => datasets.bytes(&file).await.map(Some),
            _ => unreachable!("only files are found"),
        },
        Some(Found::Coming(edition)) => {
            let pieces: Vec<_> = reader.read(edition, 0..edition.bytes, 2).try_collect().await?;
            Ok(Some(pieces.concat()))
        }
        Some(Found::Absent | Found::Folder) => Ok(None),
        Some(Found::Failed(fault)) => Err(Error::Invalid(fault.cause)),
        Some(Found::Waiting(_)) => unreachable!("it has asked for no progress"),
        None => Err(Error::NotFound("there is no mirror".into())),
    }
}

/// Waits until nothing is being fetched, and a pass after `begun` has led to a version.
async fn rest(user: &User, begun: u64) -> Verdict {
    let status = || user.call(Mirror::at(NAME).status());
    for _ in 0..LOOKS {
        if let Ok(Some(it)) = status().await
            && it.succeeded > begun
            && it.held.is_some_and(|it| it.wanted == 0)
        {
            return Ok(());
        }
        user.sleep(Duration::from_millis(200)).await;
    }
    Err(format!("the mirror does not come to rest: {:?}", status().await))
}

impl Misses {
    fn board(&self) -> MutexGuard<'_, Board> {
        self.board.lock().expect("a panic ends the run")
    }

    async fn run_errand(&self, user: &User, (ticket, errand): (Ticket, Errand)) {
        let (origin, datasets) = (Simulated(self.origin.clone(), user.clone()), user.datasets());
        let answer = match errand {
            Errand::Poll(terms, orders) => {
                let line = Line(self, (ticket.0, orders[0].id));
                return orders[0].run(&terms, &datasets, &origin, Cuts::TINY, &line).await;
            }
            Errand::Lay(changes) => encode(changes.lay(&datasets, Cuts::TINY).await),
            Errand::Survey(survey) => encode(survey.take(&datasets).await),
        };
        if let Some(last) = self.board().last.as_mut().filter(|it| it.0 == ticket) {
            last.1 = Some(answer);
        }
    }

    /// Runs errands for as long as `work` takes.
    async fn serving<T>(&self, user: &User, work: impl Future<Output = T>) -> T {
        let serve = async {
            let mut running = FuturesUnordered::new();
            loop {
                let due = std::mem::take(&mut self.board().due);
                running.extend(due.into_iter().map(|it| self.run_errand(user, it)));
                let mut pause = pin!(user.sleep(Duration::from_millis(20)).fuse());
                while let Either::Right((Some(()), _)) = select(&mut pause, running.next()).await {}
                if !pause.is_terminated() {
                    pause.await;
                }
            }
        };
        self.board().is_served = true;
        let (Either::Left((ended, _)) | Either::Right((ended, _))) =
            select(pin!(work), pin!(serve)).await;
        let generation = self.board().generation;
        *self.board() = Board { generation, ..Board::default() };
        ended
    }

    async fn read_at_random(&self, user: &User) -> Verdict {
        while !user.is_over() {
            user.sleep(Duration::from_millis(user.random(400))).await;
            let path = paths().nth(user.random(paths().count() as u64) as usize).expect("below");
            if user.random(30) == 0 {
                if let Ok(latest) = user.datasets().resolve(NAME, None).await {
                    let _may_fail = user.datasets().retire(NAME, latest.version.number).await;
                }
            } else if let Ok(found) = read(user, path, user.random(4) > 0).await
                && !self.had(path).contains(&found)
            {
                let size = found.map(|it| it.len());
                return Err(format!(
                    "{NAME}/{path} gave {size:?} bytes, which the origin never did"
                ));
            }
        }
        Ok(())
    }

    /// All that the origin has had at `path`, the present last.
    fn had(&self, path: &str) -> Vec<Option<Vec<u8>>> {
        let trees = &self.origin.state().trees;
        trees.iter().map(|it| it.get(path.as_bytes()).copied().map(content)).collect()
    }

    async fn compare(&self, user: &User) -> Verdict {
        rest(user, 0).await?;
        let sync = async || Ok(user.call(Mirror::at(NAME).sync(false)).await?);
        rest(user, patiently(user, sync).await?).await?;
        for path in paths() {
            let found = patiently(user, || read(user, path, false)).await?;
            if Some(found) != self.had(path).pop() {
                return Err(format!("{NAME}/{path} is not what the origin has"));
            }
        }
        Ok(())
    }
}

impl Workload for Misses {
    type Record = ();

    async fn prepare(&self, user: User) -> Verdict {
        self.origin.open(true);
        let plan = Plan { on_miss: Some(MAX_BYTES), keep: None, ..plan() };
        let add = async || Ok::<_, Error>(user.call(Mirror::at(NAME).add(plan.clone())).await?);
        self.serving(&user, async {
            patiently(&user, add).await?;
            rest(&user, 0).await
        })
        .await
    }

    async fn run(&self, user: User) -> Verdict {
        match user.site() {
            0 => {
                let both = futures_util::future::join(
                    self.read_at_random(&user),
                    self.origin.keep_changing(&user),
                );
                self.serving(&user, both).await.0
            }
            1..BUSY_SITES => self.read_at_random(&user).await,
            _ => Ok(()),
        }
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        self.origin.state().fails = false;
        self.serving(&user, self.compare(&user)).await
    }
}
