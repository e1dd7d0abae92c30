//! `selvedge slow`.

use crate::Program;
use crate::cli::{Fabric, output, wording};
use anyhow::Context;
use futures_util::{StreamExt, stream};
use selvedge_peer::{SLOW, SlowRequest, survey};
use selvedge_types::operation::Topic;
use serde::Serialize;
use std::process::ExitCode;

/// Show the slowest HTTP requests of the last ten minutes, and where each waited
#[derive(clap::Args)]
pub struct Args {
    /// Ask only this peer's gateway [default: every peer that is up]
    peer: Option<String>,
    /// How many to show
    #[arg(long, default_value_t = 20)]
    limit: usize,
    #[command(flatten)]
    fabric: Fabric,
}

#[derive(Default, Serialize)]
struct Report {
    requests: Vec<Row>,
    /// The peers that have not answered.
    silent: Vec<String>,
}

#[derive(Serialize)]
struct Row {
    peer: String,
    #[serde(flatten)]
    slow: SlowRequest,
}

pub fn run(Args { peer, limit, fabric }: Args, _: &Program) -> anyhow::Result<ExitCode> {
    fabric.survey(async |session| {
        let asked = match &peer {
            Some(name) => {
                let denial = || format!("no peer is named {name:?}");
                vec![session.look_up(|view| view.find(name).with_context(denial)).await?]
            }
            None => survey::candidates(&session.view()).to_vec(),
        };
        let ask = async |peer| (peer, session.inspect(peer, Topic::Slow).await);
        let answers: Vec<_> = stream::iter(asked).map(ask).buffered(survey::SAMPLE).collect().await;
        let (view, mut report) = (session.view(), Report::default());
        for (peer, answer) in answers {
            let peer = wording::name(&view, peer).to_string();
            match answer.and_then(|it| serde_json::from_value::<Vec<SlowRequest>>(it).ok()) {
                Some(all) => report
                    .requests
                    .extend(all.into_iter().map(|slow| Row { peer: peer.clone(), slow })),
                None => report.silent.push(peer),
            }
        }
        report.requests.sort_by_key(|it| std::cmp::Reverse(it.slow.waited_ms()));
        report.requests.truncate(limit);
        session.output.print(&report, || report.text())
    })
}

impl Report {
    fn text(&self) -> String {
        let header = ["AGO", "PEER", "REQUEST", "STATUS", "QUEUE", "UPLOAD", "FABRIC", ""];
        let row = |Row { peer, slow: it }: &Row| {
            let [queue, upload, fabric] =
                [it.queue_ms, it.upload_ms, it.fabric_ms].map(|it| format!("{it} ms"));
            let (ago, cause) =
                (format!("{} s", it.ago_ms / 1000), it.cause.clone().unwrap_or_default());
            [
                ago,
                peer.clone(),
                it.request.clone(),
                it.status.to_string(),
                queue,
                upload,
                fabric,
                cause,
            ]
        };
        let mut text = match self.requests.is_empty() {
            true => format!("no request has waited over {SLOW:?}"),
            false => output::table(&header, self.requests.iter().map(row)),
        };
        if !self.silent.is_empty() {
            text += &format!("\nno answer from {}", self.silent.join(", "));
        }
        text
    }
}
