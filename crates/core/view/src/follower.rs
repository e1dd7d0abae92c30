//! Passing decided views between processes: changes in order, or a snapshot for those far behind.

use crate::{ApplyError, Change, DecodeError, Tuning, View};
use alloc::collections::{BTreeSet, VecDeque};
use alloc::{format, string::String, sync::Arc, vec::Vec};
use selvedge_types::net::{Endpoint, Envelope, Lane, Message, Protocol, Sender, WireError};
use selvedge_types::{Bytes, Cx, FabricId, Time, ViewVersion};
use serde::{Deserialize, Serialize};

/// The most processes that may wait here for the next view.
const MAX_SUBSCRIBERS: usize = 4096;

/// How often a source is asked in vain before it is forgotten, until someone shows a newer view.
const MAX_ATTEMPTS: u32 = 6;

/// Changes with more edits than this don't go on the control lane.
const CONTROL_EDITS: usize = 2048;

/// Makes views. A simulator shares the results between its peers.
pub trait Views: Send + Sync {
    /// As [`View::apply`].
    fn apply(&self, base: &Arc<View>, change: &Change) -> Result<Arc<View>, ApplyError>;
    /// As [`View::decode`].
    fn decode(&self, snapshot: Bytes) -> Result<Arc<View>, DecodeError>;
    /// Reads an encoded [`Change`].
    fn change(&self, encoded: Bytes) -> Option<Arc<Change>> {
        postcard::from_bytes(&encoded).ok()
    }
}

/// Computes every view itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unshared;

impl Views for Unshared {
    fn apply(&self, base: &Arc<View>, change: &Change) -> Result<Arc<View>, ApplyError> {
        base.apply(change).map(Arc::new)
    }

    fn decode(&self, snapshot: Bytes) -> Result<Arc<View>, DecodeError> {
        View::decode(snapshot).map(Arc::new)
    }
}

/// A message of [`Protocol::Follow`].
#[derive(Debug, Serialize, Deserialize)]
pub struct FollowMessage {
    /// `None` only from a process that has yet to learn its fabric.
    fabric: Option<FabricId>,
    say: Say,
}

#[derive(Debug, Serialize, Deserialize)]
enum Say {
    /// Asks for the changes after this version: now, or as soon as there is one.
    After(ViewVersion),
    /// Asks for a snapshot newer than this version.
    Whole(ViewVersion),
    Changes(Vec<Arc<Change>>),
    /// The changes asked for are no longer kept.
    Forgotten,
    /// The body is a snapshot of this version.
    Snapshot(ViewVersion),
    /// The asker belongs to another fabric.
    Stranger,
}

impl Message for FollowMessage {
    const PROTOCOL: Protocol = Protocol::Follow;
}

/// What a [`Follower`] tells its parent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Followed {
    /// A newer view, with the change that made it from the last one, unless it is a snapshot.
    View { view: Arc<View>, change: Option<Arc<Change>> },
    /// This build does not compute what the fabric agreed, so it must stop serving.
    Diverged(String),
    /// The process at this endpoint belongs to another fabric.
    Foreign { from: Endpoint, fabric: FabricId },
}

#[derive(Clone, Copy, Debug)]
struct Fetch {
    /// The last to show a newer version.
    source: Endpoint,
    wanted: ViewVersion,
    whole: bool,
    attempts: u32,
    retry: Time,
}

/// Keeps up with the newest view that anyone shows, and serves those who are behind.
#[derive(Clone)]
pub struct Follower {
    views: Arc<dyn Views>,
    fabric: Option<FabricId>,
    tuning: Tuning,
    view: Option<Arc<View>>,
    /// The changes that led to `view`, oldest first.
    history: VecDeque<Arc<Change>>,
    history_edits: usize,
    fetch: Option<Fetch>,
    subscribers: BTreeSet<Endpoint>,
    notices: VecDeque<Followed>,
}

impl Follower {
    /// A follower with no view. Without `fabric`, it follows the first fabric that answers.
    pub fn new(views: Arc<dyn Views>, fabric: Option<FabricId>, tuning: Tuning) -> Follower {
        Follower {
            views,
            fabric,
            tuning,
            view: None,
            history: VecDeque::new(),
            history_edits: 0,
            fetch: None,
            subscribers: BTreeSet::new(),
            notices: VecDeque::new(),
        }
    }

