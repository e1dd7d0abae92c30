//! The native Selvedge client.
