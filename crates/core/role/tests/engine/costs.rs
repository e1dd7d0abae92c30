//! The engine's own work does not grow with all that a role or a turn has done before.

use crate::world::{World, id};
use selvedge_role::{Context, Error, Flow, Input, Map, Registry, Result, role, stored};
use selvedge_types::request::CallId;
use selvedge_types::{Bytes, Duration, Fence, Generation};

#[stored]
#[derive(Default)]
struct Heap;

const ITEMS: Map<u32, ()> = Map::new("i");

#[role(kind = "heap", crate = selvedge_role)]
impl Heap {
    pub fn fill(&mut self, cx: &mut Context, count: u32) {
        (0..count).for_each(|key| ITEMS.insert(cx, &key, &()));
    }

    /// Adds `more` entries, and then takes all off, from both ends.
    pub fn drain(&mut self, cx: &mut Context, more: u32) -> Result<u32> {
        (0..more).for_each(|key| ITEMS.insert(cx, &!key, &()));
        let mut count = 0;
        while let Some((key, ())) =
            if count % 2 == 0 { ITEMS.first(cx)? } else { ITEMS.last(cx)? }
        {
            count += u32::from(ITEMS.remove(cx, &key));
        }
        Ok(count)
    }

    async fn wait(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_secs(600)).await
    }

    fn page(&self) -> selvedge_role::Json {
        serde_json::value::to_raw_value(&"x".repeat(1_000_000)).unwrap()
    }

    /// Gives the count of pages after which it was told to stop.
    pub async fn browse(cx: Flow<'_, Self>) -> Result<Option<u32>> {
        for page in 0..70 {
            if let Err(Error::TooLarge(_)) = cx.call(Heap::at("source").page()).await {
                return cx.step_with("undo", page, |_, _, page| Ok(Some(page)));
            }
        }
        Ok(None)
    }

    pub async fn browse_at_once(cx: Flow<'_, Self>) -> Result {
        for page in Vec::from_iter((0..90).map(|_| cx.call(Heap::at("source").page()))) {
            page.await?;
        }
        Ok(())
    }
}

fn world() -> World {
    World::new(Registry::default().with_role::<Heap>())
}

/// For how long this thread has run. A wait for a processor would count against the longer work.
fn computed() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

/// `work` gives the time for a size. Quadratic work takes 64 times as long for each unit.
fn assert_linear(small: u32, work: impl Fn(u32) -> Duration) {
    let each = |size| (0..3).map(|_| work(size) / size).min().unwrap();
    let (few, many) = (each(small), each(64 * small));
    assert!(many < 16 * few, "each takes {few:?} among few, and {many:?} among many");
}

#[test]
fn popping_a_map_costs_the_same_however_much_the_turn_has_removed() {
    assert_linear(50, |count| {
        let mut world = world();
        world.call(Heap::at(0).fill(count)).unwrap();
        let began = computed();
        assert_eq!(world.call(Heap::at(0).drain(count)), Ok(2 * count));
        computed() - began
    });
}

#[test]
fn a_waiting_callers_question_costs_the_same_however_many_wait() {
    assert_linear(50, |callers| {
        let mut world = world();
        let mut all_send = |seq, method, args: &'static str| {
            let began = computed();
            for caller in 0..callers {
                let from = Fence { role: id(&format!("heap/{caller}")), generation: Generation(1) };
                let (call, args) = (CallId::Message { from, seq, backlog: 0 }, &Bytes::from(args));
                let turn = world.turn(&id("heap/hub"), Input::Call { id: &call, method, args });
                assert!(matches!(turn.reply, Some(Ok((_, Ok(_))))) && !turn.has_effects);
            }
            computed() - began
        };
        all_send(1, "?7:wait", "{}");
        all_send(2, "?0:", "[7]")
    });
}

#[test]
fn a_call_is_told_once_its_replay_has_much_to_read() {
    assert_eq!(world().call(Heap::at(0).browse()), Ok(Some(68)));
}

#[test]
fn so_is_one_that_has_begun_all_its_reads_together() {
    assert!(matches!(world().call(Heap::at(0).browse_at_once()), Err(Error::TooLarge(_))));
}
