//! Learning the names that another holder has, by narrowing the ranges whose digests differ.

use crate::Notice;
use crate::message::{Comparison, MOST_ASKED, RangeDigest, RepairMessage};
use crate::server::{MANY_NAMES, is_listed};
use crate::shared::{Shared, Ticket};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use selvedge_store::{Known, Loading, Span, Summary};
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::{Cx, PeerId, Pins, SlotId, Time, ViewVersion};

/// How many questions may be out to one holder.
const ROUNDS: usize = 4;

/// How many ranges are asked about next, after an answer has run out of room.
const FEW: usize = 16;

/// About what a name or a part's digest takes in an answer.
const ENTRY_BYTES: u32 = 36;
/// A question within the line's allowance ends once its answer would take this much.
const PACED_BYTES: u32 = 16 << 10;

/// Ordered by slot, so that a dropped slot's learns are found at once.
type LearnId = (SlotId, u64);

#[derive(Clone, Debug)]
struct Learn {
    ticket: u64,
    peer: PeerId,
    epoch: ViewVersion,
    name_losses: u32,
    /// How many of its ranges and writes are unfinished.
    open: usize,
}

#[derive(Clone, Copy, Debug)]
struct Range {
    learn: LearnId,
    /// With the digest that it had here when it was found to differ, in case it is loading again.
    span: Option<(Span, Summary)>,
    /// Since when it has been put off.
    put_off: Option<Time>,
    /// About what its answer takes, if the slot lacks so many names that it is paced. Otherwise 0.
    paced_bytes: u32,
}

#[derive(Clone, Debug, Default)]
struct Source {
    queue: VecDeque<Range>,
    rounds: usize,
    /// How many ranges the next question holds. It grows while answers have room.
    width: usize,
    paused_until: Time,
    /// The answers that wait for the index. Nothing more is asked meanwhile.
    loading: Vec<(Range, Comparison)>,
}

#[derive(Clone, Debug)]
struct Round {
    source: Endpoint,
    ranges: Vec<Range>,
    deadline: Time,
}

#[derive(Clone, Debug)]
pub(crate) struct Reconciler {
    learns: BTreeMap<LearnId, Learn>,
    sources: BTreeMap<Endpoint, Source>,
    /// In order of sending, and so of deadline.
    rounds: BTreeMap<u64, Round>,
    /// It starts at random, so that no answer to an earlier process is taken for one to this.
    counter: u64,
    /// When there may be something to send.
    send_at: Time,
}

impl Reconciler {
    pub fn new(cx: &mut Cx) -> Reconciler {
        let (learns, sources, rounds) = Default::default();
        Reconciler { learns, sources, rounds, counter: cx.rng.u64() >> 8, send_at: Time::NEVER }
    }

    pub fn deadline(&self) -> Time {
        let first = self.rounds.first_key_value();
        first.map_or(Time::NEVER, |(_, round)| round.deadline).min(self.send_at)
    }

    pub fn learn(
        &mut self,
        now: Time,
        shared: &mut Shared,
        slot: SlotId,
        (epoch, name_losses): (ViewVersion, u32),
        peer: PeerId,
        ticket: u64,
    ) {
        let in_epoch = shared.config(slot).is_some_and(|config| config.epoch == epoch);
        let Some(source) = shared.endpoint(peer).filter(|_| in_epoch) else {
            return shared.notices.push_back(Notice::Learned { ticket, ok: false });
        };
        self.counter += 1;
        let learn = (slot, self.counter);
        self.learns.insert(learn, Learn { ticket, peer, epoch, name_losses, open: 1 });
        let fresh = || Source { width: MOST_ASKED, ..Source::default() };
        let queue = &mut self.sources.entry(source).or_insert_with(fresh).queue;
        queue.push_back(Range { learn, span: None, put_off: None, paced_bytes: 0 });
        self.send_at = now;
    }

    pub fn drop_slot(&mut self, shared: &mut Shared, slot: SlotId) {
        for (_, learn) in self.learns.extract_if((slot, 0)..=(slot, u64::MAX), |_, _| true) {
            shared.notices.push_back(Notice::Learned { ticket: learn.ticket, ok: false });
        }
    }

    /// One of a learn's ranges or writes has ended.
    pub fn finish(&mut self, shared: &mut Shared, id: LearnId, ok: bool) {
        let Some(learn) = self.learns.get_mut(&id) else { return };
        learn.open -= 1;
        if learn.open == 0 || !ok {
            shared.notices.push_back(Notice::Learned { ticket: learn.ticket, ok });
            self.learns.remove(&id);
        }
    }

