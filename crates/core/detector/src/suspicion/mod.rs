//! Failure detection.
//!
//! Every peer is an [`Observer`] of four neighbours, and suspects one that refuses connections or
//! is silent for longer than any pause. Four peers of other sites are [`SiteMonitor`]s of each
//! sizeable site, and suspect it as a whole in a fraction of a second. Suspicions go to the first
//! peers of the succession, where an [`Aggregator`] needs two reporters for a conviction.
//!
//! A [`Prober`] finds a single dead machine as quickly, by what its kernel acknowledges.
//!
//! Silence counts only while the reporter can prove that it reaches a majority. That tells "they
//! are gone" from "I am cut off, deaf or overloaded".

mod abroad;
mod aggregator;
mod beacon;
mod convictions;
mod duties;
mod investigation;
mod observer;
mod prober;
mod rejoin;
mod site_monitor;
mod targets;

pub(crate) use aggregator::Aggregator;
pub(crate) use beacon::Beacon;
pub(crate) use convictions::Convictions;
pub(crate) use duties::{Duties, aggregators};
pub(crate) use observer::Observer;
pub(crate) use prober::Prober;
pub(crate) use rejoin::RejoinPolicy;
pub(crate) use site_monitor::SiteMonitor;
