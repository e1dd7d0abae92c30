//! The program and the library, as users run them.

mod addresses;
mod backups;
mod bench;
mod commands;
mod dataset_folders;
mod datasets;
mod datasets_over_http;
mod deploy;
mod fetches_drawn;
mod formats;
mod founding;
mod histories;
mod internet;
mod live;
mod logging;
mod losses;
mod naming;
mod own_roles;
mod secrets;
mod starved;
mod stops;
#[path = "../support/mod.rs"]
mod support;
mod swaps;
mod tokens;
mod uploads;
mod verdicts;
mod workloads;
