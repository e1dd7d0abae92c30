//! `selvedge backup`: halts all peers at one moment, so that their folders can be copied.

use crate::Program;
use crate::cli::{Fabric, Session, wording};
use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use selvedge_types::dating::Stamp;
use selvedge_types::directive::{Directive, Halted};
use selvedge_types::operation::{Done, Operation, Topic};
use selvedge_types::{Duration, PeerId};
use selvedge_view::View;
use serde::de::DeserializeOwned;
use serde_json::json;
use std::process::ExitCode;
use std::time::Instant;

/// A peer that is not told to record the backup goes on after so long.
const HALT: Duration = Duration::from_secs(20);
/// How long a folder may take to reach its disk.
const RECORDING: Duration = Duration::from_secs(120);
/// How many peers are asked at once.
const AT_ONCE: usize = 256;

/// Halt all peers so that their folders can be copied, until --resume
///
/// Each folder records the backup's id and its files, and `restore` takes only copies that match.
#[derive(clap::Args)]
pub struct Args {
    /// End the halt, and fail unless every peer has kept it
    // Ends the outage. Off, since it reverses the command. Turn it on once every folder is copied.
    // The gain is not measured. See journal/decisions/views/a-backup-has-an-id.md.
    #[arg(long)]
    resume: bool,
    #[command(flatten)]
    fabric: Fabric,
}

pub fn run(Args { resume, fabric }: Args, _: &Program) -> Result<ExitCode> {
    fabric.run(async |session| if resume { end(session).await } else { begin(session).await })
}

async fn begin(session: &Session) -> Result<()> {
    let seen = session.view();
    if let Some(peer) = seen.succession().first()
        && let Ok(Some(Halted { id, .. })) = halt_of(session, *peer).await
    {
        let advice = "End that first, with --resume";
        return Err(Session::failed(format!(
            "the fabric is halted for backup {id:016x}. {advice}"
        )));
    }
    let (view, id) = (session.client.current_view().await?, selvedge_live::random());
    let (up, down) = members(&view);
    if let Err(error) = halt_all(session, &view, &up, id).await {
        for_each(&view, &up, async |peer| direct(session, peer, Directive::Resume(id)).await).await;
        return Err(Session::failed(format!("there is no backup, and the peers go on: {error:#}")));
    }
    let id = format!("{id:016x}");
    session.output.print(&json!({ "backup": id, "halted": up.len(), "absent": down }), || {
        let absent = match &down[..] {
            [] => String::new(),
            names => format!("\nThese are down, and have no part in it: {}", names.join(", ")),
        };
        let next = "Copy their folders, and then give `selvedge backup --resume`.";
        format!("{} peers are halted for backup {id}. {next}{absent}", up.len())
    })
}

/// No folder records the backup until all have halted, so there is a moment in every one's halt.
async fn halt_all(session: &Session, view: &View, up: &[PeerId], id: u64) -> Result<()> {
    let halt = async |peer| {
        let stamp: Stamp = ask(session, peer, Topic::Stamp).await?;
        let until = Stamp { at: stamp.at + HALT, ..stamp };
        let halted = direct(session, peer, Directive::Halt { id, until }).await?;
        ensure!(halted.processes == view.processes(), "a peer has just gone or come, so try again");
        Ok(halted.lacks)
    };
    let lacks = for_each(view, up, halt).await.into_iter().collect::<Result<Vec<_>>>()?;
    let short = view.slots_left_short(|peer| lacks.get(up.binary_search(&peer).ok()?));
    let down = members(view).1.join(", ");
    ensure!(short == 0, "the writes of {short} slots may be only with peers that are down: {down}");
    let began = Instant::now();
    let record = async |peer| {
        loop {
            match direct(session, peer, Directive::Record(id)).await {
                Ok(halted) if halted.is_recorded => return Ok(()),
                // It does not answer while it syncs.
                Err(error) if error.to_string() != SILENT => return Err(error),
                _ => ensure!(began.elapsed() < RECORDING, "its folder has not recorded the backup"),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    for_each(view, up, record).await.into_iter().collect()
}

async fn end(session: &Session) -> Result<()> {
    let view = session.view();
    let all = Vec::from_iter(view.members().map(|(peer, _)| peer));
    let halts = for_each(&view, &all, async |peer| halt_of(session, peer).await).await;
    let halt = |peer| halts[all.binary_search(&peer).ok()?].as_ref().ok()?.as_ref();
    let halted = Vec::from_iter(all.iter().copied().filter(|&peer| halt(peer).is_some()));
    let resume = async |peer| {
        direct(session, peer, Directive::Resume(halt(peer).context("it is not halted")?.id)).await
    };
    let ended: Result<Vec<_>> = for_each(&view, &halted, resume).await.into_iter().collect();
    let ended = ended.map_err(Session::failed)?;
    let Some(first) = ended.first() else { return Err(Session::failed("no peer is halted")) };
    let is_whole = first.processes == view.processes()
        && members(&view).0 == halted
        && ended.iter().all(|it| it.is_recorded && it.id == first.id);
    let id = format!("{:016x}", first.id);
    if !is_whole {
        return Err(Session::failed(format!(
            "the peers go on, but not all were still halted for backup {id}. Take another"
        )));
    }
    let text = || format!("The peers go on. Copies made since their halt are backup {id}.");
    session.output.print(&json!({ "backup": id, "resumed": ended.len() }), text)
}

/// Those that are up, and the others' names.
fn members(view: &View) -> (Vec<PeerId>, Vec<String>) {
    let (up, down): (Vec<_>, Vec<_>) = view.members().partition(|(_, member)| member.is_up());
    (up.iter().map(|it| it.0).collect(), down.iter().map(|it| it.1.name.to_string()).collect())
}

async fn for_each<T>(
    view: &View,
    peers: &[PeerId],
    act: impl AsyncFn(PeerId) -> Result<T>,
) -> Vec<Result<T>> {
    let named =
        async |&peer| act(peer).await.with_context(|| wording::name(view, peer).to_string());
    stream::iter(peers).map(named).buffered(AT_ONCE).collect().await
}

const SILENT: &str = "it does not answer";

async fn ask<T: DeserializeOwned>(session: &Session, peer: PeerId, topic: Topic) -> Result<T> {
    let asked = session.client.execute(Operation::Inspect { peer, topic });
    match tokio::time::timeout(Duration::from_secs(3), asked).await {
        Ok(Ok(Done::Report(json))) => Ok(serde_json::from_slice(&json)?),
        Ok(Err(failure @ selvedge_types::operation::Failure::Forbidden(_))) => Err(failure.into()),
        _ => Err(anyhow!(SILENT)),
    }
}

async fn direct(session: &Session, peer: PeerId, directive: Directive) -> Result<Halted> {
    let report: Result<Halted, String> =
        ask(session, peer, Topic::Directive(directive.into())).await?;
    report.map_err(|cause| anyhow!(cause))
}

async fn halt_of(session: &Session, peer: PeerId) -> Result<Option<Halted>> {
    let mut status: serde_json::Value = ask(session, peer, Topic::Status).await?;
    Ok(serde_json::from_value(status["halted"].take())?)
}
