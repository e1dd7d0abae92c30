//! Sound async methods that race calls against timeouts park nowhere, whatever fails over.

use crate::world::{World, id};
use futures_util::future::{FutureExt, join_all, select_all};
use futures_util::stream::{self, StreamExt};
use futures_util::{pin_mut, select_biased};
use selvedge_role::{Flow, Registry, Result, Value, parked_calls, role, stored};
use selvedge_types::{Duration, Rng};
use std::cell::Cell;

thread_local!(static IS_LATER: Cell<bool> = const { Cell::new(false) });

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[stored]
#[derive(Default)]
struct Track {
    noted: Vec<u64>,
}

fn note(cx: Flow<'_, Track>, it: u64) -> Result<u64> {
    cx.step_with("note", (it, it as f32 / 3.0, -0.0_f64), |me, _, (it, ..)| {
        me.noted.push(it);
        Ok(it)
    })
}

#[role(kind = "track", crate = selvedge_role)]
impl Track {
    pub fn noted(&self) -> Vec<u64> {
        self.noted.clone()
    }

    async fn lap(cx: Flow<'_, Self>, takes: u64) -> Result<u64> {
        cx.sleep(ms(takes)).await.map(|()| takes)
    }

    /// Gives all that it has noted, in order.
    pub async fn race(cx: Flow<'_, Self>, laps: Vec<u64>, way: u8) -> Result<Vec<u64>> {
        let lap = |takes: u64| cx.call(Track::at(1 + takes % 3).lap(takes));
        let timed = |takes| async move {
            let inner = cx.timeout(ms(5), async { lap(takes).await });
            note(cx, cx.timeout(ms(takes % 9), inner).await?.flatten().unwrap_or(99))
        };
        let mut all = Vec::new();
        match way {
            0 => {
                let mut ended = stream::iter(laps).map(timed).buffer_unordered(4);
                while let Some(it) = ended.next().await {
                    all.push(it?);
                }
            }
            1 => {
                let mut running = Vec::from_iter(laps.into_iter().map(lap));
                while !running.is_empty() {
                    let (first, _, others) = select_all(running).await;
                    all.push(note(cx, first?)?);
                    cx.sleep(ms(2)).await?;
                    running = others;
                }
            }
            2 => {
                for takes in laps {
                    let (work, patience) = (lap(takes).fuse(), cx.sleep(ms(6)).fuse());
                    pin_mut!(work, patience);
                    loop {
                        select_biased! {
                            it = work => break all.push(note(cx, it?)?),
                            _ = patience => break all.push(note(cx, 99)?),
                            _ = cx.sleep(ms(2)).fuse() => all.push(note(cx, 98)?),
                        }
                    }
                }
            }
            _ => {
                let quiet = laps.into_iter().map(|it| cx.timeout(ms(5), lap(it)));
                for it in join_all(quiet).await {
                    all.push(note(cx, it?.unwrap_or(99))?);
                }
            }
        }
        Ok(all)
    }

    /// The same, unless the world has changed since it began.
    pub async fn race_fickly(cx: Flow<'_, Self>, laps: Vec<u64>, way: u8) -> Result<Vec<u64>> {
        cx.step_with("look", IS_LATER.get(), |_, _, _| Ok(()))?;
        Track::race(cx, laps, way).await
    }

    pub async fn flag(cx: Flow<'_, Self>) -> Result<Value> {
        let flag = if IS_LATER.get() { Value::from(1) } else { Value::from(true) };
        cx.step_with("flag", flag.clone(), |_, _, _| Ok(()))?;
        cx.sleep(ms(1)).await.map(|()| flag)
    }
}

fn world() -> World {
    World::new(Registry::default().with_role::<Track>())
}

#[test]
fn each_ends_as_one_run_even_if_it_was_parked_for_a_while() {
    for (seed, way, parks) in (0..160).map(|it| (it, it as u8 % 4, it / 4 % 2 == 1)) {
        let mut world = world();
        world.rng = Rng::new(seed);
        let laps = (0..1 + world.rng.below(40)).map(|_| world.rng.below(12)).collect();
        let call = world.fresh_id();
        IS_LATER.set(false);
        assert_eq!(world.send(&call, Track::at(0).race_fickly(laps, way)), None);
        world.run(seed % 7);
        IS_LATER.set(parks);
        world.run(20);
        IS_LATER.set(false);
        world.run(600_000);
        let noted = world.call(Track::at(0).noted());
        assert_eq!(world.result(&call), Some(noted), "seed {seed}: {:?}", world.warnings);
        let is_meant = |it: &String| parks && it.contains("`step look`");
        assert!(world.warnings.iter().all(is_meant), "seed {seed}: {:?}", world.warnings);
        let track = &world.roles[&id("track/0")];
        assert_eq!((parked_calls(&track.state), track.next_timer), (0, None), "seed {seed}");
    }
}

#[test]
fn true_and_one_are_different_inputs() {
    let mut world = world();
    let call = world.fresh_id();
    assert_eq!(world.send(&call, Track::at(0).flag()), None);
    IS_LATER.set(true);
    world.run(10);
    assert_eq!(world.result::<Value>(&call), None);
}
