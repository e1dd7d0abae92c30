//! A workload that retries with no sleep does not stop simulated time.

use selvedge_role::Registry;
use selvedge_sim::{Scenario, Simulator, User, Verdict, Workload};
use selvedge_types::{Bytes, MAX_CHUNK_BYTES, PinId, operation::Operation};

struct Stubborn;

impl Workload for Stubborn {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        let (too_large, mut tries) = (Bytes::from(vec![0; MAX_CHUNK_BYTES + 1]), 0);
        while !user.is_over() {
            let put = Operation::put(too_large.clone(), PinId(7));
            assert!(user.execute(put).await.is_err());
            tries += 1;
            assert!(tries < 10_000, "time stands still");
        }
        Ok(())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Ok(())
    }
}

#[test]
fn a_loop_that_retries_a_refusal_at_once_reaches_the_end_of_its_run() {
    let scenario =
        "name = 'x'\nduration = '1s'\nfabric = { peers = 3, sites = 1, roles = 1, slots = 64 }";
    let simulator = Simulator::new(Registry::stock()).workload(Stubborn);
    let report = simulator.run(&Scenario::parse(scenario).unwrap(), 1).unwrap().report;
    assert!(report.ok, "{:?}", report.violations);
}
