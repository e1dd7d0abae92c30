//! Whether a caller may send a request now. Bodies have [windows](crate::flow) besides.
//!
//! | | Kept for | Protects |
//! |---|---|---|
//! | [`AdmissionThreshold`] | Each peer, on its word | Its processor |
//! | [`SendInterval`] | Each peer, on its word | Its machine, which pays for every packet |
//! | [`CircuitBreaker`] | Each peer, by its silence | A peer that can't say anything |
//! | [`RetryBudget`] | The caller | Peers that come back from an outage |
//! | [`HedgeBudget`] | The caller | Queues, which a hedge lengthens |

mod admission;
mod budgets;
mod circuit_breaker;
mod send_interval;

pub use admission::AdmissionThreshold;
pub use budgets::{HedgeBudget, RetryBudget};
pub use circuit_breaker::CircuitBreaker;
pub use send_interval::SendInterval;
