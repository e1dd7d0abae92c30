//! Lanternway's own commands, beside Selvedge's.

use crate::folder;
use crate::roles::{Indexer, KINDS, Mesh};
use anyhow::{Context, Result, ensure};
use selvedge::cli::{Fabric, Session};
use selvedge::client::Control;
use selvedge::{RoleId, dataset};
use serde_json::json;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// How long a relay has for one transfer.
const LEASE_SECONDS: u64 = 3600;

/// The name of the indexer that settles a new mesh's count. It has no datasets.
const FOUNDER: &str = "founder";

/// A community mesh that publishes, relays and audits public datasets
#[derive(clap::Subcommand)]
#[allow(missing_docs)]
pub enum Command {
    /// Declare a new mesh's roles
    Setup {
        /// How many roles of each of the three kinds
        shards: NonZeroU32,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Publish a folder as a dataset's next release
    Publish {
        dataset: String,
        folder: PathBuf,
        /// Let it retire releases that have much more
        #[arg(long)]
        allow_shrink: bool,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Fetch a dataset's newest release into a new folder
    Fetch {
        dataset: String,
        folder: PathBuf,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Ask for a dataset to be relayed to a site
    Request {
        dataset: String,
        site: String,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Carry out a site's queued transfers, each into FOLDER/DATASET/VERSION
    Relay {
        site: String,
        folder: PathBuf,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Show what the audits of a dataset have found
    Audit {
        dataset: String,
        #[command(flatten)]
        fabric: Fabric,
    },
}

impl Command {
    /// Connects to the fabric and carries out the command.
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Setup { shards, fabric } => fabric.run(async |it| setup(it, shards).await),
            Command::Publish { dataset, folder, allow_shrink, fabric } => fabric.run(async |it| {
                let release =
                    folder::publish(&it.client, mesh(it).await?, &dataset, &folder, allow_shrink)
                        .await?;
                it.output.print(&release, || format!("published version {}", release.version))
            }),
            Command::Fetch { dataset, folder, fabric } => fabric.run(async |it| {
                let release =
                    it.client.invoke(mesh(it).await?.indexer(&dataset).latest(dataset.clone()));
                let release = release.await?.with_context(|| format!("there is no {dataset:?}"))?;
                folder::fetch(&it.client, &dataset, release.version, &folder).await?;
                it.output.print(&release, || format!("fetched version {}", release.version))
            }),
            Command::Request { dataset, site, fabric } => fabric.run(async |it| {
                let mesh = mesh(it).await?;
                let transfer =
                    it.client.invoke(mesh.coordinator(&site).request(mesh, site, dataset)).await?;
                it.output.print(&json!({ "transfer": transfer }), || format!("transfer {transfer}"))
            }),
            Command::Relay { site, folder, fabric } => {
                fabric.run(async |it| relay(it, site, &folder).await)
            }
            Command::Audit { dataset, fabric } => fabric.run(async |it| {
                let audit =
                    it.client.invoke(mesh(it).await?.scheduler(&dataset).report(dataset)).await?;
                it.output.print(&audit, || {
                    let (checked, version) = (audit.checked, audit.audited);
                    format!(
                        "{checked} files checked, up to version {version}; damaged: {:?}",
                        audit.damaged
                    )
                })
            }),
        }
    }
}

/// The count never changes, so any view that has it is right.
async fn mesh(session: &Session) -> Result<Mesh> {
    let denial = "the mesh has no roles yet: run `lanternway setup`";
    session.look_up(|view| declared(view.declared()).context(denial)).await
}

fn declared(kinds: &[(impl AsRef<str>, u32)]) -> Option<Mesh> {
    let (_, count) = kinds.iter().find(|(kind, _)| kind.as_ref() == KINDS[0])?;
    NonZeroU32::new(*count).map(Mesh)
}

async fn setup(session: &Session, shards: NonZeroU32) -> Result<()> {
    let client = &session.client;
    let Mesh(fixed) = match declared(client.current_view().await?.declared()) {
        Some(mesh) => mesh,
        // Another setup may be under way, and a later declaration replaces an earlier one.
        None => {
            // This takes an admin's token, so nobody fixes a count who can't then declare it.
            client.control(RoleId::new(KINDS[0], FOUNDER)?, Control::Resume).await?;
            client.invoke(Indexer::at(FOUNDER).found(Mesh(shards))).await?
        }
    };
    ensure!(fixed == shards, "the mesh has {fixed} shards, and its datasets depend on that");
    for declaration in Mesh(shards).declarations() {
        client.execute(declaration).await?;
    }
    session.output.print(&json!({ "shards": shards }), || format!("{shards} roles of each kind"))
}

async fn relay(session: &Session, site: String, folder: &Path) -> Result<()> {
    let (client, mesh, mut done) = (&session.client, mesh(session).await?, Vec::new());
    let coordinator = mesh.coordinator(&site);
    while let Some(work) = client.invoke(coordinator.claim(site.clone(), LEASE_SECONDS)).await? {
        // The newest release stands in for one that was deleted while the transfer waited.
        let (datasets, dataset) = (client.datasets(), &work.dataset);
        let found = match datasets.resolve(dataset, Some(work.release.version)).await {
            Err(dataset::Error::Retired(_)) => datasets.resolve(dataset, None).await,
            found => found,
        };
        let version = found?.version.number;
        let target = folder.join(dataset).join(version.to_string());
        if target.exists() {
            // The relay that fetched it may have ended before this step.
            folder::sync_name(&target)?;
        } else {
            folder::fetch(client, dataset, version, &target).await?;
        }
        client.invoke(coordinator.complete(work.lease)).await?;
        done.push(work.transfer);
    }
    session.output.print(&json!({ "completed": done }), || format!("{} transfers done", done.len()))
}
