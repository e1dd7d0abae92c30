//! What a start makes of its folder, from the facts that the folder records.
//!
//! A folder keeps its identity twice: in the journal of views, and in its [`Mark`].

use super::history_mark::Mark;
use selvedge_types::{History, Incarnation, Source, TrustLevel};

/// The files that a peer shares with the other holders of its slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Files {
    Absent,
    /// Chunks, and no role journal.
    Partial,
    Present,
}

/// What a start has found.
#[derive(Clone, Copy, Debug)]
pub(super) struct Facts {
    pub files: Files,
    pub mark: Option<Mark>,
    /// The history of the journal's last view, if it has one.
    pub journal: Option<History>,
    /// Whether the journal has all that was written to it.
    pub is_whole: bool,
    /// Whether it records the start that the mark names.
    pub knows_start: bool,
    /// Whether an operator has said that the folder is from a backup.
    pub is_restored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// No start was ever admitted here, so the folder may join any history.
    Unused,
    /// Its data belongs to `history` for good.
    Bound {
        history: History,
        /// Whether the journal's view and vote are of that history.
        keeps_view: bool,
        /// The last start to serve from the data, if only the mark still says so.
        served_by: Option<Incarnation>,
    },
    /// It has one history's views beside another's data.
    Mixed { views: History, data: History },
}

pub(super) fn judge(facts: Facts) -> Verdict {
    let Facts { files, mark, journal, is_whole, knows_start, is_restored } = facts;
    let (marked, start) = match mark {
        _ if files == Files::Absent => return Verdict::Unused,
        Some(Mark::Unused) => return Verdict::Unused,
        Some(Mark::Used { history, start }) => (history, start),
        // Earlier releases left no mark for a founding that drew no id, and an archive may lack it.
        None => (journal.unwrap_or_default(), None),
    };
    // Beside a whole journal that lacks it, that start shows the folder to be an old copy.
    let served_by = start.filter(|_| !is_whole && files == Files::Present);
    let is_vouched_for = is_whole && (knows_start || is_restored || start.is_none());
    match journal {
        Some(history) if is_vouched_for || continues(history, marked) => {
            Verdict::Bound { history, keeps_view: true, served_by }
        }
        Some(views) if is_whole => Verdict::Mixed { views, data: marked },
        _ => Verdict::Bound { history: marked, keeps_view: false, served_by },
    }
}

/// Whether `later` is `earlier`, or what a skip or one order has made of it.
fn continues(later: History, earlier: History) -> bool {
    let ordered = match later.source() {
        Source::TakeOver(order) => earlier.taken_over(order),
        source => earlier.pending(source),
    };
    later == earlier || earlier.may_become(later) || ordered == later || ordered.may_become(later)
}

/// What a folder shows of the process that a view lists for its peer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    /// Whether the start went on without a file of the journal that it could not read.
    pub has_skipped: bool,
    /// Whether it found the journal empty or damaged.
    pub is_blank: bool,
    /// Whether the journal has that process's start, and so all its votes.
    pub has_start: bool,
    /// Whether the mark has shown that it was the last to serve from the data.
    pub has_served: bool,
    /// Whether its stop token or its boot record fits the folder.
    pub is_vouched_for: bool,
    /// Whether each start since has taken over a boot record.
    pub is_unbroken: bool,
}

impl Evidence {
    /// How far the data can be believed.
    pub fn of_data(self) -> TrustLevel {
        match self {
            // Its votes are out of reach, but nothing shows that its slots have lost anything.
            Evidence { has_skipped: true, .. } => TrustLevel::Doubted,
            Evidence { has_start: true, is_vouched_for: true, .. } => TrustLevel::Trusted,
            Evidence { has_start: true, .. } | Evidence { has_served: true, .. } => {
                TrustLevel::Doubted
            }
            _ => TrustLevel::Blank,
        }
    }

