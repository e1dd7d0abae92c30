//! A peer is lost in a fabric that is never left in peace, and must be replaced all the same.

use super::script::{RESTART, Script};
use crate::sweep::draw::{ms, within};
use crate::{User, Verdict, Workload};
use selvedge_scenario::FaultKind::{Kill, Partition, PowerLoss};
use selvedge_scenario::{Scenario, Span, Who};

/// Peers restart in turn, each sooner after the last than the grace time.
pub fn rolling_restart(mut script: Script) -> Scenario {
    let peers = within(&mut script.rng, 7, 9);
    script.found(peers, 3, 4, 16, Some(9000));
    script.write(75_000, 2.0, 40, 1.0);
    let (kind, every) = (script.kind(&[RESTART]), script.between(2500, 3500));
    script.strike(kind, Who::Next(1), 500, Some(300)).every = Some(ms(every));
    // Once each has restarted, the next to do so is always the proposer.
    lose_one(script, every * peers as u64)
}

/// Orders come back to back, and one site hears of each view after the others.
pub fn stream_of_orders(mut script: Script) -> Scenario {
    let peers = within(&mut script.rng, 6, 7);
    script.found(peers, 3, 2, 8, Some(1000));
    script.scenario.fabric.wan_rtt = Some(Span { low: ms(10), high: ms(200) });
    script.write(28_000, 2.0, 20, 1.0);
    script.settings.orders = true;
    lose_one(script, 1000)
}

fn lose_one(mut script: Script, at: u64) -> Scenario {
    let peer = within(&mut script.rng, 0, script.scenario.fabric.peers - 1);
    let kind = script.rng.pick(&[Kill, PowerLoss, Partition]);
    script.strike(kind, Who::Peer(peer), at, None);
    script.finish()
}

/// Each site's user makes a pin and drops it, again and again.
pub struct Orderers;

impl Workload for Orderers {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        for turn in (0u64..).take_while(|_| !user.is_over()) {
            if let Ok(pin) = user.create_pin(&format!("turn-{}-{turn}", user.site())).await {
                let _may_fail = user.drop_pin(pin).await;
            }
        }
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        let pin = user.create_pin("last-turn").await?;
        Ok(user.drop_pin(pin).await?)
    }
}
