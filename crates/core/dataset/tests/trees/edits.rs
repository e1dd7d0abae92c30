//! Versions that are made by changing some files, and tags.

use crate::memory::{Contents, Memory, chunks_of, draw, files, noise, now};
use selvedge_dataset::catalog::{Commit, Opening};
use selvedge_dataset::{Catalog, Store};
use selvedge_dataset::{Cuts, Edit, Error, Options, Reference, Result, Settings, Source, Version};
use selvedge_types::operation::Failure;
use selvedge_types::{Hash, Rng};

fn tree(entries: &[(&str, &str)]) -> Contents {
    entries.iter().map(|(path, text)| (path.as_bytes().into(), text.as_bytes().into())).collect()
}

fn deleting(paths: &[&str]) -> Edit {
    let delete = paths.iter().map(|it| it.as_bytes().into()).collect();
    Edit { delete, cuts: Cuts::TINY, ..Edit::default() }
}

fn edit(fabric: &Memory, puts: &Contents, edit: Edit, keep: Option<u64>) -> Result<Version> {
    let (puts, options) =
        (files(edit.cuts, puts).allow_empty(true), Options { keep, ..Options::default() });
    now(fabric.datasets().edit("obs", puts, edit, options))
}

/// Names that sort around a slash, each a file or a folder.
fn draw_path(rng: &mut Rng) -> String {
    let name = |rng: &mut Rng| format!("{}{}", rng.below(60), rng.pick(&["", "", "-", ".a", "0"]));
    let folder = rng.pick(&["", "", "1/", "1-/", "1/2/"]);
    if rng.below(4) == 0 {
        format!("{folder}{}/x", name(rng))
    } else {
        format!("{folder}{}", name(rng))
    }
}

fn is_under(path: &[u8], folder: &[u8]) -> bool {
    path.strip_prefix(folder).is_some_and(|rest| rest.is_empty() || rest[0] == b'/')
}

#[test]
fn any_edits_give_the_very_tree_that_a_publication_would() {
    for seed in 0..12 {
        let (fabric, rng) = (Memory::default(), &mut Rng::new(seed));
        // Folders stay when they are emptied, so the model has them too.
        let (mut model, mut folders) =
            (Contents::new(), std::collections::BTreeSet::<Vec<u8>>::new());
        for _ in 0..25 {
            let (mut puts, mut delete) = (Contents::new(), Vec::<Vec<u8>>::new());
            let present = Vec::from_iter(model.keys().chain(&folders).cloned());
            for _ in 0..rng.pick(&[0, 1, 3, 90]).min(present.len()) {
                delete.push(present[rng.below(present.len() as u64) as usize].clone());
            }
            model.retain(|path, _| !delete.iter().any(|it| is_under(path, it)));
            folders.retain(|path| !delete.iter().any(|it| is_under(path, it)));
            for _ in 0..rng.pick(&[0, 1, 3, 300]) {
                let path = draw_path(rng).into_bytes();
                if !folders.contains(&path)
                    && !model.keys().any(|it| *it != path && is_under(&path, it))
                {
                    folders.extend(
                        (0..path.len()).filter(|&at| path[at] == b'/').map(|at| path[..at].into()),
                    );
                    let bytes = noise(rng.below(3), rng.pick(&[1, 20, 600]));
                    puts.insert(path.clone(), bytes.clone());
                    model.insert(path, bytes);
                }
            }
            let version = edit(&fabric, &puts, Edit { delete, ..deleting(&[]) }, Some(1)).unwrap();
            let mut whole = files(Cuts::TINY, &model);
            folders.iter().for_each(|it| whole.folder(it).unwrap());
            assert_eq!(
                Ok(version.root),
                whole.write_to(&mut crate::memory::Nowhere),
                "seed {seed}"
            );
            fabric.world().pass(rng.pick(&[0, 2]));
        }
        assert_eq!(fabric.read("obs").unwrap(), model);
    }
}

#[test]
fn an_edit_costs_the_same_few_requests_in_a_large_tree() {
    let fabric = Memory::default();
    let mut all =
        Contents::from_iter((0..50_000).map(|it| (format!("flat/{it}").into(), noise(it, 40))));
    now(fabric.datasets().publish("obs", files(Cuts::STANDARD, &all), Options::default())).unwrap();
    let (puts, before) = (tree(&[("flat/25000", "new"), ("more/a", "b")]), fabric.world().requests);
    let sent = fabric.world().sent;
    edit(&fabric, &puts, Edit { cuts: Cuts::STANDARD, ..deleting(&["flat/7"]) }, None).unwrap();
    let requests = fabric.world().requests - before;
    let sent = fabric.world().sent - sent;
    assert!(requests < 40 && sent < 150_000, "{requests} requests, {sent} bytes");
    all.extend(puts);
    all.remove(&b"flat/7"[..]);
    assert_eq!(fabric.read("obs").unwrap(), all);
}