    /// How far the votes can. A stop token does not help, since a copy of the folder may have voted with
    /// the same token before. A boot record can't be copied with the folder, and only one start gets it.
    pub fn of_votes(self) -> TrustLevel {
        match self {
            Evidence { is_blank: true, .. } => TrustLevel::Blank,
            Evidence { is_unbroken: true, .. } => TrustLevel::Trusted,
            Evidence { has_start: true, .. } => TrustLevel::Doubted,
            _ => TrustLevel::Blank,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::vec::Vec;
    use selvedge_types::{Hash, ViewVersion};

    const START: Incarnation = Incarnation(5);

    /// Each with the index of the one that it came from.
    fn histories() -> Vec<(History, Option<usize>)> {
        let skip = |it: History| it.skipped_to(ViewVersion(1 << 30), Hash::of(b"skip"));
        let (unnamed, one) = (History::default(), History::founded(1));
        let (restoring, taking_over) = (one.pending(Source::Backup(3)), one.taken_over(4));
        let founded = [unnamed, one, History::founded(2)].map(|it| (it, None));
        let pending = [restoring, taking_over].map(|it| (it, Some(1)));
        let skipped = [(skip(restoring), Some(3)), (skip(taking_over), Some(4))];
        [&founded[..], &pending, &skipped].concat()
    }

    fn descends(later: History, earlier: History) -> bool {
        let all = histories();
        let parent = all.iter().find(|it| it.0 == later).and_then(|it| it.1);
        later == earlier || parent.is_some_and(|it| descends(all[it].0, earlier))
    }

    fn all_facts() -> Vec<Facts> {
        let histories = || histories().into_iter().map(|it| it.0);
        let used = |history| [None, Some(START)].map(|start| Some(Mark::Used { history, start }));
        let mut all = Vec::new();
        for mark in histories().flat_map(used).chain([None, Some(Mark::Unused)]) {
            for journal in histories().map(Some).chain([None]) {
                for files in [Files::Absent, Files::Partial, Files::Present] {
                    all.extend((0..8).map(|bits| {
                        let [is_whole, knows_start, is_restored] =
                            [1, 2, 4].map(|it| bits & it > 0);
                        Facts { files, mark, journal, is_whole, knows_start, is_restored }
                    }));
                }
            }
        }
        all
    }

    #[test]
    fn only_a_folder_without_data_is_free_to_join_any_history() {
        for facts in all_facts() {
            let is_unused = facts.files == Files::Absent || facts.mark == Some(Mark::Unused);
            assert_eq!(judge(facts) == Verdict::Unused, is_unused, "{facts:?}");
        }
    }

    #[test]
    fn no_damage_takes_data_out_of_its_history_or_keeps_the_folder_from_opening() {
        for facts in all_facts().into_iter().filter(|it| !it.is_whole) {
            let (Some(Mark::Used { history: marked, .. }), verdict) = (facts.mark, judge(facts))
            else {
                continue;
            };
            match verdict {
                Verdict::Unused => assert_eq!(facts.files, Files::Absent),
                Verdict::Bound { history, keeps_view, .. } => {
                    assert!(descends(history, marked), "{facts:?}");
                    assert_eq!(keeps_view, facts.journal == Some(history), "{facts:?}");
                }
                Verdict::Mixed { .. } => panic!("{facts:?}"),
            }
        }
    }

    #[test]
    fn a_whole_journal_stands_unless_the_data_has_served_another_history_without_it() {
        for facts in all_facts().into_iter().filter(|it| it.is_whole) {
            let (Some(views), verdict) = (facts.journal, judge(facts)) else { continue };
            let expected = match facts.mark {
                _ if verdict == Verdict::Unused => continue,
                Some(Mark::Used { history: data, start: Some(_) })
                    if !descends(views, data) && !facts.knows_start && !facts.is_restored =>
                {
                    Verdict::Mixed { views, data }
                }
                _ => Verdict::Bound { history: views, keeps_view: true, served_by: None },
            };
            assert_eq!(verdict, expected, "{facts:?}");
        }
    }

    #[test]
    fn the_mark_speaks_for_the_data_only_in_place_of_a_damaged_journal() {
        for facts in all_facts() {
            let names_start = matches!(facts.mark, Some(Mark::Used { start: Some(_), .. }));
            let speaks = matches!(judge(facts), Verdict::Bound { served_by: Some(START), .. });
            let is_due = names_start && !facts.is_whole && facts.files == Files::Present;
            assert_eq!(speaks, is_due, "{facts:?}");
        }
    }

    #[test]
    fn nothing_is_believed_without_a_record_of_the_listed_process() {
        for bits in 0..64 {
            let [has_skipped, is_blank, has_start, has_served, is_vouched_for, is_unbroken] =
                [1, 2, 4, 8, 16, 32].map(|it| bits & it > 0);
            let it = Evidence {
                has_skipped,
                is_blank,
                has_start,
                has_served,
                is_vouched_for,
                is_unbroken,
            };
            let (data, votes) = (it.of_data(), it.of_votes());
            assert_eq!(data == TrustLevel::Trusted, has_start && is_vouched_for && !has_skipped);
            assert_eq!(data == TrustLevel::Blank, !has_start && !has_served && !has_skipped);
            assert_eq!(votes == TrustLevel::Trusted, is_unbroken && !is_blank, "{it:?}");
            assert_eq!(votes == TrustLevel::Blank, is_blank || !has_start && !is_unbroken);
        }
    }
}
