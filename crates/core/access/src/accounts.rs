//! What counts against a quota, and until when.
//!
//! Peers measure it all themselves. Nothing that a client says of a size is believed.

use crate::needs::is_catalog;
use alloc::{vec, vec::Vec};
use selvedge_role::{Growth, stored};
use selvedge_types::{PinId, Pins, RoleId};
use selvedge_view::View;

/// About what an empty role takes of its holders' memory.
const ROLE_BYTES: i64 = 4096;
/// About what a chunk takes beside its bytes, on the disk and in the index.
const CHUNK_BYTES: u64 = 128;
const DAY_MS: u64 = 24 * 3600 * 1000;

/// Bytes that stop counting together.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    /// Chunks under this pin, until it is dropped.
    Pin(PinId),
    /// The same for those that another of its catalog's pins had first. They count once it is gone.
    Carried(PinId),
    /// Roles, their values and their maps. A call that shrinks them gives that back.
    State,
    /// What this day's calls have added to catalogs. Later turns add and remove most records, and
    /// no token is known in those, so this limits only how fast a token makes them.
    Catalog(u64),
    /// The idempotency keys of this day, until roles have forgotten them.
    Keys(u64),
    /// What roles were left to act on: messages, effects, timers and the arguments of async calls.
    /// It may end up anywhere, so it counts for good.
    PassedOn,
    /// What roles keep of this day's calls that failed, until they have forgotten that.
    Failures(u64),
}

/// What one request adds to each account, or takes from it.
pub type Costs = Vec<(Account, i64)>;

/// The catalog whose live pin this is, if it is one's.
fn catalog_of(view: &View, pin: PinId) -> Option<&RoleId> {
    view.pin(pin)?.role().filter(|role| is_catalog(role))
}

impl Account {
    /// So many of so many `shares` of what it costs to give `pin` to a chunk that `has` others.
    pub fn of_chunk(view: &View, pin: PinId, has: &Pins, bytes: u32, shares: (u8, u8)) -> Costs {
        let is_carried = catalog_of(view, pin).is_some_and(|own| {
            has.listed().iter().any(|&it| it != pin && catalog_of(view, it) == Some(own))
        });
        let whole = u64::from(bytes) + CHUNK_BYTES;
        let share = (whole * u64::from(shares.0)).div_ceil(shares.1.max(1).into()) as i64;
        vec![(if is_carried { Account::Carried(pin) } else { Account::Pin(pin) }, share)]
    }

    /// What it costs to create `role`.
    pub fn of_new(role: &RoleId) -> Costs {
        if is_catalog(role) { vec![] } else { vec![(Account::State, ROLE_BYTES)] }
    }

    /// What a call's turn costs.
    pub fn of_turn(role: &RoleId, growth: Growth, wall_ms: u64) -> Costs {
        let Growth { kept, keys, passed_on, failures } = growth;
        let keys = (Account::Keys(wall_ms / DAY_MS), keys.max(0));
        let mut costs = match is_catalog(role) {
            // A retirement sets a timer, and must never be refused for that.
            true if kept < 0 => vec![keys],
            true => vec![(Account::Catalog(wall_ms / DAY_MS), (kept + passed_on).max(0)), keys],
            false => vec![(Account::State, kept), (Account::PassedOn, passed_on.max(0)), keys],
        };
        costs.extend((failures > 0).then_some((Account::Failures(wall_ms / DAY_MS), failures)));
        costs
    }

    pub(crate) fn is_in_memory(self) -> bool {
        matches!(
            self,
            Account::State | Account::Catalog(_) | Account::Keys(_) | Account::Failures(_)
        )
    }

    fn has_ended(self, view: &View, wall_ms: u64) -> bool {
        match self {
            Account::Pin(pin) | Account::Carried(pin) => {
                view.knows_pin(pin) && view.pin(pin).is_none()
            }
            Account::Keys(day) | Account::Catalog(day) => day + 2 <= wall_ms / DAY_MS,
            Account::Failures(day) => day + 31 <= wall_ms / DAY_MS,
            Account::State | Account::PassedOn => false,
        }
    }

    /// Whether an older pin's account still has the same chunks.
    fn is_double(self, view: &View) -> bool {
        let Account::Carried(pin) = self else { return false };
        let mut older = view.pins().take_while(|it| it.0 < pin);
        catalog_of(view, pin).is_some_and(|own| older.any(|it| it.1.role() == Some(own)))
    }
}

/// The bytes in each of a token's accounts.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    accounts: Vec<(Account, u64)>,
}

/// What a view says of a token's accounts. The directory has no view, so peers tell it.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Relief {
    pub ended: Vec<Account>,
    pub double: Vec<Account>,
}

impl Relief {
    pub fn covers(&self, account: Account) -> bool {
        self.ended.contains(&account) || self.double.contains(&account)
    }
}

impl Usage {
    /// How much counts against the quota in `view`.
    pub fn total(&self, view: &View, wall_ms: u64) -> u64 {
        let relief = self.relief(view, wall_ms);
        self.sum(|it| !relief.covers(it))
    }

    pub(crate) fn relief(&self, view: &View, wall_ms: u64) -> Relief {
        let all = || self.accounts.iter().map(|it| it.0);
        Relief {
            ended: all().filter(|it| it.has_ended(view, wall_ms)).collect(),
            double: all().filter(|it| it.is_double(view)).collect(),
        }
    }

    pub(crate) fn sum(&self, counts: impl Fn(Account) -> bool) -> u64 {
        self.accounts.iter().filter(|it| counts(it.0)).fold(0, |sum, it| sum.saturating_add(it.1))
    }

    /// No account goes below nothing.
    pub(crate) fn add(&mut self, account: Account, bytes: i64) {
        let sum = self.sum(|it| it == account).saturating_add_signed(bytes);
        self.accounts.retain(|it| it.0 != account);
        self.accounts.extend((sum > 0).then_some((account, sum)));
    }
}
