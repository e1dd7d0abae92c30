//! How many chunks a caller may have waiting for lines.
//!
//! A chunk may take minutes on a thin line and be wanted still, so time alone refuses none. But once a
//! caller has gone past its limit, and keeps offering more than moves, it is held to a second's worth.

use alloc::collections::VecDeque;
use selvedge_types::{Duration, Time};

/// The time that a transfer should then take. The size is adjusted as often.
const SPAN: Duration = Duration::from_secs(1);
/// One that is quicker has met no queue, and probably no line.
const SLOW: Duration = Duration::from_millis(200);
/// A burst, or the backlog of an outage, leaves a caller behind for fewer spans in a row.
const SPANS_BEHIND: u8 = 2;
/// How long a slow transfer that was served shows that the line moves.
const CREEPS_FOR: Duration = Duration::from_secs(5);
/// A caller that repeats what was refused looks like one that floods, so a hold ends after this many
/// spans. A flood then passes its limit again.
const SPANS_HELD: u8 = 30;
const LEAST: f64 = 4.0;

#[derive(Clone, Copy, Debug, Default)]
struct Span {
    began: Time,
    offered: u32,
    /// How many were offered while the hosts were busy.
    on_busy_hosts: u32,
    served: u32,
    /// Those of them that crossed a line, and were not slow.
    quick: u32,
    /// Those that were slow, and the sum of their times.
    slow: u32,
    taken: Duration,
    longest: Duration,
    has_surplus: bool,
}

/// One caller's reads and writes of chunks.
#[derive(Clone, Debug, Default)]
pub struct Transfers {
    /// When each of the unfinished ones began, from the oldest.
    unfinished: VecDeque<Time>,
    /// How many may be, while the caller is held to that.
    size: Option<f64>,
    span: Span,
    spans_behind: u8,
    spans_held: u8,
    surplus_until: Time,
    creeps_until: Time,
    /// Whether the caller has been past its limit since its transfers became slow.
    was_past_limit: bool,
    /// Whether it is behind a thin line, on which each span's backlog takes several to clear.
    is_line_thin: bool,
    /// The most that have lately been served in a span.
    served: u32,
    /// How many slow ones have lately been served in a span.
    moved: f64,
}

impl Transfers {
    /// Counts a transfer, unless it is surplus: one that should be served only if it needs no line.
    /// A caller that keeps within `limit` has none, nor has one that `is_patient`, up to that limit.
    pub fn begin(&mut self, now: Time, limit: usize, is_patient: bool) -> bool {
        if now - self.span.began >= SPAN {
            self.adjust(now);
        }
        let unfinished = self.unfinished.len();
        let spans = if self.was_past_limit && self.is_line_thin { 1 } else { SPANS_BEHIND };
        if self.spans_behind >= spans && (unfinished >= limit || self.was_past_limit) {
            self.size.get_or_insert(self.moved.max(LEAST));
        }
        // The size is a span old, and an outage that shrank it may have ended since.
        let is_surplus = self.size.is_some_and(|size| unfinished as f64 >= size)
            && self.unfinished.front().is_some_and(|&oldest| now - oldest > SLOW)
            && (!is_patient || unfinished >= limit);
        self.span.offered += 1;
        self.span.has_surplus |= is_surplus;
        if is_surplus {
            self.surplus_until = now + 2 * SPAN;
        }
        self.unfinished.extend((!is_surplus).then_some(now));
        !is_surplus
    }

    /// The caller has more requests open than its limit, of whatever kinds.
    pub fn on_past_limit(&mut self, is_line_thin: bool) {
        (self.was_past_limit, self.is_line_thin) = (true, is_line_thin);
    }

    /// The last transfer has begun on busy hosts.
    pub fn on_busy_hosts(&mut self) {
        self.span.on_busy_hosts += 1;
    }

    /// A transfer that `began` then has been served, and has crossed a line for that.
    pub fn on_crossed(&mut self, now: Time, began: Time) {
        self.span.quick += u32::from(now - began <= SLOW);
    }

    /// Whether the caller has just offered more than it is held to.
    pub fn has_surplus(&self, now: Time) -> bool {
        now < self.surplus_until
    }

    /// Whether its transfers are slow, but still end.
    pub fn creeps(&self, now: Time) -> bool {
        now < self.creeps_until
    }

    /// A transfer that was counted when it `began` has ended.
    pub fn end(&mut self, now: Time, began: Time, is_served: bool) {
        self.unfinished.remove(self.unfinished.partition_point(|&it| it < began));
        let taken = is_served.then(|| now - began);
        self.span.served += u32::from(taken.is_some());
        if let Some(taken) = taken.filter(|&taken| taken > SLOW) {
            (self.span.slow, self.span.taken) = (self.span.slow + 1, self.span.taken + taken);
            self.span.longest = self.span.longest.max(taken);
            self.creeps_until = now + CREEPS_FOR;
        }
    }

