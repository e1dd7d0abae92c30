//! A router against scripted answers.

mod caller;
mod chunks;
mod client;
mod gathering;
mod homes;
mod overload;
mod roles;
