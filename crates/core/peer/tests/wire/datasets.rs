//! Catalogs on real peers: freeing beside a lost chunk, and the age of a change.

use super::fabric::{Fabric, PEERS};
use super::lost_chunks::{assert_healthy, order, peer, run};
use selvedge_dataset::{
    Basis, Catalog, Chunk, Cuts, Files, Settings, Sink, Version, catalog::Commit,
};
use selvedge_role::{Call, Registry, Stored};
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::{Bytes, Hash};

struct Chunks(Vec<Bytes>);

impl Sink for Chunks {
    fn chunk(&mut self, chunk: Chunk) -> selvedge_dataset::Result {
        self.0.push(Bytes::copy_from_slice(chunk.bytes));
        Ok(())
    }
}

fn call<T: Stored>(fabric: &mut Fabric, call: Call<T>) -> T {
    Call::decode_outcome(run(fabric, call.into_operation().unwrap())).unwrap()
}

/// Publishes one file, and gives its piece and its folder's page.
fn publish(fabric: &mut Fabric, byte: u8) -> [Bytes; 2] {
    let (mut files, mut chunks) = (Files::cut(Cuts::STANDARD), Chunks(Vec::new()));
    files.file("data", vec![byte; 9000]).unwrap();
    let root = files.write_to(&mut chunks).unwrap();
    let draft = call(fabric, Catalog::of("obs").begin("obs".into(), None));
    for chunk in &chunks.0 {
        run(fabric, Operation::put(chunk.clone(), draft.pin)).unwrap();
    }
    let commit = Commit { added: 9000, ..Commit::of(draft, root) };
    call(fabric, Catalog::of("obs").commit(commit));
    chunks.0.try_into().unwrap()
}

fn fabric() -> Fabric {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.registry = Registry::stock().with_role::<Catalog>();
    (0..PEERS).for_each(|node| fabric.start(node));
    fabric.wait(60);
    fabric
}

/// Whether a change that rests on `basis` acts.
fn opens(fabric: &mut Fabric, basis: Basis) -> bool {
    let public = Settings { is_public: Some(true), quota: None };
    let set = Catalog::of("obs").set("obs".into(), public, Some(basis));
    let _outcome = run(fabric, set.into_operation().unwrap());
    call(fabric, Catalog::of("obs").resolve("obs".into(), None)).unwrap().is_public
}

#[test]
fn a_change_ages_though_the_clocks_are_set_back_meanwhile() {
    let mut fabric = fabric();
    publish(&mut fabric, 1);
    let basis = |fabric: &mut Fabric| call(fabric, Catalog::of("obs").basis("obs".into()));
    let held = basis(&mut fabric);
    fabric.wait(12);
    fabric.first_wall_ms -= 12_000;
    assert!(!opens(&mut fabric, held), "it has acted late");
    let fresh = basis(&mut fabric);
    assert_eq!(fresh.steady.0, held.steady.0, "the owner has stayed");
    assert!(opens(&mut fabric, fresh));
}

#[test]
fn only_an_owner_dates_a_change_and_any_holder_gives_the_revision() {
    let (mut fabric, catalog) = (fabric(), Catalog::of("obs"));
    publish(&mut fabric, 1);
    fabric.wait(1);
    let role = catalog.free_now().into_invocation().unwrap().role;
    let owner = |it: &Fabric| it.peers.iter().flatten().next()?.view()?.owner(&role);
    let silent = owner(&fabric).unwrap();
    fabric.peers[silent.0 as usize] = None;
    let ops = [
        fabric.submit(catalog.revision("obs".into()).into_operation().unwrap()),
        fabric.submit(catalog.basis("obs".into()).into_operation().unwrap()),
    ];
    let [revision, basis] = ops.map(|op| {
        while fabric.outcome(op).is_none() {
            fabric.step(&mut |_, _| {});
        }
        (fabric.outcome(op).unwrap().clone(), owner(&fabric) == Some(silent))
    });
    assert_eq!((Call::decode_outcome(revision.0), revision.1), (Ok(1_u64), true));
    assert!(opens(&mut fabric, Call::decode_outcome(basis.0).unwrap()));
}

/// Has each copy of a chunk rot, and a read meet that.
fn lose(fabric: &mut Fabric, lost: &[u8]) {
    for disk in &mut fabric.disks {
        let find = |file: &[u8]| file.windows(lost.len()).position(|it| it == lost);
        let found = disk.files().find_map(|(name, file)| Some((name.clone(), find(file)?)));
        found.into_iter().for_each(|(name, at)| disk.flip(&name, at + 20));
    }
    assert!(run(fabric, Operation::GetHeld(Hash::of(lost))).is_err());
}

/// Commits so many files, of which it stores those from `first` on. Gives how often holders were
/// asked to pin a chunk by that commit, unless it is refused.
fn commit_files(fabric: &mut Fabric, first: u8, count: u8) -> Option<u64> {
    let (mut files, mut chunks) = (Files::cut(Cuts::STANDARD), Chunks(Vec::new()));
    (0..count).for_each(|it| files.file(format!("{it:03}"), vec![it; 5000]).unwrap());
    let root = files.write_to(&mut chunks).unwrap();
    let draft = call(fabric, Catalog::of("obs").begin("obs".into(), None));
    for chunk in chunks.0.iter().filter(|it| it.len() != 5000 || it[0] >= first) {
        run(fabric, Operation::put(chunk.clone(), draft.pin)).unwrap();
    }
    let pins = |it: &Fabric| -> u64 {
        it.peers.iter().flatten().map(|peer| peer.status(it.now()).counters.chunk_puts).sum()
    };
    let (before, commit) = (pins(fabric), Catalog::of("obs").commit(Commit::of(draft, root)));
    let made = run(fabric, commit.into_operation().unwrap());
    Call::<Version>::decode_outcome(made).ok().map(|_| pins(fabric) - before)
}

