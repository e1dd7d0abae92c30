//! Versions, commits that race with freeing, and quotas.

use crate::memory::{Contents, Memory, chunks_of, draw, files, noise, now};
use selvedge_dataset::catalog::{Commit, LEASE};
use selvedge_dataset::{Catalog, Cuts, Error, Kind, Options, Settings, Store};
use selvedge_types::Hash;
use selvedge_types::operation::{Failure, Operation, Outcome};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Version 2 leaves out what version 1 has. Before it commits, version 1 is retired and `seconds` pass.
fn retire_the_base_before_the_commit(seconds: u64) -> (Memory, Contents, Result<u64, Error>) {
    let (fabric, mut tree) = (Memory::default(), draw(1, 60));
    fabric.publish("obs", &tree, None).unwrap();
    tree.insert(b"new".into(), noise(9, 2000));
    let other = fabric.clone();
    fabric.world().before_commit = Some(Box::new(move || {
        now(other.datasets().retire("obs", 1)).unwrap();
        other.world().pass(seconds);
    }));
    let published = fabric.publish("obs", &tree, None).map(|it| it.number);
    (fabric, tree, published)
}

#[test]
fn a_commit_is_refused_once_the_chunks_that_it_left_out_are_freed() {
    let (fabric, tree, published) = retire_the_base_before_the_commit(2 * LEASE.as_secs());
    assert!(published.unwrap_err().to_string().contains("publish it again"));
    assert!(matches!(fabric.read("obs"), Err(Error::Retired(_))));
    assert_eq!(fabric.stored(), [].into());
    assert_eq!(fabric.publish("obs", &tree, None).unwrap().number, 2);
    assert_eq!(fabric.read("obs").unwrap(), tree);
}

#[test]
fn a_walk_that_has_passed_a_retired_base_waits_for_its_publisher() {
    let (fabric, tree, published) = retire_the_base_before_the_commit(LEASE.as_secs() / 2);
    assert_eq!((published, fabric.world().pins.len()), (Ok(2), 2));
    fabric.world().pass(1);
    assert_eq!(fabric.read("obs").unwrap(), tree);
    assert_eq!(fabric.stored(), chunks_of(&[&tree]));
}

#[test]
fn retiring_frees_exactly_what_no_kept_version_has() {
    let (fabric, mut trees) = (Memory::default(), vec![draw(0, 80)]);
    for round in 1..6 {
        fabric.publish("obs", &trees[round - 1], Some(3)).unwrap();
        let kept = trees[round - 1].clone().into_iter().skip(15);
        trees.push(kept.chain(draw(round as u64, 15)).collect());
    }
    now(fabric.datasets().retire("obs", 4)).unwrap();
    fabric.world().pass(10);
    assert_eq!(fabric.stored(), chunks_of(&[&trees[2], &trees[4]]));
    assert_eq!(fabric.read("obs@3").unwrap(), trees[2]);
    assert_eq!(fabric.read("obs").unwrap(), trees[4]);
    let stored: usize = fabric.world().chunks.values().map(|(bytes, _)| bytes.len()).sum();
    let used = now(fabric.datasets().resolve("obs", None)).unwrap().used as usize;
    assert!((stored..2 * stored).contains(&used), "{used} bytes are counted for {stored}");
}

#[test]
fn two_publishers_at_once_both_get_a_version() {
    let fabric = Memory::default();
    let other = fabric.clone();
    let interlude = move || assert_eq!(other.publish("obs", &draw(1, 20), None).unwrap().number, 1);
    fabric.world().before_commit = Some(Box::new(interlude));
    assert_eq!(fabric.publish("obs", &draw(2, 20), None).unwrap().number, 2);
    assert_eq!(["obs@1", "obs@2"].map(|it| fabric.read(it).unwrap()), [draw(1, 20), draw(2, 20)]);
}

