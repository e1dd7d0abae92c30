//! A role for starts, repeating timers, limits and cycles. It reports to lists, so that the checker
//! can watch it without calling it.

use selvedge::{Context, Duration, Flow, Json, List, Map, Result, reject, role, stored};

/// Relays go round this many sentries.
const RING: u64 = 3;
const STORES: Map<u64, String> = Map::new("stores");

#[stored]
#[derive(Default)]
pub struct Sentry {
    ticks: u64,
    deeds: u64,
}

/// Appends a number to `list/WHAT-NAME`.
fn report(cx: &mut Context, what: &str, number: u64) -> Result {
    let value: Json = serde_json::value::to_raw_value(&number).map_err(reject)?;
    cx.send(List::at(format!("{what}-{}", cx.name())).append(value));
    Ok(())
}

#[role(kind = "sentry")]
impl Sentry {
    fn on_start(&mut self, cx: &mut Context) {
        report(cx, "starts", 0).expect("a number is JSON");
    }

    pub fn watch(&mut self, cx: &mut Context) {
        cx.every("tick", Duration::from_millis(200), Sentry::at(cx.name()).tick());
    }

    /// Cancels the timer, and says how often it has fired.
    pub fn rest(&mut self, cx: &mut Context) -> u64 {
        cx.cancel_timer("tick");
        self.ticks
    }

    fn tick(&mut self, cx: &mut Context) -> Result {
        self.ticks += 1;
        report(cx, "ticks", self.ticks)
    }

    /// One turn of whatever size the caller asks for.
    pub fn exert(&mut self, cx: &mut Context, messages: u64, values: u64, bytes: usize) -> Result {
        self.deeds += 1;
        (0..values).for_each(|key| STORES.insert(cx, &key, &"!".repeat(bytes)));
        (0..messages).try_for_each(|number| report(cx, "sent", number))
    }

    /// Gives the count of turns that `exert` and `relay` have committed, and of stored values.
    pub fn deeds(&self, cx: &Context) -> (u64, usize) {
        (self.deeds, STORES.iter(cx).count())
    }

    /// Calls the next sentry of the ring, which calls the next, and so on.
    pub async fn relay(cx: Flow<'_, Self>, hops: u64) -> Result<u64> {
        let place: u64 = cx.step("count", |me, cx| {
            me.deeds += 1;
            cx.name().parse().map_err(reject)
        })?;
        match hops {
            0 => Ok(0),
            _ => Ok(cx.call(Sentry::at((place + 1) % RING).relay(hops - 1)).await? + 1),
        }
    }
}
