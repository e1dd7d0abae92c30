//! Listings of keys, against a sorted list.

use crate::memory::{Memory, draw, now};
use selvedge_dataset::{Cuts, Files, KeyQuery, Options, Result};
use selvedge_types::Rng;
use std::collections::BTreeSet;
use std::{fs, os::unix::fs::symlink, process::Command};

#[test]
fn any_prefix_delimiter_and_start_list_what_a_sorted_list_would() {
    let (fabric, rng, mut all) = (Memory::default(), &mut Rng::new(1), Vec::new());
    let keys_of = |top: String, seed| {
        draw(seed, 40)
            .into_keys()
            .map(move |it| format!("{top}/{}", String::from_utf8(it).unwrap()))
    };
    for number in 1..=11 {
        fabric.publish("obs", &draw(number, 40), None).unwrap();
        all.extend(keys_of(number.to_string(), number));
    }
    assert!(compare(&fabric, &all, rng, 5000, false) > 1000);
}

/// Gives how many of the drawn queries listed anything.
fn compare(
    fabric: &Memory,
    all: &[String],
    rng: &mut Rng,
    queries: usize,
    has_links: bool,
) -> usize {
    let latest = now(fabric.datasets().resolve("obs", None)).unwrap().version;
    let mut listed = 0;
    for _ in 0..queries {
        let key = &all[rng.below(all.len() as u64) as usize];
        let [prefix, after] = [(); 2].map(|()| {
            let start = &key[..rng.below(key.len() as u64 + 1) as usize];
            format!("{start}{}", rng.pick(&["", "", "", "", "", "/", "0", "z"]))
        });
        // A prefix may lead through a loop, under which the sorted list has nothing.
        let (folder, _) = prefix.rsplit_once('/').unwrap_or_default();
        if !all.iter().any(|it| it.starts_with(&format!("{folder}/"))) && has_links {
            continue;
        }
        let (delimiter, most) =
            (rng.pick(&["", "/", "/", "a", "/a", "1"]), rng.pick(&[0, 1, 3, 999]));
        let cut = |key: &'_ String| {
            let at = key.strip_prefix(&prefix)?.find(delimiter).filter(|_| !delimiter.is_empty());
            let end = at.map_or(key.len(), |at| prefix.len() + at + delimiter.len());
            Some((key[..end].to_string(), at.is_none())).filter(|(text, _)| *text > after)
        };
        let wanted =
            Vec::from_iter(BTreeSet::from_iter(all.iter().filter_map(cut)).into_iter().take(most));
        let query = KeyQuery { prefix: &prefix, delimiter, after: &after, most };
        let keys = now(fabric.datasets().keys("obs", latest, query)).unwrap();
        assert_eq!(
            Vec::from_iter(keys.into_iter().map(|it| (it.text, it.file.is_some()))),
            wanted,
            "{query:?}"
        );
        listed += usize::from(!wanted.is_empty());
    }
    listed
}

fn publish(files: Files) -> Memory {
    let fabric = Memory::default();
    now(fabric.datasets().publish("obs", files, Options::default())).unwrap();
    fabric
}

fn list(fabric: &Memory, prefix: &str, delimiter: &str) -> Result<Vec<String>> {
    let latest = now(fabric.datasets().resolve("obs", None))?.version;
    let query = KeyQuery { prefix, delimiter, after: "", most: 999 };
    let keys = now(fabric.datasets().keys("obs", latest, query))?;
    Ok(Vec::from_iter(keys.into_iter().map(|it| it.text)))
}

#[test]
fn links_are_listed_as_find_lists_them() {
    const NAMES: [&str; 6] = ["a", "a-", "a.b", "a0", "a-.", "b"];
    let mut listed = 0;
    for seed in 0..60 {
        let (rng, disk) = (&mut Rng::new(seed), tempfile::tempdir().unwrap());
        let (mut files, mut folders) = (Files::cut(Cuts::TINY), vec![String::new()]);
        files.file("z", "").unwrap();
        fs::write(disk.path().join("z"), "").unwrap();
        let mut paths = vec![String::from("none")];
        for _ in 0..24 {
            let folder = folders[rng.below(folders.len() as u64) as usize].clone();
            let path = format!("{folder}{}", rng.pick(&NAMES));
            let (there, target) = (disk.path().join(&path), rng.below(paths.len() as u64 + 1));
            match rng.below(3) {
                _ if there.symlink_metadata().is_ok() => continue,
                0 => files.file(&path, "x").map(|()| fs::write(there, "x")),
                1 => {
                    folders.push(format!("{path}/"));
                    files.folder(&path).map(|()| fs::create_dir(there))
                }
                _ => {
                    let up = "../".repeat(folder.matches('/').count());
                    let target = up + paths.get(target as usize).map_or(".", |it| it);
                    files.link(&path, target.clone()).map(|()| symlink(target, there))
                }
            }
            .unwrap()
            .unwrap();
            paths.push(path);
        }
        let mut find = Command::new("find");
        let found = find.arg("-L").arg(disk.path()).args(["-type", "f", "-printf", "1/%P\n"]);
        let found = String::from_utf8(found.output().unwrap().stdout).unwrap();
        let all = Vec::from_iter(BTreeSet::from_iter(found.lines().map(String::from)));
        let fabric = publish(files);
        assert_eq!(list(&fabric, "", "").unwrap(), all, "seed {seed}");
        listed += compare(&fabric, &all, rng, 150, true);
    }
    assert!(listed > 1000);
}

#[test]
fn a_prefix_may_lead_through_a_loop() {
    let mut files = Files::default();
    files.file("data", "x").and(files.link("self", ".")).unwrap();
    assert_eq!(list(&publish(files), "1/self/self/", "").unwrap(), ["1/self/self/data"]);
}

#[test]
fn a_name_that_is_not_text_fails_only_the_listings_that_would_have_it() {
    let mut files = Files::default();
    files.file("a/1", "x").and(files.file(b"b/caf\xe9", "x")).unwrap();
    let fabric = publish(files);
    assert_eq!(list(&fabric, "1/", "/").unwrap(), ["1/a/", "1/b/"]);
    assert_eq!(list(&fabric, "1/a", "").unwrap(), ["1/a/1"]);
    for (prefix, delimiter) in [("", ""), ("1/b/", "/")] {
        let refusal = list(&fabric, prefix, delimiter).unwrap_err().to_string();
        assert!(refusal.contains("1/b/caf%E9 is not UTF-8"), "{refusal}");
    }
}

#[test]
fn links_that_make_countless_empty_paths_are_refused() {
    let mut files = Files::default();
    files.file("z", "x").and(files.folder("60")).unwrap();
    for (level, name) in (0..60).flat_map(|level| [(level, "a"), (level, "b")]) {
        files.link(format!("{level}/{name}"), format!("../{}", level + 1)).unwrap();
    }
    assert!(
        list(&publish(files), "1/", "").unwrap_err().to_string().contains("links lead to over")
    );
}
