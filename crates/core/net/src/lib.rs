//! Every decision about reaching a peer: which way a frame goes, and how fast a link may send.
#![no_std]
