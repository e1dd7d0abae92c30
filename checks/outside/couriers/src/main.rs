//! The stock program with more roles: a courier, whose every kind of effect the outside checker
//! can see, one whose methods run away, and those of the modules below.
//!
//! A courier answers as a `list` does. It also passes each value on in five ways: as a message, by
//! a timer, in a call, as a fenced chunk, and to an outside resource.

mod barn;
mod clerk;
mod releases;
mod sentry;
mod shelves;

use selvedge::{Context, Duration, Flow, Hash, Json, List, Map, OutsideEffect, Page, Program};
use selvedge::{Rest, Result, ensure, reject, role, stored};
use serde_json::json;
use std::{fs::File, hint::black_box, io::Write};

#[stored]
#[derive(Default)]
struct Courier {
    length: u64,
}

#[stored]
struct Receipt {
    index: u64,
    hash: String,
}

const VALUES: Map<u64, Json> = Map::new("values");
const PAGE_VALUES: usize = 1000;

#[role(kind = "courier")]
impl Courier {
    pub async fn append(cx: Flow<'_, Self>, value: String) -> Result<Receipt> {
        let json = serde_json::value::to_raw_value(&value).map_err(reject)?;
        let (index, name) =
            cx.step_with("take", (value.clone(), json.clone()), |me, cx, (value, json)| {
                VALUES.insert(cx, &me.length, &json);
                cx.send(List::at(format!("sent-{}", cx.name())).append(json.clone()));
                cx.send_outside("ledger", &value);
                let ring = Courier::at(cx.name()).ring(json.clone());
                cx.set_timer(&me.length.to_string(), Duration::from_millis(700), ring);
                me.length += 1;
                // These fail last, so that the turn has everything to undo.
                ensure!(!value.starts_with("reject-"), "it was asked to reject");
                assert!(!value.starts_with("panic-"), "it was asked to panic");
                Ok((me.length - 1, cx.name().to_owned()))
            })?;
        let call = cx.call(List::at(format!("called-{name}")).append(json));
        let hash: Hash = cx.put(value.into_bytes()).await?;
        call.await?;
        Ok(Receipt { index, hash: hash.to_string(), rest: Rest::NONE })
    }

    pub fn read(&self, cx: &Context, from: Option<u64>) -> Result<Page> {
        let entries = VALUES.range(cx, from.unwrap_or(self.length.saturating_sub(1))..);
        let values = entries.take(PAGE_VALUES).map(|entry| Ok(entry?.1)).collect::<Result<_>>()?;
        Ok(Page { length: self.length, values })
    }

    fn ring(&mut self, cx: &mut Context, value: Json) {
        cx.send(List::at(format!("rung-{}", cx.name())).append(value));
    }
}

/// Two methods that must be set aside, and one that must go on.
#[stored]
#[derive(Default)]
struct Runaway {
    count: u64,
}

#[role(kind = "runaway")]
impl Runaway {
    pub fn count(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn spin(&mut self) {
        loop {
            black_box(self.count);
        }
    }

    pub fn overflow(&mut self) -> u64 {
        descend(u64::MAX)
    }
}

fn descend(depth: u64) -> u64 {
    let frame = black_box([depth; 32]);
    if depth == 0 { 0 } else { black_box(descend(depth - 1)) ^ frame[1] }
}

/// Writes down every effect that arrives, stale or not. The checker applies the fence afterwards,
/// so a paused peer holds no lock. One appending write is atomic, and gives the order of arrival.
fn note(effect: &OutsideEffect) -> std::io::Result<()> {
    let path = std::env::var_os("COURIERS_LEDGER")
        .ok_or_else(|| std::io::Error::other("COURIERS_LEDGER is not set"))?;
    let (role, generation) = (effect.fence.role.as_str(), effect.fence.generation.0);
    let value: String = serde_json::from_slice(&effect.payload)?;
    let mut fields = vec![json!(role), json!(generation), json!(effect.seq), json!(value)];
    // A checker that restores no backup may judge by the numbers alone.
    fields.extend(std::env::var_os("COURIERS_ORIGINS").map(|_| json!(effect.origin)));
    let line = json!(fields).to_string() + "\n";
    File::options().append(true).create(true).open(path)?.write_all(line.as_bytes())
}

#[global_allocator]
static ALLOCATOR: selvedge::Allocator = selvedge::Allocator;

fn main() -> std::process::ExitCode {
    let ledger =
        |effect: &OutsideEffect| note(effect).map(|()| "null".into()).map_err(|e| e.to_string());
    let program = Program::new().role::<Courier>().role::<Runaway>().role::<clerk::Clerk>();
    let program = program.role::<sentry::Sentry>().role::<barn::Barn>();
    shelves::add_to(releases::add_to(program)).resource("ledger", ledger).main()
}
