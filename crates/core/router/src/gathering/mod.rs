//! Gathering a hot role's callers, so that its holders' machines pay for few packets.
//!
//! A caller gives its requests for such a role to a *gatherer*, a peer near it that is not one of
//! the holders. That peer passes them on in batches, and the answers come back in batches too.

mod choice;
mod gatherer;
mod hot_roles;

pub(crate) use choice::{Chooser, Pair};
pub use gatherer::Consignment;
pub(crate) use gatherer::{Gatherer, Known, Read};
pub(crate) use hot_roles::HotRoles;
