//! A region's blackout.

use crate::support::passing_runs;
use selvedge_role::Registry;
use selvedge_sim::{Scenario, Simulator};

const BLACKOUT: &str = include_str!("../../../../scenarios/region-blackout.toml");

#[test]
fn every_role_has_an_owner_within_3_s_of_a_regions_blackout() {
    passing_runs(BLACKOUT);
}

#[test]
fn so_it_has_where_sites_are_watched_as_wholes() {
    passing_runs(&BLACKOUT.replace("peers = 60", "peers = 120"));
}

#[test]
fn so_it_has_where_each_peer_is_a_site() {
    let homes =
        BLACKOUT.replace("sites = 15", "sites = 60").replace("[6, 4, 3, 2]", "[24, 16, 12, 8]");
    passing_runs(&homes.replace("rate = 1000", "rate = 300"));
}

#[test]
fn without_names_that_blackout_fails_requests() {
    let naming = "[[fault]]\nat = '25s'\nkind = 'name_regions'\nwho = 'peers:100%'";
    let scenario = Scenario::parse(&format!("{BLACKOUT}\n{naming}")).unwrap();
    let report = Simulator::new(Registry::stock()).run(&scenario, 1).unwrap().report;
    assert!(report.to_string().contains("too few of the slot's holders are up"), "{report}");
}

#[test]
fn a_running_fabric_names_its_regions_and_fails_no_request() {
    passing_runs(include_str!("../../../../scenarios/regions-named-later.toml"));
}
