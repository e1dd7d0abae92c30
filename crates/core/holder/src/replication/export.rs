//! Answers pulls: with records where the logs still share a recent place, or else with pages of
//! the state and then records, until the puller has everything.

use super::stream::{Fetch, Opening, Part, Rest, Slice};
use super::{ReplicationMessage, SILENCES_TO_GIVE_UP, Step};
use crate::local_store::{Cursor, LocalStore, Log, Page, Pos};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use selvedge_types::net::Lane;
use selvedge_types::{Bytes, Cx, PeerId, RoleId, Time, ViewVersion};

/// What a stream's next part holds.
enum Next {
    /// The records that follow `after`. The puller takes none unless they pass `beyond`.
    Records {
        after: Pos,
        beyond: Pos,
    },
    Page(Option<Cursor>),
}

struct Export {
    stream: u64,
    edition: u64,
    /// The number of the next fetch.
    expected: u64,
    next: Next,
    /// What is left of the last part.
    unsent: Bytes,
    /// The stream needs no record up to this index.
    start: u64,
    lane: Lane,
    is_open: bool,
    expires: Time,
}

impl Export {
    fn open(cx: &mut Cx, log: &Log, stream: u64, opening: Opening) -> Export {
        let beyond = opening.log.ends.first().copied().unwrap_or_default();
        let shared = match log.last() > beyond {
            true => log.shared_with(&opening.log).filter(|_| !cx.rare("export-image")),
            false => Some(log.last()),
        };
        let partial = opening.partial.filter(|cursor| log.contains(cursor.pos));
        let (start, next, lane) = match (shared, partial) {
            // Records share the lane of appends, so that the next append follows on from them.
            (Some(after), _) => (after, Next::Records { after, beyond }, Lane::Data),
            (None, Some(cursor)) => {
                cx.mark("replica-resumes-image");
                (cursor.pos, Next::Page(Some(cursor)), Lane::Bulk)
            }
            (None, None) => (log.last(), Next::Page(None), Lane::Bulk),
        };
        let (unsent, start, expires) = (Bytes::new(), start.index, cx.now);
        let edition = cx.rng.u64();
        Export { stream, edition, expected: 0, next, unsent, start, lane, is_open: true, expires }
    }

    /// The stream's next `bytes`, or fewer if it ends.
    fn read(&mut self, cx: &mut Cx, log: &Log, bytes: usize) -> Bytes {
        let mut slice = Vec::new();
        while slice.len() < bytes && self.has_more(log) {
            let wanted = bytes - slice.len();
            if self.unsent.is_empty() {
                self.unsent = self.part(cx, log, wanted as u64).encode();
            }
            slice.extend_from_slice(&self.unsent.split_to(wanted.min(self.unsent.len())));
        }
        slice.into()
    }

    fn has_more(&self, log: &Log) -> bool {
        !self.unsent.is_empty()
            || match self.next {
                Next::Records { after, beyond } => {
                    log.contains(after) && log.last() > after.max(beyond)
                }
                Next::Page(_) => true,
            }
    }

    fn part(&mut self, cx: &mut Cx, log: &Log, bytes: u64) -> Part {
        match &mut self.next {
            Next::Records { after, beyond } => {
                let records = log.records_after(after.index, bytes, *after.max(beyond));
                let end = records.last().expect("the log goes on after the stream's place").pos;
                Part::Records { after: core::mem::replace(after, end), records }
            }
            Next::Page(cursor) => {
                let is_stale =
                    |it: &Cursor| it.pos != log.last() && cx.bug("copy-needs-quiet-role");
                let mut page = Page::of(log, cursor.take().filter(|it| !is_stale(it)), bytes);
                if !page.changes.is_empty() {
                    cx.mark("replica-pages-changing-image");
                    if cx.bug("copy-skips-changes") {
                        page.changes.clear();
                    }
                }
                self.next = match page.cursor() {
                    None => Next::Records { after: page.pos, beyond: page.pos },
                    cursor => {
                        cx.mark("replica-pages-image");
                        Next::Page(cursor)
                    }
                };
                Part::Page(page)
            }
        }
    }
}

