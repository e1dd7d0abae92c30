//! Folders of earlier releases with views past 2^24, which a restore that stored no history may have made.

use super::fabric::{CLIENT, Fabric};
use super::restores::{CHUNK, FOUNDERS, run};
use super::strays::{assert_refused_until_wiped, assert_whole, restore_as};
use selvedge_peer::founding_files;
use selvedge_store::Journal;
use selvedge_store::testing::Disk;
use selvedge_types::operation::{Operation, Order};
use selvedge_types::{Bytes, Hash, Incarnation, PeerId, TrustLevel, ViewVersion};
use selvedge_view::{Applicant, Cause, Edit, View};
use std::sync::Arc;

/// A chain of views as a release with older rules made it, and the processes that each folder has had.
#[derive(Clone)]
struct Old {
    view: Arc<View>,
    starts: [Vec<Incarnation>; 4],
}

impl Old {
    fn founded(rules: u16) -> Old {
        let mut fabric = Fabric::under_rules(1, rules);
        (1..4).for_each(|node| fabric.peers[node] = None);
        fabric.wait(1);
        let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
        Old { view, starts: Default::default() }.start(FOUNDERS, 1)
    }

    fn with(self, edits: Vec<Edit>) -> Old {
        let (change, view) = self.view.prepare(edits.clone());
        assert_eq!(change.edits, edits);
        Old { view: view.into(), ..self }
    }

    fn start(mut self, nodes: std::ops::Range<usize>, run: u64) -> Old {
        let (view, mut edits) = (self.view.clone(), Vec::new());
        for node in nodes {
            let (it, incarnation) =
                (view.member(PeerId(node as u32)).unwrap(), Incarnation(run * 10 + node as u64));
            let (name, site, kinds) =
                (it.name.clone(), view.site_name(it.site).into(), it.kinds.to_vec());
            let applicant = Applicant { name, site, address: it.address, weight: 1, kinds }.into();
            let (predecessor, trust_level, rules) =
                (it.incarnation, TrustLevel::Trusted, view.rules());
            edits.push(Edit::Admit { applicant, incarnation, predecessor, trust_level, rules });
            self.starts[node].push(incarnation);
        }
        self.with(edits)
    }

    fn process(&self, node: usize) -> (PeerId, Incarnation) {
        (PeerId(node as u32), *self.starts[node].last().unwrap())
    }

    fn crash(self, node: usize) -> Old {
        let (peer, incarnation) = self.process(node);
        self.with(vec![Edit::Down { peer, incarnation, cause: Cause::Silent }])
    }

    fn stop(self, node: usize) -> Old {
        let (peer, incarnation) = self.process(node);
        self.with(vec![Edit::Stop { peer, incarnation, token: Hash::of(b"token") }])
    }

    fn skip(self, version: u64) -> Old {
        self.with(vec![Edit::Skip(ViewVersion(version))])
    }

    fn take_down(self) -> Old {
        self.with(vec![Edit::Order(Order::TakeDown(Hash::of(&CHUNK)))])
    }

    fn folder(&self, node: usize) -> Disk {
        let mut disk = Disk::new(0);
        let (name, _) = &founding_files(&self.view, Default::default(), "")[0];
        let record = |bytes: Vec<u8>| Bytes::from([b"member\x01", &bytes[..]].concat());
        let started = |it: &Incarnation| record(postcard::to_allocvec(&(1u8, it)).unwrap());
        let mut records = Vec::from_iter(self.starts[node].iter().map(started));
        records.push(self.view.snapshot());
        disk.insert(name, &Journal::file_of("views", &records).1);
        disk
    }
}

/// Upgrades the first three peers of `sound`, and has them store the chunk. The fourth starts on `stray`'s
/// folder if that `is_first`.
fn upgrade(sound: &Old, stray: &Old, is_first: bool) -> Fabric {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
    fabric.disks[3] = stray.folder(3);
    if is_first {
        fabric.start(3);
        fabric.wait(5);
    }
    for node in 0..3 {
        fabric.disks[node] = sound.folder(node);
        fabric.start(node);
    }
    while fabric.peers[0].as_ref().is_none_or(|it| !it.has_majority(fabric.now().time)) {
        fabric.step(&mut |fabric, _| fabric.fatal.drain(..).for_each(|_| fabric.peers[3] = None));
    }
    fabric.peers[3] = None;
    fabric.fatal.clear();
    fabric.wait(30);
    fabric.start(CLIENT);
    fabric.wait(2);
    fabric
}

