//! `selvedge role`.

use crate::Program;
use crate::cli::{Fabric, Session};
use anyhow::{Context, Result, ensure};
use selvedge_role::{Control, Json};
use selvedge_types::RoleId;
use serde::Deserialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

/// Look inside a live role, with the admin token
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print its value, maps, timers, calls under way, outbox and kept failures
    Show {
        /// The role, as KIND/NAME
        role: RoleId,
        /// List at most so many of each
        #[arg(long, default_value_t = 20)]
        limit: u32,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Save its kept failures, its state and its recent turns, for `replay`
    Capture {
        /// The role, as KIND/NAME
        role: RoleId,
        /// The file to make
        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
        /// Leave out the state and the recent turns
        // Gains a small file from a role of any size. Off, since the turns show what led to a
        // failure. Turn it on for a large role. See journal/decisions/roles/keeping-failed-turns.md.
        #[arg(long)]
        failures_only: bool,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Drop the failed turns that it keeps
    Forget {
        /// The role, as KIND/NAME
        role: RoleId,
        #[command(flatten)]
        fabric: Fabric,
    },
}

pub fn run(Args { action }: Args, _: &Program) -> Result<ExitCode> {
    match action {
        Action::Show { role, limit, fabric } => fabric.run(async |session| {
            let json = session.client.show(role, limit).await?;
            let shown: Shown = serde_json::from_str(json.get())?;
            session.output.print(&json, || shown.text())
        }),
        Action::Capture { role, output, failures_only, fabric } => {
            let most_bytes = if failures_only { 0 } else { u64::MAX };
            fabric.run(async |session| capture(session, role, most_bytes, &output).await)
        }
        Action::Forget { role, fabric } => fabric.run(async |session| {
            session.client.control(role.clone(), Control::Forget).await?;
            let report = json!({ "role": role, "failures": 0 });
            session.output.print(&report, || format!("{role}: keeps no failures"))
        }),
    }
}

async fn capture(session: &Session, role: RoleId, most_bytes: u64, path: &Path) -> Result<()> {
    // An earlier capture may have turns that no peer keeps any more.
    ensure!(!path.exists(), "{} exists already", path.display());
    let context = || format!("can't write {}", path.display());
    let folder = std::path::absolute(path).with_context(context)?.with_file_name("");
    let mut file = tempfile::NamedTempFile::new_in(folder).with_context(context)?;
    let capture = session.client.capture(role.clone(), most_bytes).await?;
    file.write_all(&capture.encode()).with_context(context)?;
    file.persist_noclobber(path).with_context(context)?;
    let (turns, failures, missing) =
        (capture.turns(), capture.incidents().count(), &capture.missing);
    let report = json!({ "role": role, "turns": turns, "failures": failures, "missing": missing });
    session.output.print(&report, || {
        let missing = String::from_iter(missing.iter().map(|it| format!("\nit lacks {it}")));
        format!(
            "{role}: saved {failures} failures and {turns} turns in {}{missing}",
            path.display()
        )
    })
}

/// A wall clock's reading, in UTC.
pub(super) fn date(wall_ms: u64) -> impl std::fmt::Display {
    // The format ends with the year 9999.
    let time = UNIX_EPOCH + Duration::from_millis(wall_ms.min(253_402_300_799_999));
    humantime::format_rfc3339_millis(time)
}

#[derive(Deserialize)]
pub(super) struct Shown {
    suspended: bool,
    deleted: bool,
    set_aside: BTreeMap<String, String>,
    waiting_messages: BTreeMap<String, String>,
    failures: Vec<Kept>,
    value: Json,
    maps: BTreeMap<String, List>,
    timers: List,
    calls: List,
    outbox: List,
}

#[derive(Deserialize)]
struct Kept {
    failure: u64,
    wall_ms: u64,
    method: String,
    error: String,
}

#[derive(Deserialize)]
struct List {
    first: Vec<Json>,
    more: bool,
}

impl Shown {
    pub fn text(self) -> String {
        let states = [(self.suspended, "it is suspended"), (self.deleted, "it is deleted")];
        let mut lines = Vec::from_iter(states.iter().filter(|it| it.0).map(|it| it.1.to_owned()));
        lines
            .extend(self.set_aside.iter().map(|(name, why)| format!("{name} is set aside: {why}")));
        lines.extend(self.waiting_messages.into_values());
        lines.push(format!("value: {}", self.value));
        let maps = self.maps.into_iter().map(|(name, list)| (format!("map {name}"), list));
        let others = [("timers", self.timers), ("calls", self.calls), ("outbox", self.outbox)];
        for (title, List { first, more }) in maps.chain(others.map(|it| (it.0.into(), it.1))) {
            lines.push(format!("{title}:{}", if first.is_empty() && !more { " none" } else { "" }));
            lines.extend(first.iter().map(|item| format!("  {item}")));
            lines.extend(more.then(|| "  and more; raise --limit to see them".into()));
        }
        lines.extend(self.failures.iter().map(|Kept { failure, wall_ms, method, error }| {
            format!("failure {failure}, of {method} at {}: {error}", date(*wall_ms))
        }));
        lines.join("\n")
    }
}
