//! Whether a caller is offering more than the fabric serves.
//!
//! Answers are also late while a pause's backlog drains, and a caller also falls behind while it
//! waits for a peer that has stopped. Overload is both at once, for several periods.

use super::period::Period;

/// The signs must weigh this much, and the caller must be behind by more than so many operations.
const ENOUGH: u8 = 6;
const LEAST_BEHIND: usize = 32;

/// What one period's lateness says, and its weight.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sign {
    None = 0,
    Faint = 2,
    Clear = 3,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Arrears {
    weight: u8,
    /// How many more operations were offered than served, after the period of the first sign.
    behind: u32,
}

impl Arrears {
    pub fn is_overload(&mut self, period: &Period, sign: Sign, in_flight: usize) -> bool {
        let behind = self.behind.saturating_add(period.offered).saturating_sub(period.served);
        *self = match sign {
            _ if self.weight == 0 || behind == 0 => Arrears { weight: sign as u8, behind: 0 },
            Sign::None => Arrears { weight: self.weight - 1, behind },
            _ => Arrears { weight: ENOUGH.min(self.weight + sign as u8), behind },
        };
        let is_overload = self.weight == ENOUGH && behind as usize > in_flight / 4 + LEAST_BEHIND;
        self.weight *= u8::from(!is_overload);
        is_overload
    }
}
