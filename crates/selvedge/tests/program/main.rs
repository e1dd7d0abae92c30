//! The program and the library, as users run them.

mod addresses;
mod bench;
mod commands;
mod dataset_folders;
mod datasets;
mod datasets_over_http;
mod deploy;
mod formats;
mod internet;
mod live;
mod logging;
mod own_roles;
mod stops;
#[path = "../support/mod.rs"]
mod support;
mod uploads;
mod verdicts;
mod workloads;
