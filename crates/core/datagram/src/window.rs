//! The replay window of one lane under one key.

/// Which numbers have been taken. One that is too far back to tell counts as taken.
#[derive(Clone, Copy, Default)]
pub struct Window {
    /// One more than the highest.
    end: u64,
    /// Bit `n` stands for `end - 1 - n`.
    taken: u128,
}

/// The newest part of a window, as its owner reports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// One more than the highest number taken.
    pub end: u64,
    pub(super) taken: u64,
}

impl Receipt {
    /// Whether it shows `number` as taken. It can't tell of one that is too far back.
    pub fn shows(self, number: u64) -> Option<bool> {
        let Some(age) = self.end.checked_sub(number + 1) else { return Some(false) };
        (age < u64::BITS.into()).then(|| self.taken >> age & 1 == 1)
    }
}

impl Window {
    pub fn receipt(&self) -> Receipt {
        Receipt { end: self.end, taken: self.taken as u64 }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn has(&self, number: u64) -> bool {
        number < self.end && {
            let age = self.end - 1 - number;
            age >= u128::BITS.into() || self.taken >> age & 1 == 1
        }
    }

    /// The planted bug: only the newest number is remembered.
    pub fn forget(&mut self) {
        self.taken &= 1;
    }

    pub fn take(&mut self, number: u64) {
        assert!(!self.has(number), "a datagram was taken twice");
        if number >= self.end {
            let step = u32::try_from(number + 1 - self.end).unwrap_or(u32::MAX);
            (self.end, self.taken) = (number + 1, self.taken.unbounded_shl(step));
        }
        self.taken |= 1 << (self.end - 1 - number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::collections::BTreeSet;
    use selvedge_types::Rng;

    #[test]
    fn it_takes_each_number_at_most_once_and_every_recent_one() {
        for seed in 0..200 {
            let (mut rng, mut window, mut all) =
                (Rng::new(seed), Window::default(), BTreeSet::new());
            for _ in 0..500 {
                let reach = [4, 100, 300, 1 << 40][rng.below(4) as usize];
                let number = (window.end + rng.below(reach)).saturating_sub(rng.below(reach));
                let is_old = number + 128 < window.end;
                assert_eq!(window.has(number), is_old || all.contains(&number));
                if !window.has(number) {
                    window.take(number);
                    all.insert(number);
                }
            }
        }
    }
}
