//! A call that ends equals one run of its method. A replay that gives an operation another input parks.

use crate::shuffled::{HashMap, HashSet};
use crate::world::{World, id};
use futures_util::future::{Either, join_all, select};
use selvedge_role::{Call, Flow, Foreign, Registry, Result, role, stored};
use selvedge_types::request::CallId;
use selvedge_types::{Bytes, Duration, Hash, PinId, Rng};
use std::cell::{Cell, RefCell};
use std::rc::Rc;

const SECOND: Duration = Duration::from_secs(1);

thread_local!(static CLOCK: Cell<u64> = const { Cell::new(1) });

#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
struct Team {
    seats: HashSet<u8>,
    scores: HashMap<String, HashSet<u32>>,
}

fn team(size: u8) -> Foreign<Team> {
    let scores = (0..size).map(|it| (it.to_string(), (0..8).collect())).collect();
    Foreign(Team { seats: (0..size).collect(), scores })
}

fn without_repeats(seats: &[u8]) -> impl Iterator<Item = u8> {
    HashSet::from_iter(seats.iter().copied()).into_iter()
}

#[stored]
#[derive(Clone, Default)]
struct Note {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    time: Option<u64>,
}

type Tables = (HashSet<u64>, HashMap<u64, Vec<HashSet<u8>>>, Foreign<Team>);

#[stored]
#[derive(Default)]
struct Hall {
    seated: Vec<u8>,
}

#[role(kind = "hall", crate = selvedge_role)]
impl Hall {
    pub fn seated(&self) -> Vec<u8> {
        self.seated.clone()
    }

    fn seat(&mut self, seat: u8) -> u8 {
        self.seated.push(seat);
        seat
    }

    /// Gives the seats in the order in which this run took them.
    async fn seat_all(cx: Flow<'_, Self>, seats: Vec<u8>, way: u8) -> Result<Vec<u8>> {
        let call = |&seat| cx.call(Hall::at(0).seat(seat));
        if way == 0 {
            join_all(Vec::from_iter(seats.iter().map(call))).await;
            return Ok(seats);
        }
        for seat in &seats {
            match way {
                1 => call(seat).await?,
                _ => cx.step_with("seat", *seat, |me, _, seat| Ok(me.seat(seat)))?,
            };
            cx.sleep(SECOND).await?;
        }
        Ok(seats)
    }

    pub async fn seat_team(cx: Flow<'_, Self>, team: Foreign<Team>, way: u8) -> Result<Vec<u8>> {
        Hall::seat_all(cx, Vec::from_iter(team.0.seats), way).await
    }

    pub async fn seat_once(cx: Flow<'_, Self>, seats: Vec<u8>, way: u8) -> Result<Vec<u8>> {
        Hall::seat_all(cx, without_repeats(&seats).collect(), way).await
    }

    pub async fn use_clock(cx: Flow<'_, Self>, way: u8) -> Result<u64> {
        let time = CLOCK.get();
        let note = Note { time: (time > 1).then_some(time), ..Note::default() };
        let (hash, pin) = (Hash::of(&time.to_le_bytes()), PinId(time));
        match way {
            0 => drop(cx.step_with("note", time, |_, _, _| Ok(()))),
            1 => drop(cx.step_with("note", note, |_, _, _| Ok(()))),
            2 => drop(cx.call(Hall::at(1).seat(time as u8))),
            3 => drop(cx.call(Call::<()>::untyped("hall", 1, "seated", &note))),
            4 => drop(cx.outside::<u64>("log", &note)),
            5 => drop(cx.sleep(Duration::from_millis(time))),
            6 => drop(cx.timeout(Duration::from_secs(time), async { Ok(()) }).await),
            7 => drop(cx.put(time.to_string())),
            8 => drop(cx.put_pinned(pin, "bytes")),
            9 => drop(cx.get(hash)),
            10 => drop(cx.keep(PinId(1), hash)),
            11 => drop(cx.create_pin(&format!("pin-{time}"))),
            _ => drop(cx.drop_pin(pin)),
        }
        cx.sleep(SECOND).await.map(|()| time)
    }

    /// Two things have ended when it looks, and the clock says which wins.
    pub async fn choose(cx: Flow<'_, Self>) -> Result<u8> {
        let [one, two] = [1, 2].map(|seat| cx.call(Hall::at(1).seat(seat)));
        cx.sleep(Duration::from_millis(1)).await?;
        let both = if CLOCK.get() == 1 { select(one, two) } else { select(two, one) };
        let (Either::Left((seat, _)) | Either::Right((seat, _))) = both.await;
        cx.step_with("seat", seat.clone()?, |me, _, seat| Ok(me.seat(seat)))?;
        cx.sleep(SECOND).await.and(seat)
    }

