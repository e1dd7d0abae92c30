//! Whole fabrics of membership machines, in virtual time.

mod addresses;
mod bad_input;
mod chaos;
mod failures;
mod folders;
mod founding;
mod grace;
mod lifecycle;
mod measure;
mod model_check;
mod moves;
mod names;
mod orders;
mod pace;
mod recovery;
mod replaced;
mod schedules;
mod waits;
mod wandering;
mod world;
