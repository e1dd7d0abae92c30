//! An old build takes common turns on records with newer fields, and does what the new one would.
//! One that could put a record's values elsewhere waits.

use crate::world::World;
use selvedge_role::{Call, Context, Map, Registry, Result, Value, ensure, reject, role, stored};
use serde_json::json;

macro_rules! build {
    ($module:ident $(, $paid:ident)?) => {
        #[allow(clippy::needless_update, clippy::unit_arg)]
        mod $module {
            use super::*;

            #[stored]
            #[derive(Clone, Default)]
            #[serde(default)]
            pub struct Member {
                name: String,
                $($paid: u64,)?
            }

            #[stored]
            #[derive(Clone, Copy, Default)]
            enum State { #[default] Shut, Held(u8), Open }

            #[stored]
            #[derive(Default)]
            #[serde(default)]
            pub struct Door {
                state: State,
                $($paid: u64,)?
            }

            #[stored]
            #[derive(Default)]
            #[serde(default)]
            pub struct Cart {
                doors: Vec<Door>,
                $($paid: u64,)?
            }

            #[stored]
            #[derive(Default)]
            #[serde(default)]
            pub struct Locker {
                number: u32,
                $($paid: u64,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Tally {
                games: u8,
            }

            const LOCKERS: Map<u8, Locker> = Map::new("lockers");

            #[stored]
            #[derive(Default)]
            #[serde(default)]
            pub struct Club {
                visits: u64,
                members: Vec<Member>,
                guests: Vec<Member>,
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
                    match &*what {
                        "expel" => self.members.retain(|it| it.name != "a"),
                        "rotate" => self.line.rotate_left(1),
                        "sort" => self.line.sort_by_key(|it| it.number),
                        "pop pair" => drop(self.pairs.remove(0)),
                        "play" => self.tally.iter_mut().filter(|it| it.0.name == "a").for_each(|it| it.1.games += 1),
                        "pop door" => drop(self.doors.pop()),
                        "invite" => self.guests.push(Member::default()),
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
                        "pop" => drop(self.line.remove(0)),
                        _ => self.visits += 1,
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
                    Ok(json!([self, LOCKERS.iter(cx).collect::<Result<Vec<_>>>()?]))
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Club>()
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

/// The old build must do what the new one would, or leave `call` to that one if it `waits`.
fn check(size: u32, call: Call<()>, waits: bool) {
    let [mut mixed, mut alone] = [old::registry(), new::registry()].map(|build| {
        let mut world = World::new(new::registry());
        world.call(Club::at(0).fill(club(size))).unwrap();
        world.deploy(build);
        world
    });
    assert_eq!(mixed.call_or_upgrade(call.clone(), new::registry()), (Ok(()), waits), "{call:?}");
    alone.call(call).unwrap();
    mixed.deploy(new::registry());
    assert!(mixed.call(Club::at(0).dump()) == alone.call(Club::at(0).dump()), "a sum is another's");
}

fn count(what: &str) -> Call<()> {
    Club::at(0).count(what.into())
}

#[test]
fn every_turn_is_right_and_none_waits_that_only_deletes_or_reorders() {
    for size in [3, 70, 600] {
        for what in [
            "",
            "expel",
            "rotate",
            "sort",
            "pop pair",
            "play",
            "pop door",
            "invite",
            "drop spare",
            "new pair",
            "new door",
            "new doors",
            "new cart",
            "move spare",
            "trade and sort",
            "pop",
        ] {
            let is_taken = ["expel", "rotate", "sort"].contains(&what) || what.starts_with("pop");
            check(size, count(what), !is_taken);
        }
        check(size, Club::at(0).visit("a".into()), true);
        check(size, Club::at(0).leave("a".into()), false);
        for (key, is_same) in [(0, false), (0, true), (7, false), (7, true)] {
            check(size, Club::at(0).reissue(key, is_same), true);
        }
    }
}
