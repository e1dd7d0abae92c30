//! What an async call's replays go through has a limit, and only that counts.

use crate::world::World;
use selvedge_role::{Error, Flow, Registry, Result, Value, limits, role, stored};
use selvedge_types::{Duration, Hash};
use std::{cell::Cell, sync::Arc};

#[stored]
#[derive(Default)]
struct Feed {
    taken: u64,
}

#[role(kind = "feed", crate = selvedge_role)]
impl Feed {
    /// Gives how many readers it has reached, and the error that stopped it.
    pub async fn publish(
        cx: Flow<'_, Self>,
        way: u8,
        readers: u64,
    ) -> Result<(u64, Option<Error>)> {
        // The quotes must not be taken for the text's end, nor the short texts for one long one.
        let document = Arc::new(match way {
            0 | 1 => Value::from(vec!["x".repeat(97); 10_000]),
            _ => Value::from(format!("{}\"\\", "x".repeat(97)).repeat(9_901)),
        });
        let numbers = Arc::new(vec![0u8; 500_000]);
        for reader in 0..readers {
            let taken = match way {
                0 | 3 => cx.call(Feed::at("reader").take(document.clone())).await,
                1 | 4 => cx.outside::<Value>("printer", &document).await.map(drop),
                _ => cx.step_with("look", numbers.clone(), |_, _, _| Ok(())),
            };
            if let Err(error) = taken {
                cx.step("undo", |_, _| Ok(()))?;
                return Ok((reader, Some(error)));
            }
        }
        Ok((readers, None))
    }

    fn take(&mut self, _document: Arc<Value>) {
        self.taken += 1;
    }

    pub async fn measure(cx: Flow<'_, Self>, chunks: u8) -> Result<usize> {
        let hash: Hash = cx.put(vec![7; 4 << 20]).await?;
        let mut bytes = 0;
        for _ in 0..chunks {
            bytes += cx.get(hash).await?.map_or(0, |it| it.len());
        }
        cx.step_with("store", bytes, |_, _, bytes| Ok(bytes))
    }

    pub async fn copy(cx: Flow<'_, Self>, times: u8) -> Result {
        for _ in 0..times {
            cx.step("copy", |_, _| Ok("x".repeat(1_000_000)))?;
            cx.sleep(Duration::from_secs(1)).await?;
            COPIES.set(COPIES.get() + 1);
            MOST_COPIES.set(MOST_COPIES.get().max(COPIES.get()));
        }
        Ok(())
    }

    pub async fn repeat(cx: Flow<'_, Self>, times: u8) -> Result {
        let document = Arc::new(Value::from("x".repeat(1_000_000)));
        for _ in 0..times {
            cx.call(Feed::at("reader").take(document.clone())).await?;
            COPIES.set(COPIES.get() + 1);
            MOST_COPIES.set(MOST_COPIES.get().max(COPIES.get()));
        }
        Ok(())
    }

    pub fn forbid(&self) -> Result {
        Err(Error::Forbidden("x".repeat(1 << 20)))
    }
}

thread_local! {
    /// In the present stretch that a guard would time, and in the longest.
    static COPIES: Cell<u8> = const { Cell::new(0) };
    static MOST_COPIES: Cell<u8> = const { Cell::new(0) };
}

fn world() -> World {
    World::new(Registry::default().with_role::<Feed>())
}

#[test]
fn a_fan_out_ends_or_is_told_of_its_limit() {
    for way in 0..3 {
        let (reached, error) = world().call(Feed::at("a").publish(way, 250)).unwrap();
        assert_eq!(reached, (limits::FLOW_BYTES / 1_000_000 + 1) as u64, "way {way}");
        assert!(matches!(error, Some(Error::TooLarge(why)) if why.contains("inputs")), "way {way}");
    }
}

#[test]
fn one_long_text_reaches_many_roles_or_resources() {
    for way in [3, 4] {
        assert_eq!(world().call(Feed::at("a").publish(way, 72)), Ok((72, None)), "way {way}");
    }
}

#[test]
fn a_long_replay_is_timed_in_laps() {
    let mut world = world();
    world.registry = world.registry.with_guard(|_, _, code| {
        COPIES.set(0);
        code();
        Ok(())
    });
    world.call(Feed::at("a").copy(40)).unwrap();
    world.call(Feed::at("a").repeat(40)).unwrap();
    assert!(MOST_COPIES.get() <= 17, "{}", MOST_COPIES.get());
}

#[test]
fn chunks_are_no_json_results() {
    assert_eq!(world().call(Feed::at("a").measure(22)), Ok(22 << 22));
}

#[test]
fn every_error_is_cut() {
    let error = world().call(Feed::at("a").forbid()).unwrap_err();
    assert_eq!(error.to_string().len(), limits::ERROR_BYTES);
}
