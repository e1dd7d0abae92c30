//! `selvedge rotate`: replaces a fabric's key and tokens.

use super::found::Papers;
use crate::Program;
use crate::cli::{Fabric, Session, parse_seed, resolve_seeds, rotation, shipped, wording};
use anyhow::{Context, Result, ensure};
use selvedge_client::{Client, Options};
use selvedge_live::Authority;
use selvedge_rollout::{Rollout, Signed};
use selvedge_types::net::{Access, SocketAddr};
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// So many peers that lack the new key are named.
const MOST_NAMED: usize = 20;

/// Replace the fabric's key and tokens, in two rolling restarts.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` made.
    #[arg(long)]
    dir: PathBuf,
    /// Ends a rotation, once every peer and every client has its new credentials.
    // Shuts the old credentials out. Off, since that includes whoever still uses them. Turn it on
    // once nobody does. The gain is not measured. See journal/decisions/views/rotating-credentials.md.
    #[arg(long)]
    finish: bool,
    /// A peer that --finish may ask [default: those that the fabric began with]
    #[arg(long = "seed", env = "SELVEDGE_SEEDS", value_name = "HOST:PORT")]
    #[arg(value_delimiter = ',', value_parser = parse_seed)]
    seeds: Vec<String>,
    /// Finishes though peers lack the new key, or none answers. They are shut out until renewed.
    // Ends a leak while a host can't be reached. Off, since it can cut the fabric in two. Turn it on
    // if those peers may go. See journal/bugs/operators/steps-taken-on-trust.md.
    #[arg(long, requires = "finish")]
    shut_out: bool,
    /// Signs this release with the new key, though it was not shipped from this folder.
    // Keeps a build that another copy of the folder has shipped. None, since a leaked key may have
    // shipped it. Give it if you know the build. See journal/bugs/operators/steps-taken-on-trust.md.
    #[arg(long, requires = "finish", value_name = "DIGEST")]
    sign: Vec<String>,
}

pub fn run(Args { dir, finish, seeds, shut_out, sign }: Args, _: &Program) -> Result<ExitCode> {
    let (mut authority, _lock) = Authority::lock(&dir)?;
    if finish && authority.retiring_admin().is_some() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let seeds = seeds_of(&dir, seeds);
        match runtime.block_on(prepare_finish(&authority, &dir, seeds, shut_out, &sign)) {
            Err(error) if shut_out => eprintln!("warning: {error:#}"),
            Err(error) => {
                let refusal = Session::failed(format!("the rotation is not finished: {error:#}"));
                crate::cli::Output { json: false }.fail(&refusal);
                return Ok(ExitCode::FAILURE);
            }
            Ok(()) => {}
        }
    }
    let changed = if finish { authority.finish_rotation() } else { authority.begin_rotation() };
    // A repeat writes everything again, since the first try may have been cut short.
    authority.save_in(&dir)?;
    changed?;
    writeln!(
        stdout(),
        "For each host in turn: run `issue`, copy its credentials there, and restart it. \
         A fabric of `up` needs only the restart."
    )?;
    if finish {
        writeln!(stdout(), "Each peer then refuses the old tokens and certificates.")?;
    } else {
        writeln!(
            stdout(),
            "Until that is done, clients need the old files, now in {}/.",
            Authority::RETIRING
        )?;
        writeln!(
            stdout(),
            "Then hand out the new read.toml, write.toml and admin.toml, and use --finish."
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Those that are given, or else those that `init` or `up` has noted.
fn seeds_of(dir: &Path, mut given: Vec<String>) -> Vec<SocketAddr> {
    if given.is_empty() {
        given = Papers(dir).plan().map(|it| it.0).unwrap_or_default();
    }
    [resolve_seeds(&given).0, Fabric::local_seeds(&dir.join(".."))].concat()
}

/// Sees to it that nothing needs the old key any more: no peer, and no program that hosts may fetch.
async fn prepare_finish(
    authority: &Authority,
    dir: &Path,
    seeds: Vec<SocketAddr>,
    shut_out: bool,
    consents: &[String],
) -> Result<()> {
    let advice = "can't ask the fabric whether all peers have the new key. Name a peer with --seed, \
        or give --shut-out";
    ensure!(!seeds.is_empty(), advice);
    let old = authority.retiring_admin().context("no rotation is under way")?;
    let client = match Client::connect(Options::new(old, seeds.clone())).await {
        Ok(client) => Ok(client),
        Err(_) => Client::connect(Options::new(authority.client(Access::Admin), seeds)).await,
    };
    let client = client.context(advice)?;
    let view = client.current_view().await.context(advice)?;
    // A fabric's first peer takes the new key with no restart, and only so can another have joined.
    let founder = authority.growth().filter(|_| view.roster_len() > 1).map(|it| &it.0[..]);
    let lacking = rotation::lacking(&view, authority.era()).map(|it| wording::name(&view, it));
    let lacking =
        Vec::from_iter(lacking.map(|it| it.to_string()).filter(|it| Some(&it[..]) != founder));
    ensure!(
        lacking.is_empty() || shut_out,
        "{} peers lack the new key, among them {}. Renew or remove them, or give --shut-out",
        lacking.len(),
        lacking[..lacking.len().min(MOST_NAMED)].join(", ")
    );
    sign_again(&client, authority, dir, consents).await
}

/// Gives the new key's signature to the releases that the operator stands for, and fails if hosts may
/// need another.
async fn sign_again(
    client: &Client,
    authority: &Authority,
    dir: &Path,
    consents: &[String],
) -> Result<()> {
    let unsigned = "can't sign the shipped programs with the new key";
    let plan = client.invoke(Rollout::of_fabric().status()).await.context(unsigned)?.plan;
    let (trusting, mut unknown) = (authority.issue("any")?, Vec::new());
    for release in plan.finished.iter().chain(plan.open_trial().map(|it| &it.release)) {
        let (statement, digest) = (release.statement.as_bytes(), shipped::digest(release));
        let signature = authority.sign_release(statement)?;
        // The admin token can put any statement there.
        if signature == release.signature
            || !trusting.is_signed_release(statement, &release.signature)
        {
            continue;
        }
        if consents.contains(&digest) {
            shipped::note(dir, release).unwrap_or_else(|error| eprintln!("warning: {error:#}"));
        } else if !shipped::is_noted(dir, release) {
            let named = format!("{digest} (serial {})", release.serial());
            unknown.extend((!unknown.contains(&named)).then_some(named));
            continue;
        }
        let renewed = Signed { signature, ..release.clone() };
        client.invoke(Rollout::of_fabric().sign_again(renewed)).await.context(unsigned)?;
    }
    ensure!(
        unknown.is_empty(),
        "the old key has signed releases that this folder has no note of shipping: {}. See `rollout \
         status`. If one is yours, give --sign DIGEST. If not, undo it, or ship and finish your own \
         build. --shut-out leaves them unsigned",
        unknown.join(", ")
    );
    Ok(())
}
