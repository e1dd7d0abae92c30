//! A fabric on this machine: its folder, its ports and its processes.

mod fleet;
mod folder;
mod guard;
mod ports;

pub use fleet::{Fleet, News};
pub use folder::Folder;
pub use guard::Guard;
