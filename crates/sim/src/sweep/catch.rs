//! Searching for the seeds that catch planted bugs.

use super::{Failure, draw};
use crate::{Error, Simulator};
use rayon::prelude::*;
use std::ops::Range;

/// For each bug, the lowest of `seeds` that fails with it and passes without it.
///
/// Most bugs fall to their first few seeds, so the bugs share the threads, and each tries only as
/// many seeds at once as it has tried before.
pub fn catch(
    sound: &Simulator,
    bugs: &[&str],
    seeds: Range<u64>,
) -> Result<Vec<Option<Failure>>, Error> {
    let search = |bug: &&str| {
        let broken = sound.clone().with_bug(bug)?;
        let attempt = |seed| {
            let violation = broken.run(&draw(seed), seed)?.report.violations.into_iter().next();
            let Some(violation) = violation else { return Ok(None) };
            let is_the_cause = sound.run(&draw(seed), seed)?.report.ok;
            Ok(is_the_cause.then_some(Failure { seed, violation, shrunk: None }))
        };
        let mut next = seeds.start;
        while next < seeds.end {
            let count = (next - seeds.start).clamp(1, rayon::current_num_threads() as u64);
            let batch = next..next.saturating_add(count).min(seeds.end);
            next = batch.end;
            let found = batch.into_par_iter().find_map_first(|seed| attempt(seed).transpose());
            if found.is_some() {
                return found.transpose();
            }
        }
        Ok(None)
    };
    bugs.par_iter().with_max_len(1).map(search).collect()
}
