//! One Selvedge peer as a pure state machine.
#![no_std]
