//! Signing programs, and keeping them in the fabric for as long as a host may need them.

use super::Consent;
use crate::cli::{Fabric, Session, shipped};
use anyhow::{Context, Result, anyhow, ensure};
use selvedge_live::Authority;
use selvedge_role::CallError;
use selvedge_rollout::{Program, Release, Rollout, Signed, Status};
use selvedge_types::Hash;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Begins the name of a release's pin. Its serial follows.
const PIN: &str = "program-rollout:";

#[derive(clap::Args)]
pub struct Args {
    /// The new build: one file for each processor that hosts have
    #[arg(required = true, value_name = "PROGRAM")]
    programs: Vec<PathBuf>,
    /// The folder that `init` made, which has the authority's key
    #[arg(long, env = "SELVEDGE_AUTHORITY", value_name = "DIR", default_value = "fabric")]
    authority: PathBuf,
    /// The site that takes it first [default: the smallest]
    #[arg(long, value_name = "SITE")]
    canary: Option<String>,
    /// How long the canary runs it alone
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    soak: Duration,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    fabric: Fabric,
}

pub fn run(Args { programs, authority, canary, soak, consent, fabric }: Args) -> Result<ExitCode> {
    let folder = authority;
    let authority = Authority::load_from(&folder)
        .context("only the authority's key can ship a program; give its folder with --authority")?;
    let mut files = Vec::<(Option<u16>, Vec<u8>)>::new();
    for path in &programs {
        let context = || format!("can't ship {}", path.display());
        ensure!(path.metadata().with_context(context)?.is_file(), "{}: it is no file", context());
        let bytes = std::fs::read(path).with_context(context)?;
        let machine =
            Program::machine_of(&bytes).map_err(|why| anyhow!(why)).with_context(context)?;
        ensure!(
            files.iter().all(|it| it.0 != machine),
            "{}: another is for its processor",
            context()
        );
        files.push((machine, bytes));
    }
    fabric.run(async |session| {
        let (client, fabric) = (&session.client, authority.fabric());
        ensure!(fabric == session.view().fabric(), "that authority is another fabric's");
        let plan = client.invoke(Rollout::of_fabric().status()).await?.plan;
        let last = plan.trial.as_ref().map_or(plan.finished_serial(), |it| it.release.serial());
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let serial = now.max(last.saturating_add(1));
        let (pin, mut programs) = (client.create_pin(&format!("{PIN}{serial}")).await?, Vec::new());
        for (machine, bytes) in &files {
            let file = client.put_file_pinned(pin, &bytes[..], drop).await?;
            let (machine, digest) = (*machine, Hash::of(bytes));
            programs.push(Program { machine, file: file.hash, digest, bytes: file.bytes });
        }
        let release = Release { fabric: fabric.0, serial, programs };
        let release = Signed::new(&release, |it| authority.sign_release(it))?;
        if let Err(error) = shipped::note(&folder, &release) {
            eprintln!("warning: {error:#}, so `rotate --finish` will ask about this build");
        }
        let soak_ms = soak.as_millis().try_into().unwrap_or(u64::MAX);
        let start = Rollout::of_fabric().start(release, canary, soak_ms, consent.allow_migration);
        let started = client.invoke(start).await;
        if let Err(CallError::Role(_)) = started {
            // The role's own error says more than this one would.
            let _ = client.drop_pin(pin).await;
        }
        started?;
        super::show(session).await
    })
}

/// Drops the pins of all releases up to the last but the finished one and an open trial's.
pub async fn drop_old_programs(session: &Session, Status { plan, .. }: &Status) -> Result<()> {
    let kept = [plan.finished_serial(), plan.target_serial()];
    let last = plan.trial.as_ref().map_or(kept[0], |it| it.release.serial());
    for (id, pin) in session.client.current_view().await?.pins().filter(|it| it.1.role().is_none())
    {
        let serial = pin.name.strip_prefix(PIN).and_then(|it| it.parse::<u64>().ok());
        if serial.is_some_and(|it| it <= last && !kept.contains(&it)) {
            session.client.drop_pin(id).await?;
        }
    }
    Ok(())
}
