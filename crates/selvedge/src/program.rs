//! The builder that gives a user's binary every command.

use crate::commands::Cli;
use clap::Parser;
use selvedge_role::{Registry, Resource, Role};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::ExitCode;

/// A program with every `selvedge` command and its own roles.
///
/// ```no_run
/// fn main() -> std::process::ExitCode {
///     selvedge::Program::new().main()
/// }
/// ```
#[derive(Clone)]
pub struct Program {
    registry: Registry,
}

impl Program {
    /// The stock program, which has the role kind `list`.
    pub fn new() -> Program {
        Program { registry: Registry::stock().with_guard(catch_panic) }
    }

    /// Adds a kind of role.
    ///
    /// # Panics
    /// If the program already has a kind of that name.
    #[must_use]
    pub fn role<R: Role>(mut self) -> Program {
        self.registry = self.registry.with_role::<R>();
        self
    }

    /// Adds something outside the fabric that roles may act on under `name`.
    #[must_use]
    pub fn resource(mut self, name: &str, resource: impl Resource + 'static) -> Program {
        self.registry = self.registry.with_resource(name, resource);
        self
    }

    /// The program's roles and outside resources.
    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Runs the command that the process's arguments name. The exit code is 0 for success, 1 for
    /// a broken promise or a failed operation, and 2 for bad usage or input.
    pub fn main(self) -> ExitCode {
        Cli::parse().run(&self).unwrap_or_else(|error| {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        })
    }
}

impl Default for Program {
    fn default() -> Program {
        Program::new()
    }
}

/// The engine discards whatever the role had changed, so no broken state is seen afterwards.
fn catch_panic(role_code: &mut dyn FnMut()) -> Result<(), String> {
    catch_unwind(AssertUnwindSafe(role_code)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("it panicked").to_owned()
    })
}
