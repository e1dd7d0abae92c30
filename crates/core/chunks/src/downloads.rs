//! The bodies that repair is fetching. They move in parts, under windows that yield to all else
//! unless a role waits for them.

use crate::message::{RepairMessage, Wanted};
use crate::shared::PER_BODY;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use selvedge_flow::{Arrival, Assembly, Class, Destination, Flow, Stage};
use selvedge_store::Place;
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::{Bytes, Cx, Duration, Hash, PeerId, Time};

/// What has come of a body.
pub(crate) struct Part {
    pub name: Hash,
    pub offset: u32,
    pub total: u32,
    /// How long its source took to read it.
    pub held: Duration,
    pub body: Bytes,
}

/// The most abandoned downloads that are remembered.
const MOST_ABANDONED: usize = 4096;

/// A holder that is asked.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub link: Endpoint,
    pub peer: PeerId,
    pub way: Destination,
    /// Where it has listed the body.
    pub listed: Option<Place>,
}

#[derive(Clone, Debug)]
struct Download {
    id: u64,
    source: Source,
    /// What has come from any source, once the size is known.
    parts: Option<Assembly>,
    /// Everything before this has been asked of this source.
    next: u32,
    /// How many parts the source owes, and since when none has come.
    owed: (u32, Time),
    /// A part before this may answer an earlier request, which would make the path seem short.
    asked_before: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct Downloads {
    flow: Flow,
    class: Class,
    unit: u32,
    by_name: BTreeMap<Hash, Download>,
    names: BTreeMap<u64, Hash>,
    issued: u64,
    /// How many of them are from each source.
    counts: BTreeMap<Endpoint, usize>,
    /// The downloads that ended while their source owed a part, and how far each had asked.
    abandoned: BTreeMap<(Hash, PeerId), u32>,
    asks: BTreeMap<(Endpoint, Destination), Vec<Wanted>>,
    /// Sizes are not known in advance, so a first part counts as a moving average.
    pub usual_bytes: u64,
    /// Whether the peer of a large fabric wants only a few bodies, each from another source.
    pub are_few: bool,
    /// No source has owed a part since before this.
    owed_since: Time,
}

impl Downloads {
    pub fn new(unit: u32) -> Downloads {
        let (flow, (by_name, names, asks)) =
            (Flow::new(Class::Background, unit), Default::default());
        Downloads {
            flow,
            class: Class::Background,
            unit,
            by_name,
            names,
            issued: 0,
            counts: BTreeMap::new(),
            abandoned: BTreeMap::new(),
            asks,
            usual_bytes: 64 << 10,
            are_few: false,
            owed_since: Time::NEVER,
        }
    }

    /// Begins to fetch a body from `source`, or turns to it for the rest. It keeps its place then,
    /// or the body that a holder lacks, and so has the fewest copies, would come last.
    pub fn begin(&mut self, now: Time, name: Hash, source: Source) {
        let id = self.by_name.get(&name).map_or(self.issued, |it| it.id);
        self.issued = self.issued.max(id + 1);
        let parts = self.end(&name);
        self.resume(now, id, name, source, parts);
    }

    fn resume(&mut self, now: Time, id: u64, name: Hash, source: Source, parts: Option<Assembly>) {
        self.names.insert(id, name);
        *self.counts.entry(source.link).or_default() += 1;
        let asked_before = self.abandoned.remove(&(name, source.peer)).unwrap_or(0);
        self.by_name
            .insert(name, Download { id, source, parts, next: 0, owed: (0, now), asked_before });
        self.flow.enqueue(now, source.way, Stage::Bulk, id, now);
    }

    /// How many bodies are being fetched from `source`.
    pub fn count_from(&self, source: Endpoint) -> usize {
        self.counts.get(&source).copied().unwrap_or(0)
    }

    /// The bodies that no part has been asked for yet, newest first.
    pub fn unasked(&self) -> impl Iterator<Item = (Hash, Endpoint)> {
        let newest = self.names.values().rev().map(|name| (*name, &self.by_name[name]));
        let unasked = newest.filter(|(_, it)| it.next == 0 && it.parts.is_none());
        unasked.map(|(name, it)| (name, it.source.link))
    }

    pub fn class(&self) -> Class {
        self.class
    }

    pub fn share_line(&mut self, sharers: u32) {
        self.flow.sharers = sharers;
    }

