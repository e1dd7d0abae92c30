//! Prototypes of two indexes for many chunks: `index_prototypes table|runs NAMES FOLDER`.
//!
//! A name is stood in for by 64 random bits, since neither design keeps more of it in memory.

use std::fs::File;
use std::hint::black_box;
use std::io::{BufWriter, Read, Result, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

const LOOKUPS: u64 = 1_000_000;

fn name(number: u64) -> u64 {
    let mixed = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

/// Scales a name down to `0..range`, keeping the order.
fn scale(name: u64, range: usize) -> usize {
    ((u128::from(name) * range as u128) >> 64) as usize
}

/// `lookup` gives how many reads of the disk a name takes.
fn time_lookups(names: u64, mut lookup: impl FnMut(u64) -> Result<usize>) -> Result<()> {
    for (kind, first) in [("present", 0), ("absent", names)] {
        let (began, mut reads) = (Instant::now(), 0);
        for at in 0..LOOKUPS {
            reads += lookup(name(first + name(at) % names))?;
        }
        let (micros, each) = (began.elapsed().as_secs_f64(), reads as f64 / LOOKUPS as f64);
        println!("{kind}: {micros:.2} us and {each:.4} reads a lookup");
    }
    Ok(())
}

fn time_load(path: &Path, bytes: &[u8], names: u64) -> Result<()> {
    std::fs::write(path, bytes)?;
    let (began, mut loaded) = (Instant::now(), Vec::with_capacity(bytes.len()));
    File::open(path)?.read_to_end(&mut loaded)?;
    let each = black_box(loaded).len() as f64 / names as f64;
    println!("{each:.2} bytes a name in memory, loaded in {:.2?}", began.elapsed());
    std::fs::remove_file(path)
}

/// Buckets of about 32 sorted entries. Each has the name's next 16 bits, and 32 of place: its
/// segment and its block of 4 KiB there.
fn table(names: u64, folder: &Path) -> Result<()> {
    let buckets = names as usize / 32;
    let split = |name| (scale(name, buckets << 16) >> 16, scale(name, buckets << 16) as u16);
    let mut starts = vec![0u32; buckets + 1];
    (0..names).for_each(|number| starts[split(name(number)).0] += 1);
    (1..=buckets).for_each(|at| starts[at] += starts[at - 1]);
    let mut entries = vec![[0u8; 6]; names as usize];
    for number in 0..names {
        let (bucket, print) = split(name(number));
        starts[bucket] -= 1;
        let entry = &mut entries[starts[bucket] as usize];
        entry[..2].copy_from_slice(&print.to_be_bytes());
        entry[2..].copy_from_slice(&(number as u32).to_le_bytes());
    }
    time_lookups(names, |name| {
        let (bucket, print) = split(name);
        let bucket = &entries[starts[bucket] as usize..starts[bucket + 1] as usize];
        Ok(bucket.iter().filter(|entry| entry[..2] == print.to_be_bytes()).count())
    })?;
    let mut stored = entries.into_flattened();
    stored.extend(starts.iter().flat_map(|start| start.to_le_bytes()));
    time_load(&folder.join("table"), &stored, names)
}

/// One merged run in blocks of 4 KiB, with 46 bytes a name. Memory has each block's first name, and
/// a Bloom filter of 12 bits a name, whose probes for one name lie in one line of the cache.
fn runs(names: u64, folder: &Path) -> Result<()> {
    const PER_BLOCK: usize = 4096 / 46;
    let mut filter = vec![[0u8; 64]; names as usize * 12 / 512];
    let lines = filter.len();
    let bits = |it: u64| (0..7).map(move |at| (name(it) >> (9 * at)) as usize % 512);
    let mut sorted = Vec::from_iter((0..names).map(name));
    sorted.sort_unstable();
    let (path, began) = (folder.join("run"), Instant::now());
    let mut file = BufWriter::with_capacity(4 << 20, File::create(&path)?);
    for names in sorted.chunks(PER_BLOCK) {
        let mut block = [0; 4096];
        for (&name, entry) in names.iter().zip(block.chunks_mut(46)) {
            entry[..8].copy_from_slice(&name.to_be_bytes());
            bits(name).for_each(|bit| filter[scale(name, lines)][bit / 8] |= 1 << (bit % 8));
        }
        file.write_all(&block)?;
    }
    file.flush()?;
    println!("the run was written in {:.2?}", began.elapsed());
    let firsts = Vec::from_iter(sorted.into_iter().step_by(PER_BLOCK));
    let (file, mut block) = (File::open(&path)?, [0; 4096]);
    time_lookups(names, |name| {
        if !bits(name).all(|bit| filter[scale(name, lines)][bit / 8] & 1 << (bit % 8) != 0) {
            return Ok(0);
        }
        let at = firsts.partition_point(|&first| first <= name).saturating_sub(1);
        file.read_exact_at(&mut block, at as u64 * 4096)?;
        // Its body is one more.
        Ok(1 + usize::from(block.chunks(46).any(|entry| entry.starts_with(&name.to_be_bytes()))))
    })?;
    std::fs::remove_file(path)?;
    let mut stored = filter.into_flattened();
    stored.extend(firsts.iter().flat_map(|first| first.to_le_bytes()));
    time_load(&folder.join("filter"), &stored, names)
}

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args());
    let [_, design, names, folder] = &args[..] else {
        panic!("give a design, a count and a folder")
    };
    let names = names.parse().expect("a count");
    if design == "table" { table(names, folder.as_ref()) } else { runs(names, folder.as_ref()) }
}
