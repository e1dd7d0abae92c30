//! What a role has at this moment. The work and the answer are bounded, however large it is.

use super::{json, keys, records};
use crate::api::flow::Waiter;
use crate::api::json::{Party, decode_arguments};
use crate::engine::flows::Header;
use crate::engine::layout::{self, Ledger, Space};
use crate::engine::overlay::Span;
use crate::engine::timers::Timer;
use crate::{Json, Lifecycle, Result, State, reject, stamped};
use alloc::{collections::BTreeMap, string::String, vec::Vec};
use core::ops::Bound::{Excluded, Included};
use selvedge_types::{Bytes, RoleId};

/// What the lists may take together. The role's own value comes on top.
const LISTED_BYTES: usize = 512 << 10;
/// A larger value in a list is given by its size.
const VALUE_BYTES: usize = 4 << 10;

/// A role's value, and the first of its timers, calls under way, effects and maps' entries, as
/// JSON. `errors` has the last error of each effect that has failed, by its number.
pub fn show(
    role: &RoleId,
    state: &State,
    args: &[u8],
    errors: &BTreeMap<u64, String>,
) -> Result<Bytes> {
    #[crate::stored(crate = crate)]
    struct Arguments {
        limit: Option<u32>,
        stamp: Option<u32>,
    }
    let Arguments { limit, stamp, .. } = decode_arguments(args, Party::Outsider)?;
    if state.is_empty() {
        return Err(reject(format_args!("{role} has no state, since no call has created it")));
    }
    if let Some(tie) = stamp.map(stamped::tie_of)
        && firsts(state, Space::Flows, |_| Some(9))
            .filter_map(|(_, header)| layout::unpack::<Header>(header)?.1.ok())
            .any(|args| args.ends_with(&tie))
    {
        return Err(reject(stamped::IS_RUNNING));
    }
    let (ledger, lifecycle) = (Ledger::of(state), Lifecycle::of(state));
    let mut page = Page { state, limit: limit.unwrap_or(20) as usize, room: LISTED_BYTES };
    let (calls, outbox, timers) = (page.calls(), page.outbox(errors), page.timers());
    let shown = object! {
        "role": role,
        "version": ledger.version,
        "suspended": lifecycle.is_suspended(),
        "deleted": lifecycle.is_deleted(),
        "set_aside": BTreeMap::from_iter(lifecycle.set_aside().iter().cloned()),
        "waiting_messages": crate::waiting_messages(state),
        "failures": crate::incident::list(state),
        "value": state.get(Space::Value.prefix()).map(|it| records::value(it)),
        "maps": page.maps(),
        "timers": timers,
        "calls": calls,
        "outbox": outbox,
    };
    Ok(Bytes::copy_from_slice(shown.get().as_bytes()))
}

struct Page<'a> {
    state: &'a State,
    limit: usize,
    room: usize,
}

fn within(state: &State, span: Span) -> impl Iterator<Item = (&[u8], &Bytes)> {
    let range = (Included(&span.start[..]), Excluded(&span.end[..]));
    state.range::<[u8], _>(range).map(|(key, value)| (&key[..], value))
}

/// The first entry of each group in `space`. A group's keys share a prefix, whose `length` is given.
fn firsts(
    state: &State,
    space: Space,
    length: fn(&[u8]) -> Option<usize>,
) -> impl Iterator<Item = (&[u8], &Bytes)> {
    core::iter::successors(within(state, space.span()).next(), move |(key, _)| {
        let start = Span::of_prefix(key.get(..length(key)?)?.into()).end;
        within(state, Span { start, ..space.span() }).next()
    })
}

fn brief(value: &[u8]) -> Json {
    match value.len() {
        ..=VALUE_BYTES => records::value(value),
        size => object! { "omitted_bytes": size },
    }
}

impl Page<'_> {
    fn list(&mut self, mut items: impl Iterator<Item = Json>) -> Json {
        let mut first = Vec::new();
        while first.len() < self.limit
            && self.room > 0
            && let Some(item) = items.next()
        {
            self.room = self.room.saturating_sub(item.get().len());
            first.push(item);
        }
        object! { "first": first, "more": items.next().is_some() }
    }

    fn maps(&mut self) -> BTreeMap<String, Json> {
        let prefix = |key: &[u8]| Some(key.len() - records::map_key(key)?.1.len());
        let state = self.state;
        let map = |(key, _): (&[u8], _)| {
            let (name, prefix) = (records::map_key(key)?.0, prefix(key)?);
            let entries =
                within(state, Span::of_prefix(key[..prefix].into())).map(|(key, value)| {
                    object! { "key": keys::describe(&key[prefix..]), "value": brief(value) }
                });
            Some((name, self.list(entries)))
        };
        firsts(state, Space::Maps, prefix).filter_map(map).collect()
    }

    fn timers(&mut self) -> Json {
        let timers = within(self.state, Space::Timers.span());
        self.list(timers.filter_map(|(key, timer)| records::timer(key, timer, &mut brief)))
    }

    fn outbox(&mut self, errors: &BTreeMap<u64, String>) -> Json {
        let state = self.state;
        self.list(crate::outbox(state, 0).map(|(number, effect)| {
            let waiter = state.get(&Space::Waiters.key(&[number], &[])[..]);
            let call = waiter.and_then(|it| layout::decode::<Waiter>(it)).map(|it| it.flow);
            object! {
                "effect": number,
                "call": call.filter(|it| state.contains_key(&Space::Flows.key(&[*it], &[])[..])),
                "does": records::effect(&effect, &mut brief),
                "last_error": errors.get(&number),
            }
        }))
    }

    fn calls(&mut self) -> Json {
        let state = self.state;
        let mut awaited = BTreeMap::<u64, Vec<_>>::new();
        for (key, record) in within(state, Space::Waiters.span()) {
            if let Some(Waiter { flow, .. }) = layout::decode(record) {
                awaited.entry(flow).or_default().push((key, record));
            }
        }
        self.list(firsts(state, Space::Flows, |_| Some(9)).filter_map(|(key, header)| {
            let (call, _) = Space::Flows.split(key)?;
            let (header, args) = layout::unpack::<Header>(header)?;
            let effects =
                awaited.get(&call).into_iter().flatten().map(
                    |(key, record)| match layout::decode::<(Waiter, RoleId)>(record) {
                        Some((_, callee)) => object! { "reply_from": callee },
                        None => object! { "effect": Space::Waiters.split(key).map(|it| it.0) },
                    },
                );
            Some(object! {
                "call": call,
                "method": header.method,
                "argument": brief(&args.ok()?),
                "from": header.caller,
                "awaits": json(&Vec::from_iter(effects.chain(timers_of(state, call)))),
            })
        }))
    }
}

/// A call's sleeps, and the results that it could not take.
fn timers_of(state: &State, flow: u64) -> impl Iterator<Item = Json> {
    let name = |operation| Space::TimerNames.key(&[], &Waiter { flow, operation }.timer_name());
    let names = Span { start: name(0).into(), end: name(u32::MAX).into() };
    within(state, names).filter_map(|(key, due)| {
        let due: u64 = layout::decode(due)?;
        let timer: Timer = layout::decode(state.get(&Space::Timers.key(&[due], &key[1..])[..])?)?;
        Some(match timer.failures {
            0 => object! { "sleep_until_ms": due },
            failures => object! { "parked_until_ms": due, "failures": failures },
        })
    })
}
