//! `selvedge pin`.

use crate::Program;
use crate::cli::{Fabric, Session, output};
use anyhow::{Context, Result};
use selvedge_types::PinId;
use serde_json::json;
use std::process::ExitCode;

/// Make, list and drop pins, which say how long chunks are kept
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a pin, or find the live one with this name, and print its id
    Create {
        /// Up to 64 letters, digits and -_.:@
        name: String,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// List the live pins
    List {
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Drop a pin for good, which frees the chunks that have no other
    Drop {
        /// Its name or its id; a role's pin goes by its id
        pin: String,
        /// Drop it even if it is a role's, which destroys what that role keeps, such as datasets
        // Frees what a deleted role has left. Off, since a catalog's pin has all its datasets. Turn it on
        // once nothing needs the role's chunks. See journal/bugs/datasets/advice-destroyed-datasets.md.
        #[arg(long)]
        for_good: bool,
        #[command(flatten)]
        fabric: Fabric,
    },
}

pub fn run(Args { action }: Args, _: &Program) -> Result<ExitCode> {
    match action {
        Action::Create { name, fabric } => fabric.run(async |session| {
            let id = session.client.create_pin(&name).await?;
            session.output.print(&json!({ "id": id, "name": name }), || id.to_string())
        }),
        Action::List { fabric } => fabric.run(async |session| {
            let view = session.client.current_view().await?;
            let pins: Vec<_> = view.describe_pins().collect();
            let rows = pins.iter().map(|pin| {
                let role = pin.role.as_ref().map(ToString::to_string).unwrap_or_default();
                [pin.id.to_string(), pin.name.to_string(), role]
            });
            let report = json!({ "view": view.version(), "pins": pins });
            session.output.print(&report, || output::table(&["ID", "NAME", "ROLE"], rows))
        }),
        Action::Drop { pin, for_good, fabric } => fabric.run(async |session| {
            let id = resolve(session, &pin).await?;
            match for_good {
                true => session.client.drop_pin_for_good(id).await?,
                false => session.client.drop_pin(id).await?,
            }
            session.output.print(&json!({ "dropped": id }), || format!("pin {id}: dropped"))
        }),
    }
}

/// The id of the pin that a person means. In an old view, a name may be another pin's, or none's.
pub(super) async fn resolve(session: &Session, pin: &str) -> Result<PinId> {
    let found = match pin.parse() {
        Ok(id) => Some(PinId(id)),
        Err(_) => session.client.current_view().await?.find_pin(None, pin),
    };
    found.with_context(|| format!("no live pin is named {pin:?}; `pin list` shows them"))
}