    /// Moves every download to fresh windows of `class`, unless they have it already.
    pub fn set_class(&mut self, now: Time, class: Class) {
        if core::mem::replace(&mut self.class, class) == class {
            return;
        }
        let all = Vec::from_iter(self.by_name.iter().map(|(name, it)| (it.id, *name, it.source)));
        let parts = Vec::from_iter(all.iter().map(|(_, name, _)| self.end(name)));
        self.flow = Flow::new(class, self.unit);
        for ((id, name, source), parts) in all.into_iter().zip(parts) {
            self.resume(now, id, name, source, parts);
        }
    }

    /// Stops fetching a body, and gives what has come of it.
    pub fn end(&mut self, name: &Hash) -> Option<Assembly> {
        let Download { id, source, parts, next, owed, asked_before } = self.by_name.remove(name)?;
        if owed.0 > 0 && self.flow.is_owed(id, source.peer) {
            if self.abandoned.len() >= MOST_ABANDONED {
                self.abandoned.pop_first();
            }
            self.abandoned.insert((*name, source.peer), next.max(asked_before));
        }
        self.names.remove(&id);
        match self.count_from(source.link) {
            ..=1 => self.counts.remove(&source.link),
            count => self.counts.insert(source.link, count - 1),
        };
        self.flow.leave(id);
        self.flow.cancel(id, source.peer);
        parts
    }

    /// Asks for the parts that there is room for, oldest bodies first. Each is charged its
    /// likely size, and `charge` says whether another may follow.
    pub fn ask(&mut self, cx: &mut Cx, mut charge: impl FnMut(u32, Destination) -> bool) {
        let (now, mut goes_on) = (cx.now, true);
        while goes_on && let Some(id) = self.flow.poll(now) {
            let name = self.names[&id];
            let download = self.by_name.get_mut(&name).expect("a download has both entries");
            let Source { link, peer, way, listed } = download.source;
            let gap = download.parts.as_ref().map(|parts| parts.gap(download.next));
            let Some(gap) = gap.unwrap_or(Some(0..u32::MAX)) else { continue };
            let (offset, most) =
                (gap.start, self.flow.part(way, Stage::Bulk).min(gap.end - gap.start));
            let likely =
                if download.parts.is_some() { most } else { most.min(self.usual_bytes as u32) };
            self.flow.launch(now, (id, peer, offset), way, Stage::Bulk, likely + PER_BODY as u32);
            goes_on = charge(likely, way);
            self.asks.entry((link, way)).or_default().push(Wanted {
                name,
                offset,
                most,
                listed,
                is_lone: self.are_few,
            });
            let (parts, since) = download.owed;
            (download.next, download.owed) =
                (offset + most, (parts + 1, if parts > 0 { since } else { now }));
            self.owed_since = self.owed_since.min(now);
            if download.parts.is_some() {
                self.flow.enqueue(now, way, Stage::Bulk, id, now);
            }
        }
        while let Some(((to, way), parts)) = self.asks.pop_first() {
            if !self.are_few && self.flow.take_probe(now, way) {
                cx.send(to, Lane::Data, &RepairMessage::Ping(now.0));
            }
            let is_pressing = self.class == Class::Foreground;
            cx.send(to, Lane::Data, &RepairMessage::Fetch { parts, is_pressing });
        }
    }

    pub fn on_pong(&mut self, now: Time, way: Destination, sent: Time) {
        self.flow.on_probe(now, way, sent);
    }

    /// Gives the body, unchecked, once it is whole. One that comes late in one piece is still taken.
    pub fn on_part(&mut self, cx: &mut Cx, from: Endpoint, part: Part) -> Option<Bytes> {
        let Part { name, offset, total, held, body } = part;
        let (now, size) = (cx.now, cx.probe.size_of(&body));
        let is_whole = offset == 0 && size == total;
        if offset == 0 {
            self.usual_bytes = (self.usual_bytes * 7 + u64::from(total)) / 8;
        }
        let Some(download) = self.by_name.get_mut(&name).filter(|it| it.source.link == from) else {
            return is_whole.then_some(body);
        };
        let id = (download.id, download.source.peer, offset);
        if offset < download.asked_before {
            self.flow.disregard(id);
        } else {
            self.flow.on_announced(now, id, size + PER_BODY as u32, held);
        }
        self.flow.on_arrived(now, id, Arrival::Part);
        if is_whole {
            return Some(body);
        } else if download.parts.as_ref().is_some_and(|parts| parts.total() != total) {
            (download.parts, download.next) = (None, 0);
        }
        let parts = download.parts.get_or_insert(Assembly::new(total)?);
        parts.add(cx.probe, offset, &body);
        download.owed = (download.owed.0.saturating_sub(1), now);
        self.flow.enqueue(now, download.source.way, Stage::Bulk, download.id, now);
        let whole = parts.whole(cx.probe)?;
        (download.parts, download.owed.0) = (None, 1);
        Some(whole)
    }