/// The others' folders are as after a loss of power, and would wait for the stray's data.
fn give_up_stray(fabric: &mut Fabric) {
    run(fabric, Operation::Order(Order::DeclareLost("p3".into()))).unwrap();
}

fn store(fabric: &mut Fabric) {
    run(fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
}

#[test]
fn no_folder_that_an_earlier_releases_restore_left_behind_follows_its_upgrade() {
    let backup = Old::founded(4);
    let restored = |run, version| backup.clone().start(0..3, run).crash(3).skip(version);
    let first = backup.clone().start(FOUNDERS, 2).skip(130_000_000).take_down();
    let stopped = backup.clone().stop(3);
    let cases = [
        // The process of a paused snapshot ran on.
        (restored(3, 131_000_000), backup.clone().take_down()),
        // It is from between two restores, whichever skipped further.
        (restored(3, 131_000_000), first.clone()),
        (restored(3, 129_000_000), first),
        (stopped.clone().start(0..3, 3).skip(131_000_000), stopped.start(3..4, 2).take_down()),
    ];
    for ((sound, stray), is_first) in cases.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut fabric = upgrade(sound, stray, is_first);
        give_up_stray(&mut fabric);
        fabric.start(3);
        for _ in 0..1500 {
            fabric
                .step(&mut |fabric, _| fabric.fatal.drain(..).for_each(|_| fabric.peers[3] = None));
            assert!(fabric.peers[3].as_ref().is_none_or(|it| !it.is_listed()));
            let views = fabric.peers[..3].iter().flatten().flat_map(|it| it.view());
            assert!(views.into_iter().all(|it| it.takedowns() == 0));
        }
        fabric.fatal.clear();
        fabric.disks[3] = Disk::new(0);
        fabric.start(3);
        fabric.wait(40);
        store(&mut fabric);
        assert_whole(&mut fabric);
    }
}

#[test]
fn a_stray_is_told_why_and_a_marked_folder_stays_out_too() {
    let backup = Old::founded(4);
    let sound = backup.clone().start(0..3, 3).crash(3).skip(131_000_000);
    let mut fabric = upgrade(&sound, &backup, false);
    give_up_stray(&mut fabric);
    restore_as(&mut fabric, &vec![backup.folder(3); 4], None, [3]);
    fabric.wait(40);
    assert!(!fabric.peers[3].as_ref().unwrap().is_listed());
    fabric.disks[3] = Disk::new(0);
    fabric.start(3);
    fabric.wait(40);
    store(&mut fabric);
    (fabric.peers[3], fabric.disks[3]) = (None, backup.folder(3));
    assert_refused_until_wiped(&mut fabric, 3);
}

#[test]
fn a_late_host_follows_if_the_last_old_view_shows_that_it_took_part_or_can_hide_no_restore() {
    let [high, named] = [4, 5].map(|rules| Old::founded(rules).skip(1 << 24).start(FOUNDERS, 2));
    let low = Old::founded(4);
    let cases = [
        (high.clone().stop(0), high.clone()),
        (high.clone().stop(3).start(0..3, 3), high.clone().stop(3)),
        // It crashed, and a process that it knew ran to the end.
        (high.clone().crash(3), high),
        (named.clone().crash(3).start(0..3, 3), named),
        (low.clone().crash(3).start(0..3, 3), low),
    ];
    for ((sound, late), is_first) in cases.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut fabric = upgrade(sound, late, is_first);
        fabric.start(3);
        fabric.wait(40);
        store(&mut fabric);
        assert_whole(&mut fabric);
        assert_eq!(fabric.fatal, [""; 0]);
    }
}

#[test]
fn a_peer_that_restarts_after_view_2_to_the_24_is_admitted() {
    let old = Old::founded(5).skip((1 << 24) - 20);
    let mut fabric = upgrade(&old, &old, false);
    fabric.start(3);
    fabric.wait(20);
    store(&mut fabric);
    for pin in 0..30 {
        let name = format!("pin-{pin}").into();
        run(&mut fabric, Operation::Order(Order::CreatePin { name, fence: None })).unwrap();
    }
    assert!(fabric.peers[2].as_ref().unwrap().view().unwrap().version().0 > 1 << 24);
    for node in [2, 1] {
        fabric.start(node);
        fabric.wait(20);
        assert_whole(&mut fabric);
    }
}
