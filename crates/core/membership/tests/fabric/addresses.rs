//! Two members that claim one address.

use crate::world::{Host, World};
use selvedge_membership::{ChangeRequest, Membership, MembershipMessage};
use selvedge_store::testing::Disk;
use selvedge_testkit::{address, ms};
use selvedge_types::net::{Frame, Protocol};
use selvedge_types::{Incarnation, PeerId};
use selvedge_view::Grace;

/// Host 1 restarts with the address of host 2, which pauses at once.
fn restart_at_a_paused_peers_address(seed: u64, peers: usize, pause: u64) -> World {
    let mut world = World::running(seed, peers, 1);
    world.kill(1);
    world.converge(ms(10_000));
    world.hosts[1].identity.address = address(2);
    world.start(1);
    world.net.pause(2, ms(pause));
    world.run(ms(40_000));
    world
}

#[test]
fn a_peer_with_a_paused_peers_address_exits_and_leaves_that_one_up() {
    for (seed, pause) in (0..5).flat_map(|seed| [3000, 7000, 15_000].map(|it| (seed, it))) {
        let world = restart_at_a_paused_peers_address(seed, 5, pause);
        let cause = world.hosts[1].fatal.as_deref().unwrap_or_default();
        assert!(cause.contains("p2 answers at"), "seed {seed}, {pause} ms: {cause:?}");
        assert!(world.is_converged() && world.view(0).is_up(PeerId(2)));
    }
}

/// The second release knows rules 2, and admits nobody where another member is up. All run it, or all but `p5`.
fn as_in_the_second_release<const ARE_ALL_OLD: bool>(to: &Host, frame: Frame) -> Frame {
    let envelope = frame.open().unwrap();
    // This keeps a peer that proposes from admitting itself.
    if envelope.protocol == Protocol::Membership
        && matches!(envelope.message(), Ok(MembershipMessage::Present(_)))
        && (ARE_ALL_OLD || to.identity.name != "p5")
    {
        let third = MembershipMessage::Present(Incarnation(0));
        return Frame::new(envelope.sender, &third, frame.body.clone());
    }
    let view = to.machine.as_ref().and_then(Membership::view);
    let (
        Protocol::Membership,
        Some(view),
        Ok(MembershipMessage::Submit { id, help, mut requests }),
    ) = (envelope.protocol, view, envelope.message())
    else {
        return frame;
    };
    requests.retain_mut(|dated| match &mut dated.request {
        ChangeRequest::Admit { applicant, rules, .. } => {
            *rules = 2;
            view.rival_at(applicant.address, &applicant.name).is_none()
        }
        _ => true,
    });
    let help = help && !requests.is_empty();
    let submit = MembershipMessage::Submit { id, help, requests };
    Frame::new(envelope.sender, &submit, frame.body.clone())
}

/// All lose power, and `p5` and `p6` come back at the addresses of two that stay away.
fn restore_at_absent_peers_addresses<const ARE_ALL_OLD: bool>() {
    for seed in 0..20 {
        let mut world = World::founded_under(2, seed, 7, 1, Grace::default());
        world.rewrite = as_in_the_second_release::<ARE_ALL_OLD>;
        (0..7).for_each(|host| world.start(host));
        world.converge(ms(5000));
        world.run(ms(3000));
        (0..7).for_each(|host| world.cut_power(host));
        (0..3).for_each(|host| world.start(host));
        world.run(ms(1000));
        for (from, to) in [(5, 3), (6, 4)] {
            let disk = std::mem::replace(&mut world.hosts[from].bench.disk, Disk::new(0));
            world.hosts[to].identity.name = format!("p{from}").into();
            world.restart_from(to, disk);
        }
        world.converge(ms(30_000));
        assert_eq!(world.view(0).rules(), 2);
    }
}

#[test]
fn a_peer_at_an_absent_peers_address_admits_itself_if_an_older_proposer_does_not() {
    restore_at_absent_peers_addresses::<false>();
}

#[test]
#[should_panic(expected = "not within 30s")]
fn known_issue_peers_of_the_second_release_wait_at_absent_peers_addresses() {
    restore_at_absent_peers_addresses::<true>();
}