    /// The source has refused one part, so that one will not come late.
    pub fn on_refused(&mut self, name: &Hash, from: Endpoint) {
        if let Some(download) = self.by_name.get_mut(name).filter(|it| it.source.link == from) {
            download.owed.0 = download.owed.0.saturating_sub(1);
        }
    }

    /// The bodies that are asked of a source which has owed a part for `timeout`, each with that.
    pub fn stalled(&mut self, now: Time, timeout: Duration) -> Vec<(Hash, Endpoint)> {
        if now - self.owed_since < timeout {
            return Vec::new();
        }
        let owing = || self.by_name.values().filter(|it| it.is_owed());
        let mut silent: Vec<_> =
            owing().filter(|it| now - it.owed.1 >= timeout).map(|it| it.source.link).collect();
        silent.sort_unstable();
        silent.dedup();
        let others = owing().filter(|it| !silent.contains(&it.source.link));
        self.owed_since = others.map(|it| it.owed.1).min().unwrap_or(Time::NEVER);
        let all = self.by_name.iter().map(|(name, it)| (*name, it.source.link));
        all.filter(|(_, link)| silent.contains(link)).collect()
    }

    /// When a source may have stalled.
    pub fn stalls_at(&self, timeout: Duration) -> Time {
        if self.by_name.is_empty() || self.owed_since == Time::NEVER {
            Time::NEVER
        } else {
            self.owed_since + timeout
        }
    }

