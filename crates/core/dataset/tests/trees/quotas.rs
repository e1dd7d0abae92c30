//! A dataset uses the size of its distinct chunks, and a quota goes by that.

use crate::memory::{Contents, Memory, files, noise, now};
use selvedge_dataset::{Cuts, Options, Settings};
use selvedge_types::Rng;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

fn size_of<'a>(trees: impl IntoIterator<Item = &'a Contents>) -> u64 {
    let fresh = Memory::default();
    trees.into_iter().for_each(|tree| _ = fresh.publish("fresh", tree, None).unwrap());
    fresh.world().chunks.values().map(|(bytes, _)| bytes.len() as u64).sum()
}

/// A fabric, and the versions that it should keep.
#[derive(Clone, Default)]
struct Model {
    fabric: Memory,
    kept: Arc<Mutex<BTreeMap<u64, Contents>>>,
    quota: u64,
}

impl Model {
    /// Publishes or retires, while another may do the same.
    fn change(&self, seed: u64) {
        let rng = &mut Rng::new(seed);
        let numbers = Vec::from_iter(self.kept.lock().unwrap().keys().copied());
        if !numbers.is_empty() && rng.one_in(3) {
            let number = rng.pick(&numbers);
            self.kept.lock().unwrap().remove(&number);
            return now(self.fabric.datasets().retire("obs", number)).unwrap();
        }
        let mut tree =
            Contents::from([b"a", b"b"].map(|it| (it.into(), noise(rng.below(6), 2000))));
        tree.insert(b"zeros".into(), vec![0; rng.pick(&[0, 20_000])]);
        let (other, seed) = (self.clone(), rng.u64());
        self.fabric.world().before_commit =
            rng.one_in(3).then(|| Box::new(move || other.change(seed)) as _);
        let keep = rng.pick(&[None, None, Some(1), Some(3)]);
        let settings = Settings { quota: Some(self.quota), ..Settings::default() };
        let (source, options) = (files(Cuts::TINY, &tree), Options { keep, settings });
        let published = now(self.fabric.datasets().publish("obs", source, options));

        let mut kept = self.kept.lock().unwrap();
        let latest = kept.last_key_value().filter(|it| *it.1 == tree).map(|it| *it.0);
        if let (Some(number), Ok(version)) = (latest, &published) {
            assert_eq!(version.number, number);
            kept.remove(&number);
        }
        let others = keep.map_or(usize::MAX, |keep| keep as usize - 1);
        let size = size_of(kept.values().rev().take(others).chain([&tree]));
        match published {
            Ok(version) => {
                assert!(self.quota == 0 || size <= self.quota, "{size} bytes have passed");
                *kept = kept.clone().into_iter().rev().take(others).collect();
                kept.insert(version.number, tree);
            }
            Err(error) => assert!((1..size).contains(&self.quota), "{size} bytes: {error}"),
        }
    }
}

#[test]
fn counts_and_quotas_are_exact_under_repeats_retirements_and_overlaps() {
    for seed in 0..20 {
        let model = Model { quota: seed % 2 * 14_000, ..Model::default() };
        for step in 0..24 {
            model.change(100 * seed + step);
            if step % 3 == 2 {
                model.fabric.world().pass(0);
                let used =
                    now(model.fabric.datasets().resolve("obs", None)).map_or(0, |it| it.used);
                assert_eq!(used, size_of(model.kept.lock().unwrap().values()), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_wrong_count_of_an_earlier_release_mends_itself() {
    let (fabric, tree) = (Memory::default(), Contents::from([(b"a".into(), noise(1, 2000))]));
    let size = fabric.publish("obs", &tree, None).unwrap().added;
    fabric.world().pass(1);
    for value in fabric.world().roles.values_mut().flat_map(|state| state.values_mut()) {
        if let Some(json) = str::from_utf8(value).ok().filter(|it| it.starts_with('{')) {
            let json = json.replace(&format!(":{size}"), ":7");
            *value = json.replace(r#""is_recounted":true,"#, "").into();
        }
    }
    let used = || now(fabric.datasets().resolve("obs", None)).unwrap().used;
    assert_eq!(used(), 7);
    fabric.world().pass(1);
    assert_eq!(used(), size);
}
