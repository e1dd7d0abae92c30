//! The sizes that a client's frames may have. Routers keep to them, but a client need not use one.

use alloc::format;
use selvedge_types::directive::Directive;
use selvedge_types::net::Frame;
use selvedge_types::operation::{Invocation, Topic};
use selvedge_types::request::{CallId, Refusal, RequestKind, check_key};
use selvedge_types::{MAX_CHUNK_BYTES, MAX_MESSAGE_BYTES};

/// A probe says nothing but who sent it.
pub const LARGEST_PROBE: usize = 256;
/// An argument, and room for all else that a request says.
const LARGEST_HEAD: usize = MAX_MESSAGE_BYTES + (4 << 10);

/// Refuses a request that is past a limit, before it is queued or passed on.
pub fn check_limits(frame: &Frame, kind: &RequestKind) -> Result<(), Refusal> {
    within("a chunk", frame.body.len(), MAX_CHUNK_BYTES)?;
    let view_bytes = match kind {
        RequestKind::Inspect(Topic::Directive(directive)) => directive.view_bytes(),
        _ => 0,
    };
    within("a first view", view_bytes, Directive::MAX_VIEW_BYTES)?;
    within("a request", frame.head.len().saturating_sub(view_bytes), LARGEST_HEAD)?;
    let (invocation, id) = match kind {
        RequestKind::Call { invocation, id, .. } => (invocation, Some(id)),
        RequestKind::Gather { invocation, id } => (invocation, id.as_ref()),
        RequestKind::Query { invocation, .. } | RequestKind::QueryReplica { invocation, .. } => {
            (invocation, None)
        }
        _ => return Ok(()),
    };
    within("a method's name", invocation.method.len(), Invocation::MAX_METHOD_BYTES)?;
    within("an argument", invocation.args.len(), MAX_MESSAGE_BYTES)?;
    match id {
        Some(CallId::Key(key)) => check_key(key).map_err(Refusal::Invalid),
        _ => Ok(()),
    }
}

fn within(what: &str, size: usize, limit: usize) -> Result<(), Refusal> {
    match size <= limit {
        true => Ok(()),
        false => Err(Refusal::Invalid(format!("{what} has at most {limit} bytes, not {size}"))),
    }
}
