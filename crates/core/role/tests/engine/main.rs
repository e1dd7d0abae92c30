//! The engine, driven as a peer drives it.

mod answers;
mod between_builds;
mod calls;
mod expiry;
mod flows;
mod half_done;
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
mod shuffled;
mod skew;
mod timers;
mod trials;
mod upgrades;
mod values;
mod waiting;
mod world;
