//! An answer about a chunk that has waited for the disk must still be true when it leaves.

use crate::fabric::{Fabric, endpoint, list};
use selvedge_types::disk::Area;
use selvedge_types::net::{Access, Frame, Protocol, Sender};
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::request::{Answer, Portion, Refusal, Request, RequestKind, Response};
use selvedge_types::{Bytes, Fence, Generation, Hash, OpId, PinId};

const BYTES: Bytes = Bytes::from_static(b"these bytes are about to be deleted");
const OP: OpId = OpId(1 << 40);

fn run(fabric: &mut Fabric, operation: Operation) -> Done {
    let op = fabric.submit(operation);
    fabric.wait(1);
    fabric.outcome(op).cloned().unwrap().unwrap()
}

fn with_a_pin() -> (Fabric, PinId) {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..4).for_each(|node| fabric.start(node));
    fabric.wait(10);
    let order = Order::CreatePin { name: "a".into(), fence: None };
    let Done::Pinned(pin) = run(&mut fabric, Operation::Order(order)) else { panic!("no pin") };
    (fabric, pin)
}

/// What a holder answers if its disk leaves `area` alone until `order` has been carried out.
fn answer(fabric: &mut Fabric, area: Area, kind: RequestKind, order: Option<Order>) -> Response {
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    let config = view.slot(Hash::of(&BYTES).slot(view.slot_count()));
    let (holder, asker) = (config.holders[0].0 as usize, config.holders[1]);
    fabric.stalled = Some((holder, area));
    let body = if kind.writes() { BYTES } else { Bytes::new() };
    let (epoch, portion) = (config.epoch, Portion::Whole);
    let request = Request { op: OP, epoch, priority: 0, takedowns: 0, kind, portion, behalf: None };
    let history = fabric.peers[0].as_ref().unwrap().history();
    let sender = view.sent_in(history, Sender { peer: Some(asker), ..Sender::default() });
    let frame = Frame::new(sender, &request, body);
    fabric.receive(holder, endpoint(asker.0 as usize), Access::Peer, frame);
    fabric.wait(1);
    order.into_iter().for_each(|order| _ = run(fabric, Operation::Order(order)));
    fabric.stalled = None;
    let mut answers = Vec::new();
    fabric.step(&mut |_, packet| {
        let envelope = packet.frame.open().unwrap();
        if envelope.protocol == Protocol::Answer
            && let Ok(Answer { op: OP, response, .. }) = envelope.message()
        {
            answers.push(response);
        }
    });
    assert_eq!(answers.len(), 1, "{answers:?}");
    answers.remove(0)
}

#[test]
fn a_write_is_not_acknowledged_if_its_chunk_was_deleted_while_it_waited() {
    let hash = Hash::of(&BYTES);
    let fence = Fence { role: list("", "").role, generation: Generation(1) };
    for (area, fence) in [(Area::Roles, Some(fence)), (Area::Chunks, None)] {
        let after = |order: &dyn Fn(PinId) -> Option<Order>| {
            let (mut fabric, pin) = with_a_pin();
            let kind =
                RequestKind::Put { hash, pin, fence: fence.clone(), has_body: true, unpaid: None };
            answer(&mut fabric, area, kind, order(pin))
        };
        assert_eq!(after(&|_| None), Response::Stored);
        assert_eq!(after(&|_| Some(Order::TakeDown(hash))), Response::Refused(Refusal::TakenDown));
        let dropped = after(&|pin| Some(Order::DropPin { pin, fence: None }));
        assert!(matches!(dropped, Response::Refused(Refusal::PinDropped(_))), "{dropped:?}");
    }
}

#[test]
fn a_read_is_not_served_if_its_chunk_was_taken_down_while_it_waited() {
    let ((mut fabric, _), hash) = (with_a_pin(), Hash::of(&BYTES));
    run(&mut fabric, Operation::Put { bytes: BYTES, fence: None });
    let response =
        answer(&mut fabric, Area::Chunks, RequestKind::Get(hash), Some(Order::TakeDown(hash)));
    assert_eq!(response, Response::Refused(Refusal::TakenDown));
}
