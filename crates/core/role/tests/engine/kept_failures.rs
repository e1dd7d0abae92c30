//! Failures that a released build has kept are listed, and run again as they did.

use crate::{released::load, world::id};
use selvedge_role::incident::{self, Incident};
use selvedge_role::{Context, Flow, Map, Registry, Result, ensure, role, stored};
use selvedge_types::Duration;

/// As `states` beside it. A call, a message, a timer and an origin's answer have each failed.
const FORMAT_1: &[u8] = include_bytes!("../fixtures/format-1/failures");

#[stored]
#[derive(Default)]
struct Scale;

const LIMITS: Map<String, u64> = Map::new("limits");

fn weigh(cx: &Context, what: &str, grams: u64) -> Result {
    let limit = LIMITS.get(cx, &"tray".into())?.unwrap_or(u64::MAX);
    ensure!(grams <= limit, "{what} of {grams} g is over {limit}");
    Ok(())
}

#[role(kind = "scale", crate = selvedge_role)]
impl Scale {
    pub fn limit(&mut self, cx: &mut Context, grams: u64) {
        LIMITS.insert(cx, &"tray".into(), &grams);
        cx.set_timer(
            "later",
            Duration::from_secs(5),
            Scale::at("a").put("a timer".into(), grams + 1),
        );
    }

    pub fn put(&mut self, cx: &mut Context, what: String, grams: u64) -> Result {
        weigh(cx, &what, grams)
    }

    pub async fn fetch(cx: Flow<'_, Self>) -> Result {
        let grams: u64 = cx.outside("origin", &1).await?;
        cx.step_with("weigh", grams, |_, cx, grams| weigh(cx, "an answer", grams))
    }
}

#[test]
fn format_1_is_replayed() {
    let (role, registry) = (id("scale/a"), Registry::default().with_role::<Scale>());
    let mut world = load(FORMAT_1, registry.clone(), 1_010_000);
    world.call(Scale::at("a").limit(99)).unwrap();
    let (state, chunks) = (&world.roles[&role].state, Default::default());
    let errors = Vec::from_iter(incident::list(state).iter().map(|it| it.error));
    let whats = ["a call of 11", "a message of 12", "an answer of 13", "a timer of 11"];
    assert_eq!(errors, whats.map(|it| format!("{it} g is over 10")));
    let kept = state.iter().filter(|it| incident::is_of_an_incident(it.0)).skip(1);
    let is_same = kept.map(|(_, stored)| {
        let it = Incident::decode(stored).unwrap();
        let rerun = it.rerun(&registry, &role, &it.state(state, &chunks), &chunks).unwrap();
        rerun.is_same && rerun.is_exact
    });
    assert_eq!(Vec::from_iter(is_same), [true; 4]);
}
