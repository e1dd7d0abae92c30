//! How a host that has missed a switch hears of it, and gets the program.
//!
//! Its peers and the fabric's refuse each other's links, so they use an [`Enquiry`]. That carries one
//! line of JSON and its answer. **These may only gain fields.**

use super::agent::read_program;
use anyhow::{Context, Result, ensure};
use selvedge_live::{Enquiry, PeerHandle};
use selvedge_rollout::{Program, Signed};
use selvedge_types::{History, SmolStr, net::WIRE_VERSION};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;

const MOST_ANSWERED: usize = 32;
/// How many peers one enquiry asks.
const ASKED: usize = 4;
const LINE_BYTES: u64 = 64 << 10;
/// A connection that moves nothing for so long is given up.
const SILENCE: Duration = Duration::from_secs(60);
/// The field beside a release that names the history which has finished it.
const HISTORY: &str = "history";

#[derive(Serialize, Deserialize)]
enum Request {
    /// Gives the host's finished release, if its view rules and wire version are after these.
    ReleaseAfter(u16, u8),
    /// Gives the bytes of one of that release's programs.
    Program(Program),
}

/// A finished rollout of a later release of Selvedge, and a peer that runs it.
#[derive(Serialize, Deserialize)]
pub struct Word {
    pub release: Signed,
    pub from: SocketAddr,
}

#[derive(Clone)]
pub struct News {
    pub peer: PeerHandle,
    pub name: SmolStr,
    pub seeds: Vec<SocketAddr>,
    /// That of the last finished rollout that the host has taken.
    pub release: watch::Sender<Option<Signed>>,
}

impl News {
    /// Answers other hosts' peers for as long as this one runs.
    pub async fn serve(self) {
        let ((knocks, mut knocked), room) =
            (mpsc::channel(MOST_ANSWERED), Arc::new(Semaphore::new(MOST_ANSWERED)));
        self.peer.visit(|host| host.take_enquiries(knocks)).await;
        while let (Ok(place), Some(knock)) =
            (room.clone().acquire_owned().await, knocked.recv().await)
        {
            let news = self.clone();
            tokio::spawn(async move {
                let _place = place;
                news.answer(knock.answer(&news.name).await?).await
            });
        }
    }

    async fn answer(&self, mut enquiry: Enquiry) -> Result<()> {
        self.check(&enquiry).await?;
        let (stream, mut line) = (&mut enquiry.stream, String::new());
        timeout(SILENCE, BufReader::new(stream.take(LINE_BYTES)).read_line(&mut line)).await??;
        match serde_json::from_str(&line)? {
            Request::ReleaseAfter(rules, wire) => {
                let is_later = (selvedge_live::rules(), WIRE_VERSION) > (rules, wire);
                let release = self.release.borrow().clone().filter(|_| is_later);
                let mut word = None;
                if let Some((release, history)) = release.zip(self.history().await) {
                    word.insert(serde_json::to_value(release)?)[HISTORY] = history.to_text().into();
                }
                timeout(SILENCE, stream.write_all(&serde_json::to_vec(&word)?)).await??;
            }
            Request::Program(program) => {
                let is_shipped = self.release.borrow().as_ref().is_some_and(|it| it.has(&program));
                ensure!(is_shipped, "that is no program of the finished release");
                read_program(&self.peer, &program, stream).await?
            }
        }
        Ok(timeout(SILENCE, stream.shutdown()).await??)
    }

    /// That of its folder, unless that is blank.
    async fn history(&self) -> Option<History> {
        self.peer.visit(|it| it.peer().view().map(|_| it.peer().history())).await?
    }

    async fn check(&self, enquiry: &Enquiry) -> Result<()> {
        let view = self.peer.visit(|it| it.peer().view().cloned()).await;
        enquiry.admit(view.context("it has stopped")?.as_deref())
    }

    async fn ask(&self, address: SocketAddr, request: &Request) -> Result<Enquiry> {
        let enquirer = self.peer.visit(|host| host.enquirer()).await.context("it has stopped")?;
        let mut enquiry = enquirer.dial(address, &self.name).await?;
        self.check(&enquiry).await?;
        enquiry.stream.write_all(&[serde_json::to_vec(request)?, b"\n".into()].concat()).await?;
        enquiry.stream.flush().await?;
        Ok(enquiry)
    }

    /// Asks a few of the seeds and members, drawn anew each time.
    pub async fn enquire(&self) -> Option<Word> {
        let view = self.peer.visit(|it| it.peer().view().cloned()).await?;
        let members =
            Vec::from_iter(view.iter().flat_map(|it| it.members()).map(|it| it.1.address));
        let request = &Request::ReleaseAfter(selvedge_live::rules(), WIRE_VERSION);
        let own = self.history().await;
        let ask = async |n| {
            let among = if n == 0 || members.is_empty() { &self.seeds } else { &members };
            let (from, mut answer) = (
                *among.get(selvedge_live::random() as usize % among.len().max(1)).ok_or(())?,
                Vec::new(),
            );
            let stream = self.ask(from, request).await.map_err(drop)?.stream;
            timeout(SILENCE, stream.take(LINE_BYTES).read_to_end(&mut answer))
                .await
                .map_err(drop)?
                .map_err(drop)?;
            let mut word: Map<String, Value> = serde_json::from_slice(&answer).map_err(drop)?;
            let theirs = word.remove(HISTORY).and_then(|it| History::from_text(it.as_str()?));
            let is_kin = |(own, theirs): (History, _)| own == theirs || own.may_become(theirs);
            if !own.zip(theirs).is_none_or(is_kin) {
                return Err(());
            }
            serde_json::from_value(word.into()).map(|release| Word { release, from }).map_err(drop)
        };
        Some(futures_util::future::select_ok((0..ASKED).map(|n| Box::pin(ask(n)))).await.ok()?.0)
    }

    /// Copies all of `program` from the peer at `source`.
    pub async fn fetch(
        &self,
        source: SocketAddr,
        program: &Program,
        to: &mut (impl AsyncWrite + Unpin),
    ) -> Result<()> {
        let stream = self.ask(source, &Request::Program(program.clone())).await?.stream;
        let (mut stream, mut part) = (stream.take(program.bytes), vec![0; 64 << 10]);
        while let bytes @ 1.. = timeout(SILENCE, stream.read(&mut part)).await?? {
            to.write_all(&part[..bytes]).await?;
        }
        ensure!(stream.limit() == 0, "the peer at {source} has sent only part of the program");
        Ok(())
    }
}
