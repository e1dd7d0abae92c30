//! Adding bytes to the end of a file, and keeping a fast stream of them out of the page cache.

use rustix::fs::{Advice, fadvise};
use selvedge_types::Bytes;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::time::Instant;

/// Beyond this much a second, appended pages are dropped from the cache once they are synced.
/// Finding new pages would be the largest cost of a write, and would push out chunks that are being
/// read. Below it they stay, since new chunks are soon read.
const STREAM_BYTES: usize = 32 << 20;
/// How much has been appended lately.
pub struct Pace {
    second: Instant,
    /// In the second that began then, and in the one before.
    bytes: [usize; 2],
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        Pace { second: now, bytes: [0; 2] }
    }

    /// Counts an append, and says whether its pages should be dropped.
    pub fn is_streaming(&mut self, now: Instant, bytes: usize) -> bool {
        match (now - self.second).as_secs() {
            0 => {}
            1 => *self = Pace { second: now, bytes: [0, self.bytes[0]] },
            _ => *self = Pace::new(now),
        }
        self.bytes[0] += bytes;
        self.bytes.iter().any(|&bytes| bytes > STREAM_BYTES)
    }
}

/// A file that is open for appending.
pub struct Appender {
    pub file: File,
    pub length: u64,
}

impl Appender {
    pub fn append(&mut self, parts: &[Bytes]) -> io::Result<()> {
        let parts = parts.iter().filter(|part| !part.is_empty());
        let mut slices: Vec<_> = parts.map(|part| IoSlice::new(part)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match self.file.write_vectored(rest) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => {
                    let written = result?;
                    self.length += written as u64;
                    IoSlice::advance_slices(&mut rest, written);
                }
            }
        }
        Ok(())
    }

    /// Lets the kernel use again the pages of the last `bytes`, which are synced. It is only advice.
    pub fn drop_pages(&self, bytes: usize) {
        _ = fadvise(&self.file, self.length.saturating_sub(bytes as u64), None, Advice::DontNeed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::{Duration, Rng};

    #[test]
    fn only_a_fast_stream_leaves_the_cache() {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        let mut at = |ms, bytes| pace.is_streaming(start + Duration::from_millis(ms), bytes);
        assert!(!at(0, STREAM_BYTES) && !at(1000, STREAM_BYTES));
        assert!(at(1500, 1) && at(2500, 1));
        assert!(!at(3500, 1));
    }

    #[test]
    fn appends_of_any_shape_read_back_in_order() {
        let (mut rng, named) = (Rng::new(1), tempfile::NamedTempFile::new().unwrap());
        let file = File::options().append(true).open(&named).unwrap();
        let (mut appender, mut expected) = (Appender { file, length: 0 }, Vec::new());
        let sizes = [0, 1, 40, 4095, 4096, 256 << 10, (2 << 20) + 7];
        let mut shapes = vec![vec![256 << 10], vec![2 << 20, 4096]];
        shapes.extend((0..24).map(|count| (0..count % 5).map(|_| rng.pick(&sizes)).collect()));
        for shape in shapes {
            let mut parts: Vec<_> = shape.into_iter().map(|size| vec![0; size]).collect();
            parts.iter_mut().for_each(|part| rng.fill(part));
            expected.extend(parts.concat());
            appender.append(&Vec::from_iter(parts.into_iter().map(Bytes::from))).unwrap();
            assert_eq!(appender.length, expected.len() as u64);
            assert!(std::fs::read(&named).unwrap() == expected);
        }
    }
}
