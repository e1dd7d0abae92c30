//! The engine, driven as a peer drives it.

extern crate selvedge_role as selvedge;

mod absence;
mod answers;
mod attributes;
mod between_builds;
mod calls;
mod club;
mod compile_errors;
mod expiry;
mod flows;
mod half_done;
mod inn;
mod lifecycle;
mod lost_replies;
mod maps;
mod messages;
mod mixed_builds;
mod new_builds;
mod newer_fields;
mod outputs;
mod panicking_arguments;
mod read_back;
mod released;
mod replaced;
mod rest;
mod shuffled;
mod skew;
mod standing;
mod timers;
mod upgrades;
mod values;
mod waiting;
mod world;
mod written_by_macros;
