//! Finds a fabric, connects to it, and turns a command's end into an exit code.

use super::output::Output;
use anyhow::{Context, Result, ensure};
use clap::{ArgMatches, Command, FromArgMatches, parser::ValueSource};
use selvedge_client::{Client, ClientCredentials, Options};
use selvedge_dataset::Error as DatasetError;
use selvedge_role::CallError;
use selvedge_types::net::SocketAddr;
use selvedge_types::operation::{Done, Failure, Operation, RoleError, Topic};
use selvedge_types::{Duration, PeerId, SmolStr};
use selvedge_view::View;
use serde::{Deserialize, de::DeserializeOwned};
use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

/// How many of a local fabric's peers are tried at first.
const SEEDS: usize = 32;

/// How long a person should wait for one peer.
const INSPECTION: Duration = Duration::from_secs(2);

/// The flags that say where the fabric is. Flatten it into a command's arguments.
#[derive(clap::Args)]
#[command(next_help_heading = "Fabric", about = None, long_about = None)]
pub struct Fabric {
    // First, since clap takes each value out of the matches as it fills the fields.
    #[command(flatten)]
    sources: Sources,
    /// The folder of a fabric that `up` started
    #[arg(long, env = "SELVEDGE_DIR", default_value = selvedge_local::DEFAULT_DIR)]
    dir: PathBuf,
    /// A client's credentials, for any other fabric
    #[arg(long, env = "SELVEDGE_CLIENT", value_name = "FILE")]
    client: Option<PathBuf>,
    /// A peer to contact first; may be repeated
    #[arg(long = "seed", env = "SELVEDGE_SEEDS", value_name = "HOST:PORT")]
    #[arg(value_delimiter = ',', value_parser = super::parse_seed)]
    seeds: Vec<String>,
    /// The site to read from, where there is a choice
    #[arg(long, env = "SELVEDGE_SITE", value_name = "SITE")]
    near: Option<String>,
    /// Print one JSON object
    // Gains output that scripts can parse. Off, since people read text. Turn it on in scripts. The
    // gain is not measured, and has no journal entry.
    #[arg(long, help_heading = None)]
    json: bool,
}

/// Where each value that names the fabric came from.
struct Sources {
    dir: Option<ValueSource>,
    client: Option<ValueSource>,
    seeds: Option<ValueSource>,
}

impl FromArgMatches for Sources {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Sources, clap::Error> {
        let [dir, client, seeds] = ["dir", "client", "seeds"].map(|it| matches.value_source(it));
        Ok(Sources { dir, client, seeds })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Sources::from_arg_matches(matches).map(|new| *self = new)
    }
}

impl clap::Args for Sources {
    fn augment_args(command: Command) -> Command {
        command
    }

    fn augment_args_for_update(command: Command) -> Command {
        command
    }
}

/// A connection, and where to print.
pub struct Session {
    /// The connection.
    pub client: Client,
    /// Standard output.
    pub output: Output,
    pub(crate) seeds: Vec<SocketAddr>,
}

/// The part of `fabric.json` that a client needs.
#[derive(Deserialize)]
struct LocalFabric {
    #[serde(flatten)]
    credentials: ClientCredentials,
    peers: Vec<LocalPeer>,
}

#[derive(Deserialize)]
struct LocalPeer {
    address: SocketAddr,
}

/// Marks an error as the fabric's answer, rather than a mistake in the command.
#[derive(Debug)]
struct Failed(String);

impl fmt::Display for Failed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Failed {}

impl Fabric {
    /// Connects and runs `command`.
    pub fn run(self, command: impl AsyncFnOnce(&Session) -> Result<()>) -> Result<ExitCode> {
        let output = Output { json: self.json };
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let ended = runtime.block_on(async {
            let options = self.options()?;
            let (seeds, client) = (options.seeds.clone(), Client::connect(options).await);
            command(&Session { client: client.map_err(Session::failed)?, output, seeds }).await
        });
        // A read of standard input may still be blocking one of its threads.
        runtime.shutdown_background();
        let Err(error) = ended else { return Ok(ExitCode::SUCCESS) };
        output.fail(&error);
        Ok(ExitCode::from(if is_mistake(&error) { 2 } else { 1 }))
    }

    /// The same for a command that asks peers about themselves. It would take their refusals of a
    /// named token for silence.
    pub(crate) fn survey(
        self,
        command: impl AsyncFnOnce(&Session) -> Result<()>,
    ) -> Result<ExitCode> {
        let credentials = self.client.as_ref().and_then(|it| ClientCredentials::load(it).ok());
        let is_named =
            credentials.is_some_and(|it| selvedge_live::named::id_of(&it.token).is_some());
        self.run(async |session| {
            let view = session.view();
            let mut peers = (0..view.id_limit() as u32).map(PeerId);
            if is_named && let Some(peer) = peers.find(|&it| view.is_up(it)) {
                session.client.execute(Operation::Inspect { peer, topic: Topic::Clock }).await?;
            }
            command(session).await
        })
    }

    /// Some peers of the fabric that `up` has started in `dir`, if it has.
    pub(crate) fn local_seeds(dir: &Path) -> Vec<SocketAddr> {
        read_local(&dir.join("fabric.json")).map(|it| it.1).unwrap_or_default()
    }

