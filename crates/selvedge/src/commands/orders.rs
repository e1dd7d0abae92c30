//! `selvedge drain`, `remove`, `revoke`, `declare-lost` and `declare`: an operator's orders.

use super::status::ask_health;
use crate::cli::{Fabric, Session};
use anyhow::{Result, anyhow};
use selvedge_types::operation::{Assurance, Failure, Operation, Order, Topic};
use selvedge_types::{Duration, PeerId};
use selvedge_view::View;
use serde_json::json;
use std::io::Write;
use std::process::ExitCode;
use std::time::{Instant, SystemTime};

/// Gives an order, and returns once a view has it.
async fn give(session: &Session, order: Order) -> Result<()> {
    session.client.execute(Operation::Order(order)).await?;
    Ok(())
}

/// A wait that has lasted for so many looks at the view is explained.
const EXPLAIN_EVERY: usize = 10;

/// What the drain or removal of a peer that is out of reach waits for, as `status` says it.
async fn obstacle(session: &Session, peer: &str) -> Option<String> {
    let view = session.view();
    view.member(view.find(peer)?).filter(|it| it.is_listed() && it.is_out_of_reach())?;
    let verdict = ask_health(session, view.succession()[..view.up_count()].iter().copied()).await?;
    Some(verdict.drains.into_iter().find(|it| it.peer == peer)?.text)
}

/// How long a wait rests between its looks at the view.
const PAUSE: Duration = Duration::from_millis(200);

/// Waits for a view that has the order. That stands already, so no error may say "refused".
pub(super) async fn catch_up<T>(confirm: impl AsyncFn() -> Result<T, Failure>) -> Result<T> {
    loop {
        match confirm().await {
            Err(Failure::Refused { .. } | Failure::Unknown(_)) => tokio::time::sleep(PAUSE).await,
            ended => {
                return ended
                    .map_err(|why| Session::failed(format!("the order stands, but {why}")));
            }
        }
    }
}

