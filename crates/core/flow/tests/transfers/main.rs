//! Windows through outages and beside slow destinations.

mod outage;
mod slow_destination;
