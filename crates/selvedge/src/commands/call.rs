//! `selvedge call`.

use crate::Program;
use crate::cli::Fabric;
use anyhow::{Context, Result, ensure};
use selvedge_types::operation::{Failure, Invocation, RoleError};
use selvedge_types::{MAX_MESSAGE_BYTES, RoleId};
use serde::Serialize;
use serde_json::value::RawValue;
use std::io::Read;
use std::process::ExitCode;

/// Call a role's method, and print its reply
#[derive(clap::Args)]
pub struct Args {
    /// The role, as KIND/NAME
    role: RoleId,
    /// The method
    method: String,
    /// The argument as JSON, or - to read it from standard input
    #[arg(default_value = "{}")]
    argument: String,
    /// An idempotency key: calls with the same key take effect once
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    fabric: Fabric,
}

#[derive(Serialize)]
struct Report<'a> {
    generation: u64,
    result: &'a RawValue,
}

pub fn run(
    Args { role, method, argument, key, fabric }: Args,
    program: &Program,
) -> Result<ExitCode> {
    let is_query = match selvedge_role::Control::named(&method) {
        Some(control) => Some(control == selvedge_role::Control::Show),
        None => program.registry().is_query(role.kind(), &method),
    };
    fabric.run(async |session| {
        let invocation = Invocation { role, method: method.into(), args: read(argument)?.into() };
        let key = key.map(Into::into);
        let client = &session.client;
        let reply = match is_query {
            Some(true) => client.query(invocation).await?,
            _ => match client.call(invocation.clone(), key).await {
                // The read token allows a method that this build lacks, if the owner's only reads.
                Err(forbidden @ Failure::Forbidden(_)) if is_query.is_none() => {
                    let reply = client.query(invocation).await?;
                    ensure!(!matches!(reply.result, Err(RoleError::NoSuchMethod(_))), forbidden);
                    reply
                }
                called => called?,
            },
        };
        let result = reply.result?;
        let result: &RawValue = serde_json::from_slice(&result)?;
        let report = Report { generation: reply.generation.0, result };
        session.output.print_verbatim(&report, result.get())
    })
}

fn read(argument: String) -> Result<Vec<u8>> {
    let mut json = argument.into_bytes();
    if json == b"-" {
        json.clear();
        std::io::stdin().take(MAX_MESSAGE_BYTES as u64 + 1).read_to_end(&mut json)?;
    }
    ensure!(
        json.len() <= MAX_MESSAGE_BYTES,
        "an argument may have {MAX_MESSAGE_BYTES} bytes at most"
    );
    serde_json::from_slice::<&RawValue>(&json).context("the argument is not JSON")?;
    Ok(json)
}