    pub async fn doze(cx: Flow<'_, Self>) -> Result {
        let nap = Some(cx.sleep(5 * SECOND)).filter(|_| CLOCK.get() > 1);
        cx.sleep(SECOND).await?;
        join_all(nap).await;
        Ok(())
    }

    /// Its timeout's work ends after one second, and its alarm rings after two.
    pub async fn hurry(cx: Flow<'_, Self>) -> Result<bool> {
        cx.step_with("note", CLOCK.get(), |_, _, _| Ok(()))?;
        let is_in_time = cx.timeout(2 * SECOND, cx.sleep(SECOND)).await?.is_some();
        cx.sleep(SECOND).await.map(|()| is_in_time)
    }

    fn count(&mut self, tables: Tables) -> usize {
        tables.0.len()
    }

    pub async fn carry(cx: Flow<'_, Self>, tables: Tables) -> Result<usize> {
        let mut sum = 0;
        for _ in 0..3 {
            sum += cx.step_with("count", tables.clone(), |me, _, it| Ok(me.count(it)))?;
            sum += cx.call(Hall::at(1).count(tables.clone())).await?;
            cx.outside::<u64>("log", &tables).await?;
        }
        Ok(sum)
    }

    pub async fn weigh(cx: Flow<'_, Self>) -> Result<usize> {
        let (chunk, mut sum) = (Bytes::from(vec![7; 4 << 20]), 0);
        for _ in 0..100 {
            sum += cx.step_with("weigh", chunk.clone(), |_, _, chunk| Ok(chunk.len()))?;
        }
        cx.step_with("list", vec![Note::default(); 100_000], |_, _, _| Ok(()))?;
        cx.sleep(SECOND).await.map(|()| sum)
    }

    pub async fn leak(cx: Flow<'_, Self>) -> Result<u8> {
        let shared = Rc::new(RefCell::new(0));
        cx.step_with("leak", shared.clone(), |_, _, shared| Ok(shared.replace(1)))?;
        Ok(shared.take())
    }
}

fn world() -> World {
    World::new(Registry::default().with_role::<Hall>())
}

fn begin<T>(world: &mut World, call: Call<T>) -> CallId {
    let id = world.fresh_id();
    assert_eq!(world.send(&id, call), None);
    id
}

#[test]
fn a_call_that_goes_through_a_hash_table_ends_as_one_run_or_parks() {
    let (mut ended, mut parked) = (0, 0);
    for (seed, way, size) in (0..90).map(|it| (it, it as u8 % 3, 2 + it as u8 / 3 % 5)) {
        let hall = Hall::at(0);
        for call in [hall.seat_team(team(size), way), hall.seat_once((0..size).collect(), way)] {
            let mut world = world();
            world.rng = Rng::new(seed);
            let call = begin(&mut world, call);
            world.run(60_000);
            let seated = world.call(hall.seated()).unwrap();
            assert_eq!(without_repeats(&seated).count(), seated.len(), "a seat was taken twice");
            match world.result(&call) {
                Some(order) => {
                    assert_eq!(order, Ok(seated));
                    ended += 1;
                }
                None => {
                    assert!(world.warnings[0].contains(" with another "), "{:?}", world.warnings);
                    parked += 1;
                }
            }
        }
    }
    assert!(ended > 10 && parked > 10, "{ended} ended, and {parked} parked");
}

/// The call parks for `cause` while the clock shows another time, and ends once it shows the first.
fn parks_while_the_clock_differs<T>(call: Call<T>, cause: &str) -> Option<Result<T>>
where
    T: serde::de::DeserializeOwned,
{
    CLOCK.set(1);
    let mut world = world();
    let call = begin(&mut world, call);
    world.run(500);
    CLOCK.set(2);
    world.run(10_000);
    assert!(world.result::<T>(&call).is_none(), "{cause}: it has ended");
    assert!(world.warnings.iter().any(|it| it.contains(cause)), "{cause}: {:?}", world.warnings);
    CLOCK.set(1);
    world.run(20_000);
    world.result(&call)
}

#[test]
fn a_clock_in_the_input_of_any_operation_parks_the_call() {
    let causes = [
        "`step note` with another input",
        "`step note` with another `time` in its input",
        "`call hall/1 seat` with another `seat` in its input",
        "`call hall/1 seated` with another `time`",
        "`outside log` with another `time`",
        "`sleep` with another input",
        "`sleep` with another input",
        "`put` with another input",
        "`put` with another input",
        "`get` with another input",
        "`keep` with another input",
        "`create-pin` with another input",
        "`drop-pin` with another input",
    ];
    for (way, cause) in (0..).zip(causes) {
        assert_eq!(parks_while_the_clock_differs(Hall::at(0).use_clock(way), cause), Some(Ok(1)));
    }
}

