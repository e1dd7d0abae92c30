//! Tells the clients that flood a gateway from the others, by their unfinished operations.

use crate::lobby::Lobby;
use crate::window::{Ticket, Window};
use alloc::collections::VecDeque;
use selvedge_types::spans::RECENT;
use selvedge_types::{Table, Time, op_id::Patron};

/// The modest programs at one address may have this many operations together. Past it, they may
/// be a flood in disguise.
const MOST_AT_ADDRESS: usize = 128;

/// Counts of unfinished operations.
#[derive(Clone, Debug, Default)]
struct Counts {
    each: Table<Patron, usize>,
    total: usize,
    /// The sum of the counts' squares.
    squares: usize,
}

impl Counts {
    /// Returns whether `patron` is then modest.
    fn add(&mut self, patron: Patron) -> bool {
        let own = *self.each.entry(patron).and_modify(|own| *own += 1).or_insert(1);
        self.total += 1;
        self.squares += 2 * own - 1;
        self.is_modest(own)
    }

    fn is_modest(&self, count: usize) -> bool {
        4 * count <= self.squares / self.total
    }

    fn remove(&mut self, patron: Patron) {
        let own = self.each.remove(&patron).expect("it was counted");
        self.total -= 1;
        self.squares -= 2 * own - 1;
        if own > 1 {
            self.each.insert(patron, own - 1);
        }
    }
}

/// How many unfinished operations each of a caller's clients has.
#[derive(Clone, Debug, Default)]
pub struct Patrons {
    addresses: Counts,
    /// Those at each address.
    programs: Table<Patron, Counts>,
    /// The failed operations that still count, and until when.
    failed: VecDeque<(Time, Patron)>,
}

impl Patrons {
    /// Counts an operation, and says whether it is *modest*: whether its address has at most a
    /// quarter as many as that of the average operation, or its program has among those at its
    /// address. Among equals none is.
    pub fn begin(&mut self, now: Time, patron: Patron) -> bool {
        while let Some((_, earlier)) = self.failed.pop_front_if(|(until, _)| *until <= now) {
            self.forget(earlier);
        }
        let programs = self.programs.entry(patron.address()).or_default();
        let (by_address, by_program) = (self.addresses.add(patron.address()), programs.add(patron));
        let modest = programs.each.values().filter(|&&count| programs.is_modest(count));
        by_address || by_program && modest.sum::<usize>() <= MOST_AT_ADDRESS
    }

    /// An operation that was counted has had its outcome.
    pub fn end(&mut self, now: Time, patron: Patron, is_served: bool) {
        match is_served {
            true => self.forget(patron),
            // Or a flood that is refused at once would seem to be small.
            false => self.failed.push_back((now + RECENT, patron)),
        }
    }

    fn forget(&mut self, patron: Patron) {
        self.addresses.remove(patron.address());
        let programs = self.programs.get_mut(&patron.address()).expect("it was counted");
        programs.remove(patron);
        if programs.total == 0 {
            self.programs.remove(&patron.address());
        }
    }
}

/// A [`Lobby`] for modest operations, which goes first, and one for the rest.
#[derive(Clone, Debug, Default)]
pub struct Lobbies {
    modest: Lobby,
    modest_waiting: usize,
    rest: Lobby,
}

impl Lobbies {
    /// Whether no operation waits.
    pub fn is_empty(&self) -> bool {
        self.modest_waiting == 0 && self.rest.is_empty()
    }

    /// Whether those that are not modest are being refused.
    pub fn is_refusing(&self, now: Time) -> bool {
        self.rest.is_refusing(now)
    }

    /// See [`Lobby::forgive`].
    pub fn forgive(&mut self) {
        self.modest.forgive();
        self.rest.forgive();
    }

    /// Queues an operation. `is_past_limit` judges a number of them, and the caller has `offered`.
    pub fn push(
        &mut self,
        now: Time,
        id: u64,
        is_modest: bool,
        offered: usize,
        is_past_limit: impl FnOnce(usize) -> bool,
    ) {
        if is_modest {
            self.modest_waiting += 1;
            self.modest.push(now, id, is_past_limit(self.modest_waiting));
        } else {
            self.rest.push(now, id, is_past_limit(offered));
        }
    }

    /// Takes any shortage for one that lasts, except for the modest.
    pub fn lose_patience(&mut self, now: Time) {
        self.rest.lose_patience(now);
    }

    /// The next operation that `window` has room for.
    pub fn admit(&mut self, now: Time, window: &mut Window) -> Option<(u64, Ticket)> {
        match self.modest_waiting {
            0 => self.rest.admit(now, window),
            _ => self.modest.admit(now, window).inspect(|_| self.modest_waiting -= 1),
        }
    }

    /// An operation that was offered before `then`.
    pub fn pop_offered_before(&mut self, then: Time) -> Option<u64> {
        let modest = || self.modest.pop_offered_before(then).inspect(|_| self.modest_waiting -= 1);
        self.rest.pop_offered_before(then).or_else(modest)
    }

    /// The next operation to refuse.
    pub fn pop_overdue(&mut self, now: Time) -> Option<u64> {
        let modest = || self.modest.pop_overdue(now).inspect(|_| self.modest_waiting -= 1);
        self.rest.pop_overdue(now).or_else(modest)
    }

    /// When there is one.
    pub fn deadline(&self) -> Time {
        self.modest.deadline().min(self.rest.deadline())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_modest_only_beside_a_flood() {
        let (mut patrons, now) = (Patrons::default(), Time(0));
        assert!((1..=500).all(|who| !patrons.begin(now, Patron(who))));
        assert!((0..200).all(|_| !patrons.begin(now, Patron(0))));
        assert!((1..=500).all(|who| patrons.begin(now, Patron(who))));
        (0..200).for_each(|nth| patrons.end(now, Patron(0), nth < 50));
        assert!(patrons.begin(now, Patron(1)));
        assert!(!patrons.begin(now + RECENT, Patron(0)));
    }

    #[test]
    fn a_modest_program_passes_a_flood_from_its_address_but_a_flood_cannot_pass_for_many() {
        let (mut patrons, now) = (Patrons::default(), Time(0));
        let program = |number: u8| Patron(7).program(number.try_into().unwrap());
        assert!((0..2000).all(|_| !patrons.begin(now, program(1))));
        assert!(patrons.begin(now, program(2)));
        let disguises = (3..=255).cycle().take(2000);
        assert!(disguises.filter(|&it| patrons.begin(now, program(it))).count() <= MOST_AT_ADDRESS);
        assert!(patrons.begin(now, Patron(8)));
    }
}
