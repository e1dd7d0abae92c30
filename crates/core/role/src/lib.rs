//! The API that Selvedge roles are written against.
#![no_std]
