//! Requests for peers to which the caller has no link.

use crate::caller::{Caller, Sent};
use selvedge_types::operation::{Done, Operation};
use selvedge_types::request::{Ask, Say};
use selvedge_types::{Bytes, PeerId};

/// Stores a chunk whose two distant holders the caller has never heard from.
fn put_far(caller: &mut Caller) -> (Operation, [Sent; 3]) {
    for number in 0..50u8 {
        let put = Operation::Put { bytes: Bytes::from(vec![number; 2]), fence: None };
        caller.submit(put.clone());
        let sent = caller.sent::<3>();
        if sent.iter().filter(|sent| sent.door.is_some()).count() == 2 {
            return (put, sent);
        }
        sent.iter().for_each(|sent| caller.answer(sent, Say::Stored));
        caller.outcome().unwrap().unwrap();
    }
    panic!("nothing went through a door");
}

#[test]
fn answers_through_doors_count_as_their_senders_and_steady_use_opens_a_link() {
    let mut caller = Caller::warm(600, 3, 4096);
    let (put, sent) = put_far(&mut caller);
    let site = |caller: &Caller, peer: PeerId| caller.view.member(peer).unwrap().site;
    for sent in sent.iter().filter(|sent| sent.door.is_some()) {
        assert_eq!(site(&caller, sent.to), site(&caller, sent.door.unwrap()));
        caller.answer(sent, Say::Stored);
    }
    assert!(matches!(caller.outcome(), Some(Ok(Done::Stored(_)))));

    let pings = |caller: &mut Caller| {
        caller.submit(put.clone());
        caller.all_sent().into_iter().filter(|sent| sent.request.ask == Ask::Ping).collect()
    };
    let (second, third): (Vec<_>, Vec<_>) = (pings(&mut caller), pings(&mut caller));
    assert_eq!((second.len(), third.len()), (0, 2));
    third.iter().for_each(|ping| caller.answer(ping, Say::Pong));
    caller.submit(put);
    assert!(caller.sent::<3>().iter().all(|sent| sent.door.is_none()));
}

#[test]
fn a_request_that_a_door_has_swallowed_is_soon_sent_directly() {
    let mut caller = Caller::warm(600, 3, 4096);
    put_far(&mut caller);
    caller.wait(400);
    assert!(caller.sent::<2>().iter().all(|sent| sent.door.is_none()));
}

#[test]
fn a_peer_whose_own_link_is_cut_is_reached_through_a_door_until_it_answers_on_it() {
    let mut caller = Caller::warm(3, 3, 64);
    let put = Operation::Put { bytes: Bytes::from_static(b"holes"), fence: None };
    caller.submit(put.clone());
    let [first, cut, _] = caller.sent::<3>();
    assert_eq!(cut.door, None);
    caller.answer(&first, Say::Stored);
    caller.wait(1500);
    let again = caller.drain().into_iter().find(|sent| sent.to == cut.to).unwrap();
    assert!(again.door.is_some());
    caller.answer(&again, Say::Stored);
    assert!(matches!(caller.outcome(), Some(Ok(Done::Stored(_)))));

    let door = |caller: &mut Caller| {
        caller.submit(put.clone());
        caller.drain().into_iter().find(|sent| sent.to == cut.to).unwrap().door
    };
    assert_eq!(door(&mut caller), again.door);
    caller.answer(&cut, Say::Stored);
    assert_eq!(door(&mut caller), None);
}