#[test]
fn a_commit_asks_only_about_its_change_until_a_peer_has_had_a_mishap() {
    let mishaps: [fn(&mut Fabric); 4] = [
        |fabric| lose(fabric, &[7; 5000]),
        |fabric| order(fabric, Order::TakeDown(Hash::of(&[7; 5000]))),
        |fabric| {
            let pin = peer(fabric, 0).view().unwrap().pins().next().unwrap().0;
            order(fabric, Order::DropPin { pin, fence: None });
        },
        |fabric| {
            fabric.start(1);
            fabric.wait(30);
        },
    ];
    for (number, mishap) in mishaps.into_iter().enumerate() {
        let mut fabric = fabric();
        assert!(commit_files(&mut fabric, 0, 100) > Some(200));
        assert!(commit_files(&mut fabric, 100, 101).unwrap() < 20);
        fabric.wait(5);
        let draft = call(&mut fabric, Catalog::of("obs").begin("obs".into(), None));
        mishap(&mut fabric);
        if number == 2 {
            let root = call(&mut fabric, Catalog::of("obs").resolve("obs".into(), None));
            let again = Catalog::of("obs").commit(Commit::of(draft, root.unwrap().version.root));
            let made = run(&mut fabric, again.into_operation().unwrap());
            assert!(Call::<Version>::decode_outcome(made).is_err());
            continue;
        }
        let asked = commit_files(&mut fabric, 101, 102);
        assert!(
            if number == 3 { asked > Some(200) } else { asked.is_none() },
            "{number}: {asked:?}"
        );
    }
}

#[test]
fn a_peer_that_comes_and_goes_between_two_commits_is_a_mishap() {
    let mut fabric = fabric();
    let stop = |fabric: &mut Fabric| {
        fabric.peers[PEERS - 1] = None;
        fabric.wait(20);
    };
    stop(&mut fabric);
    commit_files(&mut fabric, 0, 100).unwrap();
    assert!(commit_files(&mut fabric, 100, 101).unwrap() < 20);
    fabric.start(PEERS - 1);
    fabric.wait(20);
    stop(&mut fabric);
    assert!(commit_files(&mut fabric, 101, 102) > Some(200), "the witness has come back");
}

/// Of two versions, one loses a chunk, and the other, which has this `number`, is then retired.
fn retire_beside_a_loss(number: u8, lost: usize) -> (Fabric, Hash, Bytes) {
    let mut fabric = fabric();
    let versions = [1, 2].map(|byte| publish(&mut fabric, byte));
    let retired = Hash::of(&versions[usize::from(number - 1)][0]);
    let lost = versions[usize::from(2 - number)][lost].clone();
    fabric.wait(5);
    lose(&mut fabric, &lost);
    fabric.wait(20);
    call(&mut fabric, Catalog::of("obs").retire("obs".into(), number.into(), None));
    fabric.wait(60);
    assert_eq!(peer(&fabric, 0).health(fabric.now()).lost_chunks, 1);
    (fabric, retired, lost)
}

#[test]
fn a_walk_passes_a_lost_piece_which_stays_listed_under_the_new_pin() {
    let (mut fabric, retired, lost) = retire_beside_a_loss(1, 0);
    assert_eq!(run(&mut fabric, Operation::GetHeld(retired)), Ok(Done::Absent));
    order(&mut fabric, Order::CreatePin { name: "rescue".into(), fence: None });
    fabric.wait(1);
    let pin = peer(&fabric, 0).view().unwrap().find_pin(None, "rescue").unwrap();
    run(&mut fabric, Operation::put(lost.clone(), pin)).unwrap();
    order(&mut fabric, Order::DropPin { pin, fence: None });
    assert_healthy(&mut fabric);
    assert_eq!(run(&mut fabric, Operation::GetHeld(Hash::of(&lost))), Ok(Done::Chunk(lost)));
}

#[test]
#[should_panic(expected = "the later version stays")]
fn known_issue_a_lost_page_keeps_even_a_later_version_from_being_freed() {
    let (mut fabric, retired, _) = retire_beside_a_loss(2, 1);
    let found = run(&mut fabric, Operation::GetHeld(retired)).unwrap();
    assert!(found == Done::Absent, "the later version stays");
}

#[test]
fn health_names_a_walk_that_waits_for_a_lost_page_until_its_version_is_retired() {
    let (mut fabric, retired, _) = retire_beside_a_loss(1, 1);
    let waits = peer(&fabric, 0).health(fabric.now()).refused_effects;
    assert!(waits.iter().any(|it| it.text.contains("obs@2") && it.text.contains("good copy")));
    let under_it = run(&mut fabric, Operation::GetHeld(Hash::of(&[2; 9000])));
    assert!(matches!(under_it, Ok(Done::Chunk(_))));
    call(&mut fabric, Catalog::of("obs").retire("obs".into(), 2, None));
    assert_healthy(&mut fabric);
    assert_eq!(peer(&fabric, 0).health(fabric.now()).refused_effects, []);
    assert_eq!(run(&mut fabric, Operation::GetHeld(retired)), Ok(Done::Absent));
}