#[test]
fn a_publication_that_is_cut_short_shows_nothing_and_resumes_or_is_freed() {
    for resumes in [true, false] {
        let (fabric, tree) = (Memory::default(), draw(1, 100));
        fabric.world().cut_at = Some(60_000);
        assert!(fabric.publish("obs", &tree, None).is_err());
        assert_eq!(now(fabric.datasets().list()).unwrap(), []);
        fabric.world().cut_at = None;
        fabric.world().pass(3600);
        if resumes {
            let version = fabric.publish("obs", &tree, None).unwrap();
            assert_eq!(fabric.world().sent, version.added);
        }
        fabric.world().pass(24 * 3600);
        assert_eq!(fabric.stored(), chunks_of(&[&tree][..resumes.into()]));
    }
}

/// A small tree that no other number gives.
fn numbered(number: u64) -> Contents {
    Contents::from([(b"number".into(), number.to_string().into())])
}

/// `tree` with one more file, so that it makes a version.
fn grown(tree: &Contents) -> Contents {
    tree.clone().into_iter().chain(numbered(0)).collect()
}

fn publish_once(fabric: &Memory, key: &str, seed: u64) -> Result<u64, Error> {
    let (tree, options) = (draw(seed, 100), Options { keep: Some(1), ..Options::default() });
    let datasets = fabric.datasets();
    now(datasets.publish_once("obs", files(Cuts::TINY, &tree), options, key.into()))
        .map(|it| it.number)
}

#[test]
fn a_key_outlasts_a_freed_draft_and_gives_the_first_answer_for_a_day() {
    let fabric = Memory::default();
    fabric.world().cut_at = Some(60_000);
    assert!(publish_once(&fabric, "monday", 1).is_err());
    fabric.world().cut_at = None;
    now(fabric.datasets().free()).unwrap();
    fabric.world().pass(2 * LEASE.as_secs());
    assert_eq!(publish_once(&fabric, "monday", 1), Ok(1));
    fabric.world().pass(23 * 3600);
    assert_eq!(publish_once(&fabric, "tuesday", 2), Ok(2));
    assert_eq!(publish_once(&fabric, "monday", 1), Ok(1));
    fabric.world().pass(2 * 3600);
    assert_eq!(publish_once(&fabric, "wednesday", 3), Ok(3));
    assert_eq!(publish_once(&fabric, "monday", 1), Ok(1), "a clock alone has ended a key");
    // Each makes a version, so that only its key can give Wednesday's number again.
    let others = (0..4096).map(|it| publish_once(&fabric, &it.to_string(), 5 + it % 2).unwrap());
    let last = others.max().unwrap();
    assert_eq!(last, 3 + 4096);
    assert_eq!(publish_once(&fabric, "tuesday", 2), Ok(2));
    fabric.world().keeps_owners = true;
    fabric.world().pass(23 * 3600);
    assert_eq!(publish_once(&fabric, "wednesday", 3), Ok(3));
    fabric.world().pass(2 * 3600);
    assert_eq!(publish_once(&fabric, "monday", 4), Ok(last + 1));
}

#[test]
fn no_wall_clock_ends_a_key() {
    let fabric = Memory::default();
    let publish = |key: u64| {
        let (tree, datasets) = (files(Cuts::TINY, &numbered(key)), fabric.datasets());
        now(datasets.publish_once("obs", tree, Options::default(), key.to_string().into()))
            .unwrap()
            .number
    };
    for key in 1..4200 {
        fabric.world().lead_ms = key % 3 * 2 * 24 * 3600 * 1000;
        assert_eq!(publish(key), key);
    }
    (1..200).for_each(|key| assert_eq!(publish(key), key));
}

#[test]
fn two_tries_with_a_key_make_one_version_and_leave_no_draft() {
    let fabric = Memory::default();
    let other = fabric.clone();
    let interlude = move || assert_eq!(publish_once(&other, "monday", 1), Ok(1));
    fabric.world().before_commit = Some(Box::new(interlude));
    assert_eq!(publish_once(&fabric, "monday", 1), Ok(1));
    now(fabric.datasets().retire("obs", 1)).unwrap();
    fabric.world().pass(2 * LEASE.as_secs());
    assert_eq!(fabric.stored(), [].into());
}