/// Shows the peer's slots going, until `is_done`.
async fn watch(
    session: &Session,
    peer: &str,
    is_done: impl Fn(&View, PeerId) -> bool,
) -> Result<()> {
    let bar =
        indicatif::ProgressBar::new_spinner().with_finish(indicatif::ProgressFinish::AndClear);
    let (mut was_draining, mut said) = (false, None);
    for round in 0.. {
        let view = session.view();
        let Some(id) = view.find(peer).filter(|&id| !is_done(&view, id)) else { break };
        let is_draining = view.member(id).is_some_and(|member| member.draining || member.leaving);
        // This client's view may not have the order yet, so only its withdrawal ends the wait.
        if std::mem::replace(&mut was_draining, is_draining) && !is_draining {
            return Err(Session::failed(format!("{peer} is no longer being drained")));
        }
        bar.set_message(format!("{} slots left", view.slots_needing(id).count()));
        if (round + 1) % EXPLAIN_EVERY == 0
            && let Some(text) = obstacle(session, peer).await
            && said.replace(text.clone()).as_ref() != Some(&text)
        {
            bar.suspend(|| _ = writeln!(std::io::stderr(), "{text}"));
        }
        // An idle client does not follow the view, but any peer's answer brings it up to date.
        let informant = view.succession()[round % view.up_count().max(1)];
        session.inspect(informant, Topic::Roles(Vec::new())).await;
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
}

fn report(session: &Session, peer: &str, state: &str) -> Result<()> {
    session.output.print(&json!({ "peer": peer, "state": state }), || format!("{peer}: {state}"))
}

pub(super) mod drain {
    use super::*;

    /// Move a peer's roles and slots to others, and keep it in the roster
    #[derive(clap::Args)]
    pub struct Args {
        /// The peer's name
        peer: String,
        /// Let the peer take roles and slots again
        // Ends a drain. Off, since it reverses the command. Turn it on once the work on the peer is
        // done. The gain is not measured, and has no journal entry.
        #[arg(long)]
        undo: bool,
        /// Return only when the peer holds nothing
        // Gains a safe moment to stop the peer. Off, since moving its data can take hours. Turn it
        // on in a script that goes on to stop it. The gain is not measured, and has no journal
        // entry.
        #[arg(long, conflicts_with = "undo")]
        wait: bool,
        #[command(flatten)]
        fabric: Fabric,
    }

    pub fn run(Args { peer, undo, wait, fabric }: Args, _: &crate::Program) -> Result<ExitCode> {
        fabric.run(async |session| {
            let order = if undo { Order::Undrain } else { Order::Drain };
            give(session, order(peer.as_str().into())).await?;
            if wait {
                catch_up(async || session.client.current_view().await).await?;
                watch(session, &peer, |view, id| view.slots_needing(id).next().is_none()).await?;
                return report(session, &peer, "drained");
            }
            report(session, &peer, if undo { "takes slots again" } else { "draining" })
        })
    }
}

pub(super) mod remove {
    use super::*;

    /// Drain a peer, and then remove it from the roster for good
    #[derive(clap::Args)]
    pub struct Args {
        /// The peer's name, which can never be used again
        peer: String,
        /// Return only when the peer is removed
        // Gains a safe moment to stop the peer. Off, since moving its data can take hours. Turn it
        // on in a script that goes on to stop it. The gain is not measured, and has no journal
        // entry.
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        fabric: Fabric,
    }

    pub fn run(Args { peer, wait, fabric }: Args, _: &crate::Program) -> Result<ExitCode> {
        fabric.run(async |session| {
            give(session, Order::Remove(peer.as_str().into())).await?;
            // A dead peer that holds nothing goes with the next view, unless there is a reason to give.
            let began = Instant::now();
            let is_due = |view: &View, id| {
                !view.is_up(id) && view.is_parting(id) && began.elapsed() < Duration::from_secs(1)
            };
            let is_done = |view: &View, id| view.was_removed(&peer) || !wait && !is_due(view, id);
            let view = session.view();
            if wait {
                catch_up(async || session.client.current_view().await).await?;
                watch(session, &peer, is_done).await?;
            } else if view.find(&peer).is_some_and(|id| !is_done(&view, id))
                && session.client.current_view().await.is_ok()
            {
                watch(session, &peer, is_done).await?;
            }
            if let Some(text) = obstacle(session, &peer).await {
                _ = writeln!(std::io::stderr(), "{text}");
            }
            let is_removed = session.view().was_removed(&peer);
            report(session, &peer, if is_removed { "removed" } else { "leaving" })
        })
    }
}

pub(super) mod revoke {
    use super::*;

    /// Shut a host out at once and for good, whether or not it has joined, and repair what it held
    #[derive(clap::Args)]
    pub struct Args {
        /// The host's name, as `issue` was given it. It can never be used again
        host: String,
        /// Revoke it even if it may have the only copy of something
        // Shuts a host out while other holders are away. Off, since what only it has is then out of
        // reach for good. Turn it on if the host does more harm than that. The gain is not
        // measured. See journal/decisions/access/revoking-a-host.md.
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        fabric: Fabric,
    }

    pub fn run(
        Args { host, accept_data_loss, fabric }: Args,
        _: &crate::Program,
    ) -> Result<ExitCode> {
        fabric.run(async |session| {
            let assurance = if accept_data_loss { Assurance::Waived } else { Assurance::default() };
            let before = session.view();
            give(session, Order::Revoke { host: host.as_str().into(), assurance }).await?;
            let peers = before.peers_on(&host).into_iter().filter_map(|it| before.member(it));
            let peers = Vec::from_iter(peers.map(|it| it.name.as_str()));
            let report = json!({ "host": host, "state": "revoked", "peers": peers });
            session.output.print(&report, || match peers.is_empty() {
                true => format!("no member is on a host called {host}, so check the name. None can join from now on"),
                false => format!(
                    "{host}: revoked, with {}. All keys for S3 change. It has seen the tokens that \
                     were sent to its gateways, so rotate, and look at `selvedge token list`",
                    peers.join(", ")
                ),
            })
        })
    }
}

pub(super) mod declare_lost {
    use super::*;

    /// Stop waiting for a peer's data, and accept the loss of whatever only it had
    #[derive(clap::Args)]
    pub struct Args {
        /// The peer's name
        peer: String,
        /// Confirm that acknowledged writes may be lost
        // Ends the fabric's wait for the peer. Off, so that nobody gives data up by a slip. Turn it
        // on only if its disk is gone for good. The gain is not measured. See
        // journal/decisions/views/declaring-losses.md.
        #[arg(long, required = true)]
        accept_data_loss: bool,
        #[command(flatten)]
        fabric: Fabric,
    }

    pub fn run(Args { peer, fabric, .. }: Args, _: &crate::Program) -> Result<ExitCode> {
        // Connecting may take long, and what is lost meanwhile is not given up.
        let (began, began_by_wall) = (Instant::now(), SystemTime::now());
        fabric.run(async |session| {
            let order = Order::DeclareLost(peer.as_str().into());
            // Views may be stuck, and then no peer can deny a misspelt name. This still shows it.
            session.look_up(|view| view.has_order(&order).map_err(|why| anyhow!(why))).await?;
            let waited = began.elapsed().max(began_by_wall.elapsed().unwrap_or_default());
            session.client.execute(Operation::LateOrder { order, waited }).await?;
            report(session, &peer, "declared lost")
        })
    }
}

pub(super) mod declare {
    use super::*;

    /// Keep the roles KIND/0 to KIND/COUNT-1 always on, so that their timers fire without a call
    #[derive(clap::Args)]
    pub struct Args {
        /// The kind of role
        kind: String,
        /// How many; lowering it deletes no state
        count: u32,
        #[command(flatten)]
        fabric: Fabric,
    }

    pub fn run(Args { kind, count, fabric }: Args, _: &crate::Program) -> Result<ExitCode> {
        fabric.run(async |session| {
            give(session, Order::DeclareRoles { kind: kind.as_str().into(), count }).await?;
            let report = json!({ "kind": kind, "count": count });
            session.output.print(&report, || format!("{kind}: {count} declared"))
        })
    }
}

#[tokio::test]
async fn a_wait_gives_no_refusal_of_an_order_that_stands() {
    let refusal = Failure::Refused { cause: "no majority".into(), retry_after: PAUSE };
    let denial = Failure::Forbidden("the token is no longer accepted".into());
    let answers = std::cell::RefCell::new(vec![Err(denial), Ok(()), Err(refusal)]);
    let confirm = async || answers.borrow_mut().pop().unwrap();
    catch_up(&confirm).await.unwrap();
    let error = catch_up(&confirm).await.unwrap_err();
    assert_eq!(error.to_string(), "the order stands, but the token is no longer accepted");
}
