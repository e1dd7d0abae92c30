//! How the 64 bits of an [`OpId`] are shared out.
//!
//! An answer brings back only its request's id, so the id says who in the process sent it:
//!
//! | Top bits | Sender | The other bits |
//! |---|---|---|
//! | `00` | A router, for its own caller | The operation's number, then [`ATTEMPT_BITS`] |
//! | `01` | A router, for the callers that its peer gathers | The same |
//! | `100` | A router that measures a round trip | When it was sent |
//! | `111` | A peer that measures its network's delay | When it was sent |
//!
//! The handles of submitted operations never leave the process, and are divided only by
//! [`OpId::is_own`] and [`OpId::patron`].

use crate::{OpId, Rng, Time};
use core::num::NonZeroU8;

/// The low bits of a request's id count the operation's requests.
pub const ATTEMPT_BITS: u32 = 7;

const GATHERED: u64 = 0b01 << 62;
const PING: u64 = 0b100 << 61;
const DELAY_PROBE: u64 = 0b111 << 61;
const OWN: u64 = 1 << 63;
const FOR_PATRON: u64 = 0b011 << 61;
const PATRON_SHIFT: u32 = 37;

/// One of the clients for which a peer is the caller. Two may have the same number by chance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Patron(pub u32);

impl Patron {
    /// One of the programs at this one's address. A client can pass for any number of those.
    pub fn program(self, number: NonZeroU8) -> Patron {
        Patron(self.address().0 | u32::from(number.get()) << 16)
    }

    /// All programs at its address together, which the low 16 bits name.
    pub fn address(self) -> Patron {
        Patron(self.0 & 0xffff)
    }
}

/// Draws the number of a router's first operation. Counting up from it never reaches a tag.
pub fn first_number(rng: &mut Rng) -> u64 {
    rng.u64() >> (ATTEMPT_BITS + 3)
}

/// Tags an operation's number as that of a gatherer's.
pub fn gathered(number: u64) -> u64 {
    number | GATHERED >> ATTEMPT_BITS
}

impl OpId {
    /// The id of one request of the operation with this number.
    pub fn request(number: u64, attempt: u8) -> OpId {
        OpId(number << ATTEMPT_BITS | u64::from(attempt))
    }

    /// The number of the operation that sent this request.
    pub fn number(self) -> u64 {
        self.0 >> ATTEMPT_BITS
    }

    /// Whether a gatherer sent this request.
    pub fn is_gathered(self) -> bool {
        self.0 >> 62 == GATHERED >> 62
    }

    /// The id of a router's ping.
    pub fn ping(sent: Time) -> OpId {
        OpId(PING | sent.0)
    }

    /// When the ping with this id was sent.
    pub fn ping_sent(self) -> Time {
        Time(self.0 & !PING)
    }

    /// The id of a ping that measures a peer's network delay.
    pub fn delay_probe(sent: Time) -> OpId {
        OpId(DELAY_PROBE | sent.0)
    }

    /// Whether this is such an id.
    pub fn is_delay_probe(self) -> bool {
        self.0 & DELAY_PROBE == DELAY_PROBE
    }

    /// The handle of the `nth` operation that a peer submits for itself.
    pub fn own(nth: u64) -> OpId {
        OpId(OWN + nth)
    }

    /// The handle of an adapter's `nth` operation, which is for `patron`.
    pub fn for_patron(patron: Patron, nth: u64) -> OpId {
        OpId(FOR_PATRON | u64::from(patron.0) << PATRON_SHIFT | (nth % (1 << PATRON_SHIFT)))
    }

    /// Whom the operation with this handle is for.
    pub fn patron(self) -> Option<Patron> {
        (self.0 >> 61 == FOR_PATRON >> 61)
            .then_some(Patron(((self.0 ^ FOR_PATRON) >> PATRON_SHIFT) as u32))
    }

    /// Whether the peer submitted this operation for itself, and its adapter did not.
    pub fn is_own(self) -> bool {
        self.0 >= OWN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sender_knows_its_own_ids() {
        let (number, sent) = (first_number(&mut Rng::new(1)) + (1 << 50), Time(1 << 60));
        let [plain, batched] = [number, gathered(number)].map(|it| OpId::request(it, 127));
        let ids = [plain, batched, OpId::ping(sent), OpId::delay_probe(sent)];
        assert_eq!(ids.map(OpId::is_gathered), [false, true, false, false]);
        assert_eq!(ids.map(OpId::is_delay_probe), [false, false, false, true]);
        assert_eq!((plain.number(), batched.number()), (number, gathered(number)));
        assert_eq!(OpId::ping(sent).ping_sent(), sent);
    }
}
