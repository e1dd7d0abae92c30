//! Records that look alike keep their own newer fields, however an old build moves them.

use crate::world::World;
use selvedge_role::{
    Call, Context, Error, Flow, Map, Registry, Result, Value, reject, role, stored,
};
use serde_json::json;

macro_rules! build {
    ($module:ident $(, $paid:ident)?) => {
        #[allow(clippy::needless_update, clippy::unit_arg)]
        mod $module {
            use super::*;

            #[stored]
            #[derive(Clone, Default)]
            #[serde(default)]
            pub struct Bed {
                turn: u8,
                room: String,
                guest: String,
                $($paid: u64,)?
            }

            const BEDS: Map<u8, Bed> = Map::new("beds");

            #[stored]
            #[derive(Default)]
            pub struct Inn {
                left: Bed,
                right: Bed,
                row: Vec<Bed>,
                floors: Vec<(u8, Vec<Bed>)>,
            }

            #[role(kind = "inn", crate = selvedge_role)]
            impl Inn {
                pub fn fill(&mut self, cx: &mut Context, beds: Vec<Bed>) {
                    (self.left, self.right) = (beds[0].clone(), beds[1].clone());
                    self.row = beds.clone();
                    self.floors = (0..20).zip(beds.chunks(2).map(Vec::from)).collect();
                    (0..20).zip(beds).for_each(|(key, bed)| BEDS.insert(cx, &key, &bed));
                }

                pub fn copy(&mut self) {
                    self.left = self.right.clone();
                }

                pub fn follow(&mut self) {
                    self.left = Bed { turn: self.right.turn + 1, ..self.right.clone() };
                }

                pub fn swap(&mut self, turns: u8) {
                    std::mem::swap(&mut self.left, &mut self.right);
                    self.left.turn += turns;
                    self.right.turn += turns;
                }

                pub fn reverse(&mut self) {
                    self.row.reverse();
                }

                pub fn exchange(&mut self, one: usize, other: usize, on_floors: bool) {
                    let mut beds: Vec<_> = match on_floors {
                        true => self.floors.iter_mut().flat_map(|it| &mut it.1).collect(),
                        false => self.row.iter_mut().collect(),
                    };
                    if let Ok([one, other]) = beds.get_disjoint_mut([one, other]) {
                        std::mem::swap(*one, *other);
                    }
                }

                pub fn rank(&mut self) {
                    self.row.sort_by_key(|it| (it.room.clone(), it.guest.clone(), it.turn));
                    self.row.reverse();
                }

                pub fn add(&mut self, place: usize, turn: u8) {
                    self.row.insert(place, Bed { turn, ..Bed::default() });
                }

                pub fn promote(&mut self) {
                    self.row.remove(0);
                    self.row[0].turn += 1;
                }

                pub fn promote_if_as_expected(&mut self) {
                    let row = self.row.iter().map(|it| (it.turn, &*it.room, &*it.guest));
                    if row.eq([(2, "", ""), (1, "", "")]) {
                        self.promote();
                    }
                }

                /// To a build without the sum, it is the same function as `pop`.
                pub fn promote_or_pop(&mut self) {
                    let before = self.row.len();
                    self.promote_if_as_expected();
                    self.row.truncate(before - 1);
                }

                pub fn leave(&mut self, place: usize) {
                    self.row.remove(place);
                }

                pub fn trade_turns(&mut self) {
                    (self.row[0].turn, self.row[1].turn) = (self.row[1].turn, self.row[0].turn);
                }

                /// The bed that moves keeps none of its known values.
                pub fn refit(&mut self, cx: &mut Context, is_from_row: bool) -> Result {
                    let mut bed = match is_from_row {
                        true => self.row.remove(0),
                        false => BEDS.get(cx, &0)?.ok_or(reject("no bed"))?,
                    };
                    if !is_from_row {
                        BEDS.remove(cx, &0);
                    }
                    (bed.turn, bed.room, bed.guest) = (bed.turn + 50, "loft".into(), "bob".into());
                    Ok(self.floors.push((9, vec![bed])))
                }

                /// It writes the list twice in one turn.
                pub async fn shift_and_exchange(cx: Flow<'_, Self>) -> Result {
                    cx.step("shift", |me, _| Ok(me.add(0, 7)))?;
                    cx.step("exchange", |me, _| Ok(me.exchange(1, 2, false)))
                }

                /// Each bed goes `by` keys on.
                pub fn shift(&mut self, cx: &mut Context, by: u8) -> Result {
                    let beds = BEDS.iter(cx).collect::<Result<Vec<_>>>()?;
                    let count = beds.len() as u8;
                    for (key, bed) in beds {
                        BEDS.insert(cx, &((key + by) % count), &Bed { turn: bed.turn + 100, ..bed });
                    }
                    Ok(())
                }

                pub fn let_again(&mut self, guest: String) {
                    self.left = Bed { room: self.left.room.clone(), guest, ..Bed::default() };
                }

                /// The turns go round, from 0 to 3.
                pub fn pass_round(&mut self, wipes: bool) -> Result {
                    if wipes {
                        (self.left.room, self.left.guest) = Default::default();
                    }
                    if !(0..4).cycle().take(1000).any(|turn| turn == self.left.turn) {
                        return Err(reject("this stands for a loop without end"));
                    }
                    self.left.turn = (self.left.turn + 1) % 4;
                    Ok(())
                }

                pub fn beds(&self, cx: &Context) -> Result<Value> {
                    Ok(json!([self, BEDS.iter(cx).collect::<Result<Vec<_>>>()?]))
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Inn>()
            }
        }
    };
}

build!(old);
build!(new, paid);
use new::Inn;

/// A role with these beds, which have paid different sums, and whose owner now runs `build`.
fn inn(beds: impl IntoIterator<Item = Value>, build: Registry) -> World {
    let mut world = World::new(new::registry());
    let beds = beds.into_iter().zip(500..).map(|(mut bed, paid)| {
        bed["paid"] = paid.into();
        serde_json::from_value(bed).unwrap()
    });
    world.call(Inn::at(0).fill(beds.collect())).unwrap();
    world.deploy(build);
    world
}

/// The old build must take `call`, and do what the new one would.
fn check(beds: &[Value], call: Call<()>) {
    assert!(!waits(beds, call.clone()), "{call:?} waits");
}

/// The same, but it may leave the call to the new one.
fn waits(beds: &[Value], call: Call<()>) -> bool {
    let [mut mixed, mut alone] =
        [old::registry(), new::registry()].map(|it| inn(beds.to_vec(), it));
    let (result, has_waited) = mixed.call_or_upgrade(call.clone(), new::registry());
    result.unwrap();
    alone.call(call).unwrap();
    mixed.deploy(new::registry());
    assert_eq!(mixed.call(Inn::at(0).beds()), alone.call(Inn::at(0).beds()), "a sum is another's");
    has_waited
}

fn turns(turns: impl IntoIterator<Item = u8>) -> Vec<Value> {
    turns.into_iter().map(|turn| json!({ "turn": turn })).collect()
}

#[test]
fn an_old_build_takes_each_turn_as_the_new_one_would() {
    let (inn, guests) =
        (Inn::at(0), |all: [&str; 2]| all.map(|it| json!({ "room": "attic", "guest": it })));
    let mut calls = vec![inn.swap(0), inn.reverse(), inn.rank(), inn.copy()];
    calls.extend([false, true].map(|it| inn.exchange(0, 1, it)));
    calls.extend([0, 1].map(|at| inn.leave(at)));
    // Each of these writes something new, which may be of another record.
    let mut waiting = vec![inn.follow(), inn.let_again("bob".into()), inn.promote(), inn.swap(10)];
    waiting.push(inn.shift_and_exchange());
    waiting.extend([false, true].into_iter().flat_map(|it| [inn.refit(it), inn.pass_round(it)]));
    waiting.extend((0..2).flat_map(|at| [inn.add(at, 1), inn.add(at + 1, 7), inn.shift(at as u8)]));
    let pairs = [[1, 1], [1, 2], [2, 1], [3, 0]].map(turns);
    let others = [
        guests(["ann", "cat"]).into(),
        guests(["ann", "ann"]).into(),
        turns([1; 20]),
        turns(0..200),
    ];
    for beds in pairs.into_iter().chain(others) {
        calls.iter().for_each(|call| check(&beds, call.clone()));
        for call in &waiting {
            assert!(waits(&beds, call.clone()), "{call:?} of {beds:?}");
        }
        assert_eq!(waits(&beds, inn.trade_turns()), beds[0]["turn"] != beds[1]["turn"]);
        for call in [inn.promote_if_as_expected(), inn.promote_or_pop()] {
            assert_eq!(waits(&beds, call), beds == turns([2, 1]), "{beds:?}");
        }
    }
    check(&turns([1; 8000]), inn.exchange(0, 1, false));
}

#[test]
fn it_does_so_at_every_place_and_length() {
    let inn = Inn::at(0);
    for (one, other) in (0..6).flat_map(|one| (0..6).map(move |other| (one, other))) {
        [false, true]
            .into_iter()
            .for_each(|it| check(&turns([1; 6]), inn.exchange(one, other, it)));
    }
    (0..20).for_each(|by| assert!(waits(&turns(0..20), inn.shift(by))));
    for count in (2..20).chain([200]) {
        assert!(waits(&turns(0..count), inn.trade_turns()));
        check(&turns(0..count), inn.reverse());
        // The second bed comes to look like the first, which leaves.
        assert!(waits(&turns([2, 1].into_iter().chain(10..).take(count.into())), inn.promote()));
    }
    for beds in [[1, 1], [1, 2]].map(turns) {
        (0..3).for_each(|place| assert!(waits(&beds, inn.add(place, 1))));
        assert!(waits(&beds, inn.add(0, 7)));
    }
    assert!(waits(
        &[2, 1].map(|turn| json!({ "turn": turn, "room": "attic", "guest": "ann" })),
        inn.follow(),
    ));
}

#[test]
fn a_record_with_one_possible_value_does_not_replace_one_that_has_more() {
    #[stored]
    #[derive(Default)]
    struct Pass {}

    #[stored]
    #[derive(Default)]
    struct Old {
        row: Vec<Pass>,
    }

    #[role(kind = "inn")]
    impl Old {
        pub fn reissue(&mut self) {
            self.row.remove(0);
            self.row.push(Pass::default());
        }
    }

    let mut world = inn(turns([0, 0]), Registry::default().with_role::<Old>());
    assert!(matches!(world.call(Old::at(0).reissue()), Err(Error::Suspended(_))));
    world.deploy(new::registry());
    let row = &world.call(Inn::at(0).beds()).unwrap()[0]["row"];
    assert_eq!([&row[0]["paid"], &row[1]["paid"]], [500, 501]);
}

/// Each turn goes to a build drawn at random. The result must be that of the new build alone.
#[test]
fn any_mix_of_builds_does_what_the_new_one_would() {
    let (inn_0, mut waiting) = (Inn::at(0), std::collections::BTreeSet::new());
    for seed in 0..500 {
        let mut rng = selvedge_types::Rng::new(seed);
        let beds = turns((0..12).map(|_| rng.below(3) as u8));
        let [mut mixed, mut alone] = [(); 2].map(|()| inn(beds.clone(), new::registry()));
        for _ in 0..25 {
            let (a, b, flag) = (rng.below(4) as usize, rng.below(4) as usize, rng.one_in(2));
            let kind = rng.below(15);
            let call = match kind {
                0 => inn_0.copy(),
                1 => inn_0.follow(),
                2 => inn_0.swap(a as u8),
                3 => inn_0.reverse(),
                4 => inn_0.exchange(a, b, flag),
                5 => inn_0.rank(),
                6 => inn_0.add(a, b as u8),
                7 => inn_0.promote(),
                8 => inn_0.promote_or_pop(),
                9 => inn_0.leave(a),
                10 => inn_0.trade_turns(),
                11 => inn_0.refit(flag),
                12 => inn_0.shift_and_exchange(),
                13 => inn_0.shift(a as u8),
                _ => inn_0.let_again("bob".into()),
            };
            let is_old = rng.one_in(2);
            mixed.deploy(if is_old { old::registry() } else { new::registry() });
            let (result, has_waited) = mixed.call_or_upgrade(call.clone(), new::registry());
            assert!(is_old || !has_waited, "seed {seed}: {call:?}");
            waiting.extend(has_waited.then_some(kind));
            assert_eq!(result.is_ok(), alone.call(call).is_ok(), "seed {seed}");
        }
        mixed.deploy(new::registry());
        assert_eq!(mixed.call(inn_0.beds()), alone.call(inn_0.beds()), "seed {seed}");
    }
    // The others only delete, or move whole records.
    assert_eq!(waiting, [1, 2, 6, 7, 10, 11, 12, 13, 14].into());
}
