//! The roster, the declared roles, and operators' orders about both.

use super::given::Given;
use super::{Answer, placement};
use crate::error::Error;
use crate::upload::Upload;
use crate::{Gateway, reply};
use hyper::http::request::Parts;
use selvedge_role::listing::{self, Selection};
use selvedge_types::operation::{Failure, Operation, Order, Topic};
use selvedge_types::{Duration, RoleId, SmolStr};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;

const MOST_ROLES: usize = 1000;

pub async fn peers(gateway: &Gateway) -> Answer {
    let view = gateway.view().await?;
    let peers: Vec<_> = view.describe_all().collect();
    let proposer = view.proposer().and_then(|peer| placement::name(&view, peer));
    Ok(reply::json(&json!({ "view": view.version(), "proposer": proposer, "peers": peers })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Page {
    kind: Option<String>,
    from: Option<usize>,
    limit: Option<usize>,
}

pub async fn roles(gateway: &Gateway, head: &Parts) -> Answer {
    let page: Page = query(head)?;
    let limit = check_limit(page.limit)?;
    let view = gateway.view().await?;
    let wanted = |kind: &str| page.kind.as_ref().is_none_or(|wanted| wanted == kind);
    let kinds: Vec<_> = view.declared().iter().filter(|(kind, _)| wanted(kind)).collect();
    let roles: Vec<_> = (kinds.iter())
        .flat_map(|(kind, count)| (0..*count).map(move |number| (kind, number)))
        .skip(page.from.unwrap_or(0))
        .take(limit)
        .filter_map(|(kind, number)| RoleId::new(kind, number).ok())
        .map(|role| placement::describe_role(&view, &role))
        .collect();
    let total: u64 = kinds.iter().map(|(_, count)| u64::from(*count)).sum();
    Ok(reply::json(&json!({ "view": view.version(), "total": total, "roles": roles })))
}

/// A list's confirmation and its first round of answers share one request's time. The margin lets a
/// question that had nearly all of that time give its own cause.
const FIRST_ANSWERS: Duration = Duration::from_millis(10_250);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredPage {
    kind: Option<SmolStr>,
    after: Option<RoleId>,
    limit: Option<usize>,
}

pub async fn stored_roles(gateway: &Gateway, head: &Parts) -> Answer {
    let StoredPage { kind, after, limit } = query(head)?;
    let selection = Selection { kind, after: after.clone(), limit: check_limit(limit)? };
    let deadline = tokio::time::Instant::now() + FIRST_ANSWERS;
    let view = gateway.current_view().await?;
    let (view, first) = (&view, &after);
    let ask = |question: Operation| async move {
        let peer = match &question {
            Operation::Inspect { peer, topic: Topic::Replicas { after, .. } } if after == first => {
                *peer
            }
            _ => return gateway.peer.execute(question).await,
        };
        tokio::time::timeout_at(deadline, gateway.peer.execute(question)).await.unwrap_or_else(
            |_| {
                let name = view.member(peer).map_or("a peer", |member| &member.name);
                let cause = format!("{name} did not list its roles in time");
                Err(Failure::Refused { cause, retry_after: Duration::from_secs(1) })
            },
        )
    };
    let roles = listing::list(view.informants()?, selection, ask).await?;
    Ok(reply::json(&json!({ "roles": roles })))
}

pub(super) fn query<T: DeserializeOwned>(head: &Parts) -> Result<T, Error> {
    serde_urlencoded::from_str(head.uri.query().unwrap_or_default()).map_err(Error::invalid)
}

fn check_limit(limit: Option<usize>) -> Result<usize, Error> {
    let limit = Some(limit.unwrap_or(MOST_ROLES)).filter(|&limit| limit <= MOST_ROLES);
    limit.ok_or_else(|| Error::invalid(format!("limit is at most {MOST_ROLES}")))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Declaration {
    count: u32,
}

pub async fn declare(gateway: &Gateway, given: Given, kind: &str, mut body: Upload) -> Answer {
    let body = body.read("a declaration", 1024).await?;
    let Declaration { count } = serde_json::from_slice(&body).map_err(Error::invalid)?;
    given.stamped()?.give(&gateway.peer, Order::DeclareRoles { kind: kind.into(), count }).await?;
    Ok(ordered())
}

pub async fn order(gateway: &Gateway, given: Given, peer: &str, order: &str) -> Answer {
    let order = match order {
        "drain" => Order::Drain,
        "undrain" => Order::Undrain,
        "remove" => Order::Remove,
        "declare-lost" => Order::DeclareLost,
        _ => {
            return Err(Error::not_found("the orders are drain, undrain, remove and declare-lost"));
        }
    };
    gateway.peer.execute(given.stamped()?.order(order(peer.into()))).await?;
    Ok(ordered())
}

fn ordered() -> reply::Reply {
    reply::json(&json!({ "ordered": true }))
}
