//! How `host`, which has no token, reaches the fabric: through its peers.
//!
//! Each question has a connection of its own, to an abstract socket that is named after the peer's
//! process. Either end talks only to the process that it expects. After a switch the host is of
//! an earlier release than its peers, so **questions and answers may only gain fields.**

use super::news::News;
use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use selvedge_client::{Control, Selection};
use selvedge_gateway::Server;
use selvedge_live::{Host, PeerHandle};
use selvedge_role::{Call, listing};
use selvedge_rollout::{Look, Plan, Program, Report, Rollout, Signed};
use selvedge_types::Hash;
use selvedge_types::disk::base_reserve;
use selvedge_types::file::{self, ChunkList, FileError};
use selvedge_types::operation::Operation;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

/// So many parts of a program are under way, which leaves the line to users.
const WINDOW: usize = 4;
/// A request that is older may well outlast the time that a switch gives it.
const LONG_REQUEST: Duration = Duration::from_secs(1);
/// A reader that takes longer over one part has gone.
const LONGEST_WRITE: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Gives a [`Look`], and takes the last finished release that the host has.
    Look(Option<Signed>),
    /// Gives the [`Plan`].
    Report(Box<Report>),
    /// Writes the program to this file, from the fabric or else from this peer of a later release.
    Fetch(Program, PathBuf, Option<SocketAddr>),
    /// Resumes the roles in which only these builds have had methods set aside.
    Resume(Vec<String>),
    /// Gives a [`Word`](super::news::Word), if there is one.
    Enquire,
}

/// Containers may share a network, and so these names, while each has process ids of its own.
fn address(pid: u32) -> std::io::Result<String> {
    let space = std::fs::metadata("/proc/self/ns/pid")?.ino();
    Ok(format!("{}-in-{space}", first_address(pid)))
}

/// Where hosts of the first release with rollouts ask.
fn first_address(pid: u32) -> String {
    format!("\0selvedge-peer-{pid}")
}

fn is_of(stream: &UnixStream, pid: u32) -> bool {
    stream.peer_cred().is_ok_and(|it| it.pid() == Some(pid.cast_signed()))
}

/// Asks the peer whose process is `pid`.
pub async fn ask<T: DeserializeOwned>(pid: u32, question: &Question) -> Result<T> {
    let (mut stream, mut answer) = (UnixStream::connect(address(pid)?).await?, Vec::new());
    ensure!(is_of(&stream, pid), "another process has the peer's socket");
    stream.write_all(&serde_json::to_vec(question)?).await?;
    stream.shutdown().await?;
    stream.read_to_end(&mut answer).await?;
    serde_json::from_slice::<Result<T, String>>(&answer)?.map_err(anyhow::Error::msg)
}

/// Answers this process's parent from now on.
pub fn serve(news: News, gateway: &Server) -> Result<()> {
    let own = std::process::id();
    let listener = UnixListener::bind(address(own)?).context("can't listen for `host`")?;
    let (parent, process) = (std::os::unix::process::parent_id(), selvedge_live::random());
    tokio::spawn(news.clone().serve());
    for listener in [listener].into_iter().chain(UnixListener::bind(first_address(own))) {
        let (news, long_requests) = (news.clone(), gateway.long_requests(LONG_REQUEST));
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) if is_of(&stream, parent) => {
                        tokio::spawn(converse(stream, news.clone(), process, long_requests()));
                    }
                    Ok(_) => {}
                    Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
                }
            }
        });
    }
    Ok(())
}

async fn converse(
    mut stream: UnixStream,
    news: News,
    process: u64,
    long_requests: usize,
) -> Result<()> {
    fn encode(answer: Result<impl Serialize>) -> serde_json::Result<Vec<u8>> {
        serde_json::to_vec(&answer.map_err(|error| format!("{error:#}")))
    }
    let (peer, mut question) = (&news.peer, Vec::new());
    stream.read_to_end(&mut question).await?;
    let answer = match serde_json::from_slice(&question)? {
        Question::Look(release) => {
            news.release.send_replace(release);
            encode(
                peer.visit(move |it| Look { long_requests, ..look(it, process) })
                    .await
                    .context("it has stopped"),
            )
        }
        Question::Report(it) => encode(report(peer, *it).await),
        Question::Fetch(program, path, source) => {
            encode(fetch(&news, &program, &path, source).await)
        }
        Question::Resume(builds) => encode(resume(peer, &builds).await),
        Question::Enquire => encode(Ok(news.enquire().await)),
    };
    Ok(stream.write_all(&answer?).await?)
}

