//! `selvedge explain`.

use crate::Program;
use crate::cli::wording;
use crate::cli::{Fabric, Session, output};
use anyhow::Result;
use futures_util::future::join_all;
use selvedge_types::operation::Topic;
use selvedge_types::{Generation, Hash, RoleId, SmolStr};
use selvedge_view::Description;
use serde::Serialize;
use serde_json::Value;
use std::process::ExitCode;

/// Say who holds a role or a chunk, who owns the role and why, and what its slot waits for
#[derive(clap::Args)]
pub struct Args {
    /// A role, as KIND/NAME, or a chunk's hash
    #[arg(value_parser = parse, value_name = "ROLE|HASH")]
    subject: Subject,
    #[command(flatten)]
    fabric: Fabric,
}

#[derive(Clone, Serialize)]
#[serde(rename_all = "lowercase")]
enum Subject {
    Role(RoleId),
    Chunk(Hash),
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    subject: Subject,
    view: u64,
    slot: u32,
    epoch: u64,
    #[serde(flatten)]
    ownership: Option<Ownership>,
    holders: Vec<Holder>,
    waits: Vec<String>,
}

#[derive(Serialize)]
struct Ownership {
    owner: Option<SmolStr>,
    why: &'static str,
    generation: Option<u64>,
}

#[derive(Serialize)]
struct Holder {
    #[serde(flatten)]
    peer: Description,
    /// Its own account of the role, or whether it has the chunk. Null if it did not answer.
    says: Value,
}

fn parse(text: &str) -> Result<Subject, String> {
    match text.contains('/') {
        true => text.parse().map(Subject::Role).map_err(|error| format!("{error}")),
        false => text
            .parse()
            .map(Subject::Chunk)
            .map_err(|error| format!("a role is KIND/NAME, and {error}")),
    }
}

pub fn run(Args { subject, fabric }: Args, _: &Program) -> Result<ExitCode> {
    fabric.survey(async |session| {
        let report = investigate(session, subject).await;
        session.output.print(&report, || report.text())
    })
}

async fn investigate(session: &Session, subject: Subject) -> Report {
    let view = session.view();
    let (slot, topic) = match &subject {
        Subject::Role(role) => (role.slot(view.slot_count()), Topic::Roles(vec![role.clone()])),
        Subject::Chunk(hash) => (hash.slot(view.slot_count()), Topic::Chunk(*hash)),
    };
    let config = view.slot(slot);
    let members = config.members().filter_map(|peer| Some((peer, view.describe(peer)?)));
    let holders = join_all(members.map(async |(peer, member)| {
        let says = match member.up {
            true => session.inspect(peer, topic.clone()).await.unwrap_or_default(),
            false => Value::Null,
        };
        Holder { peer: member, says: says.get(0).unwrap_or(&says).clone() }
    }))
    .await;
    let mut waits = wording::waits(&view, slot);
    waits.extend(holders.iter().filter_map(|holder| {
        let peers = wording::listed(&holder.says["waits_for"])?;
        Some(format!("{} must catch up, and waits for {peers}", holder.peer.id))
    }));
    let ownership = match &subject {
        Subject::Chunk(_) => None,
        Subject::Role(role) => {
            let owner = view.owner(role).map(|owner| wording::name(&view, owner));
            let account = holders.iter().find(|holder| owner.as_ref() == Some(&holder.peer.id));
            let generation = account.and_then(|owner| owner.says["acting"].as_u64());
            Some(Ownership { owner, why: wording::why_owner(&view, role, &config), generation })
        }
    };
    let (view, slot, epoch) = (view.version().0, slot.0, config.epoch.0);
    Report { subject, view, slot, epoch, ownership, holders, waits }
}

impl Report {
    fn text(&self) -> String {
        let place =
            format!("{}, unchanged since view {} (now {})", self.slot, self.epoch, self.view);
        let mut rows = vec![["Slot".into(), place]];
        if let Some(Ownership { owner, why, generation }) = &self.ownership {
            rows.push(["Owner".into(), format!("{}: {why}", owner.as_deref().unwrap_or("none"))]);
            let acting =
                generation.map(|it| format!("{it}, begun in view {}", Generation(it).view()));
            let idle = "none is acting; a role that is not declared starts at its next call";
            rows.push(["Generation".into(), acting.unwrap_or(idle.into())]);
        }
        rows.extend(self.waits.iter().map(|wait| ["Waits".into(), wait.clone()]));
        let holders = self.holders.iter().map(|Holder { peer, says }| {
            let state = format!("{} since view {}", peer.state, peer.since_view);
            let region = peer.region.as_ref().map_or(String::new(), |it| format!(" in {it}"));
            [
                peer.id.to_string(),
                format!("{}{region}", peer.site),
                state,
                copy(says),
                peer.notes.join("; "),
            ]
        });
        let holders = output::table(&["HOLDER", "SITE", "STATE", "ITS COPY", "NOTES"], holders);
        format!("{}\n\n{holders}", output::table(&[], rows))
    }
}

fn copy(says: &Value) -> String {
    match says {
        Value::Bool(true) => "has the chunk".into(),
        Value::Bool(false) => "lacks the chunk".into(),
        Value::Object(_) => format!(
            "{}, sealed {}, index {}, {} bytes",
            says["standing"].as_str().unwrap_or("absent").to_lowercase(),
            says["sealed"],
            says["last"]["index"],
            says["state_bytes"]
        ),
        _ => "no answer".into(),
    }
}
