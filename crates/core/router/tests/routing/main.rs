//! A router against scripted answers.

mod bodies;
mod caller;
mod chunks;
mod client;
mod deletion;
mod gathering;
mod heat;
mod homes;
mod hosts;
mod impostors;
mod kept;
mod overload;
mod recovery;
mod roles;