    pub(crate) fn options(&self) -> Result<Options> {
        // A flag outranks the environment, and that the default.
        let Sources { dir, client, seeds } = self.sources;
        ensure!(
            dir != client,
            "two fabrics are named: give --dir (SELVEDGE_DIR) or --client (SELVEDGE_CLIENT), not both"
        );
        let (credentials, found) = match self.client.as_ref().filter(|_| client > dir) {
            Some(file) => (ClientCredentials::load(file)?, Vec::new()),
            None => read_local(&self.dir.join("fabric.json"))?,
        };
        let (given, failures) = super::resolve_seeds(if seeds >= dir { &self.seeds } else { &[] });
        let seeds = match failures.into_iter().next() {
            _ if !given.is_empty() => given,
            Some(failure) => return Err(failure),
            None => found,
        };
        ensure!(!seeds.is_empty(), "--client needs --seed (SELVEDGE_SEEDS)");
        Ok(Options {
            site: self.near.as_deref().map(SmolStr::new),
            ..Options::new(credentials, seeds)
        })
    }
}

/// Whether the command was wrong, rather than the fabric unable or a role unwilling.
fn is_mistake(error: &anyhow::Error) -> bool {
    let (failure, role_error) = match error.downcast_ref() {
        Some(CallError::Fabric(failure)) => (Some(failure), None),
        Some(CallError::Role(role_error)) => (None, Some(role_error)),
        None => match error.downcast_ref() {
            Some(
                DatasetError::NotFound(_) | DatasetError::Retired(_) | DatasetError::Broken(_),
            ) => return false,
            Some(DatasetError::Fabric(failure)) => (Some(failure), None),
            Some(DatasetError::Role(role_error)) => (None, Some(role_error)),
            Some(DatasetError::Invalid(_)) | None => (error.downcast_ref(), error.downcast_ref()),
        },
    };
    !(error.is::<Failed>()
        || Output::is_lost(error)
        || matches!(
            failure,
            Some(Failure::Refused { .. } | Failure::Unknown(_) | Failure::Gone(_))
        )
        || matches!(
            role_error,
            Some(
                RoleError::Rejected(_)
                    | RoleError::Crashed(_)
                    | RoleError::Suspended(_)
                    | RoleError::TooLarge(_)
            )
        ))
}

fn read_local(path: &Path) -> Result<(ClientCredentials, Vec<SocketAddr>)> {
    let text = std::fs::read(path).with_context(|| {
        format!(
            "can't read {} (start a fabric with `up`, or name one with --dir, or with --client \
             and --seed)",
            path.display()
        )
    })?;
    // The parser's error may quote the token.
    let LocalFabric { credentials, peers } = serde_json::from_slice(&text).map_err(|error| {
        let (line, column) = (error.line(), error.column());
        anyhow::anyhow!("{} is malformed at line {line}, column {column}", path.display())
    })?;
    let spread = peers.iter().step_by(peers.len().div_ceil(SEEDS).max(1));
    Ok((credentials, spread.map(|peer| peer.address).collect()))
}

impl Session {
    /// The newest view that the client has, which may be of any age.
    pub fn view(&self) -> Arc<View> {
        self.client.view().expect("a connected client has a view")
    }

    /// Reports an order that ends the serving of something, with the sites that can't have heard of it.
    pub(crate) fn print_closed(
        &self,
        mut report: serde_json::Value,
        text: impl FnOnce() -> String,
    ) -> Result<()> {
        let view = self.view();
        let sites = Vec::from_iter(view.unreached_sites());
        if !sites.is_empty() {
            report["unreached_sites"] = sites.clone().into();
        }
        if !sites.is_empty() && !self.output.json {
            eprintln!(
                "warning: peers of {} are down or cut off. One with --serve-through-cuts may go on \
                 serving this until `selvedge peers` shows it up",
                sites.join(", ")
            );
        }
        self.output.print(&report, text)
    }

    /// Finds something in a view. Only a confirmed view can deny it, but what an old one has is
    /// given at once, so this does not suit what may have changed since.
    pub async fn look_up<T>(&self, find: impl Fn(&Arc<View>) -> Result<T>) -> Result<T> {
        let denial = match find(&self.view()) {
            Ok(found) => return Ok(found),
            Err(denial) => denial,
        };
        let view = self.client.current_view().await;
        find(&view.with_context(|| format!("in a view that may be old, {denial}"))?)
    }

    /// What a peer says of itself, or `None` if it does not answer soon.
    pub(crate) async fn inspect(&self, peer: PeerId, topic: Topic) -> Option<serde_json::Value> {
        let asked = self.client.execute(Operation::Inspect { peer, topic });
        match tokio::time::timeout(INSPECTION, asked).await {
            Ok(Ok(Done::Report(json))) => serde_json::from_slice(&json).ok(),
            _ => None,
        }
    }

    /// What the peer at `address` says of itself, whether or not a view lists it there.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        address: SocketAddr,
        topic: Topic,
    ) -> Result<T> {
        let Done::Report(json) =
            self.client.execute(Operation::InspectAt { address, topic }).await?
        else {
            unreachable!("a question ends with a report");
        };
        Ok(serde_json::from_slice(&json)?)
    }

    /// Whether the token is the cause of `error`.
    pub(crate) fn is_forbidden(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Failure::Forbidden(_)))
    }

    /// An error that exits with 1: the command was well formed, and the answer is no.
    pub fn failed(why: impl fmt::Display) -> anyhow::Error {
        Failed(format!("{why:#}")).into()
    }
}
