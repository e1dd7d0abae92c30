//! `selvedge suspend`, `resume` and `delete-role`.

use crate::Program;
use crate::cli::Fabric;
use anyhow::Result;
use selvedge_role::Control;
use selvedge_types::RoleId;
use serde_json::json;
use std::process::ExitCode;

#[derive(clap::Args)]
struct Target {
    /// The role, as KIND/NAME
    role: RoleId,
    #[command(flatten)]
    fabric: Fabric,
}

impl Target {
    fn apply(self, control: Control, state: &str) -> Result<ExitCode> {
        let Target { role, fabric } = self;
        fabric.run(async |session| {
            session.client.control(role.clone(), control).await?;
            let report = json!({ "role": role, "state": state });
            session.output.print(&report, || format!("{role}: {state}"))
        })
    }
}

pub(super) mod suspend {
    use super::*;

    /// Run none of a role's code until it is resumed
    #[derive(clap::Args)]
    pub struct Args {
        #[command(flatten)]
        target: Target,
    }

    pub fn run(Args { target }: Args, _: &Program) -> Result<ExitCode> {
        target.apply(Control::Suspend, "suspended")
    }
}

pub(super) mod resume {
    use super::*;

    /// End a role's suspension, and bring back its methods that were set aside
    #[derive(clap::Args)]
    pub struct Args {
        #[command(flatten)]
        target: Target,
    }

    pub fn run(Args { target }: Args, _: &Program) -> Result<ExitCode> {
        target.apply(Control::Resume, "resumed")
    }
}

pub(super) mod delete_role {
    use super::*;

    /// Delete a role's state and timers for good
    #[derive(clap::Args)]
    pub struct Args {
        #[command(flatten)]
        target: Target,
    }

    pub fn run(Args { target }: Args, _: &Program) -> Result<ExitCode> {
        target.apply(Control::Delete, "deleted")
    }
}
