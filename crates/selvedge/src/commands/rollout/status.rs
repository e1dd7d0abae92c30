//! How far a rollout has come, in text.

use crate::cli::{Session, output};
use anyhow::Result;
use selvedge_rollout::{Rollout, Standing, Status, Summary};
use std::time::Duration;

/// So many peers that follow no rollout are named.
const MOST_NAMED: usize = 20;
/// How long `selvedge status` waits for the role.
const GLANCE: Duration = Duration::from_secs(2);

/// The rollout that has yet to be finished or undone, if there is one.
pub async fn open_rollout(session: &Session) -> Option<Summary> {
    let read = tokio::time::timeout(GLANCE, session.client.invoke(Rollout::of_fabric().status()));
    let summary = read.await.ok()?.ok()?.summary(&session.view());
    (!matches!(summary.state, "none" | "finished" | "undone")).then_some(summary)
}

/// Its state, and why it has stopped or waits.
pub fn headlines(it: &Summary) -> impl Iterator<Item = String> {
    let wait = it.waits_for.as_ref().map(|it| format!("it waits for {it}"));
    [Some(it.text.clone()), it.cause.clone(), wait].into_iter().flatten()
}

pub fn print(session: &Session, status: &Status) -> Result<()> {
    let summary = status.summary(&session.view());
    session.output.print(&summary, || {
        let mut lines = Vec::from_iter(headlines(&summary));
        let row =
            |Standing { host, site, build, state, cause }| [host, site, build, state.into(), cause];
        if !summary.hosts.is_empty() {
            let rows = summary.hosts.iter().cloned().map(row);
            lines.push(output::table(&["HOST", "SITE", "BUILD", "STATE", ""], rows));
        }
        let others = &summary.peers_not_following;
        if !others.is_empty() {
            let named = others[..others.len().min(MOST_NAMED)].join(", ");
            lines.push(format!("{} peers follow no rollout, among them {named}", others.len()));
        }
        lines.join("\n")
    })
}
