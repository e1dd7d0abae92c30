//! A router against scripted answers.

mod caller;
mod chunks;
mod roles;
