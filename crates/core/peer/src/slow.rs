//! A short list of the gateway's slowest requests, each with where it has waited.

use alloc::{string::String, vec::Vec};
use selvedge_types::{Duration, Time};
use serde::{Deserialize, Serialize};

const MOST_KEPT: usize = 16;
const KEPT_FOR: Duration = Duration::from_secs(600);

/// One request. Its times are in milliseconds, until the head of its response.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlowRequest {
    /// Its method and path, without the query.
    pub request: String,
    /// Its response's status.
    pub status: u16,
    /// Since its end.
    pub ago_ms: u64,
    /// Behind a flood of requests at the gateway.
    pub queue_ms: u64,
    /// For its client to send the body.
    pub upload_ms: u64,
    /// The rest.
    pub fabric_ms: u64,
    /// What its slowest operation has waited for, if one was slow by itself.
    pub cause: Option<String>,
}

impl SlowRequest {
    /// The time that was not its client's.
    pub fn waited_ms(&self) -> u64 {
        self.queue_ms + self.fabric_ms
    }
}

/// Slowest first, each with when it ended.
#[derive(Default)]
pub(crate) struct SlowRequests(Vec<(Time, SlowRequest)>);

impl SlowRequests {
    pub fn add(&mut self, now: Time, request: SlowRequest) {
        self.0.retain(|it| now < it.0 + KEPT_FOR);
        let at = self.0.partition_point(|it| it.1.waited_ms() > request.waited_ms());
        self.0.insert(at, (now, request));
        // The latest always has a place, so that an old incident hides no new one.
        if self.0.len() > MOST_KEPT {
            self.0.remove(if at == MOST_KEPT { at - 1 } else { MOST_KEPT });
        }
    }

    pub fn list(&self, now: Time) -> Vec<SlowRequest> {
        let kept = self.0.iter().filter(|it| now < it.0 + KEPT_FOR);
        kept.map(|(at, it)| SlowRequest { ago_ms: (now - *at).as_millis() as u64, ..it.clone() })
            .collect()
    }
}

#[test]
fn it_keeps_the_slowest_and_the_latest_for_a_while() {
    let (mut slow, at) = (SlowRequests::default(), |s| Time(0) + Duration::from_secs(s));
    (0..100)
        .for_each(|n| slow.add(at(n), SlowRequest { fabric_ms: 1000 - n, ..Default::default() }));
    let times = |now| Vec::from_iter(slow.list(now).iter().map(SlowRequest::waited_ms));
    assert_eq!(times(at(100)), Vec::from_iter((986..=1000).rev().chain([901])));
    assert_eq!(times(at(650)), [901]);
}
