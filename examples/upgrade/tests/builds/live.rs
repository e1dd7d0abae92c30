//! A rolling upgrade under load, with two binaries, its rollback, and the upgrade again.

use crate::support::{Fabric, eventually};
use selvedge::client::Client;
use serde_json::Value;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use upgrade::this_week::{Report, Till};

const OLD: &str = env!("CARGO_BIN_EXE_last-week");
const NEW: &str = env!("CARGO_BIN_EXE_this-week");
const PEERS: usize = 5;
const TILLS: u32 = 16;

/// Sells until told to stop, and gives the count. Every sale must succeed, exactly once.
async fn sell(client: Client, till: u32, is_over: Arc<AtomicBool>) -> u64 {
    let mut sold = 0;
    loop {
        let is_last = is_over.load(Ordering::Relaxed);
        sold += 1;
        assert_eq!(client.invoke(Till::at(till).sell(1)).await.unwrap(), sold);
        let bytes = selvedge::Bytes::from(format!("receipt {sold} of till {till}"));
        let hash = client.put(bytes.clone()).await.unwrap();
        assert_eq!(client.get(hash).await.unwrap(), Some(bytes));
        if is_last {
            return sold;
        }
    }
}

/// Has each binary work out every declared role's owner and holders, and compares them.
fn placement(fabric: &mut Fabric) -> Vec<Value> {
    let mut rows = Vec::new();
    eventually("one view for both builds", || {
        let [old, new] = [OLD, NEW].map(|program| {
            fabric.program = program;
            let mut answer = fabric.json(&["roles", "--limit=1000"]);
            let roles = answer["roles"].as_array_mut().unwrap();
            roles.iter_mut().for_each(|role| drop(role["generation"].take()));
            answer
        });
        assert!(old["view"] != new["view"] || old == new, "{old}\n{new}");
        rows.clone_from(new["roles"].as_array().unwrap());
        old["view"] == new["view"]
    });
    rows
}

#[test]
fn no_request_fails_and_placement_never_differs() {
    let mut fabric = Fabric::up(OLD, &["--peers=5", "--sites=5"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(fabric.client());
    let is_over = Arc::new(AtomicBool::new(false));
    for till in 0..TILLS {
        runtime.block_on(client.invoke(Till::at(till).sell(0))).unwrap();
    }
    let sellers: Vec<_> =
        (0..TILLS).map(|till| runtime.spawn(sell(client.clone(), till, is_over.clone()))).collect();

    let mut builds = [OLD; PEERS];
    let steps = [(0, NEW), (1, NEW), (0, OLD), (2, NEW), (3, NEW), (4, NEW), (0, NEW)];
    let there_and_back =
        [OLD, NEW].into_iter().flat_map(|it| (0..PEERS).map(move |peer| (peer, it)));
    for (step, (peer, program)) in steps.into_iter().chain(there_and_back).enumerate() {
        fabric.stop(peer);
        fabric.program = program;
        fabric.restart(peer);
        eventually("readiness", || fabric.status(peer).is_some_and(|it| it["ready"] == true));
        builds[peer] = program;
        if step == 0 {
            fabric.json(&["declare", "auditor", "60"]);
        }

        eventually("one view at every peer", || {
            let all: Vec<_> = (0..PEERS).map(|peer| fabric.status(peer).unwrap()).collect();
            let distinct = |key| all.iter().map(|it| it[key].to_string()).collect::<BTreeSet<_>>();
            let is_one_view = distinct("view").len() == 1;
            assert!(!is_one_view || distinct("placement_digest").len() == 1, "{all:?}");
            is_one_view
        });
        let roles = placement(&mut fabric);
        let auditors =
            roles.iter().filter(|it| it["role"].as_str().unwrap().starts_with("auditor"));
        for role in auditors {
            let can_own = |id: &Value| builds[fabric.find(id)] == NEW;
            match &role["owner"] {
                Value::Null => assert!(!role["holders"].as_array().unwrap().iter().any(can_own)),
                owner => assert!(can_own(owner), "{role} with {builds:?}"),
            }
        }
        assert_eq!(roles.len(), 16 + 60);
    }

    is_over.store(true, Ordering::Relaxed);
    for (till, seller) in (0..TILLS).zip(sellers) {
        let sold = runtime.block_on(seller).unwrap();
        let Report { cents, receipts, is_whole } =
            runtime.block_on(client.invoke(Till::at(till).report())).unwrap();
        println!("till {till}: {sold} sales, {receipts} of them by the new build");
        assert!(cents == sold && is_whole && 0 < receipts && receipts < sold);
    }
}
