//! Pins, takedowns, and the space that chunks take.

use super::{Answer, given::Given};
use crate::error::Error;
use crate::{Gateway, reply};
use hyper::http::request::Parts;
use selvedge_types::file::TakedownMode;
use selvedge_types::operation::{Failure, Operation, Order};
use selvedge_types::{Hash, PinId, file};
use selvedge_view::LENT_TIMES;
use serde::Deserialize;
use serde_json::json;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::time::{Sleep, sleep};

/// A misspelt key is refused, or the write would be kept for good.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WriteQuery {
    pin: Option<String>,
}

/// The pin that a write names.
pub fn pin_of(head: &Parts) -> Result<PinId, Error> {
    let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
    let WriteQuery { pin } = query.map_err(Error::invalid)?;
    pin.map_or(Ok(PinId::PERMANENT), |id| parse_pin(&id))
}

/// A name may come to mean another pin, so a request that is repeated must not go by one.
fn parse_pin(id: &str) -> Result<PinId, Error> {
    let cause = || format!("a pin is given by its id, and {id:?} is none; GET /v1/pins lists them");
    id.parse().map(PinId).map_err(|_| Error::invalid(cause()))
}

pub async fn pins(gateway: &Gateway) -> Answer {
    let view = gateway.current_view().await?;
    let pins: Vec<_> = view.describe_pins().collect();
    Ok(reply::json(&json!({ "view": view.version(), "pins": pins })))
}

pub async fn create_pin(gateway: &Gateway, given: Given, name: &str) -> Answer {
    let order = Order::CreatePin { name: name.into(), fence: None };
    let id = gateway.peer.execute(given.harmless_order(order)).await?.into_pin()?;
    Ok(reply::json(&json!({ "id": id, "name": name })))
}

pub async fn drop_pin(gateway: &Gateway, given: Given, head: &Parts, id: &str) -> Answer {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Query {
        #[serde(default)]
        for_good: bool,
    }
    let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
    let (Query { for_good }, pin) = (query.map_err(Error::invalid)?, parse_pin(id)?);
    let given = given.stamped()?;
    if !for_good {
        let own = gateway.view().await?;
        let view = if own.knows_pin(pin) { own } else { gateway.current_view().await? };
        view.check_own_pin(pin).map_err(Error::invalid)?;
    }
    given.give(&gateway.peer, Order::DropPin { pin, fence: None }).await?;
    Ok(reply::json(&json!({ "dropped": pin })))
}

/// The answer to an order that ends the serving of something, with the sites that can't have heard of it.
pub async fn closed(gateway: &Gateway, mut report: serde_json::Value) -> reply::Reply {
    let view = gateway.view().await;
    if let Some(sites) = view.iter().map(|it| it.unreached_sites()).find(|it| !it.is_empty()) {
        report["unreached_sites"] = json!(sites);
    }
    reply::json(&report)
}

pub async fn take_down_chunk(gateway: &Gateway, given: Given, hash: Hash) -> Answer {
    let given = given.stamped()?;
    let lent = find_lent(gateway, LENT_TIMES.map(sleep));
    let execute = move |operation| async move {
        match operation {
            Operation::Order(order) => given.give(&gateway.peer, order).await,
            other => gateway.peer.execute(other).await,
        }
    };
    file::take_down_chunk(hash, execute, lent).await?;
    Ok(closed(gateway, json!({ "hash": hash, "chunks": 1 })).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TakedownQuery {
    mode: Option<TakedownMode>,
}

pub async fn take_down_file(gateway: &Gateway, given: Given, head: &Parts, hash: Hash) -> Answer {
    let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
    let TakedownQuery { mode } = query.map_err(Error::invalid)?;
    let given = given.stamped()?;
    let view = gateway.current_view().await?;
    // These times begin only once the parts are done, however long they need.
    let lent = async { find_lent(gateway, LENT_TIMES.map(sleep)).await };
    // The first order of an erasure breaks the file. From then on it is finished, however long that takes.
    let is_broken = &AtomicBool::new(false);
    let execute = move |operation| async move {
        match operation {
            Operation::Order(order) if !is_broken.load(Relaxed) => {
                let done = given.give(&gateway.peer, order).await?;
                is_broken.store(mode == Some(TakedownMode::EraseParts), Relaxed);
                Ok(done)
            }
            other => gateway.peer.execute(other).await,
        }
    };
    let chunks = file::take_down(hash, mode, execute, |it| view.takedown_from(it), lent).await?;
    Ok(closed(gateway, json!({ "hash": hash, "chunks": chunks })).await)
}

async fn find_lent(gateway: &Gateway, times: [Sleep; 2]) -> Result<file::Lent, Failure> {
    let has_ended = |_| Failure::Unknown("it is taken down, but the peer has ended".into());
    let view = gateway.view().await.map_err(has_ended)?;
    view.find_lent(|operation| gateway.peer.execute(operation), times).await
}

pub async fn space(gateway: &Gateway) -> Answer {
    let view = gateway.current_view().await?;
    Ok(reply::json(&view.report_space(|operation| gateway.peer.execute(operation)).await))
}
