//! Real sockets, clocks and files for a Selvedge peer.
