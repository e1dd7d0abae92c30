//! Whether a caller may send a request now. Bodies have [windows](crate) besides.
//!
//! A caller has one [`Throttle`] for each peer, one [`SendQueue`], one [`RetryBudget`], and
//! [`Waiters`] for what those keep back.

mod budget;
mod circuit_breaker;
mod peer;
mod send_queue;
mod waiters;

pub use budget::{Prospect, RetryBudget};
pub use circuit_breaker::CircuitBreaker;
pub use peer::Throttle;
pub use send_queue::SendQueue;
pub use waiters::{Wait, Waiters};
