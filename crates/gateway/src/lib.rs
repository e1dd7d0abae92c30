//! The HTTP gateway of a Selvedge peer.
