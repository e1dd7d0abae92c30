//! The engine, driven as a peer drives it.

mod calls;
mod flows;
mod letters;
mod maps;
mod timers;
mod upgrades;
mod world;
