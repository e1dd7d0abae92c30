//! `selvedge rollout`.

mod ship;
pub(super) mod status;

use crate::Program;
use crate::cli::{Fabric, Output, Session};
use anyhow::Result;
use selvedge_rollout::{Description, Phase, Rollout, Status};
use selvedge_types::net::WIRE_VERSION;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// How long a wait goes on with no answer from the fabric.
const PATIENCE: Duration = Duration::from_secs(120);

/// Ship a new build to the hosts that follow rollouts, a site at a time
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Sign a program, store it in the fabric, and begin with the canary
    Start(ship::Args),
    /// Show how far it has come. It exits with 1 if the rollout has halted
    Status {
        /// First wait until it has reached every host that is up, or has stopped
        // Gains a script that goes on once the build is shipped. Off, since that takes minutes. Turn
        // it on before `finish`. See journal/decisions/roles/rollouts.md.
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Give no more sites their turn
    Pause {
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Go on after a pause or a halt
    Resume {
        #[command(flatten)]
        consent: Consent,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Take every host back to the build before, and wait for that
    Undo {
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Make the new build the one to go back to
    Finish {
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Print what a host needs to know of this program
    #[command(hide = true)]
    Describe,
}

#[derive(clap::Args)]
struct Consent {
    /// Let the build raise the version of a kind of role, lack a kind, or be of a later release of Selvedge
    // Gains a way to ship a migration. Off, since `undo` can't follow one. Turn it on for a build
    // that is meant to migrate. See journal/decisions/roles/rollouts.md.
    #[arg(long)]
    allow_migration: bool,
}

pub fn run(Args { action }: Args, program: &Program) -> Result<ExitCode> {
    let rollout = Rollout::of_fabric();
    match action {
        Action::Start(args) => ship::run(args),
        Action::Status { wait, fabric } => {
            let mut has_halted = false;
            let code = fabric.run(async |session| {
                let status = read_when(session, |it| !wait || it.is_at_rest()).await?;
                has_halted = status
                    .plan
                    .trial
                    .as_ref()
                    .is_some_and(|it| matches!(it.phase, Phase::Halted(_)));
                status::print(session, &status)
            })?;
            Ok(if has_halted { ExitCode::FAILURE } else { code })
        }
        Action::Pause { fabric } => fabric.run(async |session| {
            session.client.invoke(rollout.pause()).await?;
            show(session).await
        }),
        Action::Resume { consent, fabric } => fabric.run(async |session| {
            session.client.invoke(rollout.resume(consent.allow_migration)).await?;
            show(session).await
        }),
        Action::Undo { fabric } => fabric.run(async |session| {
            session.client.invoke(rollout.undo()).await?;
            let status = read_when(session, Status::is_at_rest).await?;
            ship::drop_old_programs(session, &status).await?;
            status::print(session, &status)
        }),
        Action::Finish { fabric } => fabric.run(async |session| {
            session.client.invoke(rollout.finish()).await?;
            let status = read_when(session, |_| true).await?;
            ship::drop_old_programs(session, &status).await?;
            status::print(session, &status)
        }),
        Action::Describe => {
            Output { json: true }.print(&describe(program), String::new).map(|()| ExitCode::SUCCESS)
        }
    }
}

pub(super) fn describe(program: &Program) -> Description {
    let kinds = program.registry().versions().into_iter().map(|(kind, it)| (kind.into(), it));
    Description {
        build: selvedge_live::build().into(),
        wire_version: WIRE_VERSION,
        rules: selvedge_live::rules(),
        kinds: kinds.collect(),
    }
}

async fn show(session: &Session) -> Result<()> {
    status::print(session, &read_when(session, |_| true).await?)
}

/// Peers restart meanwhile, so reads may fail for a while once one has succeeded.
async fn read_when(session: &Session, is_wanted: impl Fn(&Status) -> bool) -> Result<Status> {
    let read = || session.client.invoke(Rollout::of_fabric().status());
    let (mut status, mut heard) = (read().await?, Instant::now());
    while !is_wanted(&status) {
        tokio::time::sleep(Duration::from_millis(500)).await;
        match read().await {
            Ok(new) => (status, heard) = (new, Instant::now()),
            Err(error) if heard.elapsed() > PATIENCE => return Err(error.into()),
            Err(_) => {}
        }
    }
    Ok(status)
}
