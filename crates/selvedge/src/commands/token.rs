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

/// Make, list and revoke tokens that are limited to some datasets and roles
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
        #[arg(long, value_name = "SIZE")]
        quota: Option<ByteSize>,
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
    /// End a token on every peer within 30 s; what it has stored stays
    Revoke {
        /// Its name, which can then be used again
        name: String,
        #[command(flatten)]
        fabric: Fabric,
    },
}

fn parse_life(text: &str) -> Result<Duration> {
    let life = humantime::parse_duration(text)?;
    ensure!((Duration::from_secs(1)..=CENTURY).contains(&life), "give from 1s to 100years");
    Ok(life)
}

pub fn run(Args { action }: Args, _: &Program) -> Result<ExitCode> {
    match action {
        Action::Create { name, read, write, quota, expires, out, fabric } => {
            let grant = Grant { name, read, write, quota: quota.map(|it| it.0) };
            grant.check().map_err(anyhow::Error::msg)?;
            ensure!(
                grant.quota != Some(0),
                "a quota of 0 allows nothing; for no limit, leave it out"
            );
            if let Some(path) = &out {
                ensure!(!path.exists(), "{} exists already", path.display());
            }
            let authority = fabric.options()?.credentials.authority;
            fabric.run(async |session| {
                let (token, made) = session.client.create_token(grant, expires).await?;
                let credentials = ClientCredentials { token, authority };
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
        "name": name, "read": read, "write": write, "quota": quota, "used": quota.and(Some(used)),
        "created_ms": created_ms, "expires_ms": expires_ms,
    })
}

fn row(ListedToken { grant, expires_ms, .. }: &ListedToken, used: u64) -> [String; 5] {
    let used =
        grant.quota.map(|quota| format!("{} of {}", output::bytes(used), output::bytes(quota)));
    let expires = match expires_ms.map(|it| UNIX_EPOCH + Duration::from_millis(it)) {
        Some(at) if at <= SystemTime::now() => "expired".into(),
        Some(at) if at <= SystemTime::now() + CENTURY => {
            humantime::format_rfc3339_seconds(at).to_string()
        }
        _ => "never".into(),
    };
    [
        grant.name.to_string(),
        grant.read.join(" "),
        grant.write.join(" "),
        used.unwrap_or("no quota".into()),
        expires,
    ]
}
