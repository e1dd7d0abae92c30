//! `selvedge roles`.

use crate::Program;
use crate::cli::{Fabric, Session, output, wording};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use selvedge_role::listing::{Listed, Selection};
use selvedge_types::operation::Topic;
use selvedge_types::{PeerId, RoleId, SmolStr};
use selvedge_view::View;
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::process::ExitCode;

/// How many owners are asked at a time.
const AT_ONCE: usize = 64;

/// List the declared roles, with their owners and generations
#[derive(clap::Args)]
pub struct Args {
    /// Only this kind
    kind: Option<String>,
    /// Only those that this peer owns
    #[arg(long, value_name = "PEER")]
    owner: Option<String>,
    /// List the roles that have state instead, declared or not
    // Finds roles that nobody declared. Off, since it asks the holders, and not just the view. Turn
    // it on to see what takes memory. The gain is not measured, and has no journal entry.
    #[arg(long, conflicts_with = "owner")]
    stored: bool,
    /// Only those after this one
    #[arg(long, value_name = "ROLE", requires = "stored")]
    after: Option<RoleId>,
    /// List at most so many
    #[arg(long, default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    fabric: Fabric,
}

#[derive(Serialize)]
struct Row {
    role: RoleId,
    owner: Option<SmolStr>,
    /// `None` unless the owner says that it acts.
    generation: Option<u64>,
    holders: Vec<SmolStr>,
}

pub fn run(
    Args { kind, owner, stored, after, limit, fabric }: Args,
    _: &Program,
) -> Result<ExitCode> {
    fabric.survey(async |session| {
        let found = session.look_up(|view| {
            let find = |name| view.find(name).with_context(|| format!("no peer is named {name:?}"));
            let owner = owner.as_deref().map(find).transpose()?;
            if let Some(kind) = &kind {
                ensure!(view.runs_kind(kind), "no peer runs roles of the kind {kind:?}");
            }
            Ok((view.clone(), owner))
        });
        let (view, owner) = found.await?;
        if stored {
            let selection = Selection { kind: kind.map(Into::into), after, limit };
            let roles = session.client.roles(selection).await?;
            return session.output.print(&json!({ "roles": roles }), || stored_text(&roles, limit));
        }
        let mut roles = (view.declared().iter())
            .filter(|(declared, _)| kind.as_ref().is_none_or(|kind| declared == kind))
            .flat_map(|(kind, count)| (0..*count).flat_map(|number| RoleId::new(kind, number)))
            .filter(|role| owner.is_none() || view.owner(role) == owner);
        let listed: Vec<_> = roles.by_ref().take(limit).collect();
        let total = listed.len() + roles.count();
        let generations = generations(session, &view, &listed).await;
        let rows: Vec<_> = (listed.into_iter())
            .map(|role| Row {
                owner: view.owner(&role).map(|owner| wording::name(&view, owner)),
                generation: generations.get(&role).copied(),
                holders: wording::names(&view, view.slot(role.slot(view.slot_count())).holders),
                role,
            })
            .collect();
        let report = json!({ "view": view.version(), "total": total, "roles": rows });
        session.output.print(&report, || text(&rows, total))
    })
}

async fn generations(session: &Session, view: &View, roles: &[RoleId]) -> BTreeMap<RoleId, u64> {
    let mut owned = BTreeMap::<PeerId, Vec<RoleId>>::new();
    for role in roles {
        if let Some(owner) = view.owner(role) {
            owned.entry(owner).or_default().push(role.clone());
        }
    }
    let batches = owned
        .iter()
        .flat_map(|(owner, roles)| roles.chunks(Topic::MAX_ROLES).map(|roles| (*owner, roles)));
    let asking = stream::iter(batches).map(async |(owner, roles)| {
        let report = session.inspect(owner, Topic::Roles(roles.into())).await.unwrap_or_default();
        let acting = move |(at, role): (usize, &RoleId)| {
            Some((role.clone(), report[at]["acting"].as_u64()?))
        };
        stream::iter(roles.iter().enumerate().filter_map(acting))
    });
    asking.buffer_unordered(AT_ONCE).flatten().collect().await
}

fn text(rows: &[Row], total: usize) -> String {
    let cells = rows.iter().map(|row| {
        [
            row.role.to_string(),
            row.owner.as_deref().unwrap_or("none").into(),
            row.generation.map_or("not acting".into(), |generation| generation.to_string()),
            row.holders.join(", "),
        ]
    });
    let table = output::table(&["ROLE", "OWNER", "GENERATION", "HOLDERS"], cells);
    match total - rows.len() {
        0 => table,
        more => format!("{table}\nand {more} more; raise --limit to see them"),
    }
}

fn stored_text(roles: &[Listed], limit: usize) -> String {
    let cells = roles.iter().map(|listed| {
        let set_aside =
            listed.set_aside.iter().map(|(name, why)| format!("{name} is set aside: {why}"));
        let suspended = listed.suspended.then(|| "suspended".into());
        let waiting = listed
            .waiting
            .values()
            .chain(listed.undelivered.values())
            .chain(&listed.unmigrated)
            .chain(&listed.parked_because)
            .cloned();
        let parked = (listed.parked > 0).then(|| format!("parked calls: {}", listed.parked));
        let notes: Vec<_> =
            suspended.into_iter().chain(set_aside).chain(parked).chain(waiting).collect();
        let size = output::bytes(listed.state_bytes);
        [listed.role.to_string(), listed.generation.to_string(), size, notes.join("; ")]
    });
    let table = output::table(&["ROLE", "GENERATION", "SIZE", "NOTES"], cells);
    match roles.last().filter(|_| roles.len() == limit) {
        Some(last) => format!("{table}\nthere may be more; go on with --after {}", last.role),
        None => table,
    }
}
