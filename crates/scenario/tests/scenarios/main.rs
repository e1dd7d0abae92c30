//! Scenario files, their faults and their load.

mod faults;
mod files;
mod load;
