//! Linearizability of the `list` roles, by sorting.
//!
//! Every value is unique and every reply states the list's length, so the replies themselves fix
//! the only possible order: the append that made the length n, then the reads of n. A history is
//! linearizable exactly when they agree on the values, and that order keeps to real time.

use super::order::{Clocks, Step};
use super::{Excuse, Promise, Verdict, evidence::Case};
use crate::{End, Kind, Reply, Request, Value, role_id};
use selvedge_types::Generation;
use std::collections::{BTreeMap, btree_map::Entry};

/// One role's requests, in two orders that must each keep to real time.
struct Orders<'a> {
    role: u32,
    /// Ranked by twice the length seen, plus one for a read.
    by_length: Vec<Step<'a>>,
    by_generation: Vec<Step<'a>>,
}

struct Answered<'a> {
    client: usize,
    request: &'a Request,
    reply: &'a Reply,
}

pub(super) fn check(case: &Case<'_>, verdict: &mut Verdict) {
    let mut histories: BTreeMap<u32, Vec<Answered<'_>>> = BTreeMap::new();
    for record in &case.evidence.records {
        let client = record.client();
        for reply in &record.replies {
            let request = &record.requests[reply.request as usize];
            histories.entry(request.key).or_default().push(Answered { client, request, reply });
        }
    }

    let findings = &case.evidence.findings;
    let slots = case.evidence.placements.slot_count();
    for (role, cause) in findings.iter().flat_map(|findings| &findings.unread_lists) {
        let history = histories.get(role).into_iter().flatten();
        let acknowledged = history.filter(|op| op.request.kind == Kind::RoleWrite).count() as u64;
        verdict.acknowledged_lost += acknowledged;
        if case.is_beyond_promise(role_id(*role).slot(slots)) {
            verdict.lost_beyond_promise += acknowledged;
            verdict.excuse(Excuse::UnreadLists);
        } else {
            verdict
                .broke(Promise::Liveness, format_args!("could not read back list/{role}: {cause}"));
        }
    }

    let (mut clocks, mut orders) = (Clocks::new(case.evidence), Vec::new());
    for (role, values) in findings.iter().flat_map(|findings| &findings.lists) {
        let history = histories.remove(role).unwrap_or_default();
        orders.push(List { case, role: *role, verdict }.check(&clocks, history, Some(values)));
    }
    for (role, history) in histories {
        orders.push(List { case, role, verdict }.check(&clocks, history, None));
    }
    clocks.fit(orders.iter().flat_map(|orders| [&orders.by_length[..], &orders.by_generation]));
    for orders in &orders {
        List { case, role: orders.role, verdict }.check_real_time(&clocks, orders);
    }
}

struct List<'a, 'v> {
    case: &'a Case<'a>,
    role: u32,
    verdict: &'v mut Verdict,
}