#[test]
fn two_edits_at_once_both_stand_unless_they_change_one_path() {
    type Texts = &'static [(&'static str, &'static str)];
    type Change = (Texts, &'static [&'static str]);
    let cases: [(Change, Change, Option<Texts>); 9] = [
        (
            (&[("d/b", "2")], &[]),
            (&[("d/c", "3")], &["f"]),
            Some(&[("d/a", "1"), ("d/b", "2"), ("d/c", "3")]),
        ),
        ((&[("f", "2")], &[]), (&[("f", "2")], &[]), None),
        ((&[], &["d"]), (&[("d/b", "2")], &[]), Some(&[("d/b", "2"), ("f", "1")])),
        ((&[("f", "2")], &[]), (&[("f", "3")], &[]), None),
        ((&[("f", "2")], &[]), (&[], &["f"]), None),
        ((&[("d/b", "2")], &[]), (&[], &["d"]), None),
        ((&[], &["d"]), (&[("d/a", "2")], &[]), None),
        ((&[("n", "2")], &[]), (&[("n/a", "2")], &[]), None),
        ((&[("n/a", "2")], &[]), (&[("n", "2")], &[]), None),
    ];
    for (first, second, both) in cases {
        let fabric = Memory::default();
        fabric.publish("obs", &tree(&[("d/a", "1"), ("f", "1")]), None).unwrap();
        let other = fabric.clone();
        fabric.world().before_commit = Some(Box::new(move || {
            _ = edit(&other, &tree(first.0), deleting(first.1), None).unwrap()
        }));
        let ended = edit(&fabric, &tree(second.0), deleting(second.1), None);
        match both {
            Some(both) => assert_eq!(ended.and(fabric.read("obs")), Ok(tree(both))),
            None => {
                assert!(ended.is_err_and(|it| it.is_conflict()), "{first:?} {second:?}");
                assert_eq!(fabric.read("obs"), fabric.read("obs@2"));
            }
        }
    }
}

#[test]
fn an_edit_from_an_old_base_conflicts_only_where_that_is_outdated() {
    let fabric = Memory::default();
    fabric.publish("obs", &tree(&[("a", "1"), ("b", "1")]), None).unwrap();
    fabric.publish("obs", &tree(&[("a", "2"), ("b", "1")]), None).unwrap();
    let from_first =
        |path| edit(&fabric, &tree(&[(path, "3")]), Edit { base: Some(1), ..deleting(&[]) }, None);
    assert!(from_first("a").unwrap_err().is_conflict());
    from_first("b").unwrap();
    assert_eq!(fabric.read("obs").unwrap(), tree(&[("a", "2"), ("b", "3")]));
}

