//! Keeps a hot role's packets to a few hundred a second at each holder, whatever its callers.
//!
//! The owner's [`Meter`] finds that a role is hot, and a [`Herald`] tells every peer and client. They
//! then give their requests to *gatherers*, which pass them on in batches.
//! `journal/decisions/network/hot-roles-by-rate.md` has the arguments.

mod choice;
mod gatherer;
mod herald;
mod hot_roles;
mod meter;
mod pace;
mod window;

pub(crate) use choice::{Chooser, Pair};
pub use gatherer::Consignment;
pub(crate) use gatherer::{Gatherer, Known, PAST_CAPACITY, Read};
pub(crate) use herald::Herald;
pub(crate) use hot_roles::HotRoles;
pub(crate) use meter::{Demand, Meter};