    pub fn flush(&mut self, cx: &mut Cx, shared: &mut Shared) {
        while !self.rounds.is_empty()
            && let Some((_, round)) = self.rounds.first_key_value()
            && cx.now >= round.deadline
        {
            cx.mark("mending-compare-timed-out");
            self.give_up(shared, round.source);
        }
        if cx.now < self.send_at {
            return;
        } else if shared.store.has_many_names_queued() {
            // Names come faster than they are written, and take more memory until they are.
            return self.send_at = cx.now + shared.tuning.pause;
        }
        self.send_at = Time::NEVER;
        for (to, mut source) in
            Vec::from_iter(self.sources.extract_if(.., |_, it| !it.loading.is_empty()))
        {
            for (range, comparison) in core::mem::take(&mut source.loading) {
                self.on_comparison(cx, shared, &mut source, range, comparison);
            }
            self.sources.insert(to, source);
        }
        for (&to, source) in &mut self.sources {
            if !source.loading.is_empty() {
                self.send_at = self.send_at.min(shared.store.retry_at(cx.now));
                continue;
            }
            while source.rounds < ROUNDS && !source.queue.is_empty() {
                if cx.now < source.paused_until {
                    self.send_at = self.send_at.min(source.paused_until);
                    break;
                }
                let mut count = source.queue.len().min(source.width).min(shared.tuning.digests);
                let large = source.queue.iter().take(count).position(|it| it.paced_bytes > 0);
                if let Some(at) =
                    large.filter(|_| shared.is_far(to) && shared.pressing().is_empty())
                {
                    shared.line.begin_slowly(cx.now, &shared.strain);
                    match shared.line.rests_until(cx.now) {
                        Some(until) if at == 0 => {
                            self.send_at = self.send_at.min(until);
                            break;
                        }
                        Some(_) => count = at,
                        None => {
                            let (most, mut bytes) = (core::mem::replace(&mut count, at), 0);
                            while count < most && bytes < PACED_BYTES {
                                (bytes, count) =
                                    (bytes + source.queue[count].paced_bytes, count + 1);
                            }
                            shared.line.charge(cx.now, &shared.strain, bytes);
                        }
                    }
                }
                let ask = |range: Range| {
                    let (slot, span) = (range.learn.0, range.span.map(|(span, _)| span));
                    let Learn { epoch, name_losses, .. } = *self.learns.get(&range.learn)?;
                    let summary = shared.store.summary(span.unwrap_or(shared.store.span(slot)));
                    let summary = summary.ok().or(range.span.map(|(_, earlier)| earlier))?;
                    Some((range, RangeDigest { slot, epoch, name_losses, span, summary }))
                };
                let (ranges, digests): (Vec<_>, _) =
                    source.queue.drain(..count).filter_map(ask).unzip();
                if !ranges.is_empty() {
                    self.counter += 1;
                    source.rounds += 1;
                    let deadline = cx.now + shared.tuning.timeout;
                    self.rounds.insert(self.counter, Round { source: to, ranges, deadline });
                    cx.send(
                        to,
                        Lane::Data,
                        &RepairMessage::Compare { round: self.counter, digests },
                    );
                }
            }
        }
        self.sources
            .retain(|_, source| source.rounds + source.queue.len() + source.loading.len() > 0);
    }

    /// Fails everything asked of a holder that has not answered.
    fn give_up(&mut self, shared: &mut Shared, source: Endpoint) {
        let asked = self.rounds.extract_if(.., |_, round| round.source == source);
        let mut ranges: Vec<_> = asked.flat_map(|(_, round)| round.ranges).collect();
        let Source { queue, loading, .. } = self.sources.remove(&source).unwrap_or_default();
        ranges.extend(queue.into_iter().chain(loading.into_iter().map(|(range, _)| range)));
        for range in ranges {
            self.finish(shared, range.learn, false);
        }
    }

    pub fn on_compared(
        &mut self,
        cx: &mut Cx,
        shared: &mut Shared,
        (from, sender): (Endpoint, Option<PeerId>),
        round: u64,
        comparisons: Vec<Comparison>,
    ) {
        let fits = |asked: &Round| asked.source == from && asked.ranges.len() == comparisons.len();
        if !self.rounds.get(&round).is_some_and(fits) {
            return;
        }
        let (Some(round), Some(mut source)) =
            (self.rounds.remove(&round), self.sources.remove(&from))
        else {
            return;
        };
        source.rounds -= 1;
        source.width =
            if comparisons.contains(&Comparison::Again) { FEW } else { source.width + FEW };
        for (range, comparison) in round.ranges.into_iter().zip(comparisons) {
            let asked = self.learns.get(&range.learn).map(|learn| learn.peer);
            match sender.is_some() && sender != asked {
                // Another holder has taken its address.
                true => self.finish(shared, range.learn, false),
                false => self.on_comparison(cx, shared, &mut source, range, comparison),
            }
        }
        self.sources.insert(from, source);
        self.send_at = cx.now;
    }

