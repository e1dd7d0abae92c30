//! A router against scripted answers.

mod caller;
mod chunks;
mod client;
mod doors;
mod overload;
mod roles;
