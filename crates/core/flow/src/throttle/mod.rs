//! Whether a caller may send a request now. Bodies have [windows](crate) besides.
//!
//! A caller has one [`Throttle`] for each peer, one [`SendQueue`] and one [`RetryBudget`].

mod budget;
mod circuit_breaker;
mod peer;
mod send_queue;

pub use budget::RetryBudget;
pub use circuit_breaker::CircuitBreaker;
pub use peer::Throttle;
pub use send_queue::SendQueue;