#[test]
fn a_select_that_a_replay_decides_otherwise_parks_the_call() {
    assert_eq!(
        parks_while_the_clock_differs(Hall::at(0).choose(), "`step seat` with"),
        Some(Ok(1))
    );
}

#[test]
fn a_replay_that_waits_for_a_dropped_sleep_parks_the_call() {
    assert_eq!(parks_while_the_clock_differs(Hall::at(0).doze(), "dropped before"), Some(Ok(())));
}

#[test]
fn a_timeout_whose_alarm_rang_while_its_call_was_parked_holds_up_nothing() {
    assert_eq!(parks_while_the_clock_differs(Hall::at(0).hurry(), "`step note`"), Some(Ok(true)));
}

#[test]
fn a_hash_table_may_be_an_input() {
    let lists = (0..20).map(|it| (it, vec![(0..9).collect(), (1..9).collect()]));
    let mut world = world();
    let call = Hall::at(0).carry(((0..5000).collect(), lists.collect(), team(9)));
    assert_eq!(world.call(call), Ok(6 * 5000));
    assert_eq!(world.warnings, [""; 0]);
}

#[test]
fn a_large_input_takes_no_room_in_the_journal() {
    let mut world = world();
    let call = begin(&mut world, Hall::at(0).weigh());
    let state = &world.roles[&id("hall/0")].state;
    let bytes: usize = state.iter().map(|(key, value)| key.len() + value.len()).sum();
    assert!(bytes < 100 * 64, "{bytes}");
    world.run(1000);
    assert_eq!(world.result(&call), Some(Ok(400_usize << 20)));
}

#[test]
fn a_step_passes_nothing_out_through_its_input() {
    assert_eq!(world().call(Hall::at(0).leak()), Ok(0));
}

macro_rules! build {
    ($build:ident $($field:ident)?) => {
        mod $build {
            use super::*;

            #[stored]
            #[derive(Clone, Default)]
            pub struct Item {
                name: String,
                $(#[serde(default = "seven")] $field: u8, #[serde(default)] gift: Box<Note>,)?
            }

            $(fn seven() -> u8 { stringify!($field).len() as u8 })?

            #[stored]
            #[derive(Clone)]
            pub enum Basket {
                Full(Note, HashMap<u64, Vec<Option<Item>>>),
            }

            #[stored]
            #[derive(Default)]
            pub struct Till;

            #[role(kind = "till", crate = selvedge_role)]
            impl Till {
                fn ring(&mut self, _basket: Basket, $($field: Option<u8>)?) {
                    $(_ = $field;)?
                }

                pub async fn sell(cx: Flow<'_, Self>, count: u64) -> Result {
                    let read = cx.step("read", |_, _| Ok(Item::default()))?;
                    // Otherwise an old build could send nothing else. It still carries the fields.
                    selvedge_role::Stored::drop_rest(&mut read.clone());
                    let made = Item { name: CLOCK.get().to_string(), ..read.clone() };
                    let items = (0..count).map(|it| (it, vec![Some(made.clone()), Some(read.clone())]));
                    let basket = Basket::Full(Note::default(), items.collect());
                    for _ in 0..3 {
                        cx.step_with("sell", basket.clone(), |_, _, _| Ok(()))?;
                        cx.call(Till::at(1).ring(basket.clone(), $(Some(stringify!($field).len() as u8))?)).await?;
                        cx.outside::<u64>("log", &basket).await?;
                        cx.sleep(SECOND).await?;
                    }
                    Ok(())
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Till>()
            }
        }
    };
}

build!(old);
build!(new surplus);

#[test]
fn fields_that_only_one_build_has_park_no_call_either_way() {
    for (count, builds) in [1, 2000].into_iter().flat_map(|count| {
        [[old::registry, new::registry], [new::registry, old::registry]].map(|it| (count, it))
    }) {
        let mut world = World::new(builds[0]());
        let call = begin(&mut world, old::Till::at(0).sell(count));
        for build in builds.into_iter().cycle().take(4) {
            world.deploy(build());
            world.run(900);
        }
        assert_eq!((world.result(&call), &world.warnings[..]), (Some(Ok(())), &[][..]));
    }
}

#[test]
fn fields_that_both_builds_have_are_still_compared() {
    let mut world = World::new(old::registry());
    let call = begin(&mut world, old::Till::at(0).sell(3));
    CLOCK.set(2);
    world.deploy(new::registry());
    world.run(60_000);
    assert_eq!(world.result::<()>(&call), None);
    assert!(world.warnings[0].contains("`step sell` with another `name`"), "{:?}", world.warnings);
}
