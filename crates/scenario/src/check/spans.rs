//! Sets of moments.

use crate::faults::Conditions;
use crate::{Timeline, Topology};
use selvedge_types::Time;

/// Half-open intervals, in order, none touching the next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Spans(Vec<(Time, Time)>);

impl FromIterator<(Time, Time)> for Spans {
    fn from_iter<I: IntoIterator<Item = (Time, Time)>>(spans: I) -> Spans {
        let mut spans: Vec<_> = spans.into_iter().filter(|(from, to)| from < to).collect();
        spans.sort_unstable();
        spans.dedup_by(|next, last| {
            let touches = next.0 <= last.1;
            if touches {
                last.1 = last.1.max(next.1);
            }
            touches
        });
        Spans(spans)
    }
}

impl Spans {
    /// When each of the flags that `test` gives was set, as `timeline` played out.
    pub fn track(
        topology: &Topology,
        timeline: &Timeline,
        test: impl Fn(&Conditions) -> Vec<bool>,
    ) -> Vec<Spans> {
        let mut conditions = Conditions::new(topology);
        let mut tracks: Vec<Spans> = Vec::new();
        let mut note = |at: Time, flags: Vec<bool>| {
            tracks.resize(flags.len(), Spans::default());
            for (Spans(spans), flag) in tracks.iter_mut().zip(flags) {
                match spans.last_mut().filter(|(_, to)| *to == Time::NEVER) {
                    Some((_, to)) if !flag => *to = at,
                    None if flag => spans.push((at, Time::NEVER)),
                    _ => {}
                }
            }
        };
        note(Time(0), test(&conditions));
        for moment in timeline.chunk_by(|a, b| a.0 == b.0) {
            moment.iter().for_each(|(_, action)| conditions.apply(action));
            note(moment[0].0, test(&conditions));
        }
        tracks
    }

    pub fn iter(&self) -> impl Iterator<Item = (Time, Time)> + '_ {
        self.0.iter().copied()
    }

    /// The parts that lie from `from` up to `to`.
    pub fn within(&self, from: Time, to: Time) -> impl Iterator<Item = (Time, Time)> + '_ {
        let later = &self.0[self.0.partition_point(|span| span.1 <= from)..];
        let overlapping = later.iter().take_while(move |span| span.0 < to);
        overlapping.map(move |span| (span.0.max(from), span.1.min(to)))
    }

    pub fn contains(&self, at: Time) -> bool {
        self.touches(at, Time(at.0 + 1))
    }

    pub fn touches(&self, from: Time, to: Time) -> bool {
        self.within(from, to).next().is_some()
    }

    pub fn and<'a>(&'a self, other: &'a Spans) -> impl Iterator<Item = (Time, Time)> + 'a {
        self.iter().flat_map(|(from, to)| other.within(from, to))
    }

    pub fn not(&self) -> Spans {
        let starts = [Time(0)].into_iter().chain(self.iter().map(|span| span.1));
        starts.zip(self.iter().map(|span| span.0).chain([Time::NEVER])).collect()
    }
}
