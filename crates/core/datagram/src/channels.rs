//! A set of channels, with their timers and the datagrams that wait to be sealed.

use super::channel::Channel;
use alloc::{collections::BTreeSet, vec::Vec};
use core::hash::Hash;
use selvedge_types::{Cx, Duration, Table, Time};

/// No long datagram is begun while those that are being joined may take this much.
const JOINING_BYTES: usize = 16 << 20;

/// `K` names the other party.
#[derive(Clone)]
pub struct Channels<K> {
    channels: Table<K, Channel>,
    due: BTreeSet<(Time, K)>,
    drafted: Vec<K>,
    joining_bytes: usize,
}

impl<K> Default for Channels<K> {
    fn default() -> Self {
        Channels {
            channels: Table::default(),
            due: BTreeSet::new(),
            drafted: Vec::new(),
            joining_bytes: 0,
        }
    }
}

impl<K: Copy + Ord + Hash> Channels<K> {
    /// Adds a channel, and ends the party's last.
    pub fn insert(&mut self, key: K, channel: Channel) {
        self.remove(key);
        self.channels.insert(key, channel);
    }

    /// Ends a channel. Its keys must never be used again, since their windows end with it.
    pub fn remove(&mut self, key: K) {
        if let Some(channel) = self.channels.remove(&key) {
            self.due.remove(&(channel.deadline(), key));
            self.joining_bytes -= channel.joining_bytes();
        }
    }

    /// Does something with a channel, if there is one.
    pub fn with<T>(&mut self, key: K, action: impl FnOnce(&mut Channel) -> T) -> Option<T> {
        let channel = self.channels.get_mut(&key)?;
        let (was_due, had_drafts) = (channel.deadline(), channel.has_drafts());
        channel.may_join = self.joining_bytes < JOINING_BYTES;
        self.joining_bytes -= channel.joining_bytes();
        let result = action(channel);
        self.joining_bytes += channel.joining_bytes();
        let due = channel.deadline();
        if due != was_due {
            self.due.remove(&(was_due, key));
            self.due.extend((due != Time::NEVER).then_some((due, key)));
        }
        self.drafted.extend((channel.has_drafts() && !had_drafts).then_some(key));
        Some(result)
    }

    /// Seals what has been added.
    pub fn flush(&mut self, cx: &mut Cx) {
        while let Some(key) = self.drafted.pop() {
            self.with(key, |channel| channel.seal(cx));
        }
    }

    /// Does what is due, and gives the next party whose callers should ask again. Overload adds
    /// `slack` to the wait for an echo.
    pub fn poll_silent(&mut self, now: Time, slack: Duration) -> Option<K> {
        while let Some(&(_, key)) = self.due.first().filter(|(due, _)| *due <= now) {
            if self.with(key, |channel| channel.tick(now, slack))? {
                return Some(key);
            }
        }
        None
    }

    /// When something is next due.
    pub fn deadline(&self) -> Time {
        self.due.first().map_or(Time::NEVER, |&(due, _)| due)
    }
}