#[test]
fn a_slip_changes_nothing_and_a_repeat_makes_no_version() {
    let (fabric, first) = (Memory::default(), tree(&[("d/a", "1"), ("f", "1")]));
    fabric.publish("obs", &first, None).unwrap();
    for (puts, delete, cause) in [
        (&[][..], &["typo"][..], "nothing to delete"),
        (&[], &["f/x"], "nothing to delete"),
        (&[], &["/"], "has no name"),
        (&[("d", "x")], &[], "replace a folder"),
        (&[("f/x", "x")], &[], "replace a folder"),
    ] {
        let error = edit(&fabric, &tree(puts), deleting(delete), None).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    assert_eq!(edit(&fabric, &tree(&[("d/a", "1")]), deleting(&[]), None).unwrap().number, 1);
    let keyed =
        |path| edit(&fabric, &tree(&[]), Edit { key: Some("k".into()), ..deleting(&[path]) }, None);
    assert_eq!([(); 2].map(|()| keyed("f").unwrap().number), [2, 2]);
    assert_eq!(keyed("d"), Err(selvedge_role::Error::KeyReused.into()));
}

#[test]
fn what_an_edit_shares_outlasts_its_parent_and_nothing_else_does() {
    let (fabric, mut all) = (Memory::default(), draw(3, 200));
    fabric.publish("obs", &all, None).unwrap();
    for round in 0..5 {
        let puts = draw(round + 10, 5);
        edit(&fabric, &puts, deleting(&[]), Some(1)).unwrap();
        all.extend(puts);
        now(fabric.datasets().free()).unwrap();
        fabric.world().pass(60);
        assert_eq!(fabric.stored(), chunks_of(&[&all]));
    }
}

#[test]
fn a_tagged_version_is_never_retired() {
    let fabric = Memory::default();
    let datasets = fabric.datasets();
    let kept = || Vec::from_iter(now(datasets.versions("obs")).unwrap().iter().map(|it| it.number));
    (1..=2).for_each(|seed| _ = fabric.publish("obs", &draw(seed, 9), None).unwrap());
    (0..2).for_each(|_| now(datasets.tag("obs", 2, "paper")).unwrap());
    (3..=6).for_each(|seed| _ = fabric.publish("obs", &draw(seed, 9), Some(2)).unwrap());
    fabric.world().pass(100_000);
    assert_eq!((kept(), fabric.read("obs@2").unwrap()), (vec![2, 5, 6], draw(2, 9)));
    let locate = || now(datasets.locate(Reference::parse(b"obs@paper/a").unwrap()));
    assert_eq!(locate(), "obs@2/a".parse());
    for refused in [
        now(datasets.retire("obs", 2)),
        now(datasets.tag("obs", 5, "paper")),
        now(datasets.tag("obs", 3, "retired")),
        now(datasets.tag("obs", 5, "7")),
        now(datasets.tag("obs", 5, "latest")),
    ] {
        refused.unwrap_err();
    }
    assert_eq!(now(datasets.tags("obs")).unwrap(), [("paper".into(), 2)]);
    now(datasets.untag("obs", "paper")).unwrap();
    assert!(matches!(locate(), Err(Error::NotFound(_))));
    fabric.publish("obs", &draw(7, 9), Some(2)).unwrap();
    assert_eq!(kept(), [6, 7]);
}

#[test]
fn a_quota_counts_a_tagged_version_and_not_those_that_go_behind_it() {
    let fabric = Memory::default();
    let publish = |seed, quota| {
        let options =
            Options { keep: Some(1), settings: Settings { quota: Some(quota), is_public: None } };
        let tree = files(Cuts::STANDARD, &[(b"a".into(), noise(seed, 10_000))].into());
        now(fabric.datasets().publish("obs", tree, options))
    };
    publish(1, 25_000).unwrap();
    now(fabric.datasets().tag("obs", 1, "first")).unwrap();
    assert!(publish(2, 15_000).unwrap_err().to_string().contains("quota is 15000"));
    (2..5).for_each(|seed| _ = publish(seed, 25_000).unwrap());
}

#[test]
fn a_draft_from_before_a_restore_passes_for_no_later_one() {
    let fabric = Memory::default();
    let prepare = |path| {
        let puts = files(Cuts::TINY, &tree(&[(path, "1")]));
        now(fabric.datasets().prepare_edit("obs", puts, deleting(&[]), Options::default())).unwrap()
    };
    fabric.publish("obs", &tree(&[("first", "1")]), None).unwrap();
    let backup = fabric.world().roles.clone();
    let (old, change) = prepare("old");
    fabric.world().roles = backup;
    fabric.world().restored_in = 7;
    let (new, other) = prepare("new");
    let mut forged = old.clone();
    forged.draft.id = new.draft.id;
    now(fabric.datasets().commit_edit(new, &other)).unwrap();
    assert!(now(fabric.datasets().commit_edit(forged, &change)).is_err());
    now(fabric.datasets().commit_edit(old, &change)).unwrap();
    assert_eq!(fabric.read("obs").unwrap(), tree(&[("first", "1"), ("new", "1"), ("old", "1")]));
}

#[test]
fn a_try_that_its_own_key_has_overtaken_gets_that_ones_version() {
    type Case = (&'static [(&'static str, &'static str)], &'static [&'static str]);
    let cases: [Case; 2] = [(&[("f", "2")], &[]), (&[], &["f"])];
    for (puts, delete) in cases {
        let fabric = Memory::default();
        fabric.publish("obs", &tree(&[("f", "1"), ("g", "1")]), None).unwrap();
        let send = move |it: &Memory| {
            edit(it, &tree(puts), Edit { key: Some("k".into()), ..deleting(delete) }, Some(1))
        };
        let other = fabric.clone();
        fabric.world().before_put = Some(Box::new(move || _ = send(&other).unwrap()));
        assert_eq!(send(&fabric).map(|it| it.number), Ok(2));
    }
}

#[test]
fn no_refusal_is_final_while_another_try_with_its_key_is_under_way() {
    let (fabric, keyed) = (Memory::default(), Edit { key: Some("k".into()), ..deleting(&["f"]) });
    fabric.publish("obs", &tree(&[("g", "1")]), None).unwrap();
    let opening = Opening { key: Some("k".into()), base: None };
    now(fabric.call(Catalog::of("obs").begin("obs".into(), Some(opening)))).unwrap();
    let send = || edit(&fabric, &tree(&[]), keyed.clone(), None).unwrap_err();
    assert!(matches!(send(), Error::Fabric(Failure::Unknown(_))));
    fabric.world().pass(60);
    assert!(matches!(send(), Error::NotFound(_)));
}

#[test]
fn an_edit_that_began_amid_a_walk_can_still_read_its_base() {
    let fabric = Memory::default();
    fabric.publish("obs", &tree(&[("quick", "0"), ("slow", "0")]), None).unwrap();
    now(fabric.datasets().free()).unwrap();
    fabric.world().until_new_pin("obs");
    let other = fabric.clone();
    fabric.world().before_put = Some(Box::new(move || {
        edit(&other, &tree(&[("quick", "1")]), deleting(&[]), Some(1)).unwrap();
        other.world().pass(6);
    }));
    edit(&fabric, &tree(&[("slow", "1")]), deleting(&[]), Some(1)).unwrap();
    assert_eq!(fabric.read("obs").unwrap(), tree(&[("quick", "1"), ("slow", "1")]));
}

#[test]
fn neither_a_mishap_nor_a_hole_makes_an_edit_audit_more_than_its_change() {
    let (fabric, mut all) = (Memory::default(), draw(3, 2000));
    all.insert(b"banned".into(), noise(9, 200));
    let root = fabric.publish("obs", &all, None).unwrap().root;
    let banned = Hash::of(&noise(9, 200));
    fabric.world().taken_down.insert(banned);
    fabric.world().chunks.remove(&banned);
    for round in 0..3 {
        let before = fabric.world().audited;
        edit(&fabric, &tree(&[("new", &round.to_string())]), deleting(&[]), Some(1)).unwrap();
        assert!(fabric.world().audited - before < 40);
        fabric.world().mishaps += 1;
    }
    let draft = now(fabric.call(Catalog::of("obs").begin("obs".into(), None))).unwrap();
    let holes = now(fabric.datasets().commit(Commit::of(draft, root))).unwrap_err().holes();
    assert_eq!(now(fabric.datasets().paths_with(root, &holes)).unwrap(), [b"banned"]);
}

#[test]
fn a_large_edit_is_audited_once_however_often_it_is_overtaken() {
    let audited = |overtakers: u64| {
        let (fabric, large) = (Memory::default(), draw(3, 600));
        fabric.publish("obs", &tree(&[("first", "1")]), None).unwrap();
        let datasets = fabric.datasets();
        let puts = files(Cuts::TINY, &large);
        let (mut commit, change) =
            now(datasets.prepare_edit("obs", puts, deleting(&[]), Options::default())).unwrap();
        for it in 0..overtakers {
            // Its audit ends, and it is refused for its age.
            commit.basis = now(fabric.basis("obs")).unwrap();
            fabric.world().audit_ms = 20_000;
            now(fabric.call(Catalog::of("obs").commit(commit.clone()))).unwrap_err();
            fabric.world().audit_ms = 0;
            edit(&fabric, &tree(&[("small", &it.to_string())]), deleting(&[]), None).unwrap();
        }
        now(datasets.commit_edit(commit, &change)).unwrap();
        assert!(fabric.read("obs").unwrap().len() > large.len());
        fabric.world().audited
    };
    assert!(audited(1) < audited(0) * 5 / 4);
}

#[test]
fn edits_outdate_only_a_change_that_replaces_the_whole_tree() {
    let (fabric, catalog) = (Memory::default(), Catalog::of("obs"));
    fabric.world().keeps_owners = true;
    fabric.publish("obs", &tree(&[("a", "1")]), None).unwrap();
    let whole = files(Cuts::TINY, &tree(&[("a", "2")]));
    let whole = now(fabric.datasets().prepare("obs", whole, Options::default())).unwrap();
    let basis = now(fabric.basis("obs")).unwrap();
    for path in ["b", "c"] {
        edit(&fabric, &tree(&[(path, "1")]), deleting(&[]), None).unwrap();
    }
    assert!(now(fabric.call(catalog.commit(Commit { basis, ..whole }))).unwrap_err().is_outdated());
    let tag = |tag: &str| now(fabric.call(catalog.tag("obs".into(), tag.into(), Some(1), basis)));
    tag("first").unwrap();
    edit(&fabric, &tree(&[("d", "1")]), deleting(&[]), None).unwrap();
    assert!(tag("late").unwrap_err().is_outdated());
}
