//! How `host`, which has no token, reaches the fabric: through its peers.
//!
//! Each question has a connection of its own, to an abstract socket that is named after the peer's
//! process. Either end talks only to the process that it expects.

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use selvedge_live::{Host, PeerHandle};
use selvedge_peer::Condition;
use selvedge_role::Call;
use selvedge_rollout::{Plan, Program, Report, Rollout, Runs};
use selvedge_types::Hash;
use selvedge_types::file::{self, ChunkList, FileError};
use selvedge_types::operation::Operation;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

/// So many parts of a program are under way, which leaves the line to users.
const WINDOW: usize = 4;

#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Gives a [`Look`].
    Look,
    /// Gives the [`Plan`].
    Report(Box<Report>),
    /// Writes the program to this file.
    Fetch(Program, PathBuf),
}

/// A peer's state.
#[derive(Serialize, Deserialize)]
pub struct Look {
    /// Tells its counts from those of an earlier process.
    pub process: u64,
    pub site: String,
    pub is_ready: bool,
    /// Whether one of its slots has two holders in its site.
    pub is_crowded: bool,
    /// Why the fabric can't spare a peer, if it can't.
    pub shortage: Option<String>,
    pub methods: Vec<Runs>,
    /// The methods that have lately run away on this peer and build, by the ids of their reports.
    pub runaways: Vec<(u64, String)>,
}

fn address(pid: u32) -> String {
    format!("\0selvedge-peer-{pid}")
}

fn is_of(stream: &UnixStream, pid: u32) -> bool {
    stream.peer_cred().is_ok_and(|it| it.pid() == Some(pid.cast_signed()))
}

/// Asks the peer whose process is `pid`.
pub async fn ask<T: DeserializeOwned>(pid: u32, question: &Question) -> Result<T> {
    let (mut stream, mut answer) = (UnixStream::connect(address(pid)).await?, Vec::new());
    ensure!(is_of(&stream, pid), "another process has the peer's socket");
    stream.write_all(&serde_json::to_vec(question)?).await?;
    stream.shutdown().await?;
    stream.read_to_end(&mut answer).await?;
    serde_json::from_slice::<Result<T, String>>(&answer)?.map_err(anyhow::Error::msg)
}

/// Answers this process's parent from now on.
pub fn serve(peer: PeerHandle) -> Result<()> {
    let listener =
        UnixListener::bind(address(std::process::id())).context("can't listen for `host`")?;
    let (parent, process) = (std::os::unix::process::parent_id(), selvedge_live::random());
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((stream, _)) if is_of(&stream, parent) => {
                    tokio::spawn(converse(stream, peer.clone(), process));
                }
                Ok(_) => {}
                Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
            }
        }
    });
    Ok(())
}

async fn converse(mut stream: UnixStream, peer: PeerHandle, process: u64) -> Result<()> {
    fn encode(answer: Result<impl Serialize>) -> serde_json::Result<Vec<u8>> {
        serde_json::to_vec(&answer.map_err(|error| format!("{error:#}")))
    }
    let mut question = Vec::new();
    stream.read_to_end(&mut question).await?;
    let answer = match serde_json::from_slice(&question)? {
        Question::Look => {
            encode(peer.visit(move |it| look(it, process)).await.context("it has stopped"))
        }
        Question::Report(it) => encode(report(&peer, *it).await),
        Question::Fetch(program, path) => encode(fetch(&peer, &program, &path).await),
    };
    Ok(stream.write_all(&answer?).await?)
}

fn look(host: &mut Host, process: u64) -> Look {
    let (peer, now) = (host.peer(), host.now());
    let (status, health) = (peer.status(now), peer.health(now));
    let is_crowded = peer.view().is_some_and(|view| {
        let Some(me) = view.find(&status.id) else { return false };
        let site = |it| view.member(it).map(|it| it.site);
        view.slots_of(me)
            .any(|slot| view.slot(slot).members().any(|it| it != me && site(it) == site(me)))
    });
    let is_whole = health.condition != Condition::Unknown
        && health.age_ms.is_some()
        && health.slots_short + health.slots_unavailable == 0;
    let here = selvedge_live::place_of_runaway(&status.id, &status.build);
    let own = peer.runaways().filter(|it| it.cause.ends_with(&here));
    Look {
        process,
        site: status.site.into(),
        is_ready: status.ready,
        is_crowded,
        shortage: (!is_whole).then_some(health.text),
        methods: status.methods.iter().map(Runs::from).collect(),
        runaways: own
            .map(|it| {
                (it.id, format!("the method {} of {} ran away: {}", it.method, it.role, it.cause))
            })
            .collect(),
    }
}

async fn report(peer: &PeerHandle, report: Report) -> Result<Plan> {
    let operation = Rollout::of_fabric().report(report).into_operation()?;
    Ok(Call::decode_outcome(peer.execute(operation).await)?)
}

async fn fetch(peer: &PeerHandle, program: &Program, path: &Path) -> Result<()> {
    let get = async |hash: Hash| {
        let in_turn = |it| file::in_turn(it, true, |it| peer.execute(it), tokio::time::sleep);
        let read = file::persist(Operation::Get(hash), in_turn, tokio::time::sleep).await;
        anyhow::Ok(read?.into_chunk()?.ok_or(FileError::Missing(hash))?)
    };
    let root = ChunkList::decode(&get(program.file).await?)?;
    let mut parts = file::read(&root, 0..program.bytes.min(root.bytes()), WINDOW, get);
    let mut file = tokio::fs::File::create(path).await?;
    while let Some(part) = parts.try_next().await? {
        file.write_all(&part).await?;
    }
    file.flush().await?;
    // No process may have it open for writing when it is run.
    drop(file.into_std().await);
    Ok(())
}
