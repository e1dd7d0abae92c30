//! An old build takes a turn once trials show which record is which, and common turns do show it.

use crate::shuffled::HashSet;
use crate::world::World;
use selvedge_role::{Call, Context, Map, Registry, Result, Value, ensure, reject, role};
use selvedge_types::Duration;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::cell::Cell;

thread_local! {
    /// How long slow methods have run.
    static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

macro_rules! build {
    ($module:ident $(, $paid:ident)?) => {
        #[allow(clippy::needless_update, clippy::unit_arg)]
        mod $module {
            use super::*;

            #[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Member {
                name: String,
                $($paid: u64,)?
            }

            #[derive(Clone, Copy, Default, Serialize, Deserialize)]
            enum State { #[default] Shut, Held(u8), Open }

            #[derive(Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Door {
                state: State,
                $($paid: u64,)?
            }

            #[derive(Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Cart {
                doors: Vec<Door>,
                $($paid: u64,)?
            }

            #[derive(Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Locker {
                number: u32,
                $($paid: u64,)?
            }

            #[derive(Default, Serialize, Deserialize)]
            pub struct Tally {
                games: u8,
            }

            const LOCKERS: Map<u8, Locker> = Map::new("lockers");

            #[derive(Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Club {
                visits: u64,
                members: Vec<Member>,
                guests: HashSet<Member>,
                pairs: Vec<(u8, Member)>,
                tally: Option<(Member, Tally)>,
                door: Door,
                doors: Vec<Door>,
                cart: Cart,
                line: Vec<Locker>,
                spare: Option<Locker>,
            }

            #[role(kind = "club", crate = selvedge_role)]
            impl Club {
                pub fn fill(&mut self, cx: &mut Context, club: Club) {
                    *self = club;
                    (0..3).zip(&self.line).for_each(|(key, it)| LOCKERS.insert(cx, &key, it));
                }

                pub fn visit(&mut self, name: String) -> Result {
                    ensure!(self.members.iter().any(|it| it.name == name), "no member");
                    Ok(self.visits += 1)
                }

                pub fn leave(&mut self, name: String) -> Result {
                    let place = self.members.iter().position(|it| it.name == name);
                    Ok(drop(self.members.remove(place.ok_or(reject("no member"))?)))
                }

                pub fn count(&mut self, what: String) {
                    self.visits += 1;
                    match &*what {
                        "expel" => self.members.retain(|it| it.name != "a"),
                        "rotate" => self.line.rotate_left(1),
                        "sort" => self.line.sort_by_key(|it| it.number),
                        "pop pair" => drop(self.pairs.remove(0)),
                        "play" => self.tally.iter_mut().filter(|it| it.0.name == "a").for_each(|it| it.1.games += 1),
                        "pop door" => drop(self.doors.pop()),
                        "invite" => _ = self.guests.insert(Member::default()),
                        "new pair" => self.pairs[0].1 = Member { name: "a".into(), ..Member::default() },
                        "new door" => self.door = Door::default(),
                        "new doors" => self.doors[0] = Door::default(),
                        "new cart" => self.cart = Cart::default(),
                        "move spare" => self.line.extend(self.spare.take().map(|it| Locker { number: it.number + 50, ..it })),
                        "drop spare" => self.line.extend(self.spare.take().map(|_| Locker { number: 50, ..Locker::default() })),
                        "trade and sort" => {
                            (self.line[0].number, self.line[1].number) = (self.line[1].number, self.line[0].number);
                            self.line.sort_by_key(|it| it.number);
                        }
                        "slow pop" => {
                            SPENT.set(SPENT.get() + Duration::from_millis(500));
                            self.line.remove(0);
                        }
                        _ => {}
                    }
                }

                pub fn reissue(&mut self, cx: &mut Context, key: u8, is_same: bool) -> Result {
                    let old = LOCKERS.get(cx, &0)?.ok_or(reject("no locker"))?;
                    LOCKERS.remove(cx, &0);
                    let new = match is_same {
                        true => Locker { number: old.number + 50, ..old },
                        false => Locker { number: 50, ..Locker::default() },
                    };
                    Ok(LOCKERS.insert(cx, &key, &new))
                }

                pub fn dump(&self, cx: &Context) -> Result<Value> {
                    let mut dump = json!([self, LOCKERS.iter(cx).collect::<Result<Vec<_>>>()?]);
                    dump[0]["guests"].as_array_mut().unwrap().sort_by_key(Value::to_string);
                    Ok(dump)
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Club>().with_stopwatch(|| SPENT.get())
            }
        }
    };
}

