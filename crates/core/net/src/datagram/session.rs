//! Sealing and opening, for one pair of admissions.

use super::keys::{Cipher, Keyring, Party, TAG_BYTES, label};
use super::window::{Receipt, Window};
use super::{EMPTY_BYTES, HEADER_BYTES, Header, MOST_BYTES, packed_size};
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::net::{Frame, Lane};
use selvedge_types::{Bytes, FabricId, PeerId};

/// What a sender says of one datagram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flags {
    /// It asks for a datagram in return, at once.
    pub wants_echo: bool,
    /// It was sent twice.
    pub has_copy: bool,
    /// It is as large as any, to show that the path carries those.
    pub is_padded: bool,
    /// How it hears the receiver's site.
    pub hearing: Hearing,
}

/// What a receiver has seen of the packets from a site. Only it can tell when one copy of two is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hearing {
    /// It has had too few.
    #[default]
    Unknown,
    /// It has had many since it last missed one.
    Lossless,
    /// It has not.
    Lossy,
}

/// An authentic datagram, the first time that it came.
#[derive(Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Opened {
    pub flags: Flags,
    /// What its sender has taken in this lane.
    pub receipt: Receipt,
    /// Whether it is the very next of its lane.
    pub is_next: bool,
    pub frames: Vec<Frame>,
}

/// Why a datagram gives no frames. It is never answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    /// Its number has been taken, or is too old to tell.
    Repeated,
    /// It is malformed, or was not sealed with this session's key.
    Unsound,
    /// Its sender has taken a datagram that this process has yet to send, so this process has been
    /// rolled back or cloned with its memory.
    RolledBack,
}

/// The keys of one pair, with their counters and windows. It must last as long as the keys are
/// used, since a second session for the same parties would take every datagram again.
#[derive(Clone)]
pub struct Session {
    cipher: Arc<dyn Cipher>,
    me: PeerId,
    sent: [u64; 3],
    windows: [Window; 3],
}

impl Session {
    /// Derives the keys, if the two can have any.
    pub fn new(
        keyring: &dyn Keyring,
        fabric: FabricId,
        me: Party,
        other: Party,
    ) -> Option<Session> {
        (me.card == keyring.card() && me.peer != other.peer).then_some(())?;
        let (sealing, opening) = (label(fabric, me, other), label(fabric, other, me));
        let cipher = keyring.agree(other.card, &sealing, &opening)?;
        Some(Session { cipher, me: me.peer, sent: [0; 3], windows: Default::default() })
    }

    /// The number that the next datagram of `lane` will have.
    pub fn next(&self, lane: Lane) -> u64 {
        self.sent[lane as usize]
    }

    /// Makes a datagram of `frames`, which must fit. Its copies are these very bytes.
    pub fn seal<'a>(
        &mut self,
        lane: Lane,
        flags: Flags,
        frames: impl Iterator<Item = &'a Frame> + Clone,
    ) -> Bytes {
        let size = EMPTY_BYTES + frames.clone().map(packed_size).sum::<usize>();
        assert!(size <= MOST_BYTES, "a datagram of {size} bytes");
        let header = Header { lane, sender: self.me, number: self.next(lane) };
        self.sent[lane as usize] += 1;
        let mut bytes = Vec::with_capacity(size);
        bytes.extend(header.encode());
        bytes.push(
            u8::from(flags.wants_echo)
                | u8::from(flags.has_copy) << 1
                | u8::from(flags.is_padded) << 2
                | (flags.hearing as u8) << 3,
        );
        let Receipt { end, taken } = self.windows[lane as usize].receipt();
        bytes.extend(end.to_le_bytes());
        bytes.extend(taken.to_le_bytes());
        for Frame { head, body } in frames {
            bytes.extend((head.len() as u16).to_le_bytes());
            bytes.extend((body.len() as u16).to_le_bytes());
            bytes.extend_from_slice(head);
            bytes.extend_from_slice(body);
        }
        if flags.is_padded {
            bytes.resize(MOST_BYTES - TAG_BYTES, 0);
        }
        let (clear, text) = bytes.split_at_mut(HEADER_BYTES);
        let tag = self.cipher.seal(header.nonce(), clear, text);
        bytes.extend(tag);
        bytes.into()
    }

    /// Takes a datagram. Only one that is returned changes the session.
    pub fn open(&mut self, datagram: &[u8]) -> Result<Opened, Dropped> {
        let header = Header::read(datagram).ok_or(Dropped::Unsound)?;
        let window = &mut self.windows[header.lane as usize];
        if window.has(header.number) {
            return Err(Dropped::Repeated);
        }
        let (clear, sealed) = datagram.split_at(HEADER_BYTES);
        let mut text = sealed.to_vec();
        if !self.cipher.open(header.nonce(), clear, &mut text) {
            return Err(Dropped::Unsound);
        }
        let text = Bytes::from(text).slice(..sealed.len() - TAG_BYTES);
        let opened = parse(&text, header.number == window.end()).ok_or(Dropped::Unsound)?;
        if opened.receipt.end > self.sent[header.lane as usize] {
            return Err(Dropped::RolledBack);
        }
        window.take(header.number);
        Ok(opened)
    }
}

fn parse(text: &Bytes, is_next: bool) -> Option<Opened> {
    let (&[flags @ 0..24], rest) = text.split_first_chunk()? else { return None };
    let hearing = [Hearing::Unknown, Hearing::Lossless, Hearing::Lossy][usize::from(flags >> 3)];
    let flags = Flags {
        wants_echo: flags & 1 != 0,
        has_copy: flags & 2 != 0,
        is_padded: flags & 4 != 0,
        hearing,
    };
    let (end, rest) = rest.split_first_chunk()?;
    let (taken, mut rest) = rest.split_first_chunk()?;
    let mut frames = Vec::new();
    while !rest.iter().all(|&byte| flags.is_padded && byte == 0) {
        let (&[a, b, c, d], both) = rest.split_first_chunk()?;
        let (head, after) = both.split_at_checked(u16::from_le_bytes([a, b]).into())?;
        let (body, after) = after.split_at_checked(u16::from_le_bytes([c, d]).into())?;
        frames.push(Frame { head: text.slice_ref(head), body: text.slice_ref(body) });
        rest = after;
    }
    let receipt = Receipt { end: u64::from_le_bytes(*end), taken: u64::from_le_bytes(*taken) };
    Some(Opened { flags, receipt, is_next, frames })
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::Rng;

    #[test]
    fn any_text_is_refused_or_wholly_accounted_for() {
        let (mut rng, mut with_frames) = (Rng::new(1), 0);
        for _ in 0..200_000 {
            let (length, most) = (rng.below(40), [2, 2, 8, 256][rng.below(4) as usize]);
            let text: Bytes = (0..length).map(|_| (rng.below(most) * rng.below(2)) as u8).collect();
            if let Some(Opened { frames, flags, .. }) = parse(&text, true) {
                let rest = &text[17 + frames.iter().map(packed_size).sum::<usize>()..];
                assert!(rest.iter().all(|&byte| flags.is_padded && byte == 0));
                with_frames += usize::from(!frames.is_empty());
            }
        }
        assert!(with_frames > 1000, "{with_frames}");
    }
}
