//! What the director orders.

use selvedge_scenario::{Action, Bodies, Director, Disk, Place, Scenario, Workload};
use selvedge_types::{FabricId, Time};
use selvedge_view::View;

/// The actions of `faults` on 6 peers at 3 sites, each with its second.
fn actions(faults: &[&str]) -> Vec<(u64, Action)> {
    let base =
        "name = 'x'\nduration = '60s'\nfabric = { peers = 6, sites = 3, roles = 1, slots = 4 }";
    let text = format!("{base}\nfault = [{{ {} }}]", faults.join(" }, { "));
    let scenario = Scenario::parse(&text).unwrap();
    let address = |peer| ([127, 0, 0, 1], 1 + peer as u16).into();
    let view = View::found(scenario.founding(FabricId(1), &["list".into()], address)).unwrap();
    let mut director = Director::new(&Workload::new(&scenario, 1, Bodies::Real, 0), Time(0));
    let mut now = Time(0);
    while director.deadline() != Time::NEVER {
        now = now.max(director.deadline());
        director.poll(now, &view);
    }
    director
        .into_timeline()
        .into_iter()
        .map(|(at, action)| (at.0 / 1_000_000_000, action))
        .collect()
}

#[test]
fn overlapping_faults_release_a_peer_when_the_last_ends() {
    let found = actions(&[
        "at = '1s', kind = 'pause', who = 'peer:2', lasts = '20s'",
        "at = '2s', kind = 'kill', who = 'peer:2', lasts = '5s'",
        "at = '4s', kind = 'old_disk', who = 'peer:2', lasts = '5s'",
    ]);
    let start = Action::Start { peer: 2, disk: Disk::Old };
    assert_eq!(
        found,
        [(1, Action::Pause(2)), (2, Action::CopyDisks), (2, Action::Kill(2)), (9, start)]
    );
}

#[test]
fn a_rolling_restart_takes_each_peer_in_turn() {
    let found = actions(&[
        "at = '1s', kind = 'stop', who = 'next:1', lasts = '1s', every = '2s', until = '11s'",
    ]);
    let stops: Vec<_> = found.into_iter().step_by(2).collect();
    assert_eq!(stops, Vec::from_iter((0..6).map(|peer| (1 + 2 * peer as u64, Action::Stop(peer)))));
}

#[test]
fn clients_are_cut_off_only_with_their_whole_site() {
    let cut = |who: &str| {
        let fault = format!("at = '1s', kind = 'partition', one_way = true, who = '{who}'");
        let [(_, Action::Cut(cut))] = &actions(&[&fault])[..] else { panic!("not one cut") };
        cut.clone()
    };
    assert!(cut("site:1").blocks(Place::Clients(1), Place::Peer(0)));
    assert!(!cut("site:1").blocks(Place::Peer(0), Place::Clients(1)));
    assert!(!cut("peer:2").blocks(Place::Clients(1), Place::Peer(0)));
}

#[test]
fn taking_out_one_fault_leaves_the_draws_of_another() {
    let jump = "at = '1s', kind = 'clock_jump', who = 'peers:2', amount = '1h'";
    let kill = "at = '5s', kind = 'kill', who = 'peers:50%', lasts = ['1s', '9s']";
    let alone = actions(&[kill]);
    assert_eq!(alone.len(), 6);
    assert_eq!(actions(&[jump, kill])[2..], alone);
}
