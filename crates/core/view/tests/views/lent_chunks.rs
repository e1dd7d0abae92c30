//! Whom a takedown waits for, as it looks for calls that have its bytes.

use crate::fabric::{Fabric, role};
use futures_util::FutureExt;
use selvedge_types::file::Lent;
use selvedge_types::operation::{Done, Failure, Operation};
use selvedge_types::{Hash, PeerId};
use std::{cell::Cell, future::poll_fn, pin::pin, task::Poll};

/// How many calls it finds if each peer that answers names its own. `None` if it waits.
fn found(fabric: &Fabric, silent: &[u32]) -> Option<usize> {
    found_after(fabric, silent, [false, false]).map(Result::unwrap)
}

/// The same, if each of the two times has or has not passed once the answers are in.
fn found_after(
    fabric: &Fabric,
    silent: &[u32],
    passed: [bool; 2],
) -> Option<Result<usize, Failure>> {
    let execute = async |operation| {
        let Operation::Inspect { peer: PeerId(peer), .. } = operation else { unreachable!() };
        if silent.contains(&peer) {
            std::future::pending::<()>().await;
        }
        let lent = Lent::from([(Hash::default(), role(peer))]);
        Ok(Done::Report(serde_json::to_vec(&lent).unwrap().into()))
    };
    let is_over = Cell::new(false);
    let times = [(passed[0], false), (passed[1], true)].map(|(has_passed, is_end)| {
        let is_over = &is_over;
        poll_fn(move |_| match has_passed && (!is_end || is_over.get()) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
    });
    let mut search = pin!(fabric.view.find_lent(execute, times));
    let found = search.as_mut().now_or_never().or_else(|| {
        is_over.set(true);
        search.now_or_never()
    });
    found.map(|lent| Ok(lent?.len()))
}

#[test]
fn a_takedown_hears_two_holders_and_waits_for_no_single_one() {
    assert_eq!(found(&Fabric::new(3, 3, 4), &[0, 1]), None);
    for silent in 0..3 {
        assert_eq!(found(&Fabric::new(3, 3, 4), &[silent]), Some(2));
    }
}

#[test]
fn a_takedown_ends_in_its_requests_time_and_says_so_if_too_little_was_left_to_ask() {
    assert_eq!(found_after(&Fabric::new(3, 3, 4), &[0, 1], [false, true]), Some(Ok(1)));
    assert_eq!(found_after(&Fabric::new(3, 3, 4), &[0], [true, true]), Some(Ok(2)));
    let late = found_after(&Fabric::new(3, 3, 4), &[0, 1], [true, true]);
    assert!(matches!(late, Some(Err(Failure::Unknown(why))) if why.contains("repeat")));
}