    fn on_comparison(
        &mut self,
        cx: &mut Cx,
        shared: &mut Shared,
        source: &mut Source,
        range: Range,
        comparison: Comparison,
    ) {
        let Some(learn) = self.learns.get_mut(&range.learn) else { return };
        let (slot, number) = range.learn;
        let span = range.span.map_or(shared.store.span(slot), |(span, _)| span);
        if check_loaded(shared, span, &comparison).is_err() {
            return source.loading.push((range, comparison));
        }
        let unlisted = (comparison == Comparison::Later).then_some(learn.ticket);
        match comparison {
            Comparison::Level => return self.finish(shared, range.learn, true),
            Comparison::Again => return source.queue.push_front(range),
            Comparison::Parts(parts)
                if span.first < span.last && parts.len() == span.split(Span::PARTS).count() =>
            {
                cx.mark("mending-range-split");
                let own = |part| shared.store.summary(part).expect("it has been loaded");
                let parts = Vec::from_iter(
                    span.split(Span::PARTS)
                        .zip(parts)
                        .map(|(part, theirs)| (part, theirs, own(part))),
                );
                let lacked =
                    parts.iter().map(|(_, theirs, mine)| theirs.count.saturating_sub(mine.count));
                let is_paced =
                    range.paced_bytes > 0 || lacked.fold(0, u64::saturating_add) >= MANY_NAMES;
                for (part, theirs, mine) in parts {
                    if theirs.count > 0 && theirs != mine {
                        learn.open += 1;
                        let is_listed = is_listed(shared, theirs.count, mine.count);
                        let entries = if is_listed { theirs.count } else { Span::PARTS };
                        // Going deep first keeps the queue short.
                        source.queue.push_front(Range {
                            span: Some((part, mine)),
                            put_off: None,
                            paced_bytes: if is_paced { entries as u32 * ENTRY_BYTES } else { 0 },
                            ..range
                        });
                    }
                }
                return self.finish(shared, range.learn, true);
            }
            Comparison::Stale | Comparison::Parts(_) => {
                return self.finish(shared, range.learn, false);
            }
            Comparison::Names(names, lacking) => {
                let news = (0..).zip(names).filter(|(_, (name, pins))| {
                    let is_skipped = match pins {
                        Pins::TakenDown => cx.bug("mending-skips-takedowns"),
                        _ => cx.bug("mending-skips-pins") && shared.store.size(name) != Ok(None),
                    };
                    span.contains(name)
                        && shared.store.covers(name, pins) != Ok(true)
                        && !is_skipped
                });
                let (mut seen, mut names) = (Vec::new(), Vec::new());
                for (place, (name, pins)) in news {
                    let is_seen = lacking.binary_search(&place).is_err()
                        && shared.must_record_seen(&name, learn.peer);
                    if is_seen { &mut seen } else { &mut names }.push((name, pins));
                }
                if seen.is_empty() && names.is_empty() || cx.bug("mending-learns-nothing") {
                    return self.finish(shared, range.learn, true);
                }
                // The range stays open until the names are durable, since an orderly restart
                // keeps the trust that learning them earns.
                if shared.store.want_seen(cx, seen, names, Ticket::Learn(slot, number)).is_ok() {
                    return;
                }
            }
            Comparison::Later => {}
        }
        cx.mark("mending-put-off");
        let since = range.put_off.unwrap_or(cx.now);
        if cx.now - since >= shared.tuning.timeout {
            shared.notices.extend(unlisted.map(|ticket| Notice::Unlisted { ticket }));
            return self.finish(shared, range.learn, false);
        }
        source.queue.push_back(Range { put_off: Some(since), ..range });
        source.paused_until = cx.now + shared.tuning.pause;
    }
}

/// Asks the index for all that is needed to act on `comparison`.
fn check_loaded(Shared { store, .. }: &Shared, span: Span, comparison: &Comparison) -> Known<()> {
    match comparison {
        Comparison::Parts(_) => {
            span.split(Span::PARTS).try_for_each(|it| store.summary(it).map(drop))
        }
        Comparison::Names(names, _) => {
            let names = names.iter().filter(|(name, _)| span.contains(name));
            // It goes through them all, so that they are read together.
            let loading = names.filter(|(name, _)| store.known(name).is_err()).count();
            if loading == 0 { Ok(()) } else { Err(Loading) }
        }
        _ => Ok(()),
    }
}
