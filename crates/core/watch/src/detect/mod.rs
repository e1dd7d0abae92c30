//! Failure detection.
//!
//! Every peer is an [`Observer`] of four neighbours, and accuses one that refuses connections or
//! is silent for longer than any pause. Four peers of other sites stand [`Sentry`] over each
//! sizeable site, and accuse it as a whole in a fraction of a second. Accusations go to the first
//! peers of the succession, where a [`Judge`] needs two accusers for a verdict.
//!
//! A [`Prober`] finds a single dead machine as quickly, by what its kernel acknowledges.
//!
//! Silence counts only while the accuser can prove that it reaches a majority. That tells "they
//! are gone" from "I am cut off, deaf or overloaded".

mod duties;
mod inquest;
mod judge;
mod observer;
mod parole;
mod prober;
mod sentry;
mod wards;

pub(crate) use duties::{Duties, judges};
pub(crate) use judge::Judge;
pub(crate) use observer::Observer;
pub(crate) use parole::Parole;
pub(crate) use prober::Prober;
pub(crate) use sentry::Sentry;
