//! How far a rollout has come, for people and for scripts.

use crate::cli::{Session, output};
use anyhow::Result;
use selvedge_rollout::{Host, Phase, Status, Trouble};
use serde_json::json;
use std::collections::BTreeSet;

/// So many peers that follow no rollout are named in text.
const MOST_NAMED: usize = 20;

/// Whether nothing more happens until an operator acts, or a host returns.
pub fn is_at_rest(status: &Status) -> bool {
    !matches!(state(status), "rolling" | "undoing")
}

fn state(status @ Status { plan, hosts, now_ms, .. }: &Status) -> &'static str {
    let present = || hosts.iter().filter(|it| !it.is_away(*now_ms));
    let is_done = plan.turn.is_none()
        && plan.waits_for.is_none()
        && present().all(|it| matches!(standing(status, it).0, "done" | "refuses" | "stuck"));
    match plan.trial.as_ref().map(|it| &it.phase) {
        None if plan.finished.is_none() => "none",
        None => "finished",
        Some(Phase::Rolling) if is_done => "shipped",
        Some(Phase::Rolling) => "rolling",
        Some(Phase::Paused) => "paused",
        Some(Phase::Halted(_)) => "halted",
        Some(Phase::Undoing) => "undoing",
        Some(Phase::Undone) => "undone",
    }
}

/// A word for one host, and why.
fn standing<'a>(Status { plan, now_ms, .. }: &Status, host: &'a Host) -> (&'static str, &'a str) {
    let report = &host.report;
    match report.trouble.as_ref().filter(|_| report.attempt == plan.attempt) {
        _ if host.is_away(*now_ms) => ("away", ""),
        Some(Trouble::Failed(why)) => ("failed", why),
        Some(Trouble::Refuses(why)) => ("refuses", why),
        Some(Trouble::Fetching(why)) => ("stuck", why),
        None if plan.is_turn_of(&report.name) => ("changing", ""),
        None if report.runs == plan.target_serial() && !report.is_mixed => ("done", ""),
        None if report.is_prepared && report.attempt == plan.attempt => ("waiting", ""),
        None => ("fetching", ""),
    }
}

pub fn print(session: &Session, status: &Status) -> Result<()> {
    let (view, plan, state) = (session.view(), &status.plan, state(status));
    let is_member = |it: &&Host| it.report.peers.iter().any(|it| view.find(it).is_some());
    let hosts = Vec::from_iter(status.hosts.iter().filter(is_member));
    let followers =
        BTreeSet::from_iter(hosts.iter().flat_map(|it| &it.report.peers).map(|it| &it[..]));
    let others = view.members().map(|it| &it.1.name[..]).filter(|it| !followers.contains(it));
    let others = Vec::from_iter(others);
    let cause = match plan.trial.as_ref().map(|it| &it.phase) {
        Some(Phase::Halted(why)) => Some(why),
        _ => None,
    };
    let rows = hosts.iter().map(|host| {
        let ((word, why), it) = (standing(status, host), &host.report);
        json!({ "host": it.name, "site": it.site, "build": it.build, "state": word, "cause": why })
    });
    let rows = Vec::from_iter(rows);
    let report = json!({
        "state": state,
        "cause": cause,
        "waits_for": plan.waits_for,
        "canary": plan.trial.as_ref().map(|it| &it.canary),
        "hosts": rows,
        "peers_not_following": others,
    });
    session.output.print(&report, || {
        let done = rows.iter().filter(|it| it["state"] == "done").count();
        let mut lines = vec![match state {
            "none" => format!("no rollout has been started; {} hosts follow", rows.len()),
            "shipped" => format!("shipped to {done} of {} hosts: finish or undo it", rows.len()),
            _ => format!("{state}: {done} of {} hosts run the build that they should", rows.len()),
        }];
        lines.extend(cause.cloned());
        lines.extend(plan.waits_for.as_ref().map(|it| format!("it waits for {it}")));
        let columns = ["host", "site", "build", "state", "cause"];
        let cells =
            rows.iter().map(|row| columns.map(|it| row[it].as_str().unwrap_or("").to_owned()));
        lines.extend(
            (!rows.is_empty())
                .then(|| output::table(&["HOST", "SITE", "BUILD", "STATE", ""], cells)),
        );
        if !others.is_empty() {
            let named = others[..others.len().min(MOST_NAMED)].join(", ");
            lines.push(format!("{} peers follow no rollout, among them {named}", others.len()));
        }
        lines.join("\n")
    })
}
