//! Read buffers that are used again once their bytes have been sent, which saves zeroing new ones.

use selvedge_types::Bytes;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Smaller buffers cost too little to be worth keeping.
const SMALLEST_BYTES: usize = 16 << 10;
const MOST_BUFFERS: usize = 32;
const MOST_BYTES: usize = 4 << 20;
const KEPT_FOR: Duration = Duration::from_secs(1);

/// The buffers last handed out, oldest first.
#[derive(Default)]
pub struct Buffers(VecDeque<(Instant, Bytes)>);

impl Buffers {
    /// Gives `len` bytes if `fill` says that it has written all of them.
    pub fn filled(&mut self, len: usize, fill: impl FnOnce(&mut [u8]) -> bool) -> Option<Bytes> {
        let fits =
            |buffer: &Bytes| (len..=len + len / 8).contains(&buffer.len()) && buffer.is_unique();
        let spare =
            self.0.iter().rposition(|(_, buffer)| fits(buffer)).and_then(|at| self.0.remove(at));
        let buffer = spare.map_or_else(|| vec![0; len].into(), |(_, buffer)| buffer);
        let mut buffer = buffer.try_into_mut().ok()?;
        let mut bytes = fill(&mut buffer[..len]).then(|| buffer.freeze())?;
        if len >= SMALLEST_BYTES {
            self.0.push_back((Instant::now(), bytes.clone()));
            while self.0.len() > MOST_BUFFERS || self.bytes() > MOST_BYTES {
                self.0.pop_front();
            }
        }
        bytes.truncate(len);
        Some(bytes)
    }

    /// Frees those that have not been wanted for a while.
    pub fn expire(&mut self) {
        while self.0.pop_front_if(|(used, _)| used.elapsed() > KEPT_FOR).is_some() {}
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|(_, buffer)| buffer.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_used_again_only_when_nobody_holds_it() {
        let mut buffers = Buffers::default();
        let mut read = |len, byte| {
            let fill = |buffer: &mut [u8]| {
                buffer.fill(byte);
                true
            };
            buffers.filled(len, fill).unwrap()
        };
        let held = read(20_000, 1).slice(5..);
        let freed = read(20_000, 2).as_ptr();
        let again = read(19_000, 3);
        assert!(held.iter().all(|&byte| byte == 1));
        assert!(again.as_ptr() == freed && again == vec![3; 19_000]);
    }
}
