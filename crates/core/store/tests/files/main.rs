//! Journals and segments on a model disk.

mod bad_disks;
mod common;
mod formats;
mod index;
mod journal;
mod large;
mod pins;
mod segments;
mod small;
