//! How Selvedge's peers join and agree on views.
#![no_std]