impl<'a> List<'a, '_> {
    /// Checks what needs no clock.
    fn check(
        &mut self,
        clocks: &Clocks,
        mut history: Vec<Answered<'a>>,
        read_back: Option<&[Value]>,
    ) -> Orders<'a> {
        let values = self.agree(&history, read_back);
        // An append whose outcome was unknown has no end, and takes part if its value was ever seen.
        let appends = self.check_origins(&values).into_iter();
        let appends =
            appends.map(|(length, client, op)| clocks.step(u64::from(length) * 2, client, op));
        let reads = history.iter().filter(|op| op.request.kind == Kind::RoleRead);
        let reads =
            reads.map(|op| clocks.step(u64::from(op.reply.length) * 2 + 1, op.client, op.request));
        let mut by_length: Vec<_> = appends.chain(reads).collect();
        by_length.sort_by_key(|step| step.rank);

        history.sort_by_key(|op| (op.reply.generation, op.reply.length));
        self.check_generations(&history);
        let by_generation =
            history.iter().map(|op| clocks.step(op.reply.generation.0, op.client, op.request));
        Orders { role: self.role, by_length, by_generation: by_generation.collect() }
    }

    fn broke(&mut self, promise: Promise, detail: std::fmt::Arguments<'_>) {
        self.verdict.broke(promise, format_args!("list/{}: {detail}", self.role));
    }

    fn describe(&self, request: &Request) -> String {
        let (sent, ended) = (self.case.clock(request.sent()), self.case.clock(request.ended()));
        format!("the {} from {sent} to {ended}", request.kind.name())
    }

    /// The value at each index, on which every reply and the read-back must agree.
    fn agree(
        &mut self,
        history: &[Answered<'_>],
        read_back: Option<&[Value]>,
    ) -> BTreeMap<u32, Value> {
        let mut values: BTreeMap<_, _> =
            (0..).zip(read_back.unwrap_or(&[]).iter().copied()).collect();
        for Answered { request, reply, .. } in history {
            let Some(index) = reply.length.checked_sub(1) else { continue };
            let fault = match values.entry(index) {
                Entry::Occupied(known) if *known.get() == reply.last => continue,
                Entry::Occupied(_) => "holds another value",
                Entry::Vacant(_) if read_back.is_some() => "is past the end of the list read back",
                Entry::Vacant(unknown) => {
                    unknown.insert(reply.last);
                    continue;
                }
            };
            let is_lost = request.kind == Kind::RoleWrite && read_back.is_some();
            self.verdict.acknowledged_lost += u64::from(is_lost);
            let promise = if is_lost { Promise::Durability } else { Promise::Linearizability };
            let request = self.describe(request);
            self.broke(promise, format_args!("{request} was given index {index}, which {fault}"));
        }
        values
    }

    /// Each value must come from one append to this role that was not refused. Returns those
    /// appends, with the length that each made and its client.
    fn check_origins(&mut self, values: &BTreeMap<u32, Value>) -> Vec<(u32, usize, &'a Request)> {
        let mut indexes = BTreeMap::new();
        let mut appends = Vec::new();
        for (&index, &value) in values {
            // What earlier runs left on the same fabric comes before everything of this one.
            if value == Value::FOREIGN && appends.is_empty() {
                continue;
            }
            let (client, number) = value.origin();
            let record = self.case.records.get(&client);
            // Nothing is known of the appends of a client whose record was lost with its host.
            if record.is_none() && value != Value::FOREIGN && !indexes.contains_key(&value) {
                indexes.insert(value, index);
                continue;
            }
            let request = record.and_then(|record| record.requests.get(number));
            let request = request.filter(|op| op.kind == Kind::RoleWrite && op.key == self.role);
            let fault = match (request, indexes.insert(value, index)) {
                (None, _) => "a value that nobody appended to it".into(),
                (_, Some(first)) => format!("the same value as index {first}"),
                (Some(request), _) if request.end == End::Refused => {
                    format!("the value of {}, which was refused", self.describe(request))
                }
                (Some(request), _) => {
                    appends.push((index + 1, client, request));
                    continue;
                }
            };
            self.broke(Promise::Linearizability, format_args!("index {index} holds {fault}"));
        }
        appends
    }

    /// No request may end before one that saw less, or a lower generation, was sent.
    fn check_real_time(&mut self, clocks: &Clocks, orders: &Orders<'_>) {
        clocks.conflicts(&orders.by_length, |step, later, _| {
            let (first, second) = (self.describe(step.request), self.describe(later.request));
            let (length, shorter) = (step.rank / 2, later.rank / 2);
            let detail =
                format_args!("{first} saw length {length}, and then {second} saw {shorter}");
            self.broke(Promise::Linearizability, detail);
        });
        clocks.conflicts(&orders.by_generation, |step, later, _| {
            let (first, second) = (self.describe(step.request), self.describe(later.request));
            let (newer, older) = (Generation(step.rank), Generation(later.rank));
            let detail = format_args!(
                "generation {newer} answered {first}, and then {older} answered {second}"
            );
            self.broke(Promise::Fencing, detail);
        });
    }

    /// Generations must not fall along the list. `history` is sorted by generation, then length.
    fn check_generations(&mut self, history: &[Answered<'_>]) {
        let mut longest = 0;
        for generation in history.chunk_by(|a, b| a.reply.generation == b.reply.generation) {
            let newer = generation[0].reply.generation;
            let mut appends = generation.iter().filter(|op| op.request.kind == Kind::RoleWrite);
            if let Some(Answered { reply, .. }) = appends.find(|op| op.reply.length <= longest) {
                let index = reply.length - 1;
                let detail = format_args!(
                    "generation {newer} appended at index {index}, and a lower one saw {longest} values"
                );
                self.broke(Promise::Fencing, detail);
            }
            longest = longest.max(generation[generation.len() - 1].reply.length);
        }
    }
}
