//! `selvedge role`.

use crate::Program;
use crate::cli::{Fabric, Session, wording};
use anyhow::{Context, Result, ensure};
use selvedge_role::{Control, Json};
use selvedge_types::RoleId;
use selvedge_types::operation::Invocation;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Look inside a live role, with the admin token
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print its value, maps, timers, calls under way, and outbox with each last error
    Show {
        /// The role, as KIND/NAME
        role: RoleId,
        /// List at most so many of each
        #[arg(long, default_value_t = 20)]
        limit: u32,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// End an async call where it stands, or drop an outside effect that no call awaits
    Cancel {
        /// The role, as KIND/NAME
        role: RoleId,
        /// The call's number, from `role show`
        #[arg(required_unless_present = "effect")]
        call: Option<u64>,
        /// The effect's number, in place of a call's
        #[arg(long, value_name = "N", conflicts_with = "call")]
        effect: Option<u64>,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Save its state and its recent turns, for `replay`
    Capture {
        /// The role, as KIND/NAME
        role: RoleId,
        /// The file to make
        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        fabric: Fabric,
    },
}

pub fn run(Args { action }: Args, _: &Program) -> Result<ExitCode> {
    match action {
        Action::Show { role, limit, fabric } => fabric.run(async |session| {
            let query = built_in(role, Control::Show, &json!({ "limit": limit }));
            let json: Json = serde_json::from_slice(&session.client.query(query).await?.result?)?;
            let shown: Shown = serde_json::from_str(json.get())?;
            session.output.print(&json, || shown.text())
        }),
        Action::Cancel { role, call, effect, fabric } => fabric.run(async |session| {
            let (what, number) = call.map_or(("effect", effect), |it| ("call", Some(it)));
            let named = json!({ what: number });
            let cancel = built_in(role.clone(), Control::Cancel, &named);
            session.client.call(cancel, None).await?.result?;
            let report = json!({ "role": role, "cancelled": named });
            session.output.print(&report, || format!("{role}: cancelled {what} {}", named[what]))
        }),
        Action::Capture { role, output, fabric } => {
            fabric.run(async |session| capture(session, role, &output).await)
        }
    }
}

async fn capture(session: &Session, role: RoleId, path: &Path) -> Result<()> {
    // An earlier capture may have turns that no peer keeps any more.
    ensure!(!path.exists(), "{} exists already", path.display());
    let context = || format!("can't write {}", path.display());
    let folder = std::path::absolute(path).with_context(context)?.with_file_name("");
    let mut file = tempfile::NamedTempFile::new_in(folder).with_context(context)?;
    let view = session.view();
    let holders = view.slot(role.slot(view.slot_count())).holders.into_iter();
    let holders = holders.map(|it| (wording::name(&view, it), view.is_up(it).then_some(it)));
    let execute = |operation| session.client.execute(operation);
    let capture = selvedge_capture::fetch(role.clone(), &Vec::from_iter(holders), execute).await?;
    file.write_all(&capture.encode()).with_context(context)?;
    file.persist_noclobber(path).with_context(context)?;
    let turns = capture.stretches.iter().flat_map(|it| &it.turns).map(|it| it.pos);
    let (turns, missing) = (BTreeSet::from_iter(turns).len(), &capture.missing);
    let report = json!({ "role": role, "turns": turns, "missing": missing });
    session.output.print(&report, || {
        let missing = String::from_iter(missing.iter().map(|it| format!("\nnothing from {it}")));
        format!("{role}: saved its state and {turns} turns in {}{missing}", path.display())
    })
}

fn built_in(role: RoleId, control: Control, argument: &Value) -> Invocation {
    Invocation { role, method: control.method().into(), args: argument.to_string().into() }
}

#[derive(Deserialize)]
pub(super) struct Shown {
    suspended: bool,
    deleted: bool,
    set_aside: BTreeMap<String, String>,
    waiting_messages: BTreeMap<String, String>,
    value: Json,
    maps: BTreeMap<String, List>,
    timers: List,
    calls: List,
    outbox: List,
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
        lines.join("\n")
    }
}
