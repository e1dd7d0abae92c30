//! Ties an async call to its request's stamp, so that a read with that stamp can wait for its end.
//!
//! A stamp says when a call may begin. Its later steps can't be left out, or it would be half done.
//! The tie is white space at the end of the argument, which the call stores for as long as it runs.

use crate::api::json::BITS;
use crate::api::role::Handler;
use crate::{Control, Registry, limits};
use alloc::format;
use selvedge_types::operation::Invocation;
use selvedge_types::{Bytes, RoleId};
use xxhash_rust::xxh3::xxh3_64;

/// How a role rejects the [`question`] while such a call runs.
pub const IS_RUNNING: &str = "an async call that carried this stamp is still running";

const SIGN: u8 = b'\t';
const TIE_BYTES: usize = 1 + u32::BITS as usize;

fn digest(stamp: &[u8]) -> u32 {
    xxh3_64(stamp) as u32
}

pub(crate) fn tie_of(digest: u32) -> [u8; TIE_BYTES] {
    core::array::from_fn(|at| if at == 0 { SIGN } else { BITS[(digest >> (at - 1) & 1) as usize] })
}

/// Ties `call` to `stamp`. Even a plain method may be async in its owner's build.
pub fn tie(registry: &Registry, call: &mut Invocation, stamp: &[u8]) {
    let has_room = call.args.len() + TIE_BYTES <= limits::MESSAGE_BYTES;
    let handler = || registry.handler_of(call.role.as_str(), &call.method);
    if !call.is_control() && (has_room || !matches!(handler(), Some(Handler::Write(_)))) {
        call.args = [&call.args[..], &tie_of(digest(stamp))].concat().into();
    }
}

/// A client's argument as it was sent, and its tie, which may be empty.
pub(crate) fn split(args: &[u8]) -> (&[u8], &[u8]) {
    match args.split_last_chunk::<TIE_BYTES>() {
        Some((sent, tie @ [SIGN, bits @ ..])) if bits.iter().all(|it| BITS.contains(it)) => {
            (sent, tie)
        }
        _ => (args, &[]),
    }
}

/// A query that only the owner answers, once its turns have committed. See [`IS_RUNNING`].
pub fn question(role: RoleId, stamp: &[u8]) -> Invocation {
    let args = Bytes::from(format!(r#"{{"limit":0,"stamp":{}}}"#, digest(stamp)));
    Invocation { role, method: Control::Show.method().into(), args }
}