#[test]
fn a_quota_refuses_a_version_and_its_chunks_are_freed() {
    let fabric = Memory::default();
    let tree = |seed| Contents::from([(b"data".into(), noise(seed, 10_000))]);
    let settings = Settings { quota: Some(25_000), is_public: None };
    let options = Options { settings, ..Options::default() };
    now(fabric.datasets().publish("obs", files(Cuts::TINY, &tree(1)), options)).unwrap();
    fabric.publish("obs", &tree(2), None).unwrap();
    assert!(fabric.publish("obs", &tree(3), None).unwrap_err().to_string().contains("quota"));
    fabric.world().pass(5);
    assert_eq!(fabric.stored(), chunks_of(&[&tree(1), &tree(2)]));
    assert_eq!(fabric.publish("obs", &tree(3), Some(2)).unwrap().number, 3);
}

#[test]
fn a_catalog_whose_pin_was_dropped_takes_whole_versions_again() {
    let (fabric, tree) = (Memory::default(), draw(1, 30));
    fabric.publish("obs", &tree, None).unwrap();
    let pin = *fabric.world().pins.first().unwrap();
    fabric.world().drop_pin(pin);
    assert!(
        fabric.publish("obs", &tree, None).unwrap_err().to_string().contains("publish it again")
    );
    fabric.world().pass(1);
    fabric.publish("obs", &tree, None).unwrap();
    assert_eq!(fabric.read("obs@1").unwrap(), tree);
    fabric.publish("obs", &grown(&tree), None).unwrap();
    assert_eq!(fabric.read("obs@2").unwrap(), grown(&tree));
}

#[test]
fn a_new_version_stores_again_whichever_chunk_its_base_has_lost() {
    let tree = draw(1, 30);
    for hash in chunks_of(&[&tree]) {
        let (fabric, mut changed) = (Memory::default(), tree.clone());
        let before = fabric.publish("obs", &tree, None).unwrap().added;
        let (lost, _) = fabric.world().chunks.remove(&hash).unwrap();
        assert!(matches!(fabric.read("obs"), Err(Error::Broken(_))));
        fabric.publish("obs", &tree, None).unwrap();
        assert_eq!(fabric.world().sent, before + lost.len() as u64);
        assert_eq!(fabric.read("obs@1").unwrap(), tree);

        fabric.world().chunks.remove(&hash);
        fabric.world().lists_losses = true;
        changed.insert(b"a/new".into(), noise(9, 200));
        fabric.publish("obs", &changed, None).unwrap();
        assert_eq!(fabric.read("obs@2").unwrap(), changed);
    }
}

