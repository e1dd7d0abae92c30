//! The chunks that a caller keeps in its own memory, and when it may answer from them.
//!
//! Peers refuse a chunk that their views list as taken down. A caller's own view may be of any age,
//! so it answers only while a peer has just served it a chunk, and no peer has shown a newer view.
//! See journal/decisions/network/chunks-in-the-caller.md.

use selvedge_cache::Memory;
use selvedge_types::{Bytes, Duration, Hash, PinId, Time, ViewVersion};
use selvedge_view::View;

/// For how long a read that a peer has served vouches for the caller's view, from when it began.
const VOUCHES_FOR: Duration = Duration::from_secs(1);

/// A read goes out this long after the last one, even if its chunk is here.
const RENEWAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(crate) struct Kept {
    memory: Memory<Bytes>,
    vouched_until: Time,
    renew_at: Time,
    /// The newest view that any answer has shown.
    heard_of: ViewVersion,
    /// When its view last gained a dropped pin.
    dropped_at: Option<Time>,
}

impl Kept {
    pub fn new(budget: u64) -> Kept {
        let (vouched_until, renew_at, heard_of, dropped_at) = Default::default();
        Kept { memory: Memory::new(budget), vouched_until, renew_at, heard_of, dropped_at }
    }

    /// The chunk, unless this read must go to a peer.
    pub fn get(&mut self, now: Time, view: &View, hash: &Hash) -> Option<Bytes> {
        let is_current = now < self.vouched_until && view.version() >= self.heard_of;
        let found = self.memory.get(now, hash).filter(|_| is_current && now < self.renew_at);
        if found.is_none() {
            self.renew_at = now + RENEWAL;
        }
        let is_allowed =
            || view.check_not_deleted(hash, PinId::PERMANENT).is_ok() && !view.is_guarded(hash);
        found.filter(|_| is_allowed()).cloned()
    }

    /// A peer has served a chunk of `size` to a read that was first sent at `began`.
    pub fn on_read(&mut self, began: Time, hash: Hash, bytes: &[u8], size: u32) {
        self.vouched_until = self.vouched_until.max(began + VOUCHES_FOR);
        // Holders free a chunk some time after its pin's drop. It goes from here within twice that.
        let until = self.dropped_at.map_or(Time::NEVER, |at| began + (began.max(at) - at));
        // A copy, since the bytes may be a slice of a far larger buffer.
        self.memory.offer(hash, size, until, || Bytes::copy_from_slice(bytes));
    }

    pub fn on_view_shown(&mut self, version: ViewVersion) {
        self.heard_of = self.heard_of.max(version);
    }

    pub fn on_view(&mut self, now: Time, old: Option<&View>, new: &View) {
        // A client asks for the next view only while it has a request open.
        self.renew_at = now;
        if old.map_or(0, View::dropped_count) != new.dropped_count() {
            self.dropped_at = Some(now);
            self.memory.clear();
        }
        match old.map(View::takedowns).filter(|&known| known != new.takedowns()) {
            Some(known) if known < new.forgotten_takedowns() => self.memory.clear(),
            Some(known) => new.takedowns_after(known).for_each(|it| self.memory.remove(&it)),
            None => {}
        }
    }
}
