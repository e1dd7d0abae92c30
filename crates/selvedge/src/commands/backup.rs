//! `selvedge backup`: halts all peers at one moment, so that their folders can be copied.

use crate::Program;
use crate::cli::{Fabric, Session, wording};
use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use selvedge_types::dating::Stamp;
use selvedge_types::directive::{Directive, Halted, Lacks};
use selvedge_types::operation::{Done, Operation, Topic};
use selvedge_types::{Duration, PeerId};
use selvedge_view::View;
use serde::de::DeserializeOwned;
use serde_json::json;
use std::collections::BTreeMap;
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
    let unable = match halt_all(session, &view, &up, id).await {
        Ok(unable) => unable,
        Err(error) => {
            let resume = async |peer| direct(session, peer, Directive::Resume(id)).await;
            let doubt = doubt(&view, &up, &for_each(&view, &up, resume).await);
            let rest = doubt.unwrap_or("The peers go on".into());
            return Err(Session::failed(format!("there is no backup: {error:#}. {rest}")));
        }
    };
    let (id, absent) = (format!("{id:016x}"), [&down[..], &unable].concat());
    session.output.print(&json!({ "backup": id, "halted": up.len(), "absent": absent }), || {
        let list = |names: &[String], why| match names {
            [] => String::new(),
            names => format!("\nThese {why}, and have no part in it: {}", names.join(", ")),
        };
        let absent = list(&down, "are down") + &list(&unable, "can't write to their folders");
        let next = "Copy their folders, and then give `selvedge backup --resume`.";
        format!("{} peers are halted for backup {id}. {next}{absent}", up.len())
    })
}

/// No folder records the backup until all have halted, so there is a moment in every one's halt.
/// Names the peers that could not record it, which it can do without.
async fn halt_all(session: &Session, view: &View, up: &[PeerId], id: u64) -> Result<Vec<String>> {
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
                Err(error) if !is_silence(&error) => return Err(error),
                _ => ensure!(began.elapsed() < RECORDING, "its folder has not recorded the backup"),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let (mut recorded, mut unable) = (BTreeMap::new(), Vec::new());
    for ((&peer, lacks), record) in up.iter().zip(&lacks).zip(for_each(view, up, record).await) {
        match record {
            Ok(()) => drop(recorded.insert(peer, lacks)),
            Err(error) if matches!(halt_of(session, peer).await, Ok(Some(it)) if it.id == id) => {
                unable.push((wording::name(view, peer).to_string(), error));
            }
            Err(error) => return Err(error),
        }
    }
    match unable.into_iter().unzip::<_, _, Vec<_>, Vec<_>>() {
        (_, mut errors) if !errors.is_empty() && !is_enough(view, &recorded) => {
            Err(errors.remove(0))
        }
        (names, _) => Ok(names),
    }
}

/// Whether these folders have every write, and a restore of them has a majority.
fn is_enough(view: &View, recorded: &BTreeMap<PeerId, &Lacks>) -> bool {
    2 * recorded.len() > view.roster_len()
        && view.slots_left_short(|peer| recorded.get(&peer).copied()) == 0
}

/// Names those of `peers` whose silence leaves open whether they are halted.
fn doubt<T>(view: &View, peers: &[PeerId], answers: &[Result<T>]) -> Option<String> {
    let silent = peers.iter().zip(answers).filter(|it| it.1.as_ref().is_err_and(is_silence));
    let names = Vec::from_iter(silent.map(|it| wording::name(view, *it.0).to_string()));
    let advice = "Give `backup --resume` again once they answer, or restart them";
    (!names.is_empty()).then(|| {
        format!("These do not answer, and may still be halted: {}. {advice}", names.join(", "))
    })
}

async fn end(session: &Session) -> Result<()> {
    let view = session.view();
    let all = Vec::from_iter(view.members().map(|(peer, _)| peer));
    let resume = async |peer| match halt_of(session, peer).await? {
        Some(halt) => direct(session, peer, Directive::Resume(halt.id)).await.map(Some),
        None => Ok(None),
    };
    let mut answers = for_each(&view, &all, resume).await;
    let is_any_halted = answers.iter().any(|it| matches!(it, Ok(Some(_))));
    // A halted view is that of the backup, in which peers that are down have no part.
    for (peer, answer) in all.iter().zip(&mut answers) {
        if is_any_halted && !view.is_up(*peer) && answer.is_err() {
            *answer = Ok(None);
        }
    }
    if let Some(doubt) = doubt(&view, &all, &answers) {
        let known = if is_any_halted { "the others go on" } else { "no other peer is halted" };
        return Err(Session::failed(format!("the backup is in doubt, and {known}. {doubt}")));
    }
    let answers = answers.into_iter().collect::<Result<Vec<_>>>().map_err(Session::failed)?;
    let ended =
        Vec::from_iter(all.iter().zip(&answers).filter_map(|it| Some((*it.0, it.1.as_ref()?))));
    let Some((_, first)) = ended.first() else { return Err(Session::failed("no peer is halted")) };
    let recorded = ended.iter().filter(|it| it.1.is_recorded);
    let recorded = BTreeMap::from_iter(recorded.map(|(peer, it)| (*peer, &it.lacks)));
    let is_whole = first.processes == view.processes()
        && members(&view).0.iter().eq(ended.iter().map(|it| &it.0))
        && ended.iter().all(|it| it.1.id == first.id)
        && (recorded.len() == ended.len() || is_enough(&view, &recorded));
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

fn is_silence(error: &anyhow::Error) -> bool {
    error.root_cause().to_string() == SILENT
}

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
