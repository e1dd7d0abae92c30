//! Reading, writing and refusing scenario files.

use selvedge_scenario::{Scenario, Topology};
use selvedge_types::Duration;

const BASE: &str = "name = 'x'\nduration = '60s'\n[fabric]\npeers = 12\nsites = 3\nroles = 4\n";

#[test]
fn the_standard_scenarios_survive_being_written_again() {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios"));
    let paths = folder.unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = paths.filter(|path| path.extension() == Some("toml".as_ref())).collect();
    assert!(files.len() >= 5);
    for path in files {
        let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
        assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
    }
}

#[test]
fn every_kind_of_value_survives_being_written_again() {
    let text = r#"
        [load]
        chunk_sizes = { "100B" = 1, "1.5KiB" = 0.5 }
        [[phase]]
        at = "1.5s"
        reshuffle = true
        [[fault]]
        at = "1m"
        kind = "clock_jump"
        who = "peers:12.5%"
        amount = "-1h"
        lasts = ["1ms", "2s"]
        [[fault]]
        at = "0s"
        kind = "corrupt"
        who = "holders:2"
        amount = 3
        [network]
        loss = "0.25%"
        line = "2.5Mbit/s"
        [[network.site]]
        sites = [1]
        uplink = "512kbit/s"
        nat = true
        [sim]
        anything = 1
    "#;
    let scenario = Scenario::parse(&format!("{BASE}{text}")).unwrap();
    assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
}

#[test]
fn errors_name_the_key_and_the_cause() {
    let fault = |rest: &str| format!("[[fault]]\nat = '1s'\n{rest}");
    for (text, words) in [
        ("peerz = 3".into(), "unknown field `peerz`"),
        ("grace = 10".into(), "a time with its unit"),
        ("grace = '10'".into(), "\"10\" is not a time"),
        ("wan_rtt = ['2s', '1s']".into(), "the shorter first"),
        ("largest_site = 11".into(), "`fabric.largest_site` is 11, and must be from 1 to 10"),
        ("[network]\nprofile = 'fast'".into(), "unknown variant `fast`"),
        ("[network]\nline = '100MB'".into(), "\"100MB\" is not a speed"),
        ("[network]\nloss = '0.5'".into(), "\"0.5\" is not a share"),
        ("[network]\nburst = '5ms'".into(), "`network.burst` needs `burst_loss`"),
        ("[network]\nregion_rtt_ms = [[1, 2], [3, 1]]".into(), "between regions 0 and 1"),
        ("[[network.site]]\nsites = [3]".into(), "`network.site[0].sites` is 3"),
        ("[load]\nrate = nan".into(), "`load.rate` is NaN"),
        ("[load]\nrate = 9e6".into(), "`load.rate` makes 540000000 requests"),
        ("[load]\nmix = { chunk_gets = 1 }".into(), "unknown field `chunk_gets`"),
        ("[load]\nmix = { chunk_get = 0 }".into(), "`load.mix` needs a weight"),
        ("[load]\nchunk_sizes = { 5MiB = 1 }".into(), "`load.chunk_sizes` has 5120KiB"),
        ("[load]\nchunk_sizes = { 4KiB = 1, 4096B = 2 }".into(), "duplicate key"),
        ("[load]\n[[phase]]\nat = '2m'".into(), "`phase[0].at` is 120s"),
        (fault("kind = 'melt'\nwho = 'peer:1'"), "unknown variant `melt`"),
        (fault("kind = 'kill'\nwho = 'everyone'"), "\"everyone\" names nobody"),
        (fault("kind = 'kill'\nwho = 'site:3'"), "`fault[0].who` is \"site:3\""),
        (fault("kind = 'kill'\nwho = 'peer:1'\nevery = '0s'"), "`fault[0].every`"),
        (fault("kind = 'lossy'\nwho = 'peer:1'"), "`fault[0].amount` must be a share"),
        (fault("kind = 'join'\nwho = 'site:1'"), "must be \"peers:N\""),
    ] {
        let error = Scenario::parse(&format!("{BASE}{text}")).unwrap_err().to_string();
        assert!(error.contains(words), "{text}: {error}");
    }
}

#[test]
fn sites_are_even_but_for_the_largest() {
    let text = format!("{BASE}largest_site = 7\nwan_rtt = ['10ms', '20ms']");
    let topology = Topology::new(&Scenario::parse(&text).unwrap(), 1);
    assert_eq!([0, 1, 2].map(|site| topology.members(site)), [0..7, 7..10, 10..12]);
    assert_eq!([6, 7, 11, 12, 13].map(|peer| topology.site_of(peer)), [0, 1, 2, 0, 1]);
    assert_eq!(topology.round_trip(1, 1), Duration::ZERO);
    assert_eq!(topology.round_trip(1, 2), topology.round_trip(2, 1));
    assert!((10..20).contains(&topology.round_trip(0, 2).as_millis()));
}
