//! How this peer is, and the whole fabric.

use super::Answer;
use crate::error::Error;
use crate::{Gateway, reply};
use futures_util::future::join_all;
use selvedge_peer::survey;
use selvedge_role::Call;
use selvedge_rollout::{Rollout, Status};
use selvedge_types::Duration;
use selvedge_types::operation::{Done, Operation, Topic};
use serde_json::{Map, Value, json};

/// How long a survey waits for each peer.
const TIMEOUT: Duration = Duration::from_secs(2);

/// The event loop turns.
pub async fn alive(gateway: &Gateway) -> Answer {
    gateway.visit(|_| reply::json(&json!({ "alive": true }))).await
}

/// The peer can serve reads and writes.
pub async fn ready(gateway: &Gateway) -> Answer {
    gateway.check_staying()?;
    let status = gateway.visit(|host| host.peer().status(host.now())).await?;
    match status.not_ready_because {
        None => Ok(reply::json(&json!({ "ready": true }))),
        Some(cause) => Err(Error::refused(cause, Duration::ZERO)),
    }
}

pub async fn status(gateway: &Gateway) -> Answer {
    Ok(reply::json(&gateway.visit(|host| host.peer().status(host.now())).await?))
}

pub async fn fabric(gateway: &Gateway) -> Answer {
    let problems = gateway.problems.read(&gateway.peer).await.texts();
    let mut health = json!(gateway.visit(|host| host.peer().health(host.now())).await?);
    health["problems"] = problems.into();
    Ok(reply::json(&health))
}

pub async fn rollout(gateway: &Gateway) -> Answer {
    let question = Rollout::of_fabric().status().into_operation().map_err(Error::from)?;
    let (_, status) = gateway.caller().execute(question).await?.into_reply()?;
    let status: Status = Call::decode_reply(&status?)?;
    Ok(reply::json(&status.summary(&*gateway.view().await?)))
}

/// Asks a sample of the peers about themselves, as the `status` command does.
pub async fn sites(gateway: &Gateway) -> Answer {
    let view = gateway.view().await?;
    let kind = async |&peer: &_| {
        let asked = gateway.peer.execute(Operation::Inspect { peer, topic: Topic::Status });
        let Ok(Ok(Done::Report(json))) = tokio::time::timeout(TIMEOUT, asked).await else {
            return None;
        };
        Some((peer, serde_json::from_slice::<Value>(&json).ok()?))
    };
    let asked = || survey::candidates(&view).iter().take(survey::SAMPLE);
    let asking: Vec<_> = asked().map(kind).collect();
    let answers: Vec<_> = join_all(asking).await.into_iter().flatten().collect();
    let sites = survey::by_site(&view, answers.iter().map(|(peer, status)| (*peer, status)));
    let peers = answers.iter().filter_map(|(peer, status)| {
        let own = json!({ "build": status["build"], "disk": status["disk"] });
        Some((view.member(*peer)?.name.to_string(), own))
    });
    let peers: Map<_, _> = peers.collect();
    let names = asked().filter_map(|&peer| Some(view.member(peer)?.name.as_str()));
    let silent: Vec<_> = names.filter(|name| !peers.contains_key(*name)).collect();
    Ok(reply::json(&json!({ "sites": sites, "peers": peers, "silent": silent })))
}

pub async fn metrics(gateway: &Gateway) -> Answer {
    let problems = gateway.problems.read(&gateway.peer).await;
    let visit = gateway.visit(|host| {
        (host.peer().status(host.now()), host.peer().health(host.now()), host.traffic())
    });
    let (status, health, traffic) = visit.await?;
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let text = gateway.metrics.render(&json!(status), (&health, &problems), traffic);
    Ok(reply::bytes(content_type, text))
}
