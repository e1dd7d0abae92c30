//! Carries out what a [`Follower`] decides, through the host's peers and files.

use super::peers::Peers;
use super::programs::Folder;
use super::warn;
use crate::commands::issue::Bundle;
use crate::commands::peer::agent::{Question, ask};
use crate::commands::peer::news::Word;
use futures_util::future::join_all;
use selvedge_rollout::{Action, Follower, Installed, Look, Programs, Trouble, Watched};
use serde::de::DeserializeOwned;
use std::cell::RefCell;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// At a switch, how long the peers go on for the requests that their gateways have taken.
const LAST_REQUESTS: Duration = Duration::from_millis(1500);

pub struct Following<'a> {
    follower: Follower,
    peers: &'a RefCell<Peers>,
    bundle: Bundle,
    folder: Folder,
    /// Whether its record has the follower's programs.
    is_saved: bool,
    /// The processes that have just answered, and how often one has failed to reach the fabric.
    answering: Vec<u32>,
    misses: usize,
    /// The peer of a later release that has the program, while this host can't reach the fabric.
    source: Option<SocketAddr>,
    fetching: Option<JoinHandle<Result<Installed, Trouble>>>,
    resuming: Option<JoinHandle<Option<u64>>>,
}

async fn ask_briefly<T: DeserializeOwned>(pid: u32, question: &Question) -> Option<T> {
    timeout(ANSWER_WITHIN, ask(pid, question)).await.ok()?.ok()
}

impl<'a> Following<'a> {
    pub fn new(peers: &'a RefCell<Peers>, bundle: Bundle, opened: (Folder, Programs)) -> Self {
        let (follower, folder) =
            (Follower::new(peers.borrow().all[0].name.clone(), opened.1), opened.0);
        let (answering, misses, source, fetching, resuming) = Default::default();
        let it = Following {
            follower,
            peers,
            bundle,
            folder,
            is_saved: true,
            answering,
            misses,
            source,
            fetching,
            resuming,
        };
        it.replace(|_| true);
        it
    }

    pub async fn run(mut self) -> Infallible {
        let (mut period, began) = (Duration::from_secs(1), Instant::now());
        loop {
            sleep(period).await;
            let peers = self.look().await;
            let failure = self.peers.borrow_mut().failure.take();
            let report = self.follower.on_looks(began.elapsed(), peers, failure);
            let (report, lost) =
                (Question::Report(report.into()), self.peers.borrow_mut().lost.take());
            if let Some(file) = lost.as_deref().and_then(Folder::number_of) {
                self.follower.on_lost(file, self.folder.own());
            }
            self.act().await;
            let Some(pid) = self.spokesman() else { continue };
            let plan = ask_briefly(pid, &report).await;
            self.misses += usize::from(plan.is_none());
            self.source.take_if(|_| plan.is_some());
            if let Some(task) = self.fetching.take_if(|it| it.is_finished()) {
                self.follower.on_fetched(task.await.expect("fetching does not panic"));
            }
            if let Some(task) = self.resuming.take_if(|it| it.is_finished()) {
                task.await.ok().flatten().inspect(|it| self.follower.on_resumed(*it));
            }
            period = self.follower.on_plan(plan.as_ref());
            self.act().await;
        }
    }

    /// The peer that it asks to reach the fabric.
    fn spokesman(&self) -> Option<u32> {
        self.answering.get(self.misses % self.answering.len().max(1)).copied()
    }

    async fn look(&mut self) -> Vec<Watched> {
        let question = Question::Look(self.follower.programs().base.release.clone());
        let mut running =
            Vec::from_iter(self.peers.borrow().all.iter().filter_map(|it| it.staying()));
        if running.is_empty() {
            // A peer that waits for a download to end still reaches the fabric.
            running.extend(self.peers.borrow().all.iter().filter_map(|it| it.process()));
        }
        let look = async |pid| Some((pid, ask_briefly::<Look>(pid, &question).await?));
        let looks =
            Vec::from_iter(join_all(running.into_iter().map(look)).await.into_iter().flatten());
        self.answering = looks.iter().map(|it| it.0).collect();
        let mut peers = self.peers.borrow_mut();
        Vec::from_iter(peers.all.iter_mut().map(|peer| {
            let look = looks.iter().find(|it| Some(it.0) == peer.staying()).map(|it| it.1.clone());
            peer.is_proven |= look.is_some();
            let file = peer.program.as_deref().and_then(Folder::number_of);
            Watched { name: peer.name.clone(), file, is_replaced: peer.is_replaced(), look }
        }))
    }

    async fn act(&mut self) {
        while let Some(action) = self.follower.poll() {
            match (action, self.spokesman()) {
                (Action::Note(text), _) => warn(text),
                (Action::Save, _) => {
                    let saved = self.folder.save(self.follower.programs());
                    self.is_saved = saved.is_ok();
                    if let Err(error) = saved {
                        warn(format!("{error:#}"));
                        self.follower.on_unsaved(format!("{error:#}"));
                    }
                    self.replace(|_| false);
                }
                (Action::Keep(files), _) if self.is_saved => self.folder.keep(&files),
                (Action::Replace(names), _) => {
                    self.replace(|name| names.iter().any(|it| it == name))
                }
                (Action::Switch(wait), _) => {
                    sleep(wait).await;
                    self.peers.borrow_mut().close_gateways();
                    sleep(LAST_REQUESTS).await;
                    self.peers.borrow_mut().kill_those_making_way();
                    self.replace(|_| true);
                }
                (Action::Fetch(release), pid) => {
                    let first = &self.peers.borrow().all[0];
                    let install = self.folder.clone().install(
                        (release, self.follower.programs().clone()),
                        (self.bundle.credentials(&first.name), first.arguments.clone()),
                        (pid.unwrap_or_default(), self.source),
                    );
                    self.fetching = Some(tokio::spawn(install));
                }
                (Action::Resume(attempt, builds), Some(pid)) if self.resuming.is_none() => {
                    let resume = async move {
                        ask(pid, &Question::Resume(builds)).await.ok().map(|()| attempt)
                    };
                    self.resuming = Some(tokio::spawn(resume));
                }
                (Action::Enquire, Some(pid)) => {
                    if let Some(Word { release, from }) =
                        ask_briefly(pid, &Question::Enquire).await.flatten()
                    {
                        self.source = Some(from);
                        self.follower.on_word(release);
                    }
                }
                (Action::Keep(_) | Action::Resume(..) | Action::Enquire, _) => {}
            }
        }
    }

    fn replace(&self, is_chosen: impl Fn(&str) -> bool) {
        let (mut peers, programs) = (self.peers.borrow_mut(), self.follower.programs());
        let path = self.folder.path(programs.current());
        peers.trial = path.clone().filter(|_| programs.trial.is_some());
        (peers.is_unproven, peers.idle) = (programs.is_unproven, programs.idle.clone());
        peers.replace(path.as_deref(), programs.current().digest, is_chosen);
    }
}
