//! How a Selvedge peer serves chunks, as a holder and as a part of its site's cache.
#![no_std]

extern crate alloc;

pub mod deletion;
mod heat;
pub mod home;
pub mod parts;
mod referrals;
pub mod serving;
