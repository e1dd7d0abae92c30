//! What a peer sees: turns over one ordered byte map.

mod attempts;
pub mod bodies;
mod calls;
mod expiry;
pub(crate) mod flows;
mod invariants;
mod kept_replies;
pub(crate) mod layout;
pub(crate) mod lifecycle;
pub(crate) mod lift;
mod lost_replies;
pub(crate) mod messages;
pub(crate) mod outbox;
pub(crate) mod overlay;
mod parking;
pub(crate) mod port;
pub(crate) mod pressure;
pub(crate) mod registry;
mod replay;
pub(crate) mod room;
mod sleeps;
mod stamps_ahead;
pub(crate) mod timers;
pub(crate) mod tuning;
mod turn;
pub(crate) mod undo;
pub(crate) mod waiting;
