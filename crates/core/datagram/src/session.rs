//! Sealing and opening, for one pair of admissions.

use super::keys::{Bearer, Cipher, Keyring, Party, TAG_BYTES, label};
use super::pass::{Visit, past_preface};
use super::window::{Receipt, Window};
use super::{EMPTY_BYTES, FOLLOWED, HEADER_BYTES, Header, MOST_BYTES, ROOM, packed_size};
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::net::{Frame, Lane};
use selvedge_types::{Bytes, FabricId, PeerId};

/// A sender that skips numbers goes on at a multiple of this, so that it passes for no loss.
const SKIP: u64 = 1 << 16;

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
    /// It has given up one of the receiver's long datagrams.
    pub has_spoilt: bool,
    /// It is of the control lane, and need wake nobody. Only its header says so.
    pub is_quiet: bool,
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
    /// Whether none has passed it.
    pub is_newest: bool,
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
    /// It is a piece that completes nothing.
    Piece,
}

/// The keys of one pair, with their counters and windows. It must last as long as the keys are
/// used, since a second session for the same parties would take every datagram again.
#[derive(Clone)]
pub struct Session {
    cipher: Arc<dyn Cipher>,
    me: PeerId,
    sent: [u64; 3],
    windows: [Window; 3],
    /// What a client puts before each datagram until it has taken one.
    preface: Vec<u8>,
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
        Some(Session::with(keyring.agree(other.card, &sealing, &opening)?, me.peer))
    }

    /// A client's end of its `visit` to `member`.
    pub fn visit(
        bearer: &dyn Bearer,
        fabric: FabricId,
        visit: &Visit,
        member: Party,
    ) -> Option<Session> {
        let [sealing, opening] = visit.labels(fabric, member);
        let cipher = bearer.agree(member.card, &sealing, &opening)?;
        Some(Session { preface: visit.preface(), ..Session::with(cipher, visit.ticket) })
    }

    /// The member's end, if the pass is good.
    pub fn host(
        keyring: &dyn Keyring,
        fabric: FabricId,
        visit: &Visit,
        me: Party,
    ) -> Option<Session> {
        (me.card == keyring.card()).then_some(())?;
        let [opening, sealing] = visit.labels(fabric, me);
        Some(Session::with(keyring.admit(&visit.pass, &sealing, &opening)?, me.peer))
    }

    fn with(cipher: Arc<dyn Cipher>, me: PeerId) -> Session {
        Session { cipher, me, sent: [0; 3], windows: Default::default(), preface: Vec::new() }
    }

    /// What the frames of its next datagram may take. That never shrinks.
    pub(super) fn room(&self) -> usize {
        ROOM - self.preface.len()
    }

    /// Skips a `secret` amount of the data lane's numbers, unless half of them are spent. Gives the next.
    pub(super) fn skip(&mut self, secret: u32) -> Option<u64> {
        let sent = Some(&mut self.sent[Lane::Data as usize]).filter(|it| **it < u64::MAX / 2)?;
        *sent = (*sent / SKIP + 1 + u64::from(secret)) * SKIP;
        Some(*sent)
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
        let size =
            self.preface.len() + EMPTY_BYTES + frames.clone().map(packed_size).sum::<usize>();
        assert!(size <= MOST_BYTES, "a datagram of {size} bytes");
        let (mut bytes, receipt) =
            (Vec::with_capacity(size), self.windows[lane as usize].receipt());
        bytes.extend_from_slice(&self.preface);
        self.seal_with(&mut bytes, lane, flags.is_quiet, |text| {
            write_text(text, flags, receipt, frames);
            if flags.is_padded {
                text.resize(MOST_BYTES - TAG_BYTES, 0);
            }
        });
        bytes.into()
    }

    /// Appends to `out` a packet with the text that `write` adds.
    fn seal_with(
        &mut self,
        out: &mut Vec<u8>,
        lane: Lane,
        is_quiet: bool,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let header = Header { lane, is_quiet, sender: self.me, number: self.take_number(lane) };
        let start = out.len();
        out.extend_from_slice(&header.encode());
        write(out);
        let (clear, text) = out[start..].split_at_mut(HEADER_BYTES);
        let tag = self.cipher.seal(header.nonce(), clear, text);
        out.extend_from_slice(&tag);
    }

    fn take_number(&mut self, lane: Lane) -> u64 {
        self.sent[lane as usize] += 1;
        self.sent[lane as usize] - 1
    }

    /// Begins a long datagram of `frames` and a `last` one. Gives its number, and its text up to
    /// that one's body.
    pub(super) fn begin_long<'a>(
        &mut self,
        flags: Flags,
        frames: impl Iterator<Item = &'a Frame>,
        last: &Frame,
    ) -> (u64, Vec<u8>) {
        assert!(last.head.len() <= super::ROOM, "a head of {} bytes", last.head.len());
        let mut start = Vec::with_capacity(256);
        write_text(&mut start, flags, self.windows[Lane::Data as usize].receipt(), frames);
        write_head(&mut start, last);
        (self.take_number(Lane::Data), start)
    }

    /// Appends to `out` the piece that `write` adds.
    pub(super) fn seal_piece(
        &mut self,
        out: &mut Vec<u8>,
        end: [u8; 2],
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        self.seal_with(out, Lane::Bulk, false, write);
        out.extend_from_slice(&end);
    }

    /// The text of a packet that is authentic, and whose number is free.
    fn unseal(&self, packet: &[u8]) -> Result<(Header, Vec<u8>), Dropped> {
        let header = Header::read(packet).ok_or(Dropped::Unsound)?;
        if self.windows[header.lane as usize].has(header.number) {
            return Err(Dropped::Repeated);
        }
        let (clear, sealed) = past_preface(packet).split_at(HEADER_BYTES);
        let mut text = sealed.to_vec();
        if !self.cipher.open(header.nonce(), clear, &mut text) {
            return Err(Dropped::Unsound);
        }
        text.truncate(sealed.len() - TAG_BYTES);
        Ok((header, text))
    }

    /// Takes a datagram of one packet. Only one that is returned changes the session.
    pub fn open(&mut self, datagram: &[u8]) -> Result<Opened, Dropped> {
        match self.unseal(datagram)? {
            (Header { lane: Lane::Bulk, .. }, _) => Err(Dropped::Unsound),
            (Header { lane, number, .. }, text) => self.take(lane, number, &text.into()),
        }
    }

    /// Takes a packet of the bulk lane, and gives its text.
    pub(super) fn open_piece(&mut self, packet: &[u8]) -> Result<Vec<u8>, Dropped> {
        let packet = &packet[..packet.len().saturating_sub(FOLLOWED.len())];
        let (Header { lane: Lane::Bulk, number, .. }, text) = self.unseal(packet)? else {
            return Err(Dropped::Unsound);
        };
        self.windows[Lane::Bulk as usize].take(number);
        Ok(text)
    }

    /// Whether a datagram of this number would be dropped as a repeat.
    pub(super) fn has(&self, lane: Lane, number: u64) -> bool {
        self.windows[lane as usize].has(number)
    }

    /// Takes the authentic text of a datagram, short or long. Every frame passes here.
    pub(super) fn take(
        &mut self,
        lane: Lane,
        number: u64,
        text: &Bytes,
    ) -> Result<Opened, Dropped> {
        let window = &mut self.windows[lane as usize];
        if window.has(number) {
            return Err(Dropped::Repeated);
        }
        let (flags, receipt, frames) = parse(text).ok_or(Dropped::Unsound)?;
        if receipt.end > self.sent[lane as usize] {
            return Err(Dropped::RolledBack);
        }
        let is_newest = number >= window.end();
        let is_next = number == window.end() || is_newest && number.is_multiple_of(SKIP);
        window.take(number);
        self.preface = Vec::new();
        Ok(Opened { flags, receipt, is_next, is_newest, frames })
    }

    /// For the planted bug.
    pub(super) fn forget(&mut self, lane: Lane) {
        self.windows[lane as usize].forget();
    }
}

