//! What a role remembers of calls goes when it is old, and no clock or stamp changes an answer.

use crate::world::{World, id};
use selvedge_role::{
    Context, Control, Error, Input, Registry, Result, Tuning, is_idle, role, stored,
};
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::{Bytes, Duration};

const HOUR: u64 = 3_600_000;

#[stored]
#[derive(Default)]
struct Press {
    runs: u64,
}

#[role(kind = "press", crate = selvedge_role)]
impl Press {
    pub fn print(&mut self, bytes: usize) -> String {
        self.runs += 1;
        "x".repeat(bytes)
    }

    pub fn lend(&mut self, cx: &mut Context) {
        cx.set_timer("lease", Duration::from_secs(40), Press::at("a").print(0));
    }

    pub fn runs(&self) -> u64 {
        self.runs
    }
}

fn world(tuning: Tuning) -> World {
    World::new(Registry::default().with_role::<Press>().with_tuning(tuning))
}

fn print(world: &mut World, key: u32, bytes: usize) -> Result<Bytes> {
    let key = CallId::Key(key.to_string().into());
    world.send(&key, Press::at("a").print(bytes)).unwrap().unwrap().1
}

/// Gives the state's size, and has the role take it for its own.
fn weigh(world: &mut World) -> u64 {
    let owned = world.roles.get_mut(&id("press/a")).unwrap();
    owned.ballast = owned.state.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
    owned.ballast
}

#[test]
fn no_wrong_clock_expires_a_key() {
    let day = 25 * HOUR as i64;
    for (first, later) in [(-day, 0), (0, day)] {
        let mut world = world(Tuning { keys_kept: 3, ..Tuning::default() });
        (world.now, world.clock_error) = (1000 * HOUR, first);
        print(&mut world, 0, 1).unwrap();
        world.clock_error = later;
        (1..8).for_each(|key| drop(print(&mut world, key, 1)));
        world.fail_over(&id("press/a"));
        world.run(HOUR);
        print(&mut world, 0, 1).unwrap();
        assert_eq!(world.call(Press::at("a").runs()), Ok(8));
    }
}

#[test]
fn keys_expire_without_calls_through_failovers_and_a_clock_that_was_ahead() {
    let mut world = world(Tuning { keys_kept: 3, ..Tuning::default() });
    world.clock_error = 1000 * HOUR as i64;
    print(&mut world, 0, 1).unwrap();
    world.clock_error = 0;
    (1..300).for_each(|key| drop(print(&mut world, key, 1)));
    for hours in 1..=25 {
        world.run(HOUR);
        world.fail_over(&id("press/a"));
        assert!(hours > 23 || world.roles[&id("press/a")].state.len() > 600);
    }
    let state = &world.roles[&id("press/a")].state;
    assert_eq!((state.len(), is_idle(state)), (8, true), "a ledger, the value and three keys");
}

fn delete(world: &mut World) {
    let (call, method) = (world.fresh_id(), Control::Delete.method());
    world.turn(&id("press/a"), Input::Call { id: &call, method, args: &Bytes::new() });
}

#[test]
fn large_replies_go_only_once_memory_is_short_and_no_call_runs_again() {
    for (is_deleted, keys) in [(false, 300), (true, 300), (true, 10)] {
        let mut world = world(Tuning::default());
        for key in 0..keys {
            print(&mut world, key, 10_000).unwrap();
            weigh(&mut world);
        }
        if is_deleted {
            delete(&mut world);
        } else {
            world.has_memory = false;
            world.run(23 * HOUR);
            world.has_memory = true;
        }
        world.run(72 * HOUR);
        assert!((0..keys).all(|key| print(&mut world, key, 10_000).is_ok()));
        world.has_memory = false;
        world.run(HOUR);
        assert!(weigh(&mut world) < u64::from(keys) * 300);
        assert!(matches!(print(&mut world, keys - 1, 10_000), Err(Error::TooLarge(_))));
        assert_eq!(world.call(Press::at("a").runs()), Ok(if is_deleted { 0 } else { 300 }));
        world.run(HOUR);
        assert!(is_idle(&world.roles[&id("press/a")].state));
    }
}

#[test]
fn no_retry_runs_again_across_a_deletion_however_short_memory_is() {
    let (mut world, keys) = (world(Tuning::default()), 0..8000);
    keys.clone().for_each(|key| drop(print(&mut world, key, 200)));
    let full = weigh(&mut world);
    delete(&mut world);
    world.run(48 * HOUR);
    assert!(keys.clone().all(|key| print(&mut world, key, 200).is_ok()));
    world.has_memory = false;
    world.run(HOUR);
    assert!(weigh(&mut world) < full / 10 && is_idle(&world.roles[&id("press/a")].state));
    assert!(keys.clone().all(|key| matches!(print(&mut world, key, 200), Err(Error::TooLarge(_)))));
    print(&mut world, keys.end, 200).unwrap();
    assert_eq!(world.call(Press::at("a").runs()), Ok(1));
    let read = world.send(&CallId::Key("0".into()), Press::at("a").runs());
    assert_eq!(read.unwrap().unwrap().1, Ok("1".into()));
}