    /// When there may be room although no part has come.
    pub fn room_at(&self, now: Time) -> Time {
        self.flow.deadline(now)
    }
}

impl Download {
    /// Whether it waits for its source, and not for room.
    fn is_owed(&self) -> bool {
        self.owed.0 > 0 || self.parts.as_ref().is_some_and(|parts| parts.gap(self.next).is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_flow::UNIT_BYTES;
    use selvedge_types::net::Sender;
    use selvedge_types::{Outputs, Probe, Rng};

    const ROUND_TRIP: Duration = Duration::from_millis(40);

    /// Fetches bodies over an empty line, and counts the round trips. Each body was asked for once
    /// before, if `first_try` says how that ended.
    fn round_trips(bodies: u8, size: u32, first_try: Option<fn(&mut Downloads, &Hash)>) -> u32 {
        round_trips_of(|_| ROUND_TRIP, bodies, size, first_try)
    }

    /// The same on a route where each round `trip` has a time of its own.
    fn round_trips_of(
        trip: impl Fn(u32) -> Duration,
        bodies: u8,
        size: u32,
        first_try: Option<fn(&mut Downloads, &Hash)>,
    ) -> u32 {
        let (mut downloads, mut rng) = (Downloads::new(UNIT_BYTES), Rng::new(1));
        let (probe, mut out) = (Probe::default(), Outputs::default());
        let (now, sender, rng) = (Time(0), Sender::default(), &mut rng);
        let cx = &mut Cx { now, wall_ms: 0, sender, rng, probe: &probe, out: &mut out };
        let names: Vec<_> = (0..bodies).map(|number| Hash::of(&[number])).collect();
        for (name, end) in names.iter().zip(first_try.into_iter().cycle()) {
            downloads.begin(cx.now, *name, source());
            downloads.ask(cx, |_, _| true);
            end(&mut downloads, name);
            downloads.end(name);
        }
        cx.out.sends.clear();
        names.iter().for_each(|name| downloads.begin(cx.now, *name, source()));
        let mut trips = 0;
        while !downloads.by_name.is_empty() {
            downloads.ask(cx, |_, _| true);
            (cx.now, trips) = (cx.now + trip(trips), trips + 1);
            for sent in core::mem::take(&mut cx.out.sends) {
                let parts = match sent.frame.open().unwrap().message() {
                    Ok(RepairMessage::Fetch { parts, .. }) => parts,
                    Ok(RepairMessage::Ping(sent)) => {
                        downloads.on_pong(cx.now, source().way, Time(sent));
                        continue;
                    }
                    _ => panic!("it only asks for parts"),
                };
                for Wanted { name, offset, most, .. } in parts {
                    let body = alloc::vec![0; most.min(size - offset) as usize].into();
                    let part = Part { name, offset, total: size, held: Duration::ZERO, body };
                    if downloads.on_part(cx, source().link, part).is_some() {
                        downloads.end(&name);
                    }
                }
            }
        }
        trips
    }

    fn source() -> Source {
        let link = Endpoint::Peer(([10, 0, 0, 1], 7400).into());
        Source { link, peer: PeerId(1), way: Destination::Peer(PeerId(1)), listed: None }
    }

    #[test]
    fn the_window_opens_for_a_body_that_is_asked_for_again_after_a_timeout() {
        let (fresh, again) =
            (round_trips(1, 4 << 20, None), round_trips(1, 4 << 20, Some(|_, _| {})));
        assert!(again <= fresh + 2, "{again} round trips, and {fresh} at the first try");
    }

    #[test]
    fn the_window_opens_for_small_bodies_that_were_refused_once() {
        let refuse =
            |downloads: &mut Downloads, name: &Hash| downloads.on_refused(name, source().link);
        let (fresh, again) = (round_trips(250, 8000, None), round_trips(250, 8000, Some(refuse)));
        assert!(again <= fresh + 2, "{again} round trips, and {fresh} at the first try");
    }

    #[test]
    fn a_body_that_turns_to_another_source_keeps_its_place() {
        let (mut downloads, names) =
            (Downloads::new(UNIT_BYTES), [[1], [2]].map(|it| Hash::of(&it)));
        downloads.begin(Time(0), names[0], Source { peer: PeerId(2), ..source() });
        downloads.begin(Time(0), names[1], source());
        downloads.begin(Time(0), names[0], source());
        let first = downloads.flow.poll(Time(0)).unwrap();
        assert_eq!(downloads.names[&first], names[0]);
    }

    /// As when a cut heals, and its detour was shorter than the direct way.
    #[test]
    fn the_window_opens_again_on_a_route_that_has_become_longer() {
        let trip = |number| if number < 6 { ROUND_TRIP } else { 2 * ROUND_TRIP };
        let taken = 2 * ROUND_TRIP * round_trips_of(trip, 64, 1 << 20, None);
        assert!(taken < Duration::from_secs(25), "{taken:?}");
    }

    #[test]
    fn the_window_opens_again_on_a_longer_route_whose_delay_wanders() {
        let wander = |number| Duration::from_millis(u64::from(number / 25 % 3));
        let trip = |number| if number < 6 { ROUND_TRIP } else { 2 * ROUND_TRIP + wander(number) };
        let taken = 2 * ROUND_TRIP * round_trips_of(trip, 64, 1 << 20, None);
        assert!(taken < Duration::from_secs(25), "repair stayed at its floor: {taken:?}");
    }

    #[test]
    fn a_late_answer_to_an_abandoned_request_does_not_shorten_the_path() {
        let answer_late = |downloads: &mut Downloads, name: &Hash| {
            let (probe, mut out, mut rng) = (Probe::default(), Outputs::default(), Rng::new(1));
            let (now, sender, rng) = (Time(0), Sender::default(), &mut rng);
            let cx = &mut Cx { now, wall_ms: 0, sender, rng, probe: &probe, out: &mut out };
            downloads.end(name);
            downloads.begin(cx.now, *name, source());
            downloads.ask(cx, |_, _| true);
            cx.now = cx.now + ROUND_TRIP / 8;
            let (held, body) = (Duration::ZERO, alloc::vec![0; UNIT_BYTES as usize].into());
            let part = Part { name: *name, offset: 0, total: 4 << 20, held, body };
            downloads.on_part(cx, source().link, part);
        };
        let (fresh, late) =
            (round_trips(1, 4 << 20, None), round_trips(1, 4 << 20, Some(answer_late)));
        assert!(late <= fresh + 2, "{late} round trips, and {fresh} with no late answer");
    }
}
