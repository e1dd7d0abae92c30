//! Ships a new build to the hosts that follow rollouts, a site at a time.
//!
//! One role has the [`Plan`]. Each host sends it a [`Report`] and reads its own part from the answer,
//! so the role sends nothing and sets no timer, and any new owner goes on where the last one stopped.
//! A new release of Selvedge is taken by all hosts at once instead.
//! `journal/decisions/roles/rollouts.md` has the reasons.
#![no_std]

extern crate alloc;

mod follower;
mod host;
mod judge;
mod look;
mod plan;
mod programs;
mod release;
mod role;
mod summary;
mod switch;
mod turns;

pub use follower::{Action, Follower, Watched};
pub use host::{Host, Report, Runs, Trouble};
pub use look::Look;
pub use plan::{Phase, Plan, Trial, Turn};
pub use programs::{Installed, Programs};
pub use release::{Change, Description, Program, Release, Signed};
pub use role::{Rollout, RolloutRef, Status};
pub use summary::{Standing, Summary};