fn look(host: &mut Host, process: u64) -> Look {
    static BUILD: std::sync::LazyLock<selvedge_types::SmolStr> =
        std::sync::LazyLock::new(selvedge_live::build);
    let here = selvedge_live::place_of_runaway(host.peer().name(), &BUILD);
    Look::at(host.peer(), host.now(), process, &here)
}

async fn report(peer: &PeerHandle, mut report: Report) -> Result<Plan> {
    let view = peer.visit(|it| it.peer().view().cloned()).await.flatten();
    report.witness(&*view.context("it has no view")?);
    let operation = Rollout::of_fabric().report(report).into_operation()?;
    Ok(Call::decode_outcome(peer.execute(operation).await)?)
}

async fn resume(peer: &PeerHandle, builds: &[String]) -> Result<()> {
    let is_their_fault = |cause: &String| builds.iter().any(|it| cause.ends_with(it));
    peer.execute(Operation::ConfirmView).await?;
    let view =
        peer.visit(|it| it.peer().view().cloned()).await.flatten().context("it has no view")?;
    let mut selection = Selection { kind: None, after: None, limit: 10_000 };
    loop {
        let execute = |operation| peer.execute(operation);
        let roles = listing::list(view.informants()?, selection.clone(), execute).await?;
        for it in roles.iter().filter(|it| !it.suspended && !it.set_aside.is_empty()) {
            if it.set_aside.values().all(is_their_fault) {
                let resumed = peer.execute(Control::Resume.operation(it.role.clone())).await;
                Call::<()>::decode_outcome(resumed)?;
            }
        }
        match roles.get(selection.limit - 1) {
            Some(last) => selection.after = Some(last.role.clone()),
            None => return Ok(()),
        }
    }
}

async fn fetch(
    news: &News,
    program: &Program,
    path: &Path,
    source: Option<SocketAddr>,
) -> Result<()> {
    let mut file = tokio::fs::File::create(path).await?;
    // A peer that is left with only its reserve counts as full, and no turn begins then.
    let disk = news.peer.visit(|it| it.peer().status(it.now()).disk).await;
    let (disk, volume) = (disk.context("it has stopped")?, rustix::fs::fstatvfs(&file)?);
    let reserve = disk.free_bytes.saturating_sub(disk.room_bytes);
    let reserve = reserve.max(base_reserve(volume.f_blocks.saturating_mul(volume.f_frsize)));
    let spare = volume.f_bavail.saturating_mul(volume.f_frsize).saturating_sub(2 * reserve);
    ensure!(
        volume.f_blocks == 0 || program.bytes <= spare,
        "the program has {} bytes, and its disk has {spare} to spare",
        program.bytes
    );
    match source {
        Some(source) => news.fetch(source, program, &mut file).await?,
        None => read_program(&news.peer, program, &mut file).await?,
    }
    file.flush().await?;
    // No process may have it open for writing when it is run.
    drop(file.into_std().await);
    Ok(())
}

/// Copies `program` from the fabric.
pub async fn read_program(
    peer: &PeerHandle,
    program: &Program,
    to: &mut (impl AsyncWrite + Unpin),
) -> Result<()> {
    let get = async |hash: Hash| {
        let in_turn = |it| file::in_turn(it, true, |it| peer.execute(it), tokio::time::sleep);
        let read = file::persist(Operation::Get(hash), in_turn, tokio::time::sleep).await;
        anyhow::Ok(read?.into_chunk()?.ok_or(FileError::Missing(hash))?)
    };
    let root = ChunkList::decode(&get(program.file).await?)?;
    let mut parts = file::read(&root, 0..program.bytes.min(root.bytes()), WINDOW, get);
    while let Some(part) = parts.try_next().await? {
        tokio::time::timeout(LONGEST_WRITE, to.write_all(&part)).await??;
    }
    Ok(())
}