#[test]
fn a_file_or_a_chunk_that_is_taken_down_is_named_and_gets_no_version() {
    for (size, is_ban) in [(9, true), (200, true), (9000, true), (200, false)] {
        let (fabric, mut tree) = (Memory::default(), draw(1, 30));
        tree.insert(b"b/bad".into(), noise(9, size));
        fabric.publish("obs", &tree, None).unwrap();
        let opened = now(fabric.datasets().open(&"obs/b/bad".parse().unwrap()));
        let Kind::File(file) = opened.unwrap().1.kind else { panic!() };
        fabric.world().taken_down.insert(if is_ban { file.ban() } else { file.hash() });
        for name in ["obs", "other", "other"] {
            let error = fabric.publish(name, &tree, None).unwrap_err().to_string();
            assert!(error.contains(r#""b/bad" has been taken down"#), "{error}");
        }
        assert_eq!(fabric.publish("obs", &draw(1, 30), None).unwrap().number, 2);
    }
}

fn prepare(fabric: &Memory, tree: &Contents, keep: Option<u64>) -> Commit {
    let options = Options { keep, ..Options::default() };
    now(fabric.datasets().prepare("obs", files(Cuts::TINY, tree), options)).unwrap()
}

/// Begins to publish the latest version's tree again, with no base.
fn begin_again(fabric: &Memory, keep: Option<u64>) -> Commit {
    let root = now(fabric.datasets().resolve("obs", None)).unwrap().version.root;
    let mut draft = now(fabric.call(Catalog::of("obs").begin("obs".into(), None))).unwrap();
    draft.base = None;
    Commit { keep, ..Commit::of(draft, root) }
}

#[test]
fn a_change_that_waited_acts_only_if_nothing_has_changed_and_its_time_is_not_up() {
    let (fabric, catalog) = (Memory::default(), Catalog::of("obs"));
    fabric.publish("obs", &draw(1, 20), None).unwrap();
    let [public, private] = [true, false].map(|it| Settings { is_public: Some(it), quota: None });
    let basis = || now(fabric.basis("obs")).unwrap().unwrap();
    let are_refused = |basis: selvedge_dataset::Basis| {
        let commit = Commit { basis: Some(basis), ..begin_again(&fabric, Some(1)) };
        [
            now(fabric.call(catalog.set("obs".into(), public, Some(basis)))),
            now(fabric.call(catalog.commit(commit))).map(drop),
            now(fabric.call(catalog.retire("obs".into(), 1, Some(basis)))),
        ]
        .map(|it| it.is_err_and(|error| error.is_outdated()))
    };
    fabric.world().keeps_owners = true;
    // A setting that changes nothing ends an earlier one too.
    let held = basis();
    now(fabric.datasets().set("obs", private)).unwrap();
    assert_eq!(are_refused(held), [true; 3]);
    let held = basis();
    fabric.publish("obs", &draw(2, 20), None).unwrap();
    assert_eq!(are_refused(held), [true; 3]);
    let held = basis();
    fabric.world().pass(10);
    assert_eq!(are_refused(held), [true; 3]);
    let dataset = now(fabric.datasets().resolve("obs", None)).unwrap();
    assert_eq!((dataset.is_public, dataset.versions, dataset.version.number), (false, 2, 2));
    assert_eq!(are_refused(basis()), [false, true, true]);
}

/// Whether a setting acts after so many seconds, when the clock has lost its lead meanwhile.
fn acts_after(seconds: u64, lead_s: u64, keeps_owners: bool) -> bool {
    let (fabric, public) = (Memory::default(), Settings { is_public: Some(true), quota: None });
    fabric.publish("obs", &draw(1, 20), None).unwrap();
    fabric.world().keeps_owners = keeps_owners;
    fabric.world().lead_ms = lead_s * 1000;
    let held = now(fabric.basis("obs")).unwrap();
    fabric.world().lead_ms = 0;
    fabric.world().pass(seconds);
    now(fabric.call(Catalog::of("obs").set("obs".into(), public, held))).is_ok()
}

#[test]
fn a_fast_clock_keeps_no_change_young() {
    assert!(acts_after(9, 0, true));
    let cases = [(10, 0, true), (40, 600, true), (40, 600, false), (40, 40, false)];
    assert_eq!(cases.map(|(late, lead, keeps)| acts_after(late, lead, keeps)), [false; 4]);
}

#[test]
fn a_clock_that_is_set_back_keeps_no_change_young() {
    assert!(!acts_after(40, 40, true) && !acts_after(10, 1, true));
}

#[test]
fn a_publication_opens_no_version_that_it_was_to_retire() {
    let fabric = Memory::default();
    (0..4097).for_each(|it| _ = fabric.publish("obs", &numbered(it), None).unwrap());
    let open = || {
        let settings = Settings { is_public: Some(true), quota: None };
        let options = Options { settings, keep: Some(1) };
        now(fabric.datasets().publish("obs", files(Cuts::TINY, &draw(1, 1)), options))
    };
    assert!(open().unwrap_err().to_string().contains("the rest would be public"));
    now(fabric.datasets().retire("obs", 1)).unwrap();
    open().unwrap();
    assert_eq!(now(fabric.datasets().resolve("obs", None)).unwrap().versions, 1);
}

#[test]
fn a_commit_that_is_repeated_after_its_version_was_retired_changes_nothing() {
    let (fabric, catalog) = (Memory::default(), Catalog::of("obs"));
    fabric.publish("obs", &draw(1, 20), None).unwrap();
    let [slow, repeated] = [(); 2].map(|()| prepare(&fabric, &draw(3, 20), Some(1)));
    for _ in 0..2 {
        assert_eq!(now(fabric.call(catalog.commit(repeated.clone()))).unwrap().number, 2);
    }
    fabric.publish("obs", &draw(2, 20), Some(1)).unwrap();
    let _late = now(fabric.call(catalog.renew(repeated.draft.clone())));
    assert!(now(fabric.call(catalog.commit(repeated))).is_err());
    assert_eq!(["obs@3", "obs"].map(|it| fabric.read(it).unwrap()), [draw(2, 20), draw(2, 20)]);
    assert_eq!(now(fabric.call(catalog.commit(slow))).unwrap().number, 4);
}

/// A fabric whose only version has lost the one piece of the file `lost`.
fn lose_a_piece() -> (Memory, Contents) {
    let (fabric, mut tree) = (Memory::default(), draw(1, 30));
    tree.insert(b"lost".into(), noise(9, 200));
    fabric.publish("obs", &tree, None).unwrap();
    fabric.world().chunks.remove(&Hash::of(&noise(9, 200))).unwrap();
    (fabric, tree)
}

#[test]
fn a_walk_that_met_a_hole_carries_the_version_that_fills_it() {
    let (fabric, tree) = lose_a_piece();
    let repair = prepare(&fabric, &grown(&tree), None);
    fabric.world().chunks.remove(&Hash::of(&noise(9, 200))).unwrap();
    now(fabric.datasets().free()).unwrap();
    fabric.world().pass(5);
    now(fabric.put(repair.draft.pin, noise(9, 200).into())).unwrap();
    now(fabric.call(Catalog::of("obs").commit(repair))).unwrap();
    fabric.world().pass(5);
    assert_eq!(fabric.world().pins.len(), 1);
    assert_eq!(fabric.read("obs@2").unwrap(), grown(&tree));
}

#[test]
fn no_version_builds_on_an_old_pin_that_an_operator_dropped_during_a_walk() {
    let (fabric, tree, _) = retire_the_base_before_the_commit(5);
    let old = *fabric.world().pins.first().unwrap();
    fabric.world().drop_pin(old);
    let tree = grown(&tree);
    fabric.publish("obs", &tree, None).unwrap();
    fabric.world().pass(5);
    assert_eq!(fabric.read("obs@3").unwrap(), tree);
}

#[test]
fn a_new_version_does_not_inherit_what_its_base_has_lost() {
    let (fabric, tree) = lose_a_piece();
    let tree = grown(&tree);
    fabric.publish("obs", &tree, None).unwrap();
    assert_eq!(fabric.read("obs@2").unwrap(), tree);
}

#[test]
fn a_commit_is_refused_whichever_chunk_of_its_tree_is_missing() {
    let tree = draw(1, 12);
    for (place, hash) in chunks_of(&[&tree]).into_iter().enumerate() {
        let fabric = Memory::default();
        fabric.publish("obs", &tree, None).unwrap();
        let commit = begin_again(&fabric, Some(1));
        fabric.world().chunks.remove(&hash);
        fabric.world().lists_losses = place % 2 == 0;
        let error = now(fabric.call(Catalog::of("obs").commit(commit))).unwrap_err().to_string();
        assert!(error.contains(&format!("{hash} is not stored")), "{error}");
        assert_eq!(now(fabric.datasets().resolve("obs", None)).unwrap().version.number, 1);
    }
}

#[test]
fn a_commit_pins_a_tree_that_only_another_pin_keeps() {
    let (fabric, tree) = (Memory::default(), draw(2, 30));
    fabric.publish("obs", &draw(1, 3), None).unwrap();
    let root = fabric.publish("other", &tree, None).unwrap().root;
    assert_eq!(fabric.world().pins.len(), 2);
    let commit = Commit { root, ..begin_again(&fabric, None) };
    now(fabric.call(Catalog::of("obs").commit(commit))).unwrap();
    now(fabric.datasets().retire("other", 1)).unwrap();
    fabric.world().pass(5);
    assert_eq!(fabric.read("obs").unwrap(), tree);
}

/// Loses the first commit, whose caller waits out its time.
#[derive(Clone)]
struct Lossy(Memory);

impl selvedge_dataset::Fabric for Lossy {
    async fn execute(&self, operation: Operation) -> Outcome {
        let is_commit = matches!(&operation, Operation::Call { invocation, .. } if invocation.method == "commit");
        if is_commit && self.0.world().now_ms == 0 {
            self.0.world().pass(10);
            return Err(Failure::Unknown("no answer".into()));
        }
        self.0.execute(operation).await
    }

    async fn sleep(&self, span: selvedge_types::Duration) {
        self.0.sleep(span).await
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        self.0.lists_takedown(hash)
    }
}

#[test]
fn a_commit_that_timed_out_is_sent_again_with_a_new_basis() {
    let (fabric, tree) = (Memory::default(), files(Cuts::TINY, &draw(1, 20)));
    let datasets = selvedge_dataset::Datasets(Lossy(fabric.clone()));
    assert_eq!(now(datasets.publish("obs", tree, Default::default())).unwrap().number, 1);
    assert_eq!(fabric.world().now_ms, 10_000);
}

#[test]
fn a_commit_whose_audit_outlasts_its_publisher_does_nothing() {
    let (fabric, catalog) = (Memory::default(), Catalog::of("obs"));
    fabric.publish("obs", &draw(1, 12), None).unwrap();
    let basis = Some(now(fabric.call(catalog.basis("obs".into()))).unwrap());
    let commit = Commit { basis, ..begin_again(&fabric, Some(1)) };
    fabric.world().audit_ms = 60_000;
    let made = now(fabric.call(catalog.commit(commit)));
    assert!(made.is_err(), "it has acted a minute after it was sent");
    fabric.world().pass(2 * LEASE.as_secs());
    assert_eq!(now(fabric.datasets().resolve("obs", None)).unwrap().version.number, 1);
}

#[test]
fn a_publisher_that_waits_through_a_long_audit_needs_no_second_one() {
    for quota in [0, 1 << 30] {
        let (fabric, tree) = (Memory::default(), draw(2, 12));
        fabric.publish("obs", &draw(1, 12), None).unwrap();
        fabric.world().pass(1);
        fabric.world().audit_ms = 30_000;
        let settings = Settings { quota: Some(quota), ..Settings::default() };
        let options = Options { keep: None, settings };
        now(fabric.datasets().publish("obs", files(Cuts::TINY, &tree), options)).unwrap();
        assert_eq!(fabric.world().now_ms, 31_000);
        assert_eq!(fabric.read("obs@2").unwrap(), tree);
    }
}

/// A fabric that fails for good once it has run a call.
#[derive(Clone)]
struct LastCall(Memory, std::sync::Arc<AtomicBool>);

impl selvedge_dataset::Fabric for LastCall {
    async fn execute(&self, operation: Operation) -> Outcome {
        if self.1.fetch_or(matches!(operation, Operation::Call { .. }), Relaxed) {
            let cause = "no majority".into();
            return Err(Failure::Refused { cause, retry_after: Failure::OPERATOR_WAIT });
        }
        self.0.execute(operation).await
    }

    async fn sleep(&self, _: selvedge_types::Duration) {}
}

#[test]
fn a_setting_that_has_acted_is_described_though_the_fabric_then_fails() {
    let (fabric, settings) = (Memory::default(), Settings { is_public: Some(true), quota: None });
    fabric.publish("obs", &draw(1, 12), None).unwrap();
    let failing = selvedge_dataset::Datasets(LastCall(fabric.clone(), Default::default()));
    let described = now(failing.set_and_describe("obs", settings)).unwrap().unwrap();
    assert!(described.is_public);
    assert_eq!(described, now(fabric.datasets().resolve("obs", None)).unwrap());
}

#[test]
fn what_a_silent_publisher_has_left_is_freed_once_the_fabric_is_full() {
    let (fabric, good) = (Memory::default(), draw(1, 20));
    fabric.publish("obs", &good, None).unwrap();
    prepare(&fabric, &draw(2, 100), None);
    fabric.world().pass(600);
    assert_ne!(fabric.stored(), chunks_of(&[&good]));
    fabric.world().is_full = true;
    fabric.world().pass(15);
    assert_eq!(fabric.stored(), chunks_of(&[&good]));
}
