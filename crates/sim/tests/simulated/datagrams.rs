//! Small frames between sites go as datagrams where those get through, and no write arrives twice.

use crate::support::passing_runs;
use selvedge_sim::Run;

fn runs(rest: &str) -> Vec<Run> {
    let runs = passing_runs(&format!(
        r#"
        name = "datagrams"
        duration = "12s"
        fabric = {{ peers = 48, sites = 3, roles = 40, wan_rtt = "60ms" }}
        load = {{ rate = 150, mix = {{ role_write = 2, role_read = 1 }} }}
        {rest}
        "#
    ));
    for Run { report, .. } in &runs {
        assert!(report.requests.values().all(|kind| kind.failed == 0), "{report}");
    }
    runs
}

fn count(run: &Run, mark: &str) -> u64 {
    run.marks.get(mark).copied().unwrap_or(0)
}

/// Every run fails if a write reaches a peer twice, by one way or by two.
#[test]
fn a_call_runs_once_through_loss_repeats_and_fallbacks_to_the_trunk() {
    let fault =
        "[[fault]]\nat = '3s'\nkind = 'lossy'\nwho = 'site:1'\nlasts = '6s'\namount = '12%'";
    for run in runs(&format!("[network]\nloss = '0.5%'\n{fault}")) {
        let marks = ["datagram-sent", "datagram-repeated", "datagrams-unanswered"];
        let counts = marks.map(|mark| count(&run, mark));
        assert!(counts[0] > 1000 && counts[1] > 100 && counts[2] > 0, "{counts:?}");
    }
}

#[test]
fn no_request_waits_to_find_that_a_site_blocks_udp_or_is_behind_nat() {
    for key in ["udp = false", "nat = true"] {
        for run in runs(&format!("[network]\nloss = '0%'\n[[network.site]]\nsites = [2]\n{key}")) {
            assert!(count(&run, "datagram-sent") > 100, "{key}");
            assert_eq!(count(&run, "datagrams-unanswered"), 0, "{key}");
        }
    }
}

#[test]
fn a_link_that_is_cut_one_way_fails_no_request() {
    let fault = "[[fault]]\nat = '4s'\nkind = 'partition'\nwho = 'peers:3'\nfrom = 'peers:8'\none_way = true\nlasts = '7s'";
    assert!(runs(fault).iter().any(|run| count(run, "datagrams-unanswered") > 0));
}