build!(old);
build!(new, paid);
use new::Club;

/// Every record of it has paid another sum. It has `size` guests, and as many lockers in line.
fn club(size: u32) -> Club {
    let many = |record: fn(u32) -> Value| (0..size).map(record).collect::<Vec<_>>();
    let club = json!({
        "members": [{ "name": "a", "paid": 1 }, { "name": "b", "paid": 2 }],
        "guests": many(|it| json!({ "name": format!("guest {it}."), "paid": 10_000 + it })),
        "pairs": [[1, { "name": "a", "paid": 3 }], [2, { "name": "b", "paid": 4 }]],
        "tally": [{ "name": "a", "paid": 11 }, { "games": 0 }],
        "door": { "paid": 5 },
        "doors": [{ "paid": 6 }, { "state": "Open", "paid": 7 }],
        "cart": { "paid": 8 },
        "line": many(|it| json!({ "number": 100 + 10 * it, "paid": 100 + it })),
        "spare": { "number": 9, "paid": 9 },
    });
    serde_json::from_value(club).unwrap()
}

/// Whether the old build takes `call`. If it does, it must do what the new one would.
fn is_taken(size: u32, call: Call<()>) -> bool {
    let [mut mixed, mut alone] = [old::registry(), new::registry()].map(|build| {
        let mut world = World::new(new::registry());
        world.call(Club::at(0).fill(club(size))).unwrap();
        world.deploy(build);
        world
    });
    let is_taken = mixed.call(call.clone()).is_ok();
    if is_taken {
        alone.call(call).unwrap();
    }
    mixed.deploy(new::registry());
    assert!(mixed.call(Club::at(0).dump()) == alone.call(Club::at(0).dump()), "a sum is another's");
    is_taken
}

fn count(what: &str) -> Call<()> {
    Club::at(0).count(what.into())
}

#[test]
fn what_the_second_release_took_is_taken() {
    for size in [3, 70, 600] {
        for what in
            ["", "expel", "rotate", "sort", "pop pair", "play", "pop door", "invite", "drop spare"]
        {
            assert!(is_taken(size, count(what)), "{what} of {size}");
        }
        assert!(is_taken(size, Club::at(0).visit("a".into())));
        assert!(is_taken(size, Club::at(0).leave("a".into())));
        assert!([0, 7].into_iter().all(|key| is_taken(size, Club::at(0).reissue(key, false))));
    }
}

#[test]
fn a_record_of_enums_alone_is_not_replaced_unseen() {
    assert!(!is_taken(3, count("new door")));
    assert!(!is_taken(3, count("new doors")));
}

#[test]
fn nor_is_one_in_a_list_of_pairs() {
    assert!(!is_taken(3, count("new pair")));
}

#[test]
fn a_record_that_leaves_a_field_or_its_key_is_followed_though_all_its_values_change() {
    assert!(!is_taken(3, count("move spare")));
    assert!([0, 7].into_iter().all(|key| !is_taken(3, Club::at(0).reissue(key, true))));
}

#[test]
fn a_slow_method_is_tried_for_two_seconds_and_then_waits() {
    assert!(!is_taken(70, count("slow pop")));
    // The turn, four trials, and the run that refuses it.
    assert_eq!(SPENT.get(), Duration::from_secs(3));
}

#[test]
#[should_panic(expected = "a sum is another's")]
fn known_issue_a_record_with_nothing_to_alter_is_replaced_unseen() {
    is_taken(3, count("new cart"));
}

#[test]
#[should_panic(expected = "a sum is another's")]
fn known_issue_records_that_trade_values_and_then_places_look_untouched() {
    is_taken(3, count("trade and sort"));
}
