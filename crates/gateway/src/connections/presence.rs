//! When a connection's request arrived, and until when its sender is known to have waited for it.

use std::time::{Duration, Instant};

#[derive(Clone, Copy)]
pub struct Presence {
    /// The request's first byte came no earlier. The kernel dates only a socket's newest byte,
    /// which may be the sender's goodbye, so this is when the socket was last found empty.
    pub arrived: Instant,
    /// When the sender's kernel last sent anything, unless the sender has closed its side. Only a
    /// request that takes long is followed.
    pub(super) heard: Option<Instant>,
    /// The longest that nothing was heard. A close during that may still be on its way.
    pub silence: Duration,
    /// Whether so much is unread that a goodbye may be behind it.
    pub(super) is_hidden: bool,
    has_said_goodbye: bool,
}

impl Presence {
    pub(super) fn since(arrived: Instant) -> Presence {
        Presence {
            arrived,
            heard: None,
            silence: Duration::ZERO,
            is_hidden: false,
            has_said_goodbye: false,
        }
    }

    pub fn waited_until(self) -> Option<Instant> {
        self.heard.filter(|_| !self.is_hidden)
    }

    pub(super) fn note_goodbye(&mut self) {
        (self.heard, self.has_said_goodbye) = (None, true);
    }

    pub(super) fn note(&mut self, asked: Instant, silence: Option<Duration>) {
        self.heard = silence.filter(|_| !self.has_said_goodbye).map(|it| asked - it);
        self.silence = self.silence.max(silence.unwrap_or_default());
    }
}
