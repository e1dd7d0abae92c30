//! The watch's promises, checked on whole fabrics of watches.

mod contact;
mod detection;
mod fabric;
mod figures;
mod input;
