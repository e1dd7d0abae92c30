//! Datasets on a fabric in memory, whose every step the test chooses.

mod absence;
mod catalog;
mod counts;
mod dates;
mod edits;
mod keys;
mod memory;
mod mirrored;
mod payers;
mod quotas;
mod reading;
mod released;
mod served;
mod sharing;
mod succession;
mod unchanged;
