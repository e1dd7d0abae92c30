//! Keeping a role's recent turns, and running them again.
//!
//! An owner keeps each turn's input, its writes and the values that they replaced, in [`Histories`].
//! [`fetch`] takes those from the role's holders, and undoes them to find the state before the first.
//! A [`Capture`] can then be replayed. It also has the failures that the role's state keeps.
//! `journal/decisions/roles/looking-inside-live-roles.md` has the reasons.
#![no_std]

extern crate alloc;

mod fetch;
mod file;
mod histories;
mod replay;
mod turn;

pub use fetch::{Page, fetch, holders_of};
pub use file::{Capture, Stretch};
pub use histories::{Anchor, Histories, Part};
pub use replay::{Difference, Rerun, Step};
pub use turn::{Logged, PastTurn};
