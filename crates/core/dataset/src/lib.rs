//! Datasets: names with numbered versions, each an immutable tree of files.
//!
//! It is built on chunks, pins and one kind of role, and does no IO. Whatever is a [`Store`] can
//! publish and read: a client, a gateway, a simulated user, or a role's `Flow`.
//!
//! | Module | Job |
//! |---|---|
//! | `page` | The stored format of a tree |
//! | `cut`, `build`, `tree` | Cutting files and folders into chunks |
//! | `publish`, `survey`, `compare` | Storing what a version adds, counting it, and finding what has changed |
//! | `edit`, `graft`, `turns` | Making a version by changing some files of the latest |
//! | `read`, `decoded` | Looking up, listing and reading |
//! | `links` | The same with links followed, for HTTP and S3 |
//! | `served` | What a gateway goes on serving while it is cut off |
//! | `dates` | The dates that mirrors go by |
//! | `keys` | All of a dataset's files as one sorted list, for S3 |
//! | `catalog` | The role that has the versions, and frees what none needs |
//! | `kept`, `holes` | Finding what kept versions name, and which files a chunk is of |
//! | `audit`, `scope`, `shortcut`, `distinct`, `payers` | Pinning and counting a tree, for that role |
#![no_std]

extern crate alloc;

mod address;
mod audit;
mod build;
pub mod catalog;
mod compare;
mod cut;
mod datasets;
mod dates;
mod decoded;
mod described;
mod distinct;
mod edit;
mod error;
mod files;
mod graft;
mod holes;
mod kept;
mod keys;
mod links;
pub mod own_files;
mod page;
mod payers;
mod publish;
mod read;
mod scope;
mod served;
mod shortcut;
mod store;
mod survey;
mod tree;
mod turns;

pub use address::{Address, Reference, check_name};
pub use audit::Audit;
pub use build::{Chunk, FileBuilder, FolderBuilder, Sink, check_depth};
pub use catalog::{Basis, Catalog, Dataset, OUTDATED, Settings, Version};
pub use cut::Cuts;
pub use datasets::Datasets;
pub use dates::{Dates, Fallbacks};
pub use decoded::Decoded;
pub use described::{Described, escape};
pub use edit::{Change, Edit};
pub use error::{Error, Result};
pub use files::Files;
pub use kept::Pages;
pub use keys::{Key, KeyQuery};
pub use links::{Links, Reached, Unlisted};
pub use page::{Branch, Content, Entry, File, Kind, MAX_DEPTH, Modified, Node, Totals, join};
pub use publish::{Allowing, Built, Options, SecondLook, Source, Unsent};
pub use read::{Listing, Walk};
pub use served::{Renewal, Sent, Served};
pub use store::{Fabric, Store};
pub use tree::TreeBuilder;

/// The bugs that a build with the `planted` feature can switch on.
pub const PLANTED: &[&str] = &["commit-trusts-dropped-pin"];
