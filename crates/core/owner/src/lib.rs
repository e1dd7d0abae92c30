//! How a Selvedge peer activates roles, runs their turns and gates their outputs.
#![no_std]

extern crate alloc;

mod owner;

pub use owner::*;
