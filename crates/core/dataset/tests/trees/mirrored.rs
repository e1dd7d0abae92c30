//! What a catalog knows of a mirror.

use crate::memory::{Contents, Memory, draw, files, now};
use selvedge_dataset::catalog::{Commit, Mirroring};
use selvedge_dataset::{Catalog, Cuts, Edit, Options, Settings, Store};

const PUBLIC: Settings = Settings { is_public: Some(true), quota: None };
const PRIVATE: Settings = Settings { is_public: Some(false), quota: None };

fn run(fabric: &Memory, tree: &Contents, generation: u64) -> Commit {
    let options = Options { keep: Some(1), ..Options::default() };
    let commit = now(fabric.datasets().prepare("obs", files(Cuts::TINY, tree), options)).unwrap();
    Commit { is_mirrored: true, generation, ..commit }
}

fn order(fabric: &Memory, order: Mirroring) {
    fabric.world().as_mirror(Catalog::of("obs").mirror("obs".into(), order));
}

fn is_public(fabric: &Memory) -> bool {
    now(fabric.datasets().resolve("obs", None)).unwrap().is_public
}

fn kept(fabric: &Memory) -> Vec<(u64, bool)> {
    now(fabric.datasets().versions("obs"))
        .unwrap()
        .iter()
        .map(|it| (it.number, it.is_partial))
        .collect()
}

#[test]
fn no_run_from_before_an_order_changes_the_dataset() {
    for later in [Mirroring::Remove, Mirroring::Add(PRIVATE)] {
        let fabric = Memory::default();
        order(&fabric, Mirroring::Add(PUBLIC));
        let late = run(&fabric, &draw(1, 9), 1);
        order(&fabric, later);
        fabric.publish("obs", &draw(2, 9), None).unwrap();
        assert!(now(fabric.datasets().commit(late)).unwrap_err().is_fenced());
        assert_eq!((kept(&fabric), is_public(&fabric)), (vec![(1, false)], false));
        let forged = Catalog::of("obs").mirror("obs".into(), later);
        assert!(now(fabric.call(forged)).is_err());
    }
}

#[test]
fn the_last_setting_holds_though_it_came_before_the_first_version() {
    let fabric = Memory::default();
    assert!(now(fabric.datasets().set("obs", PRIVATE)).is_err(), "a slip in a name has passed");
    order(&fabric, Mirroring::Add(PUBLIC));
    now(fabric.datasets().set("obs", PRIVATE)).unwrap();
    now(fabric.datasets().commit(run(&fabric, &draw(1, 9), 1))).unwrap();
    assert!(!is_public(&fabric));
    now(fabric.datasets().set("obs", PUBLIC)).unwrap();
    now(fabric.datasets().retire("obs", 1)).unwrap();
    now(fabric.datasets().commit(run(&fabric, &draw(1, 9), 1))).unwrap();
    assert!(is_public(&fabric));
}

#[test]
fn a_version_stays_partial_and_a_miss_retires_only_its_like() {
    let fabric = Memory::default();
    fabric.publish("obs", &draw(1, 9), None).unwrap();
    order(&fabric, Mirroring::Add(Settings::default()));
    let miss = |seed| {
        let commit = run(&fabric, &draw(seed, 9), 1);
        let commit = Commit { is_partial: true, spares_others: true, allows_empty: true, ..commit };
        fabric.world().as_mirror(Catalog::of("obs").commit(commit));
    };
    miss(2);
    let puts = files(Cuts::STANDARD, &[(b"own".into(), b"x".into())].into());
    now(fabric.datasets().edit("obs", puts, Edit::default(), Options::default())).unwrap();
    (3..5).for_each(miss);
    order(&fabric, Mirroring::Remove);
    // The same tree, but known to be all that there is.
    fabric.publish("obs", &draw(4, 9), None).unwrap();
    assert_eq!(kept(&fabric), [(1, false), (3, true), (5, true), (6, false)]);
}

#[test]
fn an_earlier_releases_mirror_closes_what_it_was_to_and_opens_nothing() {
    for (was, pending) in [(PUBLIC, PRIVATE), (PRIVATE, PUBLIC)] {
        let fabric = Memory::default();
        fabric.publish("obs", &draw(1, 9), None).unwrap();
        now(fabric.datasets().set("obs", was)).unwrap();
        order(&fabric, Mirroring::Inherited { pending, is_partial: true });
        assert_eq!((kept(&fabric), is_public(&fabric)), (vec![(1, true)], false));
        now(fabric.datasets().commit(run(&fabric, &draw(2, 9), 0))).unwrap();
    }
}

#[test]
fn an_earlier_releases_mirror_is_awaited_and_undoes_no_later_setting() {
    let later = Settings { quota: Some(1 << 30), ..PUBLIC };
    let pending = Settings { quota: Some(1), ..PRIVATE };
    for word in [Mirroring::Inherited { pending, is_partial: true }, Mirroring::Ended] {
        let fabric = Memory::default();
        let found = || now(fabric.datasets().resolve("obs", None)).unwrap();
        now(fabric.datasets().commit(run(&fabric, &draw(1, 9), 0))).unwrap();
        now(fabric.datasets().set("obs", later)).unwrap();
        assert!(found().awaits_mirror);
        order(&fabric, word);
        assert!(found().is_public && found().quota == 1 << 30 && !found().awaits_mirror);
    }
}
