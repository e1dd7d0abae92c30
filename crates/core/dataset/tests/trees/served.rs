//! What a gateway may serve through a cut.

use crate::memory::{Memory, now};
use selvedge_dataset::{Files, Options, Served, Settings};
use selvedge_types::{Duration, Time};

#[test]
fn a_version_stands_only_if_it_was_confirmed_within_four_seconds_of_the_cut() {
    let (fabric, mut files) = (Memory::default(), Files::default());
    files.file("f", "text").unwrap();
    let settings = Settings { is_public: Some(true), quota: None };
    now(fabric.datasets().publish("obs", files, Options { settings, ..Options::default() }))
        .unwrap();
    let answer = now(fabric.datasets().resolve_public("obs", Some(1)));
    let at = |second| Time(0) + Duration::from_secs(second);
    for (silent_from, stands) in [(10, true), (7, true), (6, false), (1, false)] {
        let mut served = Served::default();
        let sent = served.send(at(0));
        served.note(sent, ("obs", Some(1)), &answer);
        for second in 0..30 {
            let answered = served.look(at(second), second < 10).pop();
            if let Some(renewal) = answered.filter(|_| second < silent_from) {
                served.renew(renewal, Ok(vec![true]));
            }
            let found = served.standing(at(second), "obs", 1);
            assert_eq!(found.is_some(), stands && second >= 12, "{silent_from}, {second}");
        }
    }
}