    fn adjust(&mut self, now: Time) {
        let span = core::mem::replace(&mut self.span, Span { began: now, ..Span::default() });
        let taken = span.taken.checked_div(span.slow).unwrap_or(SLOW);
        // A backlog that has stopped growing is still one.
        let stands = self.spans_behind >= SPANS_BEHIND && span.longest > SPAN;
        // A full line delays all that cross it, and a paused peer only its own.
        let are_slow = span.taken / (span.slow + span.quick).max(1) > SPAN / 2;
        let is_behind = (span.offered > span.served || stands) && are_slow;
        self.was_past_limit &= are_slow;
        self.spans_behind = if is_behind { self.spans_behind.saturating_add(1) } else { 0 };
        let moved = f64::from(span.slow) * SPAN.div_duration_f64(now - span.began);
        self.moved = (self.moved + moved) / 2.0;
        // The queues that others leave behind must not hold a caller whose own flood is over.
        let has_ebbed = 2 * span.offered < self.served;
        self.served = span.served.max(self.served * 3 / 4);
        // Time spent waiting for processors says nothing of the lines.
        let is_void = has_ebbed || 4 * span.on_busy_hosts > span.offered;
        // A span ends only with an offer, so whole spans with none, and no surplus, may have passed.
        if now - span.began >= 2 * SPAN || is_void {
            (self.size, self.spans_behind) = (None, 0);
        }
        self.spans_held = if self.size.is_some() { self.spans_held + 1 } else { 0 };
        if self.spans_held == SPANS_HELD {
            (self.size, self.spans_held, self.was_past_limit) = (None, 0, false);
        }
        self.size = self.size.filter(|_| span.has_surplus).map(|size| {
            // Its lines are not equally full, so the mean hides the queue of the slowest.
            let taken = taken.max(span.longest * 2 / 3);
            let fits = size * SPAN.div_duration_f64(taken).min(3.0);
            let fits = if taken < SPAN { fits } else { fits.min(moved) };
            ((size + fits) / 2.0).max(LEAST)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line moves 50 chunks a second for 30 s, and `offers` is asked each 20 ms with the step and
    /// the number unfinished. Gives the last step that had a surplus, and the longest time from 15 s on.
    fn run(offers: impl Fn(u64, usize) -> usize) -> (Option<u64>, Duration) {
        let (mut transfers, mut line) = (Transfers::default(), VecDeque::new());
        let (mut refused_at, mut longest) = (None, Duration::ZERO);
        for step in 0..1500 {
            let now = Time(step * 20_000_000);
            for _ in 0..offers(step, line.len()) {
                match transfers.begin(now, 128, false) {
                    true => line.push_back(now),
                    false => refused_at = Some(step),
                }
            }
            assert!(!line.is_empty() || step > 1000, "the line is idle at {step}");
            if let Some(began) = line.pop_front() {
                transfers.end(now, began, true);
                longest = longest.max((now - began) * (step >= 750).into());
            }
        }
        (refused_at, longest)
    }

    #[test]
    fn twice_what_a_line_carries_waits_a_second_and_refusals_end_with_it() {
        let (refused_at, longest) = run(|step, _| if step < 1000 { 2 } else { step as usize % 2 });
        assert!((Some(990)..Some(1050)).contains(&refused_at) && longest < SPAN * 3 / 2);
    }

    #[test]
    fn nothing_is_surplus_once_an_outages_backlog_has_gone() {
        let (mut transfers, at) = (Transfers::default(), |step: u64| Time(step * 10_000_000));
        let mut waiting = VecDeque::new();
        for step in 0..550 {
            waiting.extend(transfers.begin(at(step), 128, false).then_some(at(step)));
            if let Some(began) = waiting.pop_front_if(|_| step % 100 == 99) {
                transfers.end(at(step), began, true);
            }
        }
        assert!(!transfers.begin(at(550), 128, false));
        waiting.into_iter().for_each(|began| transfers.end(at(551), began, true));
        let mut later = transfers.clone();
        assert!((0..64).all(|_| transfers.begin(at(552), 128, false)));
        assert!((3000..3090).all(|step| later.begin(at(step), 128, false)));
    }

    /// One client keeps 64 chunks in flight, and repeats a refused one after 0.6 s. Another sends a burst.
    #[test]
    fn a_burst_does_not_get_a_caller_within_its_limit_refused_for_good() {
        let (mut transfers, mut line) = (Transfers::default(), VecDeque::new());
        let (mut due, mut refused_at) = (alloc::vec![0; 64], 0);
        for step in 0..3000 {
            let now = Time(step * 40_000_000);
            if (200..275).contains(&step) {
                transfers.on_past_limit(false);
                let begun = (0..2).filter(|_| transfers.begin(now, 128, false));
                line.extend(begun.map(|_| (now, None)));
            }
            for (worker, due) in due.iter_mut().enumerate().filter(|(_, due)| **due <= step) {
                *due = u64::MAX;
                match transfers.begin(now, 128, false) {
                    true => line.push_back((now, Some(worker))),
                    false => (*due, refused_at) = (step + 15, step),
                }
            }
            if let Some((began, worker)) = line.pop_front() {
                transfers.end(now, began, true);
                worker.into_iter().for_each(|worker| due[worker] = step);
            }
        }
        assert!((200..1100).contains(&refused_at), "still refused at step {refused_at}");
    }

    #[test]
    fn neither_a_burst_nor_a_caller_that_limits_itself_has_a_surplus() {
        assert_eq!(run(|step, _| if step == 0 { 1400 } else { step as usize % 2 }).0, None);
        assert_eq!(run(|_, unfinished| (128 - unfinished).min(2)).0, None);
        assert_eq!(run(|_, unfinished| 1000 - unfinished).0, None);
    }
}