/// The copies of roles that other holders are pulling from this peer.
#[derive(Default)]
pub struct Exports {
    /// The streams of more than one slice. An ended one stays a while, to keep the log's tail for
    /// the puller's next.
    streams: BTreeMap<RoleId, BTreeMap<PeerId, Export>>,
}

impl Exports {
    /// Whether `peer` is pulling the role's log from here, and so will be sent its new records.
    pub fn is_feeding(&self, role: &RoleId, peer: PeerId) -> bool {
        self.streams.get(role).and_then(|all| all.get(&peer)).is_some_and(|export| export.is_open)
    }

    /// Sends a puller the slice that it asks for.
    pub fn on_fetch(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        from: PeerId,
        role: RoleId,
        fetch: Fetch,
    ) {
        let (stream, number) = (fetch.stream, fetch.number);
        let export = self.streams.get(&role).and_then(|all| all.get(&from));
        let export = export.filter(|it| it.stream == stream);
        // A trunk that changes its ends may deliver a frame twice.
        if export.is_some_and(|it| number < it.expected) {
            return;
        }
        // It must not pass the stream's last slices, or they would be taken for lost.
        let lost = (
            export.map_or(Lane::Bulk, |it| it.lane),
            Slice { stream, number, edition: 0, bytes: Bytes::new(), rest: Rest::Lost },
        );
        let (lane, slice) = self.answer(cx, store, from, &role, fetch).unwrap_or(lost);
        let step = Step::Slice(slice);
        store.send(cx, from, lane, &ReplicationMessage { role, epoch: ViewVersion(0), step });
    }

    fn answer(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        from: PeerId,
        role: &RoleId,
        fetch: Fetch,
    ) -> Option<(Lane, Slice)> {
        let (tuning, empty) = (store.tuning, Log::default());
        let log = store.replicas.get(role).map_or(&empty, |replica| &replica.log);
        let bytes = u64::from(fetch.bytes).min(tuning.page_bytes) as usize;
        let is_first = fetch.opening.is_some();
        if let Some(opening) = fetch.opening {
            let export = Export::open(cx, log, fetch.stream, opening);
            self.streams.entry(role.clone()).or_default().insert(from, export);
        }
        let all = self.streams.get_mut(role)?;
        let export =
            all.get_mut(&from).filter(|export| export.stream == fetch.stream && export.is_open)?;
        if export.expected != fetch.number {
            export.is_open = false;
            return None;
        }
        export.expected += 1;
        let bytes = export.read(cx, log, bytes);
        export.is_open = export.has_more(log);
        let silences = if export.is_open { SILENCES_TO_GIVE_UP } else { 1 };
        export.expires = cx.now + tuning.pull_timeout * silences;
        let lane = if is_first { Lane::Data } else { export.lane };
        let rest = if export.is_open { Rest::More } else { Rest::Nothing };
        let (stream, edition) = (export.stream, export.edition);
        let slice = Slice { stream, number: fetch.number, edition, bytes, rest };
        if is_first && !export.is_open {
            all.remove(&from);
            if all.is_empty() {
                self.streams.remove(role);
            }
            store.replicas.unpin(role, from);
        } else {
            store.replicas.pin(role, from, fetch.kept.max(export.start));
        }
        Some((lane, slice))
    }

    /// Ends the streams whose pullers have gone silent.
    pub fn tick(&mut self, cx: &mut Cx, store: &mut LocalStore) {
        self.streams.retain(|role, all| {
            for (peer, _) in all.extract_if(.., |_, export| export.expires <= cx.now) {
                store.replicas.unpin(role, peer);
            }
            !all.is_empty()
        });
    }
}
