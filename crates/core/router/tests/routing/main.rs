//! A router against scripted answers.

mod caller;
mod chunks;
mod client;
mod overload;
mod roles;
