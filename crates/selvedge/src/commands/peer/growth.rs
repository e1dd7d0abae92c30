//! Lets a fabric's only peer take up the credentials with which `issue` has made it grow.

use selvedge_live::{Credentials, Host, PeerHandle, TokenDigests};
use std::{path::PathBuf, time::Duration};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

const READ_EVERY: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Watches `file`, if the peer started with the right to act alone. It goes on serving, but takes
/// the new tokens only once it has a fellow: an old copy must never act alone for their holders.
pub async fn follow(
    file: PathBuf,
    own: Credentials,
    peer: PeerHandle,
    tokens: watch::Sender<TokenDigests>,
) -> Option<()> {
    own.may_act_alone.then_some(())?;
    let is_next = |new: &Credentials| (new.fabric, &new.name) == (own.fabric, &own.name);
    let renewed = loop {
        sleep(READ_EVERY).await;
        let file = file.clone();
        let read = spawn_blocking(|| Credentials::load(file)).await.ok()?;
        let Some(new) = read.ok().filter(is_next) else { continue };
        let Some(joiner) = new.first_joiner.clone() else { continue };
        let interim = new.clone().with_tokens_of(own.clone());
        // A file that is being copied may be cut short.
        if peer.visit(|host| host.renew(interim)).await?.is_ok() {
            tracing::info!("has read its new credentials, and lets {joiner} join");
            break new;
        }
    };
    let has_grown = |host: &mut Host| host.peer().view().is_some_and(|it| it.roster_len() > 1);
    while !peer.visit(has_grown).await? {
        sleep(LOOK_EVERY).await;
    }
    tokens.send_replace(renewed.tokens.clone());
    peer.visit(|host| host.renew(renewed)).await?.ok()
}
