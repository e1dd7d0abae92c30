//! The engine, driven as a peer drives it.

mod calls;
mod flows;
mod lifecycle;
mod maps;
mod messages;
mod released;
mod shuffled;
mod skew;
mod timers;
mod upgrades;
mod values;
mod world;
