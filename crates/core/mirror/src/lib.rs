//! Mirrors: datasets that follow an origin outside the fabric.
//!
//! | Module | Job |
//! |---|---|
//! | `origin` | What is asked of an origin, and how a tree remembers its validators |
//! | `fetch` | Reading one file, and judging its body |
//! | `notice` | Telling a stored web page from a notice in a file's place |
//! | `trail` | How far a long download has come, for another owner |
//! | `slice` | A few seconds of comparing a tree with the origin, and of fetching what differs |
//! | `job` | What follows a slice: another, a commit, or a refusal |
//! | `role` | The role that keeps a mirror's schedule and progress, and commits |
//! | `stock` | What that role keeps if it fetches only what readers miss |
//! | `errand` | Checking or fetching one such file, and laying some over the tree |
//! | `reader` | Reading one while it comes |
//! | `index` | The role that has the mirrors' names |
//!
//! It does no IO. The role's owner runs each slice as an effect on the resource [`RESOURCE`], so no
//! file's bytes pass through the role, and another owner goes on from the last slice.
#![no_std]

extern crate alloc;

mod errand;
mod fetch;
mod index;
mod job;
mod notice;
mod origin;
mod reader;
mod role;
mod slice;
mod stock;
mod trail;

pub use errand::{Changes, Edition, Errand, Note, Order, Report, Survey, Terms};
pub use index::{Index, IndexRef, problems, statuses};
pub use job::Progress;
pub use notice::{PageName, begins_as_page};
pub use origin::{Body, Fault, Keys, Listed, Origin, Source, Validator};
pub use reader::{Found, Reader, Until, is_partial, reopen, settled};
pub use role::{Mirror, MirrorRef, Plan, Status};
pub use slice::{Meter, Slice, Sliced};
pub use stock::{Held, Standing, Stretch};
pub use trail::Trail;

/// The name of the resource that is given a [`Slice`] until it answers with what [`Slice::run`] gives.
/// Till then it answers with [`Slice::under_way`]. Another slice, or `None`, ends that one.
pub const RESOURCE: &str = "selvedge-origins";

/// The name of the resource that is given an [`Errand`].
pub const FETCHES: &str = "selvedge-fetches";
