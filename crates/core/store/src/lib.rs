//! Selvedge's disk formats: journals and chunk segments.
#![no_std]
