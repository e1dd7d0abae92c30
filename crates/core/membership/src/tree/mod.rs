//! The two-level tree that carries calls and decisions down, and votes up.
//!
//! Any member of a group can be its delegate, and delegates hold nothing that matters: losing one
//! only makes the proposer ask another.

mod delegate;
mod fanout;

pub(crate) use delegate::{Delegate, pass_on};
pub(crate) use fanout::{Fanout, FanoutCx, News};

use selvedge_types::PeerId;
use selvedge_view::View;

/// Whether `peer` should be told of `view`: it is up, or this very view says that it is not.
fn is_audience(view: &View, peer: PeerId) -> bool {
    view.is_up(peer) || view.member(peer).is_some_and(|member| member.since == view.version())
}
