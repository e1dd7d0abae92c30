//! Letters are fenced, ordered and taken once; so are effects on outside resources.

use crate::world::{World, id};
use selvedge_role::{Admission, FenceRecord, Json, List, Registry};
use selvedge_types::operation::OutsideEffect;
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::{Bytes, Fence, Generation};

fn fence(generation: u64) -> Fence {
    Fence { role: id("sender/a"), generation: Generation(generation) }
}

#[test]
fn a_receiver_refuses_old_generations_and_gaps_and_drops_repeats() {
    let mut world = World::new(Registry::stock());
    let mut deliver = |generation, seq| {
        let letter = CallId::Letter { from: fence(generation), seq };
        world.send(&letter, List::at(0).append(Json::default())).unwrap().map(drop)
    };
    assert_eq!(deliver(5, 2), Err(Refusal::OutOfOrder));
    assert_eq!([deliver(5, 1), deliver(5, 1)], [Ok(()), Ok(())]);
    assert_eq!(deliver(6, 1), Ok(()), "a repeat raises the fence too");
    assert_eq!(deliver(5, 2), Err(Refusal::Fenced(Generation(6))));
    assert_eq!([deliver(6, 2), deliver(6, 1)], [Ok(()), Ok(())]);
    assert_eq!(world.call(List::at(0).read(None)).unwrap().length, 2);
}

#[test]
fn a_resource_refuses_old_generations_and_drops_repeats() {
    let mut record = FenceRecord::default();
    let mut admit = |generation, seq| {
        let (resource, payload) = ("db".into(), Bytes::new());
        record.admit(&OutsideEffect { resource, fence: fence(generation), seq, payload })
    };
    assert_eq!([admit(5, 1), admit(6, 1)], [Admission::Apply, Admission::Repeat]);
    assert_eq!([admit(5, 2), admit(6, 2)], [Admission::Fenced(Generation(6)), Admission::Apply]);
}
