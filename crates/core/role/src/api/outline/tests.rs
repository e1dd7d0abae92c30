extern crate std;

use super::*;
use crate::{Foreign, stored};
use alloc::{boxed::Box, format, string::String, vec};
use selvedge_types::{Bytes, Hash, PinId, Rng};
use std::collections::{HashMap, HashSet};

#[stored(closed, crate = crate)]
#[derive(Clone, Debug, PartialEq)]
enum Tree {
    Leaf,
    Number(u8),
    Text(String),
    Set(HashSet<Option<u8>>),
    List(Vec<Option<Tree>>),
    Map(HashMap<u8, Option<Tree>>),
    Pair(Box<(Option<Tree>, Option<Tree>)>),
    Fork {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        left: Option<Box<Tree>>,
        right: Option<Box<Tree>>,
    },
}

/// There are few small trees, so many that are drawn are equal or nearly so.
fn tree(rng: &mut Rng, depth: u64) -> Option<Tree> {
    let (kind, size) = (rng.below(if depth == 0 { 3 } else { 9 }), rng.below(3));
    let mut part = || (rng.below(2) as u8, tree(rng, depth - 1));
    Some(match kind {
        0 => return None,
        1 => Tree::Leaf,
        2 => Tree::Number(size as u8),
        3 => Tree::Text("x".repeat(size as usize)),
        4 => Tree::Set((0..size).map(|_| part()).map(|(key, it)| it.map(|_| key)).collect()),
        5 => Tree::List((0..size).map(|_| part().1).collect()),
        6 => Tree::Map((0..size).map(|_| part()).collect()),
        7 => Tree::Pair(Box::new((part().1, part().1))),
        _ => Tree::Fork { left: part().1.map(Box::new), right: part().1.map(Box::new) },
    })
}

#[test]
fn outlines_differ_exactly_if_their_values_do() {
    let mut rng = Rng::new(1);
    let trees = Vec::from_iter((0..1500).map(|it| tree(&mut rng, 1 + it % 3)));
    for outline in [|it: &_| Outline::of(it), |it: &Option<Tree>| Outline::of(&Foreign(it.clone()))]
    {
        let sums = Vec::from_iter(trees.iter().map(|it| outline(it).sums()));
        for ours in &trees {
            let reread = serde_json::from_str(&serde_json::to_string(ours).unwrap()).unwrap();
            let reread = outline(&reread);
            for (theirs, sums) in trees.iter().zip(&sums) {
                assert_eq!(
                    reread.difference(sums).is_none(),
                    ours == theirs,
                    "{ours:?} {theirs:?}"
                );
            }
        }
    }
}

#[test]
fn a_deep_tree_has_one_sum() {
    fn full(depth: u8, last: u8) -> Option<Box<Tree>> {
        Some(Box::new(match depth {
            0 => Tree::Number(last),
            _ => Tree::Fork { left: full(depth - 1, 0), right: full(depth - 1, last) },
        }))
    }
    let sums = Outline::of(&full(12, 0)).sums();
    assert_eq!(sums.0.len(), 1);
    let differs = |depth, last| Outline::of(&full(depth, last)).difference(&sums).is_some();
    assert_eq!([differs(12, 0), differs(12, 1), differs(3, 0)], [false, true, true]);
}

/// Calls that are under way have these sums in their journals, and would park if a rule changed.
#[test]
fn the_sums_are_those_that_journals_have() {
    let trees = vec![
        Some(Tree::Set([None, Some(1)].into())),
        Some(Tree::Map([(1, Some(Tree::Text("x".into())))].into())),
        Some(Tree::Pair(Box::new((None, Some(Tree::Number(2)))))),
        Some(Tree::Fork { left: None, right: Some(Box::new(Tree::Leaf)) }),
    ];
    let leaves = (PinId(3), Hash([4; 32]), Bytes::from("5"), 6.5, true, Ok::<_, ()>(-7));
    let json = serde_json::to_vec(&(Foreign(&trees), &trees, leaves)).unwrap();
    type Read = (Foreign<Vec<Option<Tree>>>, Vec<Option<Tree>>, Leaves);
    type Leaves = (PinId, Hash, Bytes, f64, bool, Result<i8, ()>);
    let digest = Digest { text: None, sums: of_json::<Read>(&json).sums() };
    assert_eq!(
        format!("{}", Hash::of(&postcard::to_allocvec(&digest).unwrap())),
        "491baac760f196ff319b7d43c9798293d37fc67631fbe24505e3e065f74d2b8a"
    );
}
