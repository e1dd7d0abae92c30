//! What each token may do, and how much it may store.
//!
//! | Module | Job |
//! |---|---|
//! | `needs` | The right that each request needs, and who has it |
//! | `directory` | The role that has the named tokens, and what each has stored |
//! | `leases` | What a peer knows of the tokens that it has been shown |
//! | `accounts` | What counts against a quota, and until when |
//! | `meter` | The credit that a peer has drawn on quotas |
//! | `bills` | The chunks of whose cost a holder has charged only its share |
//!
//! No view lists a token, so one that nobody uses costs nothing but its record.
#![no_std]

extern crate alloc;

mod accounts;
mod bills;
mod directory;
mod leases;
mod meter;
mod needs;

pub use accounts::{Account, Costs, Usage};
pub use bills::Bills;
pub use directory::{DIRECTORIES, Directory, Listed, Salt};
pub use leases::{Bearer, LEASE, Leases, Standing};
pub use meter::Meter;
pub use needs::{Need, authorise, own_key};
