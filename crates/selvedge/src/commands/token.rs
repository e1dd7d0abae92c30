//! `selvedge token`.

use crate::Program;
use crate::cli::{Fabric, output};
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use selvedge_client::{ClientCredentials, Grant, ListedToken};
use selvedge_types::{Duration, SmolStr};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

const CENTURY: Duration = Duration::from_secs(36_525 * 24 * 3600);

/// Make, list, change and revoke tokens that are limited to some datasets and roles
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token, and print it this once
    Create {
        /// Up to 63 letters, digits and -_.
        name: SmolStr,
        /// Datasets that it may read, or with a / roles; * is any text; may be repeated
        #[arg(long, value_name = "PATTERN", required_unless_present = "write")]
        read: Vec<SmolStr>,
        /// The same for those that it may read and write
        #[arg(long, value_name = "PATTERN")]
        write: Vec<SmolStr>,
        /// The most that it may have stored, counting one copy, such as 500GB
        #[arg(long, value_name = "SIZE", value_parser = parse_quota)]
        quota: Option<Quota>,
        /// How long it lasts, such as 90d
        #[arg(long, value_name = "TIME", value_parser = parse_life)]
        expires: Option<Duration>,
        /// Also write it to a new file, for --client
        #[arg(long, short, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// List the tokens, and what each has used of its quota
    List {
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Change a token's quota; what it has stored stays
    Set {
        /// Its name
        name: String,
        /// The most that it may have stored, such as 2TB, or none
        #[arg(long, value_name = "SIZE", value_parser = parse_quota)]
        quota: Quota,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Let tokens work again after a restore or a take-over, which suspends them all
    Reinstate {
        /// Their names. Leave out those that were revoked after the backup
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// End a token on every peer within 30 s; what it has stored stays
    Revoke {
        /// Its name, which can then be used again
        name: String,
        #[command(flatten)]
        fabric: Fabric,
    },
}

/// In bytes, unless there is no limit.
#[derive(Clone, Copy)]
struct Quota(Option<u64>);

fn parse_quota(text: &str) -> Result<Quota> {
    if text == "none" {
        return Ok(Quota(None));
    }
    let bytes = text.parse::<ByteSize>().map_err(anyhow::Error::msg)?.0;
    ensure!(bytes > 0, "a quota of 0 allows nothing; for no limit, give none");
    Ok(Quota(Some(bytes)))
}

fn parse_life(text: &str) -> Result<Duration> {
    let life = humantime::parse_duration(text)?;
    ensure!((Duration::from_secs(1)..=CENTURY).contains(&life), "give from 1s to 100years");
    Ok(life)
}

pub fn run(Args { action }: Args, _: &Program) -> Result<ExitCode> {
    match action {
        Action::Create { name, read, write, quota, expires, out, fabric } => {
            let grant = Grant { name, read, write, quota: quota.and_then(|it| it.0) };
            grant.check().map_err(anyhow::Error::msg)?;
            if let Some(path) = &out {
                ensure!(!path.exists(), "{} exists already", path.display());
            }
            let authority = fabric.options()?.credentials.authority;
            fabric.run(async |session| {
                let (token, made) = session.client.create_token(grant, expires).await?;
                let credentials = ClientCredentials { token, authority, file: None };
                if let Some(Err(error)) = out.map(|path| credentials.save(path)) {
                    session.client.revoke_token(&made.grant.name).await?;
                    return Err(error).context("no token was made");
                }
                let mut report = describe(&made, 0);
                report["token"] = json!(credentials.token);
                report["authority"] = json!(credentials.authority);
                session.output.print(&report, || credentials.token)
            })
        }
        Action::List { fabric } => fabric.run(async |session| {
            let (all, view) =
                (session.client.tokens().await?, session.client.current_view().await?);
            let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
            let used = |it: &ListedToken| it.usage.total(&view, now_ms);
            let tokens = Vec::from_iter(all.iter().map(|it| describe(it, used(it))));
            let header = ["NAME", "READ", "WRITE", "USED", "EXPIRES"];
            let text = || output::table(&header, all.iter().map(|it| row(it, used(it))));
            session.output.print(&json!({ "tokens": tokens }), text)
        }),
        Action::Set { name, quota: Quota(quota), fabric } => fabric.run(async |session| {
            session.client.set_token_quota(&name, quota).await?;
            let shown = quota.map_or("none".into(), output::bytes);
            let text = || format!("token {name}: its quota is {shown}");
            session.output.print(&json!({ "name": name, "quota": quota }), text)
        }),
        Action::Reinstate { names, fabric } => fabric.run(async |session| {
            for name in &names {
                session.client.reinstate_token(name).await?;
            }
            let text = || format!("reinstated: {}", names.join(", "));
            session.output.print(&json!({ "reinstated": names }), text)
        }),
        Action::Revoke { name, fabric } => fabric.run(async |session| {
            session.client.revoke_token(&name).await?;
            let text = || format!("token {name}: revoked; every peer refuses it within 30 s");
            session.output.print(&json!({ "revoked": name }), text)
        }),
    }
}

fn describe(token: &ListedToken, used: u64) -> Value {
    let ListedToken { grant: Grant { name, read, write, quota }, created_ms, expires_ms, .. } =
        token;
    json!({
        "name": name, "read": read, "write": write, "quota": quota, "used": used, "suspended": token.is_suspended,
        "created_ms": created_ms, "expires_ms": expires_ms,
    })
}

fn row(
    ListedToken { grant, expires_ms, is_suspended, .. }: &ListedToken,
    used: u64,
) -> [String; 5] {
    let quota = grant.quota.map(|quota| format!(" of {}", output::bytes(quota)));
    let expires = match expires_ms.map(|it| UNIX_EPOCH + Duration::from_millis(it)) {
        Some(at) if at <= SystemTime::now() => "expired".into(),
        _ if *is_suspended => "suspended".into(),
        Some(at) if at <= SystemTime::now() + CENTURY => {
            humantime::format_rfc3339_seconds(at).to_string()
        }
        _ => "never".into(),
    };
    [
        grant.name.to_string(),
        grant.read.join(" "),
        grant.write.join(" "),
        output::bytes(used) + &quota.unwrap_or_default(),
        expires,
    ]
}
