//! The watch's promises, checked on whole fabrics of watches.

mod confirmation;
mod contact;
mod damage;
mod damaged;
mod detection;
mod fabric;
mod figures;
mod input;
mod machines;
