//! Selvedge's membership views and placement, as pure functions.
#![no_std]
