//! Passing decided views between processes: changes in order, or a snapshot for those far behind.

use crate::snapshot_parts::{Download, Offer, Place, WHOLE_BYTES};
use crate::{DecodeError, Tuning, View, Views};
use alloc::collections::{BTreeSet, VecDeque};
use alloc::{format, string::String, sync::Arc};
use selvedge_types::net::{
    Endpoint, Envelope, Lane, LinkEvent, Message, Protocol, Sender, WireError,
};
use selvedge_types::{Backoff, Bytes, Cx, FabricId, History, Time, ViewVersion};
use serde::{Deserialize, Serialize};

/// The most processes that may wait here for the next view.
const MAX_SUBSCRIBERS: usize = 4096;

/// How often a source is asked in vain before it is forgotten, until someone shows a newer view.
const MAX_ATTEMPTS: u32 = 6;

/// More bytes of changes than this are sent only to one who has asked for so many, and not on the
/// control lane.
const LARGE_BYTES: usize = 32 << 10;

/// A message of [`Protocol::Follow`].
#[derive(Debug, Serialize, Deserialize)]
pub struct FollowMessage {
    /// `None` only from a process that has yet to learn its fabric.
    fabric: Option<FabricId>,
    /// Whether the sender's view has one peer.
    is_alone: bool,
    kind: FollowKind,
}

#[derive(Debug, Serialize, Deserialize)]
enum FollowKind {
    /// Asks for what is newer than this version: now, or as soon as there is any.
    Ask(ViewVersion, Size),
    /// The body is the change that makes this version.
    Change(ViewVersion),
    /// The changes asked for are large.
    Large,
    /// The changes asked for are no longer kept.
    Forgotten,
    /// The body is a snapshot of this version.
    Snapshot(ViewVersion),
    /// The asker belongs to another fabric.
    Stranger,
    /// A large snapshot follows.
    Sending,
    /// The body is a part of a snapshot that has `total` bytes.
    Part { place: Place, total: u64 },
    /// Asks for a further part.
    AskPart(Place),
    /// The fabric had several peers by the version in which the receiver is alone.
    Forked,
}

/// How much is asked for. A quick retry suits small changes, and would send large ones twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Size {
    Small,
    Large,
    Snapshot,
}

impl Message for FollowMessage {
    const PROTOCOL: Protocol = Protocol::Follow;
}

/// Judges a snapshot's view, or else a change.
type Vet<'a> = &'a mut dyn FnMut(Option<&View>) -> bool;