    /// Takes a view from disk, if it is newer. No notice follows.
    pub fn start_from(&mut self, view: Arc<View>) {
        if view.version() > self.version() {
            self.fabric = Some(view.fabric());
            self.view = Some(view);
            self.history.clear();
            self.history_edits = 0;
        }
    }

    /// The newest view.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// Its version, or 0.
    pub fn version(&self) -> ViewVersion {
        self.view.as_ref().map_or(ViewVersion(0), |view| view.version())
    }

    /// The change that made `version`, if it is still kept.
    pub fn change(&self, version: ViewVersion) -> Option<&Arc<Change>> {
        let index = version.0.checked_sub(self.history.front()?.version.0)?;
        self.history.get(usize::try_from(index).ok()?)
    }

    /// Notes the envelope of any frame, and fetches the sender's view if it is newer.
    #[inline]
    pub fn heard(&mut self, cx: &mut Cx, from: Endpoint, sender: Sender) {
        // Clients can't be relied on to stay, and are not trusted to supply views.
        if sender.view > self.version() && matches!(from, Endpoint::Peer(_)) {
            self.want(cx, from, sender.view);
        }
    }

    /// Asks `peer` once for anything newer, which it sends now or as soon as it has any.
    pub fn ask(&mut self, cx: &mut Cx, peer: Endpoint) {
        let have = self.version();
        self.send(cx, peer, if self.view.is_some() { Say::After(have) } else { Say::Whole(have) });
    }

    /// Takes a decided change. One that is not the next is ignored.
    pub fn adopt(&mut self, cx: &mut Cx, change: Arc<Change>) {
        let Some(base) = self.view.as_ref() else { return };
        if change.version.0 != base.version().0 + 1 {
            return;
        }
        let view = match self.views.apply(base, &change) {
            Ok(view) => view,
            Err(error) => return self.notices.push_back(Followed::Diverged(format!("{error}"))),
        };
        self.history_edits += change.edits.len();
        self.history.push_back(change.clone());
        while self.history.len() > self.tuning.history.max(1)
            || (self.history_edits > self.tuning.history_edits && self.history.len() > 1)
        {
            self.history_edits -= self.history.pop_front().map_or(0, |old| old.edits.len());
        }
        self.view = Some(view.clone());
        self.announce(cx, view, Some(change));
    }

    /// Takes a frame of [`Protocol::Follow`].
    pub fn on_frame(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        envelope: Envelope,
        body: Bytes,
    ) -> Result<(), WireError> {
        let FollowMessage { fabric, say } = envelope.message()?;
        let from_peer = matches!(from, Endpoint::Peer(_));
        if let Some(fabric) = fabric.filter(|&theirs| self.fabric.is_some_and(|f| f != theirs)) {
            match say {
                Say::After(_) | Say::Whole(_) => self.send(cx, from, Say::Stranger),
                _ if from_peer => self.notices.push_back(Followed::Foreign { from, fabric }),
                _ => {}
            }
            return Ok(());
        }
        match say {
            Say::After(have) => self.serve(cx, from, have),
            Say::Whole(have) => {
                if let Some(view) = self.view.as_ref().filter(|view| view.version() > have) {
                    let message =
                        FollowMessage { fabric: self.fabric, say: Say::Snapshot(view.version()) };
                    cx.send_with(from, Lane::Bulk, &message, view.snapshot());
                }
            }
            Say::Changes(changes) if from_peer => {
                changes.into_iter().for_each(|change| self.adopt(cx, change));
            }
            Say::Forgotten
                if from_peer
                    && envelope.sender.view > self.version()
                    && self.fetch.is_none_or(|fetch| !fetch.whole) =>
            {
                cx.mark("follow-snapshot");
                self.begin_fetch(cx, from, envelope.sender.view, true);
            }
            Say::Snapshot(version) if from_peer && version > self.version() => {
                self.take_snapshot(cx, from, body);
            }
            _ => {}
        }
        Ok(())
    }

