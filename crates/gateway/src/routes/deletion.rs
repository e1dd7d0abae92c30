//! Pins, takedowns, and the space that chunks take.

use super::Answer;
use crate::auth::Granted;
use crate::error::Error;
use crate::{Gateway, reply};
use hyper::http::request::Parts;
use selvedge_types::net::Access;
use selvedge_types::operation::{Failure, Operation, Order};
use selvedge_types::{Hash, PinId, file};
use serde::Deserialize;
use serde_json::json;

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

pub async fn create_pin(gateway: &Gateway, granted: Granted, name: &str) -> Answer {
    granted.require(Access::Write)?;
    let order = Order::CreatePin { name: name.into(), fence: None };
    let id = gateway.peer.execute(Operation::Order(order)).await?.into_pin()?;
    Ok(reply::json(&json!({ "id": id, "name": name })))
}

pub async fn drop_pin(gateway: &Gateway, granted: Granted, id: &str) -> Answer {
    granted.require(Access::Admin)?;
    let pin = parse_pin(id)?;
    gateway.peer.execute(Operation::Order(Order::DropPin { pin, fence: None })).await?;
    Ok(reply::json(&json!({ "dropped": pin })))
}

pub async fn take_down(gateway: &Gateway, granted: Granted, hash: Hash, is_file: bool) -> Answer {
    granted.require(Access::Admin)?;
    let execute = |operation| gateway.peer.execute(operation);
    // A file's takedown takes as long as its parts need.
    let times = || selvedge_view::LENT_TIMES.map(tokio::time::sleep);
    let begun = (!is_file).then(times);
    let lent = async {
        let has_ended = |_| Failure::Unknown("it is taken down, but the peer has ended".into());
        let view = gateway.view().await.map_err(has_ended)?;
        view.find_lent(execute, begun.unwrap_or_else(times)).await
    };
    let chunks = match is_file {
        true => {
            let view = gateway.view().await?;
            file::take_down(hash, execute, |part| view.keeps_takedown(part), lent).await?
        }
        false => file::take_down_chunk(hash, execute, lent).await.map(|()| 1)?,
    };
    Ok(reply::json(&json!({ "chunks": chunks })))
}

pub async fn space(gateway: &Gateway) -> Answer {
    let view = gateway.current_view().await?;
    Ok(reply::json(&view.report_space(|operation| gateway.peer.execute(operation)).await))
}
