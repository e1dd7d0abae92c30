//! The detector's promises, checked on whole fabrics of detectors.

mod addresses;
mod confirmation;
mod damage;
mod damaged;
mod detection;
mod fabric;
mod figures;
mod input;
mod machines;
mod quorum_check;
