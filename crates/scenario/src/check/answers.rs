//! Answers that are wrong on their face, acknowledged chunks that can't be read, and crashes.

use super::{Excuse, Promise, Seen, Verdict, evidence::Case};
use crate::{Mark, peer_name};
use std::collections::BTreeSet;

pub(super) fn check(case: &Case<'_>, verdict: &mut Verdict) {
    let evidence = case.evidence;
    // The load reads these too, but nobody acknowledged them.
    let mut unstored = BTreeSet::new();
    for (hash, cause) in evidence.findings.iter().flat_map(|findings| &findings.unstored) {
        verdict.broke(Promise::Liveness, format_args!("could not preload {hash}: {cause}"));
        unstored.insert(hash);
    }

    let during = evidence.records.iter().flat_map(|record| &record.marks).map(|(_, mark)| mark);
    for mark in during.chain(evidence.findings.iter().flat_map(|findings| &findings.marks)) {
        let (promise, at, what) = match mark {
            Mark::Absent { hash, .. } if unstored.contains(hash) => continue,
            Mark::Absent { hash, at } => (
                Promise::Durability,
                at,
                format!("the acknowledged chunk {hash} was called absent"),
            ),
            Mark::WrongBytes { hash, at } => {
                (Promise::RightAnswers, at, format!("the chunk {hash} came back with other bytes"))
            }
            Mark::Nonsense { what, at } => (Promise::RightAnswers, at, format!("nonsense: {what}")),
        };
        verdict.broke(promise, format_args!("at {}, {what}", case.clock(*at)));
    }

    for findings in &evidence.findings {
        for (hash, cause) in
            findings.unread_chunks.iter().filter(|(hash, _)| !unstored.contains(hash))
        {
            verdict.acknowledged_lost += 1;
            if case.has_lost_copies_of(hash) {
                verdict.lost_beyond_promise += 1;
                verdict.excuse(Excuse::UnreadChunks);
            } else {
                let detail = format_args!("could not read back the chunk {hash}: {cause}");
                verdict.broke(Promise::Durability, detail);
            }
        }
    }

    for sighting in &case.sightings {
        if let Seen::Fatal(cause) = &sighting.seen {
            let (peer, at) = (peer_name(sighting.peer), case.clock(sighting.at));
            verdict.broke(Promise::NoCrash, format_args!("at {at}, {peer} ended: {cause}"));
        }
    }
}
