//! Any or all addresses may change. Peers have DNS names, unless a test says otherwise.

use crate::support::{each_seed, passing_runs};
use selvedge_role::Registry;
use selvedge_scenario::{Promise, Report};
use selvedge_sim::{Scenario, Simulator};

/// A run ends well only if every peer is up again, and every role and chunk is read back.
fn run(fabric: &str, faults: &str) -> Vec<Report> {
    let scenario = format!(
        "name = 'addresses'
        duration = '20s'
        fabric = {{ {fabric}, roles = 30, slots = 256, wan_rtt = ['10ms', '60ms'] }}
        load = {{ rate = 50, preload_chunks = 30 }}
        fault = [{faults}]"
    );
    passing_runs(&scenario).into_iter().map(|run| run.report).collect()
}

fn restart(kind: &str, movers: &str) -> String {
    format!(
        "{{ at = '3s', kind = '{kind}', who = 'peers:100%', lasts = '4s' }},
        {{ at = '6s', kind = 'new_address', who = '{movers}' }}"
    )
}

#[test]
fn a_fabric_comes_back_with_some_or_all_peers_at_new_addresses() {
    for kind in ["stop", "power_loss"] {
        for movers in ["peers:2", "peers:3", "peers:100%"] {
            run("peers = 5, sites = 5", &restart(kind, movers));
        }
    }
}

#[test]
fn without_names_a_minority_comes_back_at_new_addresses_and_a_majority_waits() {
    let scenario = |movers| {
        format!(
            "name = 'numbers'
            duration = '20s'
            fabric = {{ peers = 5, sites = 5, roles = 30, slots = 256 }}
            load = {{ rate = 50, preload_chunks = 30 }}
            sim = {{ dns_names = false }}
            fault = [{}]",
            restart("kill", movers)
        )
    };
    passing_runs(&scenario("peers:2"));
    let waiting = Scenario::parse(&scenario("peers:3")).unwrap();
    each_seed(1..=4, |seed| {
        let report = Simulator::new(Registry::stock()).run(&waiting, seed).unwrap().report;
        assert!(!report.ok && report.views <= 3, "seed {seed}: {report}");
        let only_waits = report.violations.iter().all(|it| it.promise == Promise::Liveness);
        assert!(only_waits, "seed {seed}: {report}");
    });
}

#[test]
fn a_fabric_is_taken_over_with_all_that_it_had_and_no_copy_displaces_a_peer() {
    let scenario = "
        name = 'taken-over'
        duration = '5s'
        fabric = { peers = 5, sites = 3, roles = 30, slots = 64 }
        load = { rate = 50, preload_chunks = 30 }
        sim = { take_over = true, twin = true }";
    let scenario = Scenario::parse(scenario).unwrap();
    each_seed(0..12, |seed| {
        let run = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap();
        assert!(run.report.ok, "seed {seed}: {}", run.report);
        assert_eq!(run.marks.get("member-enlisted"), Some(&5), "seed {seed}");
    });
}

#[test]
fn a_take_over_leaves_out_no_peer_behind_nat() {
    let scenario = "
        name = 'taken-over-behind-nat'
        duration = '3s'
        fabric = { peers = 9, sites = 3, roles = 5, slots = 16 }
        network.site = [{ sites = [0], nat = true }]
        load = { rate = 10, preload_chunks = 30 }
        sim = { take_over = true }";
    let scenario = Scenario::parse(scenario).unwrap();
    each_seed(0..12, |seed| {
        let run = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap();
        assert!(run.report.ok, "seed {seed}: {}", run.report);
        assert_eq!(run.marks.get("member-enlisted"), Some(&9), "seed {seed}");
    });
}

#[test]
fn a_fabric_whose_votes_go_through_relays_comes_back_at_new_addresses() {
    run("peers = 150, sites = 6", &restart("power_loss", "peers:100%"));
}

#[test]
fn a_running_peer_is_listed_anew_before_anyone_misses_it() {
    let fault = "{ at = '3s', kind = 'new_address', who = 'peers:1', every = '6s' }";
    for report in run("peers = 20, sites = 4", fault) {
        let failed: u64 = report.requests.values().map(|kind| kind.failed).sum();
        assert_eq!((report.views, report.generation_changes, failed), (3, 0, 0), "{report}");
    }
}

#[test]
fn running_peers_that_all_move_find_each_other_through_the_seeds() {
    run("peers = 40, sites = 4", "{ at = '3s', kind = 'new_address', who = 'peers:100%' }");
}

#[test]
fn chunks_are_read_from_moved_peers_that_no_view_can_list() {
    let loss = "{ at = '2s', kind = 'kill', who = 'peer:1' }";
    run("peers = 3, sites = 1", &format!("{loss}, {}", restart("power_loss", "peers:100%")));
}

#[test]
fn a_peer_behind_nat_asks_the_seeds_when_all_others_have_moved() {
    for [peer, one, other] in [[0, 1, 2], [1, 2, 0]] {
        let scenario = format!(
            "name = 'left-behind'
            duration = '10s'
            fabric = {{ peers = 3, sites = 3, roles = 1, slots = 1 }}
            network = {{ site = [{{ sites = [{peer}], nat = true }}] }}
            fault = [
                {{ at = '2s', kind = 'kill', who = 'site:{peer}', lasts = '1s' }},
                {{ at = '2500ms', kind = 'new_address', who = 'site:{one}' }},
                {{ at = '2500ms', kind = 'new_address', who = 'site:{other}' }},
            ]"
        );
        passing_runs(&scenario);
    }
}

/// Two of five are dead, so no view can list the new addresses that relays would need.
#[test]
fn holders_behind_nat_that_move_while_views_wait_serve_other_sites() {
    let scenario = "
        name = 'moved-while-views-wait'
        duration = '6s'
        fabric = { peers = 5, sites = 3, roles = 1, slots = 10 }
        network.site = [{ sites = [0], nat = true }]
        load = { rate = 1, preload_chunks = 16, mix = { role_write = 1 } }
        fault = [
          { at = '1s', kind = 'power_loss', who = 'site:0', lasts = '2s' },
          { at = '1s', kind = 'new_address', who = 'site:0' },
          { at = '1s', kind = 'kill', who = 'peer:2' },
          { at = '1s', kind = 'kill', who = 'peer:4' },
        ]";
    let (scenario, simulator) =
        (Scenario::parse(scenario).unwrap(), Simulator::new(Registry::stock()));
    each_seed(0..40, |seed| {
        let report = simulator.run(&scenario, seed).unwrap().report;
        assert!(report.ok, "{report}");
    });
}
