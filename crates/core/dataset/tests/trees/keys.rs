//! Listings of keys, against a sorted list.

use crate::memory::{Memory, draw, now};
use selvedge_dataset::KeyQuery;
use selvedge_types::Rng;
use std::collections::BTreeSet;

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
    let latest = now(fabric.datasets().resolve("obs", None)).unwrap().version;
    let mut listed = 0;
    for _ in 0..5000 {
        let key = &all[rng.below(all.len() as u64) as usize];
        let [prefix, after] = [(); 2].map(|()| {
            let start = &key[..rng.below(key.len() as u64 + 1) as usize];
            format!("{start}{}", rng.pick(&["", "", "", "", "", "/", "0", "z"]))
        });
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
    assert!(listed > 1000);
}
