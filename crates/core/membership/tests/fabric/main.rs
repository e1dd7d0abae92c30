//! Whole fabrics of membership machines, in virtual time.

mod chaos;
mod failures;
mod folders;
mod lifecycle;
mod schedules;
mod world;
