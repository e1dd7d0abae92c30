//! Reads a large file of a copy on several threads, a stretch each.

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use selvedge_dataset::Cuts;
use selvedge_types::Hash;
use std::fs::File;
use std::io::{Error, Result};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A power of two, so that each stretch is a subtree of the file's hash.
const STRETCH: u64 = 16 << 20;

/// A file is large if it has more.
pub const BYTES: u64 = 2 * STRETCH;

/// A stretch's first cuts are not the file's own, but soon fall in with those. So the stretch before
/// it is cut this much further. A piece that both miss is only fetched.
const OVERLAP: u64 = 1 << 20;

const THREADS: usize = 4;

/// Few enough bytes for the processor's cache.
const READ_BYTES: u64 = 512 << 10;

/// A piece, and where it lies.
pub type Piece = (Hash, Range<u64>);

/// The hash of a large file of `size` bytes, and with `cuts` nearly all of its pieces.
pub fn read(file: &File, size: u64, cuts: Option<Cuts>) -> Result<(Hash, Vec<Piece>)> {
    let next = AtomicU64::new(0);
    let work = || {
        let starts = std::iter::repeat_with(|| next.fetch_add(STRETCH, Relaxed));
        let read = |start| Ok((start, stretch(file, size, start, cuts)?));
        starts.take_while(|&start| start < size).map(read).collect::<Result<Vec<_>>>()
    };
    let mut all = std::thread::scope(|scope| {
        let others = (1..THREADS).map(|_| std::thread::Builder::new().spawn_scoped(scope, work));
        // Where no more threads can be had, this one reads it all.
        let (others, mut all) = (Vec::from_iter(others.flatten()), work()?);
        for other in others {
            all.extend(other.join().map_err(|_| Error::other("a reader has panicked"))??);
        }
        Result::Ok(all)
    })?;
    all.sort_unstable_by_key(|it| it.0);
    let (subtrees, pieces): (Vec<_>, Vec<_>) = all.into_iter().map(|it| it.1).unzip();
    let [left, right] = halves(&subtrees);
    Ok((Hash(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()), pieces.concat()))
}

fn halves(subtrees: &[ChainingValue]) -> [ChainingValue; 2] {
    let (left, right) = subtrees.split_at(subtrees.len().next_power_of_two() / 2);
    [left, right].map(|half| match half {
        [only] => *only,
        _ => {
            let [left, right] = halves(half);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

fn stretch(
    file: &File,
    size: u64,
    start: u64,
    cuts: Option<Cuts>,
) -> Result<(ChainingValue, Vec<Piece>)> {
    let (mut hasher, mut pieces) = (blake3::Hasher::new(), Vec::new());
    hasher.set_input_offset(start);
    let end = size.min(start + STRETCH + cuts.map_or(0, |_| OVERLAP));
    // The first `uncut` bytes of the buffer are left from the last read.
    let largest = cuts.map_or(0, |it| it.largest_piece());
    let (mut buffer, mut uncut) = (vec![0; READ_BYTES as usize + largest], 0);
    for at in (start..end).step_by(READ_BYTES as usize) {
        let read = at..end.min(at + READ_BYTES);
        let filled = uncut + (read.end - at) as usize;
        file.read_exact_at(&mut buffer[uncut..filled], at)?;
        if at < start + STRETCH {
            hasher.update(&buffer[uncut..filled]);
        }
        let Some(cuts) = cuts else { continue };
        let mut rest = &buffer[..filled];
        while rest.len() > if read.end == size { 0 } else { largest } {
            let (offset, bytes) = (read.end - rest.len() as u64, cuts.first_piece(rest));
            pieces.push((Hash::of(&rest[..bytes]), offset..offset + bytes as u64));
            rest = &rest[bytes..];
        }
        uncut = rest.len();
        buffer.copy_within(filled - uncut..filled, 0);
    }
    Ok((hasher.finalize_non_root(), pieces))
}

#[test]
fn stretches_give_the_files_hash_and_nearly_all_its_pieces() {
    use std::io::Write;
    let mut bytes = vec![0; 5 * STRETCH as usize + 1];
    selvedge_types::Rng::new(1).fill(&mut bytes);
    for size in [BYTES + 1, 3 * STRETCH - 1, 4 * STRETCH, 4 * STRETCH + 70_000, 5 * STRETCH + 1] {
        let (mut file, bytes) = (tempfile::tempfile().unwrap(), &bytes[..size as usize]);
        file.write_all(bytes).unwrap();
        assert_eq!(read(&file, size, None).unwrap(), (Hash::of(bytes), Vec::new()));
        let (hash, pieces) = read(&file, size, Some(Cuts::STANDARD)).unwrap();
        assert_eq!(hash, Hash::of(bytes));
        let (mut at, mut missed) = (0, 0);
        while at < bytes.len() {
            let end = at + Cuts::STANDARD.first_piece(&bytes[at..]);
            let piece = (Hash::of(&bytes[at..end]), at as u64..end as u64);
            (at, missed) = (end, missed + usize::from(!pieces.contains(&piece)));
        }
        assert!(missed < 8, "{missed} of {size} bytes");
        assert!(read(&file, size + 1, None).is_err());
    }
}