/// What a [`Follower`] tells its parent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Followed {
    /// A newer view, with the encoded change that made it from the last one, unless it is a snapshot.
    View { view: Arc<View>, change: Option<Bytes> },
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
    size: Size,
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
    /// The history that `view` belongs to.
    lineage: History,
    /// The changes that led to `view`, oldest first.
    history: VecDeque<Bytes>,
    history_bytes: usize,
    fetch: Option<Fetch>,
    download: Option<Download>,
    offer: Option<Offer>,
    /// Whether a peer has said that it is sending a large snapshot.
    is_promised: bool,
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
            lineage: History::default(),
            history: VecDeque::new(),
            history_bytes: 0,
            fetch: None,
            download: None,
            offer: None,
            is_promised: false,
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
            self.history_bytes = 0;
        }
    }

    /// Takes a fabric's first view from the order that founds it, if it has none.
    pub fn found(&mut self, cx: &mut Cx, view: Arc<View>, history: History) {
        if self.view.is_none() {
            self.set_history(history);
            self.start_from(view.clone());
            self.announce(cx, view, None);
        }
    }

    /// Notes that `to` waits for a view. Nothing is sent now.
    pub fn add_subscriber(&mut self, to: Endpoint) {
        if self.subscribers.len() < MAX_SUBSCRIBERS {
            self.subscribers.insert(to);
        }
    }

    /// Sends the view from disk, whole, to those who asked before it was read.
    pub fn serve_first_view(&mut self, cx: &mut Cx) {
        for subscriber in core::mem::take(&mut self.subscribers) {
            self.serve(cx, subscriber, ViewVersion(0), Size::Snapshot);
        }
    }

    /// The newest view.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// Its history. A snapshot brings its sender's, and a skip names a new one.
    pub fn history(&self) -> History {
        self.lineage
    }

    /// Takes the history of the view from disk, or the one that an order begins.
    pub fn set_history(&mut self, history: History) {
        self.lineage = history;
    }

    /// The newest view's version, or 0.
    pub fn version(&self) -> ViewVersion {
        self.view.as_ref().map_or(ViewVersion(0), |view| view.version())
    }

    /// Notes the envelope of any frame, and fetches the sender's view if it is newer.
    #[inline]
    pub fn heard(&mut self, cx: &mut Cx, from: Endpoint, sender: Sender) {
        // Clients can't be relied on to stay, and are not trusted to supply views.
        if sender.view > self.version() && matches!(from, Endpoint::Peer(_)) && !self.is_promised()
        {
            self.want(cx, from, sender.view);
        }
    }

    /// Whether a peer has said that the first view is on its way, and it has not come.
    pub fn is_promised(&self) -> bool {
        self.download.as_ref().map_or(self.is_promised, |it| !it.is_late()) && self.view.is_none()
    }

    /// That view may have been lost.
    pub fn forget_promise(&mut self) {
        self.is_promised = false;
    }

    /// Asks `peer` once for anything newer, which it sends now or as soon as it has any.
    pub fn ask(&mut self, cx: &mut Cx, peer: Endpoint) {
        let size = if self.view.is_some() { Size::Small } else { Size::Snapshot };
        if self.download.as_mut().is_none_or(|download| download.take_turn(peer)) {
            self.send(cx, peer, FollowKind::Ask(self.version(), size));
        }
    }

    /// Takes news of a link. A source whose port refuses has ended, and its snapshot with it.
    pub fn on_link(&mut self, to: Endpoint, event: LinkEvent) {
        if self.download.take_if(|it| it.source == to && event == LinkEvent::Refused).is_some() {
            self.is_promised = false;
        }
    }

    /// Takes a decided change, as [`crate::Change::encode`] gives it. One that is not the next is ignored.
    pub fn adopt(&mut self, cx: &mut Cx, encoded: Bytes) {
        let Some(base) = self.view.as_ref() else { return };
        let next = ViewVersion(base.version().0 + 1);
        let applied = match self.views.change(encoded.clone()) {
            Some(change) if change.version != next => return,
            Some(change) => self.views.apply(base, &change).map_err(|error| format!("{error}")),
            None => Err(format!("this build can't read view {next}")),
        };
        let view = match applied {
            Ok(view) => view,
            Err(why) => return self.notices.push_back(Followed::Diverged(why)),
        };
        if view.version() != next {
            self.lineage = self.lineage.skipped_to(view.version(), view.digest());
            self.start_from(view.clone());
            return self.announce(cx, view, None);
        }
        // A small change must not keep alive the large buffer that it arrived in.
        let kept = if encoded.len() < 1024 { Bytes::copy_from_slice(&encoded) } else { encoded };
        self.history_bytes += kept.len();
        self.history.push_back(kept.clone());
        while self.history.len() > self.tuning.history.max(1)
            || (self.history_bytes > self.tuning.history_bytes && self.history.len() > 1)
        {
            self.history_bytes -= self.history.pop_front().map_or(0, |old| old.len());
        }
        self.view = Some(view.clone());
        self.announce(cx, view, Some(kept));
    }

    /// Takes a frame of [`Protocol::Follow`].
    pub fn on_frame(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        envelope: Envelope,
        body: Bytes,
    ) -> Result<(), WireError> {
        self.on_vetted_frame(cx, from, envelope, body, &mut |_| true)
    }

    /// The same, but a newer view is taken exactly if `vet` agrees. If it refuses a change, a snapshot is fetched.
    pub fn on_vetted_frame(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        envelope: Envelope,
        body: Bytes,
        vet: Vet,
    ) -> Result<(), WireError> {
        let FollowMessage { fabric, is_alone, kind } = envelope.message()?;
        let from_peer = matches!(from, Endpoint::Peer(_));
        if let Some(fabric) = fabric.filter(|&theirs| self.fabric.is_some_and(|f| f != theirs)) {
            match kind {
                FollowKind::Ask(..) => self.send(cx, from, FollowKind::Stranger),
                _ if from_peer => self.notices.push_back(Followed::Foreign { from, fabric }),
                _ => {}
            }
            return Ok(());
        }
        // No fabric returns to one peer, so these views are those of an old copy of its folder.
        let has_grown = self.view.as_ref().is_some_and(|view| view.has_grown());
        if is_alone && has_grown && envelope.sender.view >= self.version() {
            cx.warn(format!("the process at {from:?} runs on a copy that has acted alone"));
            self.send(cx, from, FollowKind::Forked);
            return Ok(());
        }
        match kind {
            FollowKind::Forked if from_peer && self.is_alone() => {
                let why = format!("view {} has several peers", envelope.sender.view);
                self.notices.push_back(Followed::Diverged(why));
            }
            FollowKind::Ask(have, size) => self.serve(cx, from, have, size),
            FollowKind::Change(version) if from_peer && version.0 == self.version().0 + 1 => {
                match vet(None) {
                    true => self.adopt(cx, body),
                    false => self.enlarge(cx, from, envelope.sender.view, Size::Snapshot),
                }
            }
            FollowKind::Sending if from_peer && self.fabric.is_none() => self.is_promised = true,
            FollowKind::Large if from_peer => {
                self.enlarge(cx, from, envelope.sender.view, Size::Large)
            }
            FollowKind::Forgotten if from_peer => {
                self.enlarge(cx, from, envelope.sender.view, Size::Snapshot);
            }
            FollowKind::Snapshot(version) if from_peer && version > self.version() => {
                self.take_snapshot(cx, from, body, (envelope.sender.history, vet));
            }
            FollowKind::Part { place, total } if from_peer && place.version > self.version() => {
                self.take_part(cx, from, place, total, &body, (envelope.sender.history, vet));
            }
            FollowKind::AskPart(place) if self.offer.is_some() => {
                self.serve_part(cx, from, Some(place));
            }
            FollowKind::AskPart(_) => self.serve(cx, from, ViewVersion(0), Size::Snapshot),
            _ => {}
        }
        Ok(())
    }

    /// Asks again where an answer is overdue.
    pub fn tick(&mut self, cx: &mut Cx) {
        self.offer.take_if(|offer| offer.until <= cx.now);
        if let Some(mut download) = self.download.take_if(|download| download.due <= cx.now) {
            match download.miss() {
                true => self.ask_part(cx, download),
                false => self.is_promised = false,
            }
            self.ask_another(cx);
        }
        match self.fetch.filter(|fetch| fetch.retry <= cx.now && self.download.is_none()) {
            Some(fetch) if fetch.attempts >= MAX_ATTEMPTS => self.fetch = None,
            Some(fetch) => self.send_fetch(cx, fetch),
            None => {}
        }
    }

    /// When [`Follower::tick`] is due.
    pub fn deadline(&self) -> Time {
        let retry = self.download.as_ref().map(|it| it.due).or(self.fetch.map(|it| it.retry));
        retry.into_iter().chain(self.offer.as_ref().map(|it| it.until)).min().unwrap_or(Time::NEVER)
    }

    /// The next notice.
    pub fn poll(&mut self) -> Option<Followed> {
        self.notices.pop_front()
    }

    fn is_alone(&self) -> bool {
        self.view.as_ref().is_some_and(|view| view.roster_len() == 1)
    }

    fn want(&mut self, cx: &mut Cx, source: Endpoint, wanted: ViewVersion) {
        match &mut self.fetch {
            Some(fetch) => {
                fetch.wanted = wanted.max(fetch.wanted);
                if self.download.as_ref().is_none_or(|download| download.source != source) {
                    fetch.source = source;
                }
                self.ask_another(cx);
            }
            None => {
                let size = if self.view.is_some() { Size::Small } else { Size::Snapshot };
                self.send_fetch(cx, Fetch { source, wanted, size, attempts: 0, retry: cx.now });
            }
        }
    }

    /// Asks the last other peer that showed a newer view, if the download's source is late.
    fn ask_another(&mut self, cx: &mut Cx) {
        if let Some(fetch) =
            self.fetch.filter(|_| self.download.as_ref().is_some_and(Download::is_late))
        {
            self.send_fetch(cx, Fetch { size: Size::Snapshot, attempts: 0, ..fetch });
        }
    }

    /// Asks `source` for more than was asked so far.
    fn enlarge(&mut self, cx: &mut Cx, source: Endpoint, wanted: ViewVersion, size: Size) {
        if wanted <= self.version() || self.fetch.is_some_and(|fetch| fetch.size >= size) {
            return;
        }
        cx.mark(if size == Size::Large { "follow-large" } else { "follow-snapshot" });
        let fetch = Fetch { source, wanted, size, attempts: 0, retry: cx.now };
        if size == Size::Large && cx.sender.peer.is_some() {
            // A member is most likely being sent the change by its relay already.
            self.fetch = Some(Fetch { retry: cx.now + self.tuning.snapshot_retry / 4, ..fetch });
        } else {
            self.send_fetch(cx, fetch);
        }
    }

    fn send_fetch(&mut self, cx: &mut Cx, mut fetch: Fetch) {
        let Tuning { fetch_retry, snapshot_retry, .. } = self.tuning;
        let wait = if fetch.size == Size::Small { fetch_retry } else { snapshot_retry };
        if self.download.as_mut().is_none_or(|download| download.take_turn(fetch.source)) {
            self.send(cx, fetch.source, FollowKind::Ask(self.version(), fetch.size));
        }
        fetch.retry = cx.now + Backoff::new(wait, 2).wait(fetch.attempts);
        fetch.attempts += 1;
        self.fetch = Some(fetch);
    }

    fn serve(&mut self, cx: &mut Cx, to: Endpoint, have: ViewVersion, size: Size) {
        let Some(view) = self.view.as_ref().filter(|view| view.version() > have) else {
            return self.add_subscriber(to);
        };
        if size == Size::Snapshot {
            let (version, snapshot) = match self.offer.as_ref().filter(|it| it.version > have) {
                Some(offer) => (offer.version, offer.bytes.clone()),
                None => (view.version(), view.snapshot()),
            };
            if snapshot.len() > LARGE_BYTES && matches!(to, Endpoint::Client(_)) {
                self.send(cx, to, FollowKind::Sending);
            }
            if snapshot.len() <= WHOLE_BYTES {
                return self.send_with(cx, to, Lane::Bulk, FollowKind::Snapshot(version), snapshot);
            }
            self.offer = Some(Offer { version, bytes: snapshot, until: cx.now });
            return self.serve_part(cx, to, None);
        }
        let Some(first) = (self.history.len() as u64).checked_sub(view.version().0 - have.0) else {
            return self.send(cx, to, FollowKind::Forgotten);
        };
        let newer = self.history.range(first as usize..);
        let is_large = newer.clone().map(Bytes::len).sum::<usize>() > LARGE_BYTES;
        if is_large && size == Size::Small {
            return self.send(cx, to, FollowKind::Large);
        }
        let lane = if is_large { Lane::Bulk } else { Lane::Control };
        for (version, change) in (have.0 + 1..).zip(newer) {
            self.send_with(cx, to, lane, FollowKind::Change(ViewVersion(version)), change.clone());
        }
    }

    fn serve_part(&mut self, cx: &mut Cx, to: Endpoint, place: Option<Place>) {
        let Some(offer) = &mut self.offer else { return };
        let ((place, part), total) = (offer.part(cx.now, place), offer.bytes.len() as u64);
        self.send_with(cx, to, Lane::Bulk, FollowKind::Part { place, total }, part);
    }

    fn take_part(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        place: Place,
        total: u64,
        part: &[u8],
        origin: (History, Vet),
    ) {
        // A source that has restarted, or moved on, begins again with another version.
        let gives_way = |it: &Download| {
            if it.source == from { it.version != place.version } else { it.is_late() }
        };
        if place.offset == 0 && self.download.as_ref().is_none_or(gives_way) {
            self.download = Some(Download::new(from, place.version, self.download.as_ref()));
        }
        let Some(download) = self.download.take_if(|it| it.source == from && it.add(place, part))
        else {
            return;
        };
        if (download.bytes.len() as u64) < total {
            self.ask_part(cx, download);
        } else {
            self.take_snapshot(cx, from, download.bytes.into(), origin);
            // Views may have gone on meanwhile.
            self.send(cx, from, FollowKind::Ask(self.version(), Size::Small));
        }
    }

    fn ask_part(&mut self, cx: &mut Cx, mut download: Download) {
        let place = download.ask(cx.now);
        self.send(cx, download.source, FollowKind::AskPart(place));
        self.download = Some(download);
    }

    fn take_snapshot(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        body: Bytes,
        (history, vet): (History, Vet),
    ) {
        match self.views.decode(body) {
            Ok(view) if self.fabric.is_some_and(|own| own != view.fabric()) => {
                self.notices.push_back(Followed::Foreign { from, fabric: view.fabric() });
            }
            Ok(view) if view.version() > self.version() && vet(Some(&view)) => {
                self.lineage = history.at(view.version());
                self.start_from(view.clone());
                self.announce(cx, view, None);
            }
            Ok(_) => {}
            Err(error @ DecodeError::Damaged(_)) => cx.warn(format!("from {from:?}, {error}")),
            Err(error) => self.notices.push_back(Followed::Diverged(format!("{error}"))),
        }
    }

    fn announce(&mut self, cx: &mut Cx, view: Arc<View>, change: Option<Bytes>) {
        self.fetch.take_if(|fetch| fetch.wanted <= view.version());
        self.download.take_if(|download| download.version <= view.version());
        if let Some(fetch) = &mut self.fetch {
            (fetch.size, fetch.retry) = (Size::Small, cx.now + self.tuning.fetch_retry);
        }
        for subscriber in core::mem::take(&mut self.subscribers) {
            self.serve(cx, subscriber, ViewVersion(view.version().0 - 1), Size::Small);
        }
        self.notices.push_back(Followed::View { view, change });
    }

    fn send(&self, cx: &mut Cx, to: Endpoint, kind: FollowKind) {
        self.send_with(cx, to, Lane::Control, kind, Bytes::new());
    }

    fn send_with(&self, cx: &mut Cx, to: Endpoint, lane: Lane, kind: FollowKind, body: Bytes) {
        // The parent updates `cx.sender` only once it has polled the view.
        let sender = cx.sender;
        cx.sender = match &self.view {
            Some(view) => view.sent_in(self.lineage, sender),
            None => Sender { view: ViewVersion(0), ..sender },
        };
        let message = FollowMessage { fabric: self.fabric, is_alone: self.is_alone(), kind };
        cx.send_with(to, lane, &message, body);
        cx.sender = sender;
    }
}