fn write_text<'a>(
    text: &mut Vec<u8>,
    flags: Flags,
    Receipt { end, taken }: Receipt,
    frames: impl Iterator<Item = &'a Frame>,
) {
    let bits = [flags.has_spoilt, flags.is_padded, flags.has_copy, flags.wants_echo];
    text.push(bits.into_iter().fold(flags.hearing as u8, |byte, bit| byte << 1 | u8::from(bit)));
    text.extend_from_slice(&end.to_le_bytes());
    text.extend_from_slice(&taken.to_le_bytes());
    for frame in frames {
        write_head(text, frame);
        text.extend_from_slice(&frame.body);
    }
}

fn write_head(text: &mut Vec<u8>, Frame { head, body }: &Frame) {
    text.extend_from_slice(&(head.len() as u16).to_le_bytes());
    text.extend_from_slice(&(body.len() as u32).to_le_bytes());
    text.extend_from_slice(head);
}

fn parse(text: &Bytes) -> Option<(Flags, Receipt, Vec<Frame>)> {
    let (&byte, rest) = text.split_first()?;
    let hearing =
        *[Hearing::Unknown, Hearing::Lossless, Hearing::Lossy].get(usize::from(byte >> 4))?;
    let [wants_echo, has_copy, is_padded, has_spoilt] =
        core::array::from_fn(|bit| byte >> bit & 1 == 1);
    let (end, rest) = rest.split_first_chunk()?;
    let (taken, mut rest) = rest.split_first_chunk()?;
    (!is_padded || text.len() <= MOST_BYTES).then_some(())?;
    let mut frames = Vec::new();
    while !rest.iter().all(|&byte| is_padded && byte == 0) {
        let (&[a, b, c, d, e, f], both) = rest.split_first_chunk()?;
        let (head, after) = both.split_at_checked(u16::from_le_bytes([a, b]).into())?;
        let (body, after) = after.split_at_checked(u32::from_le_bytes([c, d, e, f]) as usize)?;
        // Only a long datagram's last frame goes past one packet.
        (text.len() - rest.len() <= MOST_BYTES).then_some(())?;
        frames.push(Frame { head: text.slice_ref(head), body: text.slice_ref(body) });
        rest = after;
    }
    let flags = Flags { wants_echo, has_copy, is_padded, hearing, has_spoilt, is_quiet: false };
    let receipt = Receipt { end: u64::from_le_bytes(*end), taken: u64::from_le_bytes(*taken) };
    Some((flags, receipt, frames))
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::Rng;

    #[test]
    fn any_text_is_refused_or_wholly_accounted_for() {
        let (mut rng, mut with_frames) = (Rng::new(1), 0);
        for _ in 0..200_000 {
            let (length, most) = (rng.below(44), [1, 2, 8, 256][rng.below(4) as usize]);
            let text: Bytes = (0..length).map(|_| (rng.below(most) * rng.below(2)) as u8).collect();
            if let Some((flags, _, frames)) = parse(&text) {
                let rest = &text[17 + frames.iter().map(packed_size).sum::<usize>()..];
                assert!(rest.iter().all(|&byte| flags.is_padded && byte == 0));
                with_frames += usize::from(!frames.is_empty());
            }
        }
        assert!(with_frames > 1000, "{with_frames}");
    }
}
