//! The builder that gives a user's binary every command.

use crate::cli::Output;
use crate::commands::Cli;
use clap::{ArgMatches, Args, CommandFactory, FromArgMatches, Subcommand};
use selvedge_access::Directory;
use selvedge_dataset::Catalog;
use selvedge_mirror::{Index, Mirror};
use selvedge_role::{Registry, Resource, Role};
use selvedge_rollout::Rollout;
use selvedge_sim::{Simulator, Workload};
use selvedge_types::RoleId;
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
    simulator: Simulator,
}

impl Program {
    /// The stock program, which has the role kind `list`, and those that keep datasets, mirrors,
    /// tokens and rollouts.
    pub fn new() -> Program {
        let registry = Catalog::add_to(Registry::stock())
            .with_role::<Directory>()
            .with_role::<Mirror>()
            .with_role::<Index>()
            .with_role::<Rollout>()
            .with_guard(catch_panic);
        Program { simulator: Simulator::new(registry.clone()), registry }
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

    /// Gives simulated runs a stand-in for the resource `name`, since they never touch the real
    /// one. See [`Simulator::resource`].
    #[must_use]
    pub fn simulated_resource<R: Resource + 'static>(
        mut self,
        name: &str,
        make: impl Fn() -> R + Send + Sync + 'static,
    ) -> Program {
        self.simulator = self.simulator.resource(name, make);
        self
    }

    /// Adds requests and invariants of the program's own to `sim`, `sweep` and `run`.
    #[must_use]
    pub fn workload(mut self, workload: impl Workload) -> Program {
        self.simulator = self.simulator.workload(workload);
        self
    }

    /// A simulator of this program, for its tests.
    pub fn simulator(&self) -> Simulator {
        self.simulator.clone().with_registry(self.registry.clone())
    }

    /// The program's roles and outside resources.
    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Runs the command that the process's arguments name. The exit code is 0 for success, 1 for
    /// a broken promise or a failed operation, and 2 for bad usage or input.
    pub fn main(self) -> ExitCode {
        let matches = Cli::command().get_matches();
        exit_code(&matches, self.run_stock(&matches))
    }

    /// The same, with the program's own commands `C` listed before the stock ones. An error from
    /// `run` is printed, and exits with 2.
    pub fn main_with<C: Subcommand>(
        self,
        run: impl FnOnce(C, &Program) -> anyhow::Result<ExitCode>,
    ) -> ExitCode {
        let own = C::augment_subcommands(clap::Command::new("selvedge"));
        let about = own.get_about().cloned();
        let matches = Cli::augment_args(own).about(about.unwrap_or_default()).get_matches();
        let ended = match matches.subcommand_name().is_some_and(C::has_subcommand) {
            true => run(C::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()), &self),
            false => self.run_stock(&matches),
        };
        exit_code(&matches, ended)
    }

    fn run_stock(&self, matches: &ArgMatches) -> anyhow::Result<ExitCode> {
        Cli::from_arg_matches(matches).unwrap_or_else(|error| error.exit()).run(self)
    }
}

fn exit_code(matches: &ArgMatches, ended: anyhow::Result<ExitCode>) -> ExitCode {
    ended.unwrap_or_else(|error| {
        let json = matches.subcommand().and_then(|(_, flags)| flags.try_get_one("json").ok()?);
        Output { json: json == Some(&true) }.fail(&error);
        ExitCode::from(if Output::is_lost(&error) { 1 } else { 2 })
    })
}

impl Default for Program {
    fn default() -> Program {
        Program::new()
    }
}

/// The engine discards whatever the role had changed, so no broken state is seen afterwards.
fn catch_panic(role: &RoleId, _method: &str, role_code: &mut dyn FnMut()) -> Result<(), String> {
    let ended = selvedge_sim::with_role_log(role, || catch_unwind(AssertUnwindSafe(role_code)));
    ended.map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("it panicked").to_owned()
    })
}
