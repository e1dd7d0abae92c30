//! Whole fabrics of membership machines, in virtual time.

mod bad_input;
mod chaos;
mod failures;
mod folders;
mod lifecycle;
mod measure;
mod pace;
mod schedules;
mod world;
