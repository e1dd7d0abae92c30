//! Selvedge's failure detection and proofs of majority contact.
#![no_std]
