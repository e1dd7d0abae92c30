//! Only what never was there is not found. The catalog says so, whoever asks.

use crate::memory::{Memory, draw, now};
use selvedge_dataset::{Catalog, Error, Settings, Store};

#[test]
fn a_number_from_before_a_restore_is_retired_even_before_the_next_publication() {
    let (fabric, tree) = (Memory::default(), draw(1, 3));
    fabric.publish("obs", &tree, None).unwrap();
    fabric.world().restored_in = 7;
    for name in ["obs", "lost"] {
        let resolve = |number| now(fabric.datasets().resolve(name, Some(number)));
        for number in [2, 7000] {
            assert!(matches!(resolve(number), Err(Error::Retired(_))), "{name}@{number}");
            let refusal = now(fabric.datasets().retire(name, number)).unwrap_err();
            assert!(refusal.to_string().contains("passed that number by"), "{refusal}");
        }
        assert!(matches!(resolve(7001), Err(Error::NotFound(_))));
    }
    assert_eq!(fabric.read("obs@1").unwrap(), tree);
}

#[test]
fn the_versions_of_a_dataset_that_has_retired_them_all_are_not_absent() {
    let fabric = Memory::default();
    let versions = || now(fabric.datasets().versions("obs"));
    assert!(matches!(versions(), Err(Error::NotFound(_))));
    fabric.publish("obs", &draw(1, 3), None).unwrap();
    now(fabric.datasets().retire("obs", 1)).unwrap();
    assert!(matches!(versions(), Err(Error::Retired(_))));
}

#[test]
fn a_number_that_an_earlier_release_has_passed_by_is_not_retired() {
    let fabric = Memory::default();
    fabric.publish("obs", &draw(1, 3), None).unwrap();
    fabric.world().restored_in = 7;
    assert_eq!(fabric.publish("obs", &draw(2, 3), None).unwrap().number, 7001);
    // Such a release noted nothing of skips.
    for state in fabric.world().roles.values_mut() {
        let is_note =
            |key: &[u8], value: &[u8]| value == b"2" && key.windows(3).any(|it| it == b"obs");
        let older = |value: &[u8]| {
            String::from_utf8(value.into())
                .map_or(value.into(), |it| it.replace(r#""unnoted":0,"#, "").into_bytes())
        };
        let entries = state.iter().filter(|(key, value)| !is_note(key, value));
        *state = entries.map(|(key, value)| (key[..].into(), older(value).into())).collect();
    }
    let retire = |number| now(fabric.datasets().retire("obs", number));
    for seed in [3, 4] {
        for number in [2, 7000] {
            assert!(retire(number).unwrap_err().to_string().contains("passed that number by"));
        }
        assert_eq!([1, 1, 7001, 7001].map(retire), [const { Ok(()) }; 4]);
        fabric.publish("obs", &draw(seed, 3), None).unwrap();
    }
}

#[test]
fn each_restore_suspends_public_access_until_it_is_given_again() {
    let fabric = Memory::default();
    let set = |is_public| now(fabric.datasets().set("obs", Settings { is_public, quota: Some(0) }));
    let standing = || {
        let found = now(fabric.datasets().resolve("obs", Some(1))).unwrap();
        let renewal = Catalog::of("obs").are_public(vec![("obs".into(), 1)]);
        assert_eq!(now(fabric.datasets().0.call(renewal)).unwrap(), [found.is_public]);
        (found.is_public, found.is_suspended)
    };
    fabric.publish("obs", &draw(1, 3), None).unwrap();
    for restored_in in [7, 9] {
        set(Some(true)).unwrap();
        assert_eq!(standing(), (true, false));
        fabric.world().restored_in = restored_in;
        fabric.publish("obs", &draw(restored_in, 3), None).unwrap();
        set(None).unwrap();
        assert_eq!(standing(), (false, true));
    }
    set(Some(false)).unwrap();
    assert_eq!(standing(), (false, false));
}
