//! A gateway whose machine is short of CPU.

use crate::fabric::Fabric;
use selvedge_types::{Duration, Hash};

#[tokio::test]
async fn a_starved_gateway_says_that_it_is_late_until_it_has_caught_up() {
    let fabric = Fabric::start().await;
    // The peers share this test's one thread.
    let hog = tokio::spawn(async {
        loop {
            std::thread::sleep(Duration::from_millis(100));
            tokio::task::yield_now().await;
        }
    });
    let line = format!("GET /v1/chunks/{}", Hash::of(b"absent"));
    fabric.until(&line, |answer| answer.headers.contains_key("selvedge-late")).await;
    hog.abort();
    fabric.until(&line, |answer| !answer.headers.contains_key("selvedge-late")).await;
}