    /// Asks again where an answer is overdue.
    pub fn tick(&mut self, cx: &mut Cx) {
        match self.fetch.filter(|fetch| fetch.retry <= cx.now) {
            Some(fetch) if fetch.attempts >= MAX_ATTEMPTS => self.fetch = None,
            Some(fetch) => self.send_fetch(cx, fetch),
            None => {}
        }
    }

    /// When [`Follower::tick`] is due.
    pub fn deadline(&self) -> Time {
        self.fetch.map_or(Time::NEVER, |fetch| fetch.retry)
    }

    /// The next notice.
    pub fn poll(&mut self) -> Option<Followed> {
        self.notices.pop_front()
    }

    fn want(&mut self, cx: &mut Cx, source: Endpoint, wanted: ViewVersion) {
        match &mut self.fetch {
            Some(fetch) => (fetch.source, fetch.wanted) = (source, wanted.max(fetch.wanted)),
            None => self.begin_fetch(cx, source, wanted, self.view.is_none()),
        }
    }

    fn begin_fetch(&mut self, cx: &mut Cx, source: Endpoint, wanted: ViewVersion, whole: bool) {
        self.send_fetch(cx, Fetch { source, wanted, whole, attempts: 0, retry: cx.now });
    }

    fn send_fetch(&mut self, cx: &mut Cx, mut fetch: Fetch) {
        let (say, wait) = match fetch.whole {
            true => (Say::Whole(self.version()), self.tuning.snapshot_retry),
            false => (Say::After(self.version()), self.tuning.fetch_retry),
        };
        self.send(cx, fetch.source, say);
        fetch.retry = cx.now + wait * (1 << fetch.attempts.min(2));
        fetch.attempts += 1;
        self.fetch = Some(fetch);
    }

    fn serve(&mut self, cx: &mut Cx, to: Endpoint, have: ViewVersion) {
        if have >= self.version() {
            if self.subscribers.len() < MAX_SUBSCRIBERS {
                self.subscribers.insert(to);
            }
        } else if self.change(ViewVersion(have.0 + 1)).is_some() {
            let newer = self.history.iter().filter(|change| change.version > have);
            self.send(cx, to, Say::Changes(newer.cloned().collect()));
        } else {
            self.send(cx, to, Say::Forgotten);
        }
    }

    fn take_snapshot(&mut self, cx: &mut Cx, from: Endpoint, body: Bytes) {
        match self.views.decode(body) {
            Ok(view) if self.fabric.is_some_and(|own| own != view.fabric()) => {
                self.notices.push_back(Followed::Foreign { from, fabric: view.fabric() });
            }
            Ok(view) if view.version() > self.version() => {
                self.start_from(view.clone());
                self.announce(cx, view, None);
            }
            Ok(_) => {}
            Err(error @ DecodeError::Damaged(_)) => cx.warn(format!("from {from:?}, {error}")),
            Err(error) => self.notices.push_back(Followed::Diverged(format!("{error}"))),
        }
    }

    fn announce(&mut self, cx: &mut Cx, view: Arc<View>, change: Option<Arc<Change>>) {
        self.fetch.take_if(|fetch| fetch.wanted <= view.version());
        if let Some(fetch) = &mut self.fetch {
            fetch.whole = false;
            fetch.retry = fetch.retry.min(cx.now + self.tuning.fetch_retry);
        }
        for subscriber in core::mem::take(&mut self.subscribers) {
            self.send(cx, subscriber, Say::Changes(change.iter().cloned().collect()));
        }
        self.notices.push_back(Followed::View { view, change });
    }

    fn send(&self, cx: &mut Cx, to: Endpoint, say: Say) {
        let edits = match &say {
            Say::Changes(changes) => changes.iter().map(|change| change.edits.len()).sum(),
            _ => 0,
        };
        let lane = if edits > CONTROL_EDITS { Lane::Data } else { Lane::Control };
        // The parent updates `cx.sender` only once it has polled the view.
        let sender = cx.sender;
        cx.sender.view = self.version();
        cx.send(to, lane, &FollowMessage { fabric: self.fabric, say });
        cx.sender = sender;
    }
}
