//! `selvedge take-over`: lets peers that have no vote go on as a new history.

use super::restore::UNDONE;
use crate::Program;
use crate::cli::{Fabric, Session};
use anyhow::{Result, bail};
use selvedge_types::Duration;
use selvedge_types::dating::Stamp;
use selvedge_types::directive::{Directive, TakeOver, TakingOver};
use selvedge_types::net::SocketAddr;
use selvedge_types::operation::Topic;
use serde_json::{Value, json};
use std::process::ExitCode;
use std::time::Instant;

/// No peer takes any part of the order after so long.
const LIFE: Duration = Duration::from_secs(20);
/// How long the peers then have to admit each other. Each old address may be given 5 s to answer.
const ADMISSION: Duration = Duration::from_secs(70);
const PAUSE: Duration = Duration::from_millis(100);

/// Go on with the peers that run, when too few are at the addresses that the view lists
///
/// Give it only if the peers at the old addresses will never run again. It begins a new history,
/// which no folder joins that has not taken part. A fabric that has its majority refuses it.
#[derive(clap::Args)]
pub struct Args {
    /// Leave out absent peers even if they may have the only copies of acknowledged writes
    // Lets a bare majority go on. Off, since a folder that is left out can never join. Turn it on
    // only if those disks are gone for good. The gain is not measured. See
    // journal/decisions/views/taking-over.md.
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    fabric: Fabric,
}

pub fn run(Args { accept_data_loss, fabric }: Args, _: &Program) -> Result<ExitCode> {
    let began = Instant::now();
    fabric.run(async |session| {
        let (leader, stamp) = first_answer(session).await?;
        let (id, addresses) = (selvedge_live::random(), session.seeds.clone());
        let until = Stamp { at: stamp.at + LIFE.saturating_sub(began.elapsed()), ..stamp };
        let order = TakeOver { id, until, accepts_loss: accept_data_loss, addresses };
        let absent = give(session, leader, order, began).await?;
        let view = await_majority(session, leader).await?;
        session.output.print(&json!({ "view": view, "absent": absent }), || match &absent[..] {
            [] => format!("Taken over, in view {view}.\n{UNDONE}"),
            names => {
                format!(
                    "Taken over, in view {view}. It has left out {}. Start those on empty folders, and \
                    keep their old ones until `status` says healthy.\n{UNDONE}",
                    names.join(", ")
                )
            }
        })
    })
}

/// A seed that has a view, and its clock.
async fn first_answer(session: &Session) -> Result<(SocketAddr, Stamp)> {
    let asking = session.seeds.iter().map(|&seed| {
        Box::pin(async move {
            let status: Value = session.ask(seed, Topic::Status).await?;
            if status["view"] == 0 {
                bail!("the peer at {seed} has no view");
            }
            Ok((seed, session.ask(seed, Topic::Stamp).await?))
        })
    });
    Ok(futures_util::future::select_ok(asking).await.map_err(Session::failed)?.0)
}

/// Repeats the order until it has ended, and gives the members that it has left out.
async fn give(
    session: &Session,
    leader: SocketAddr,
    order: TakeOver,
    began: Instant,
) -> Result<Vec<String>> {
    let topic = Topic::Directive(Box::new(Directive::TakeOver(order)));
    while began.elapsed() < LIFE + Duration::from_secs(2) {
        match session.ask(leader, topic.clone()).await {
            Ok(TakingOver::Begun { absent }) => {
                return Ok(absent.into_iter().map(Into::into).collect());
            }
            Ok(TakingOver::Refused(cause)) => {
                return Err(Session::failed(format!("refused: {cause}")));
            }
            Err(error) if Session::is_forbidden(&error) => return Err(error),
            Ok(TakingOver::UnderWay) | Err(_) => tokio::time::sleep(PAUSE).await,
        }
    }
    Err(Session::failed(format!(
        "the peer at {leader} has stopped answering. Give the order again"
    )))
}

async fn await_majority(session: &Session, leader: SocketAddr) -> Result<u64> {
    let began = Instant::now();
    while began.elapsed() < ADMISSION {
        if let Ok::<Value, _>(status) = session.ask(leader, Topic::Status).await
            && status["majority"] == true
            && status["admitted"] == true
        {
            return Ok(status["view"].as_u64().unwrap_or_default());
        }
        tokio::time::sleep(PAUSE).await;
    }
    Err(Session::failed("the peers may vote, but have no majority yet. See `selvedge status`"))
}
