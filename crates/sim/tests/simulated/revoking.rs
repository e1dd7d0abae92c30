//! A running host is revoked under load, and every promise holds.

use crate::support::passing_runs;

#[test]
fn a_revoked_peer_is_repaired_and_removed_whatever_its_part() {
    let wipe = "{ at = '1s', kind = 'wipe', who = 'peer:1', lasts = '4s' },";
    for (who, before) in [("proposer", ""), ("owner:hottest", ""), ("peer:2", wipe)] {
        let scenario = format!(
            "name = 'revoke'
            duration = '15s'
            fabric = {{ peers = 7, sites = 4, roles = 8, slots = 32 }}
            load = {{ rate = 50, preload_chunks = 50 }}
            fault = [{before} {{ at = '2s', kind = 'revoke', who = '{who}' }}]"
        );
        for run in passing_runs(&scenario) {
            assert!(run.marks.contains_key("planner-remove"), "{who}: {}", run.report);
        }
    }
}