#[test]
fn the_last_calls_of_a_role_are_forgotten_too() {
    let mut world = world(Tuning::default());
    (0..300).for_each(|_| drop(world.call(Press::at("a").print(10_000))));
    world.run(180_000);
    assert!(weigh(&mut world) < 1000 && is_idle(&world.roles[&id("press/a")].state));
}

#[test]
fn calls_age_by_the_steady_clock_whatever_a_wall_clock_shows_or_has_shown() {
    // The owner's clock was fast for 40 s, or is slow, or only the callers' is wrong.
    for (first, later, lead) in [(8, 0, 8), (-8, -8, 0), (0, 0, 8)] {
        let mut world = world(Tuning::default());
        world.now = 1000 * HOUR;
        let mut sent = Vec::new();
        for second in 0..300 {
            world.clock_error = HOUR as i64 * if second < 40 { first } else { later };
            sent.push(CallId::Session { stamp: world.now + lead * HOUR, session: 0, seq: 0 });
            // A retry after 10 s still gets its answer.
            for call in sent.iter().rev().step_by(10).take(2) {
                world.send(call, Press::at("a").print(10_000)).unwrap().unwrap().1.unwrap();
            }
            world.run(1000);
            assert!(weigh(&mut world) < 800_000, "{first}, {later}: it has grown for {second} s");
        }
        assert_eq!(world.call(Press::at("a").runs()), Ok(300));
    }
}

#[test]
fn an_idle_role_forgets_the_calls_that_it_took_under_a_fast_clock() {
    let mut world = world(Tuning::default());
    world.clock_error = 8 * HOUR as i64;
    for seq in 0..100 {
        let call = CallId::Session { stamp: world.now + 8 * HOUR, session: 0, seq };
        world.send(&call, Press::at("a").print(10_000));
    }
    world.clock_error = 0;
    // An owner looks at its timers every few seconds.
    world.turn(&id("press/a"), Input::Timer);
    world.run(180_000);
    assert!(weigh(&mut world) < 1000);
}

#[test]
fn a_lease_that_a_fast_clock_has_set_ends_in_time() {
    let mut world = world(Tuning::default());
    world.clock_error = 8 * HOUR as i64;
    world.call(Press::at("a").lend()).unwrap();
    world.clock_error = 0;
    for (wait, runs) in [(0, 0), (39_000, 0), (3000, 1)] {
        world.run(wait);
        assert_eq!(world.call(Press::at("a").runs()), Ok(runs));
    }
}

/// Sends a call as a router does, with a later stamp if the role asks for one.
fn is_taken(world: &mut World, method: &str) -> bool {
    let mut stamp = world.now;
    (0..2).any(|_| {
        let call = CallId::Session { stamp, session: world.rng.u64(), seq: 0 };
        let input = Input::Call { id: &call, method, args: &r#"{"bytes":1}"#.into() };
        let reply = world.turn(&id("press/a"), input).reply.unwrap();
        if let Err(Refusal::TooOld { forgotten, .. }) = reply {
            stamp = forgotten.saturating_add(5000);
        }
        reply.is_ok()
    })
}

#[test]
fn no_stamp_locks_others_out() {
    for stamp in (30..64).map(|bit| u64::MAX >> (63 - bit)) {
        let mut world = world(Tuning { session_bytes: 64 << 10, ..Tuning::default() });
        for seq in 0..20 {
            world.send(&CallId::Session { stamp, session: 0, seq }, Press::at("a").print(20_000));
        }
        assert!(is_taken(&mut world, "print") && is_taken(&mut world, "$suspend"), "{stamp}");
    }
}

#[test]
fn a_role_that_has_forgotten_up_to_the_last_stamp_takes_calls_again() {
    let mut world = world(Tuning::default());
    let early = world.fresh_id();
    world.fail_over(&id("press/a"));
    let ledger = postcard::to_allocvec(&(1u8, 1u32, Some(u64::MAX), [0u64; 6])).unwrap();
    let state = &mut world.roles.get_mut(&id("press/a")).unwrap().state;
    state.insert(b"z"[..].into(), ledger.into());
    state.insert([&b"a"[..], &[u8::MAX; 24]].concat().into(), Bytes::from(vec![0; 100_000]));
    assert!(is_taken(&mut world, "print"));
    assert!(matches!(world.send(&early, Press::at("a").print(1)), Some(Err(_))));
    world.run(180_000);
    assert!(weigh(&mut world) < 1000 && is_taken(&mut world, "$suspend"));
}

#[test]
fn so_does_one_that_has_forgotten_up_to_just_below_the_stamps_that_are_refused() {
    let mut world = world(Tuning::default());
    world.fail_over(&id("press/a"));
    let ledger = postcard::to_allocvec(&(1u8, 1u32, Some((1u64 << 62) - 1), [0u64; 6])).unwrap();
    world.roles.get_mut(&id("press/a")).unwrap().state.insert(b"z"[..].into(), ledger.into());
    assert!(is_taken(&mut world, "print") && is_taken(&mut world, "$suspend"));
}
