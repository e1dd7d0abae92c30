//! Adds millions of chunks to the data folder of a stopped peer, in seconds.
//!
//! The body of chunk N is N as eight bytes, lowest first, repeated to `--size`. Nothing is synced.

use clap::Parser;
use rayon::prelude::*;
use selvedge_types::{Bytes, Hash};
use std::path::PathBuf;

/// Leaves the numbers below this to the segments that the folder has.
const FIRST_SEGMENT: u32 = 1000;

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    count: u64,
    #[arg(long, default_value_t = 8)]
    size: usize,
    /// A segment of 64 MiB has this many chunks of 55 KB.
    #[arg(long, default_value_t = 1220)]
    names_per_segment: u64,
}

fn main() -> std::io::Result<()> {
    let Args { dir, count, size, names_per_segment: names } = Args::parse();
    (0..count.div_ceil(names)).into_par_iter().try_for_each(|at| {
        let numbers = at * names..count.min((at + 1) * names);
        let bodies = numbers.map(|it| it.to_le_bytes().repeat(size.div_ceil(8)).into());
        let chunks = Vec::from_iter(bodies.map(|body: Bytes| (Hash::of(&body), body)));
        let files = selvedge_store::segment_files(FIRST_SEGMENT + at as u32, &chunks);
        files
            .iter()
            .try_for_each(|(name, parts)| std::fs::write(dir.join(name.as_str()), parts.concat()))
    })
}
