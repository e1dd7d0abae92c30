//! `selvedge mirror`.

use super::dataset::Changes;
use crate::Program;
use crate::cli::{Fabric, Session, output};
use anyhow::{Context, Result};
use bytesize::ByteSize;
use selvedge_dataset::{Modified, check_name};
use selvedge_mirror::{Keys, Mirror, Plan, Source, Status};
use selvedge_types::Duration;
use serde_json::{Value, json};
use std::process::ExitCode;

/// How often `sync` looks.
const LOOK: Duration = Duration::from_millis(100);

/// How long `status` waits for the mirrors. It has other words for a fabric that does not answer.
const GLANCE: Duration = Duration::from_secs(1);

/// Keep datasets equal to origins that speak HTTP or S3
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Begin to mirror an origin as the dataset NAME, or change how
    Add(Add),
    /// Show each mirror's progress, last success and last error
    List {
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Look at the origin now, wait until the dataset equals it, and print NAME@VERSION
    Sync {
        /// The mirror
        name: String,
        /// This once, take a tree that has shrunk by more than --max-shrink
        // Lets a real removal through. Off, since a half-mounted origin looks the same. Turn it on once
        // you have looked at the origin. See journal/decisions/disks/mirrors.md.
        #[arg(long)]
        allow_shrink: bool,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// End a mirror; its dataset stays
    Remove {
        /// The mirror
        name: String,
        #[command(flatten)]
        fabric: Fabric,
    },
}

#[derive(clap::Args)]
struct Add {
    /// The dataset
    name: String,
    /// A folder's page, such as https://host/pub/, or s3://BUCKET/PREFIX
    origin: String,
    /// How often to look at the origin, or with --on-miss at a file that is read
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Retire all but the newest N versions
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    keep: Option<u64>,
    /// Refuse a tree that has lost more than this of its files or its bytes
    #[arg(long, value_name = "PERCENT", default_value = "20%", value_parser = parse_percent)]
    max_shrink: u8,
    /// Take each file as it comes, and don't wait for the whole origin to stand still
    // Mirrors an origin that never rests, in half the requests. Off, since a version may then mix files
    // that the origin never had together. Turn it on if each file stands alone. See
    // journal/decisions/disks/mirrors.md.
    #[arg(long)]
    allow_drift: bool,
    /// Fetch each file when it is first read under /d/NAME/latest/, and list nothing
    // Serves an origin that is too large to copy. Off, since the dataset then has only what has been read.
    // Turn it on if readers know their paths. See journal/decisions/disks/fetching-on-a-miss.md.
    #[arg(long, requires = "max_size", conflicts_with_all = ["allow_drift", "max_shrink"])]
    on_miss: bool,
    /// With --on-miss, drop the files that were checked longest ago once all have this size
    #[arg(long, value_name = "SIZE", requires = "on_miss")]
    max_size: Option<ByteSize>,
    /// The S3 server, unless it is Amazon's
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// The bucket's region [default: us-east-1]
    #[arg(long)]
    region: Option<String>,
    /// Sign with this command's AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and any AWS_SESSION_TOKEN, which the fabric then keeps
    // Reads a private bucket. Off, since three peers then store the keys. Turn it on with keys that can
    // only read that bucket. See journal/decisions/disks/mirrors.md.
    #[arg(long)]
    signed: bool,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    fabric: Fabric,
}

fn parse_percent(text: &str) -> Result<u8> {
    text.trim_end_matches('%').parse().ok().filter(|&it| it <= 100).context("give from 0% to 100%")
}

pub fn run(Args { action }: Args, _: &Program) -> Result<ExitCode> {
    match action {
        Action::Add(it) => add(it),
        Action::List { fabric } => fabric.run(list),
        Action::Sync { name, allow_shrink, fabric } => {
            fabric.run(async |it| sync(it, &name, allow_shrink).await)
        }
        Action::Remove { name, fabric } => fabric.run(async |session| {
            status_of(session, &name).await?;
            session.client.invoke(Mirror::at(&name).remove()).await?;
            session.output.print(&json!({ "removed": name }), || {
                format!("mirror {name}: removed; its dataset stays")
            })
        }),
    }
}

fn add(it: Add) -> Result<ExitCode> {
    let key = |name| std::env::var(name).with_context(|| format!("--signed needs {name}"));
    let keys = match it.signed {
        true => Some(Keys {
            id: key("AWS_ACCESS_KEY_ID")?,
            secret: key("AWS_SECRET_ACCESS_KEY")?,
            session_token: key("AWS_SESSION_TOKEN").ok().filter(|it| !it.is_empty()),
        }),
        false => None,
    };
    let (name, source) =
        (it.name, Source { url: it.origin, endpoint: it.endpoint, region: it.region, keys });
    check_name(&name)?;
    selvedge_origins::check(&source).map_err(anyhow::Error::msg)?;
    let plan = Plan {
        source,
        every_ms: it.every.as_millis().try_into().unwrap_or(u64::MAX),
        keep: it.keep,
        settings: it.changes.into(),
        max_shrink_percent: it.max_shrink,
        allows_drift: it.allow_drift,
        on_miss: it.max_size.map(|it| it.0),
    };
    it.fabric.run(async |session| {
        let is_on_miss = plan.on_miss.is_some();
        session.client.invoke(Mirror::at(&name).add(plan)).await?;
        if is_on_miss {
            // No read finds it before its first version.
            next_version(session, &name, false).await?;
            let text = || format!("mirror {name}: read it under /d/{name}/latest/");
            return session.output.print(&json!({ "added": name }), text);
        }
        let text = || format!("mirror {name}: begun; `mirror sync {name}` waits for it");
        session.output.print(&json!({ "added": name }), text)
    })
}

async fn status_of(session: &Session, name: &str) -> Result<Status> {
    check_name(name)?;
    let status = session.client.invoke(Mirror::at(name).status()).await?;
    status.with_context(|| format!("there is no mirror called {name}"))
}

async fn sync(session: &Session, name: &str, allow_shrink: bool) -> Result<()> {
    let number = next_version(session, name, allow_shrink).await?;
    session.output.print(&json!({ "name": name, "version": number }), || format!("{name}@{number}"))
}

async fn next_version(session: &Session, name: &str, allow_shrink: bool) -> Result<u64> {
    status_of(session, name).await?;
    let begun = session.client.invoke(Mirror::at(name).sync(allow_shrink)).await?;
    let bar = output::progress(None);
    let ended = loop {
        tokio::time::sleep(LOOK).await;
        match status_of(session, name).await? {
            Status { success: Some((_, number)), succeeded, .. } if succeeded > begun => {
                break Ok(number);
            }
            Status { error: Some((_, cause)), faults, progress, begun: now, .. }
                if faults >= Status::GRAVE || faults > 0 && progress.is_none() && now > begun =>
            {
                break Err(Session::failed(format!("mirror {name}: {cause}")));
            }
            status => bar.set_position(status.progress.map_or(0, |it| it.stored_bytes)),
        }
    };
    bar.finish_and_clear();
    ended
}

async fn all(session: &Session) -> Result<Vec<(String, Status)>> {
    Ok(selvedge_mirror::statuses(|it| session.client.execute(it)).await?)
}

/// What `status` says of mirrors.
pub(super) async fn problems(session: &Session) -> Vec<String> {
    let stale = selvedge_mirror::problems(|it| session.client.execute(it));
    tokio::time::timeout(GLANCE, stale).await.ok().and_then(Result::ok).unwrap_or_default()
}

async fn list(session: &Session) -> Result<()> {
    let all = all(session).await?;
    let header = ["NAME", "ORIGIN", "EVERY", "LAST SUCCESS", "NOW", "LAST ERROR"];
    let report = json!({ "mirrors": Vec::from_iter(all.iter().map(describe)) });
    session.output.print(&report, || output::table(&header, all.iter().map(row)))
}

fn describe((name, it): &(String, Status)) -> Value {
    json!({
        "name": name, "origin": it.url, "every_ms": it.every_ms, "stale": it.is_stale, "progress": it.progress,
        "on_miss": it.held,
        "last_success": it.success.map(|(at, version)| json!({ "at_ms": at, "version": version })),
        "last_error": it.error.as_ref().map(|(at, cause)| json!({ "at_ms": at, "cause": cause })),
    })
}

fn row((name, it): &(String, Status)) -> [String; 6] {
    let now = match it.progress {
        _ if it.is_stale => "stale".into(),
        Some(it) => {
            let (pass, size) = (it.passes + 1, output::bytes(it.stored_bytes));
            format!("pass {pass}: {} compared; {} fetched, {size}", it.compared, it.fetched)
        }
        None if let Some(it) = it.held => {
            format!("holds {} files, {}; fetching {}", it.files, output::bytes(it.bytes), it.wanted)
        }
        None => "idle".into(),
    };
    [
        name.clone(),
        it.url.clone(),
        humantime::format_duration(Duration::from_millis(it.every_ms)).to_string(),
        it.success
            .map_or("never".into(), |(at, number)| format!("{} @{number}", Modified::from_ms(at))),
        now,
        it.error
            .as_ref()
            .map_or(String::new(), |(at, cause)| format!("{} {cause}", Modified::from_ms(*at))),
    ]
}
