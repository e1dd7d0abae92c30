//! `selvedge call`.

use crate::Program;
use crate::cli::Fabric;
use anyhow::{Context, Result, ensure};
use selvedge_client::{Client, Reply};
use selvedge_types::operation::{Failure, Invocation, RoleError};
use selvedge_types::{MAX_MESSAGE_BYTES, RoleId, SmolStr};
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
    let is_query = program.registry().is_query(role.kind(), &method);
    fabric.run(async |session| {
        let invocation = Invocation { role, method: method.into(), args: read(argument)?.into() };
        let key = key.map(Into::into);
        let reply = match is_query {
            Some(true) => session.client.query(invocation).await?,
            Some(false) => session.client.call(invocation, key).await?,
            None => query_or_call(&session.client, invocation, key).await?,
        };
        let result = reply.result?;
        let result: &RawValue = serde_json::from_slice(&result)?;
        let report = Report { generation: reply.generation.0, result };
        session.output.print_verbatim(&report, result.get())
    })
}

/// For a method that this build lacks. A call would create the role, and need the write token, even
/// if the method is read-only. A query runs no other.
async fn query_or_call(
    client: &Client,
    invocation: Invocation,
    key: Option<SmolStr>,
) -> Result<Reply, Failure> {
    let queried = client.query(invocation.clone()).await?;
    match queried.result {
        Err(RoleError::NoSuchMethod(_)) => client.call(invocation, key).await,
        // That may be said before the method is looked at, and a call may still get through.
        Err(RoleError::Suspended(_)) => match client.call(invocation, key).await {
            Err(Failure::Forbidden(_)) => Ok(queried),
            called => called,
        },
        _ => Ok(queried),
    }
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
