//! Writes to a slot that has two holders on one host.

use crate::caller::{Caller, Sent};
use selvedge_types::operation::{Done, Failure, Operation, Order};
use selvedge_types::request::{Refusal, Response};
use selvedge_types::*;
use selvedge_view::{Condition, Disk, Edit};

const BODY: Bytes = Bytes::from_static(b"a chunk");

/// The only peer that is not on the large host.
const SMALL: PeerId = PeerId(0);

fn beside_a_large_host(condition: Condition) -> Caller {
    let name = |number| format!("{}-{number}", if number == 0 { "small" } else { "big" });
    let (mut caller, disk) = (Caller::named(4, 1, 1, name), Disk { condition, ..Disk::default() });
    caller.edit(vec![Edit::Disk { peer: SMALL, incarnation: Incarnation(1), disk }]);
    caller
}

/// The large host stores whatever it is sent. Returns the request for the small one.
fn write(caller: &mut Caller, operation: Operation) -> Sent {
    caller.submit(operation);
    let (mut small, large): (Vec<_>, _) = caller.drain().into_iter().partition(|it| it.to == SMALL);
    large.iter().for_each(|sent| caller.answer(sent, Response::Stored));
    small.remove(0)
}

fn put() -> Operation {
    Operation::Put { bytes: BODY, fence: None }
}

fn is_stored(caller: &mut Caller) -> bool {
    caller.outcome().inspect(|it| assert_eq!(*it, Ok(Done::Stored(Hash::of(&BODY))))).is_some()
}

#[test]
fn a_write_waits_until_the_second_host_has_it_or_is_down() {
    let keep = Operation::Keep { hash: Hash::of(&BODY), pin: PinId::PERMANENT, fence: None };
    for (operation, goes_down) in [(put(), false), (put(), true), (keep, false)] {
        let mut caller = beside_a_large_host(Condition::Sound);
        let sent = write(&mut caller, operation);
        assert!(!is_stored(&mut caller), "one host has the only copies");
        if goes_down {
            caller.mark_down(SMALL)
        } else {
            caller.answer(&sent, Response::Stored)
        }
        caller.drain().iter().for_each(|sent| caller.answer(sent, Response::Stored));
        assert!(is_stored(&mut caller));
    }
}

#[test]
fn a_write_is_refused_in_one_round_trip_if_the_second_host_is_full() {
    let mut caller = beside_a_large_host(Condition::Full);
    let sent = write(&mut caller, put());
    caller.answer(&sent, Response::Refused(Refusal::Disk));
    let Some(Err(Failure::Refused { cause, retry_after })) = caller.outcome() else {
        panic!("the write was not refused");
    };
    assert!(cause.contains("only one host has room"), "{cause}");
    assert_eq!((retry_after, caller.view.full_slots()), (Failure::OPERATOR_WAIT, 1));
}

#[test]
fn a_second_host_whose_disk_fails_or_that_is_being_drained_holds_up_no_write() {
    let mut caller = beside_a_large_host(Condition::Failing);
    write(&mut caller, put());
    assert!(is_stored(&mut caller));

    let mut caller = beside_a_large_host(Condition::Full);
    let start = Edit::StartMove { slot: SlotId(0), next: [1, 2, 3].map(PeerId).into() };
    caller.edit(vec![Edit::Order(Order::Drain("small-0".into())), start]);
    write(&mut caller, put());
    assert!(is_stored(&mut caller));
}
