//! Congestion control, parity and outages, on model lines.

mod congestion;
mod fec;
mod outage;
mod slow_destination;
