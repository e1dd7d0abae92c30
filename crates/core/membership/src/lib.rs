//! How Selvedge's peers join and agree on views.
#![no_std]
extern crate alloc;

pub mod paxos;
