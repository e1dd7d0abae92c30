//! Congestion control and parity, on model lines.

mod congestion;
mod fec;
