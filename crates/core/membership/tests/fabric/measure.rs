//! How long a view takes from the proposer's decision to ask, in virtual time.

use crate::world::World;
use selvedge_membership::{MemberRequest, Membership};
use selvedge_testkit::ms;
use selvedge_types::operation::Order;

const PEERS: usize = 1000;

#[test]
#[ignore = "a measurement"]
fn time_to_every_running_peer() {
    for (name, direct_roster, delegates) in
        [("direct", PEERS, 1), ("1 relay", 0, 1), ("2 relays", 0, 2)]
    {
        let mut world = World::founded(1, PEERS, 30);
        (world.tuning.direct_roster, world.tuning.delegates) = (direct_roster, delegates);
        (0..PEERS).for_each(|host| world.start(host));
        let took = world.converge(ms(5000));
        println!("{name}: founded in {took:?}, {} views, {} frames", world.newest(), world.frames);
        for paused in [0, PEERS / 5, PEERS * 3 / 10] {
            let (mut times, frames) = (Vec::new(), world.frames);
            for _ in 0..20 {
                world.run(ms(4000));
                let (proposer, version) = (world.proposer(0), world.newest());
                let mut hosts: Vec<_> = (0..PEERS).filter(|&host| host != proposer).collect();
                world.rng.shuffle(&mut hosts);
                hosts[..paused].iter().for_each(|&host| world.net.pause(host, ms(3000)));
                let order = Order::DeclareRoles { kind: "k".into(), count: version as u32 };
                world.with(proposer, |machine, cx| {
                    machine.request_edit(cx, MemberRequest::Order(order))
                });
                times.push(world.until(ms(4000), |world| {
                    hosts[paused..].iter().all(|&host| {
                        let view = world.hosts[host].machine.as_ref().and_then(Membership::view);
                        view.is_some_and(|view| view.version().0 > version)
                    })
                }));
            }
            times.sort();
            let (median, worst, frames) = (times[10], times[19], (world.frames - frames) / 20);
            println!("  {paused} paused: median {median:?}, worst {worst:?}, {frames} frames each");
        }
    }
}
