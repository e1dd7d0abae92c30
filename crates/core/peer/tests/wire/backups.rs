//! The halt for a backup.

use super::fabric::{Fabric, list};
use super::restores::{CHUNK, FOUNDERS, run, settled};
use super::strays::{assert_whole, restore_as};
use super::take_overs::{direct, in_seconds, with_one_copy};
use selvedge_peer::Input;
use selvedge_types::directive::{Directive, Halted};
use selvedge_types::operation::{Done, Operation};
use selvedge_types::{Bytes, Hash};

type Report = Result<Halted, String>;

fn halt(fabric: &mut Fabric, node: usize, id: u64) -> Report {
    let until = in_seconds(fabric, node, 20);
    direct(fabric, node, Directive::Halt { id, until })
}

fn record(fabric: &mut Fabric, node: usize, id: u64) -> Report {
    direct::<Report>(fabric, node, Directive::Record(id))?;
    assert_eq!(fabric.peers[node].as_ref().unwrap().backup(), Some(id));
    fabric.give(node, Input::BackupRecorded(Ok(())));
    direct(fabric, node, Directive::Record(id))
}

fn lengths(fabric: &Fabric) -> Vec<Vec<usize>> {
    let of = |node: usize| fabric.disks[node].files().map(|(_, bytes)| bytes.len()).collect();
    FOUNDERS.map(of).collect()
}

#[test]
fn halted_peers_write_nothing_and_their_folders_have_every_acknowledged_write() {
    let (mut fabric, _) = settled();
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    let mut writes = Vec::new();
    for step in 0..40u8 {
        let bytes = Bytes::from(vec![step; 9]);
        writes.push((fabric.submit(Operation::Put { bytes: bytes.clone(), fence: None }), bytes));
        fabric.submit(Operation::Call { invocation: list("append", r#"{"value":1}"#), key: None });
        if step % 10 == 9 {
            halt(&mut fabric, usize::from(step / 10), 5).unwrap();
        }
        fabric.step(&mut |_, _| {});
    }
    FOUNDERS.for_each(|node| assert!(record(&mut fabric, node, 5).unwrap().is_recorded));
    let (backup, recorded) = (fabric.disks.clone(), lengths(&fabric));
    fabric.wait(300);
    assert_eq!(lengths(&fabric), recorded);
    let status = fabric.peers[0].as_ref().unwrap().status(fabric.now());
    assert!(status.not_ready_because.unwrap().contains("backup --resume"));
    writes.retain(|(op, _)| fabric.outcome(*op).is_some_and(Result::is_ok));
    assert!((10..40).contains(&writes.len()), "{}", writes.len());

    let view = |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    let before = view(&fabric);
    for node in FOUNDERS {
        assert!(direct::<Report>(&mut fabric, node, Directive::Resume(5)).unwrap().is_recorded);
        assert_eq!(fabric.peers[node].as_ref().unwrap().backup(), None);
    }
    fabric.wait(20);
    assert_whole(&mut fabric);
    assert!(view(&fabric).members().eq(before.members()), "nobody was taken for dead");
    assert!(view(&fabric).version() > before.version(), "the copies are of no later view");

    fabric.peers.fill_with(|| None);
    fabric.wait(1);
    restore_as(&mut fabric, &backup, Some(5), FOUNDERS);
    fabric.wait(30);
    assert_whole(&mut fabric);
    for (_, bytes) in writes {
        assert_eq!(run(&mut fabric, Operation::Get(Hash::of(&bytes))), Ok(Done::Chunk(bytes)));
    }
}

#[test]
fn a_halt_ends_by_itself_if_its_caller_dies_and_then_records_nothing() {
    let (mut fabric, _) = settled();
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    FOUNDERS.for_each(|node| _ = halt(&mut fabric, node, 5).unwrap());
    assert!(halt(&mut fabric, 0, 6).unwrap_err().contains("another backup"));
    assert!(direct::<Report>(&mut fabric, 0, Directive::Resume(6)).is_err());
    fabric.wait(30);
    assert!(record(&mut fabric, 0, 5).unwrap_err().contains("not halted"));
    assert_whole(&mut fabric);
}

#[test]
fn a_peer_that_has_crashed_between_the_phases_records_nothing_and_takes_no_old_order() {
    let (mut fabric, _) = settled();
    let late = Directive::Halt { id: 5, until: in_seconds(&fabric, 1, 20) };
    direct::<Report>(&mut fabric, 1, late.clone()).unwrap();
    fabric.start(1);
    fabric.wait(5);
    assert!(record(&mut fabric, 1, 5).is_err());
    assert!(direct::<Report>(&mut fabric, 1, late).unwrap_err().contains("too late"));
    assert_eq!(fabric.peers[1].as_ref().unwrap().backup(), None);
}

#[test]
fn halted_holders_that_are_still_refilling_say_so() {
    let (mut fabric, [only, ..]) = with_one_copy();
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    let lacks = Vec::from_iter(FOUNDERS.map(|node| halt(&mut fabric, node, 5).unwrap().lacks));
    let short_without = |down| {
        view.slots_left_short(|peer| lacks.get(peer.0 as usize).filter(|_| peer.0 as usize != down))
    };
    assert_eq!([short_without(usize::MAX), short_without(only)], [0, 1]);
}

#[test]
fn a_client_is_told_of_the_halt() {
    let (mut fabric, _) = settled();
    FOUNDERS.for_each(|node| _ = halt(&mut fabric, node, 5).unwrap());
    let put = Operation::Put { bytes: "late".into(), fence: None };
    let failure = run(&mut fabric, put).unwrap_err().to_string();
    assert!(failure.contains("halted for a backup"), "{failure}");
}
