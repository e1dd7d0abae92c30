//! An old build tries a turn on altered records, to see which of them it edits.

use crate::world::{World, id};
use selvedge_role::{Call, Context, Flow, Input, Map, Registry, Result, Value, reject, role};
use selvedge_types::operation::Runaway;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::cell::RefCell;

thread_local! {
    /// What the guard was last asked to run.
    static RUNNING: RefCell<String> = const { RefCell::new(String::new()) };
    /// What it was running whenever a loop did not end.
    static ENDLESS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

macro_rules! build {
    ($module:ident $(, $paid:ident)?) => {
        #[allow(clippy::needless_update, clippy::unit_arg)]
        mod $module {
            use super::*;

            #[derive(Clone, Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Bed {
                turn: u8,
                room: String,
                guest: String,
                $($paid: u64,)?
            }

            const BEDS: Map<u8, Bed> = Map::new("beds");

            #[derive(Default, Serialize, Deserialize)]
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

                /// Any alteration makes it do nothing.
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
                        ENDLESS.with_borrow_mut(|all| all.push(RUNNING.with_borrow(String::clone)));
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
    world.registry = world.registry.clone().with_guard(|_, method, code| {
        RUNNING.set(method.into());
        code();
        Ok(())
    });
    world
}

/// Whether the old build takes `call`. If it does, it must do what the new one would.
fn is_taken(beds: &[Value], call: Call<()>) -> bool {
    let [mut mixed, mut alone] =
        [old::registry(), new::registry()].map(|it| inn(beds.to_vec(), it));
    let is_taken = mixed.call(call.clone()).is_ok();
    if is_taken {
        alone.call(call).unwrap();
    }
    mixed.deploy(new::registry());
    assert_eq!(mixed.call(Inn::at(0).beds()), alone.call(Inn::at(0).beds()), "a sum is another's");
    is_taken
}

fn turns(turns: impl IntoIterator<Item = u8>) -> Vec<Value> {
    turns.into_iter().map(|turn| json!({ "turn": turn })).collect()
}

#[test]
fn a_copy_of_another_record_is_no_edit() {
    assert!(!is_taken(&turns([1, 2]), Inn::at(0).copy()));
    assert!(!is_taken(&turns([1, 1]), Inn::at(0).copy()));
}

#[test]
fn nor_is_a_changed_copy_that_looks_like_the_record_that_it_replaces() {
    assert!(!is_taken(&turns([2, 1]), Inn::at(0).follow()));
    let beds = [2, 1].map(|turn| json!({ "turn": turn, "room": "attic", "guest": "ann" }));
    assert!(!is_taken(&beds, Inn::at(0).follow()));
}

#[test]
fn nor_are_records_that_change_places() {
    assert!(!is_taken(&turns([1, 2]), Inn::at(0).swap(10)));
    assert!(!is_taken(&turns([1, 1]), Inn::at(0).swap(0)));
    for by in 0..20 {
        assert_eq!(is_taken(&turns(0..20), Inn::at(0).shift(by)), by == 0);
    }
}

#[test]
fn records_that_look_alike_hold_up_no_edit() {
    assert!(is_taken(&turns([1; 20]), Inn::at(0).shift(0)));
    assert!(is_taken(&turns([1, 1]), Inn::at(0).pass_round(true)));
}

#[test]
#[should_panic(expected = "a sum is another's")]
fn known_issue_a_new_record_that_copies_some_text_of_the_old_inherits_its_fields() {
    let beds = ["ann", "cat"].map(|guest| json!({ "room": "attic", "guest": guest }));
    is_taken(&beds, Inn::at(0).let_again("bob".into()));
}

#[test]
fn records_that_look_alike_do_not_change_places_in_a_list_unseen() {
    assert!(is_taken(&turns([1, 2]), Inn::at(0).reverse()));
    is_taken(&turns([1, 1]), Inn::at(0).reverse());
}

#[test]
fn of_many_that_look_alike_no_two_change_places() {
    let inn = Inn::at(0);
    for (one, other) in (0..6).flat_map(|one| (0..6).map(move |other| (one, other))) {
        assert_eq!(is_taken(&turns([1; 6]), inn.exchange(one, other, false)), one == other);
        assert_eq!(is_taken(&turns([1; 6]), inn.exchange(one, other, true)), one == other);
    }
    assert!(!is_taken(&turns([1, 1]), inn.rank()));
    assert!(!is_taken(&turns([1, 1]), inn.shift_and_exchange()));
}

#[test]
fn a_turn_waits_if_trying_them_apart_would_stall_the_peer() {
    assert!(is_taken(&turns([1; 1000]), Inn::at(0).exchange(0, 0, false)));
    assert!(!is_taken(&turns([1; 8000]), Inn::at(0).exchange(0, 0, false)));
}

#[test]
fn a_new_record_takes_no_fields_from_its_like_further_down_the_list() {
    for place in 0..3 {
        assert_eq!(is_taken(&turns([1, 2]), Inn::at(0).add(place, 1)), place > 0);
        assert_eq!(is_taken(&turns([1, 1]), Inn::at(0).add(place, 1)), place == 2);
        assert!(is_taken(&turns([1, 1]), Inn::at(0).add(place, 7)));
    }
}

#[test]
fn a_record_that_comes_to_look_like_a_removed_one_takes_no_fields_from_it() {
    for count in [2, 3, 200] {
        let beds = turns([2, 1].into_iter().chain(10..).take(count));
        assert!(!is_taken(&beds, Inn::at(0).promote()));
        assert!((0..2).all(|place| is_taken(&beds, Inn::at(0).leave(place))));
    }
}

#[test]
fn a_trial_that_takes_another_branch_does_not_clear_a_list() {
    assert!(!is_taken(&turns([2, 1]), Inn::at(0).promote_if_as_expected()));
}

#[test]
#[should_panic(expected = "a sum is another's")]
fn known_issue_an_edit_passes_for_the_removal_that_the_method_makes_in_every_trial() {
    is_taken(&turns([2, 1]), Inn::at(0).promote_or_pop());
}

#[test]
fn nor_does_it_lose_its_own_if_the_removed_one_had_none() {
    let mut world = inn(turns([1, 7]), old::registry());
    world.call(Inn::at(0).leave(1)).unwrap();
    world.call(Inn::at(0).add(0, 2)).unwrap();
    assert!(world.call(Inn::at(0).promote()).is_err());
}

#[test]
fn records_of_a_list_that_trade_values_do_not_pass_for_reordered() {
    for count in 2..20 {
        assert!(!is_taken(&turns(0..count), Inn::at(0).trade_turns()));
        assert!(is_taken(&turns(0..count), Inn::at(0).reverse()));
    }
}

#[test]
fn nor_do_those_of_a_long_list() {
    assert!(!is_taken(&turns(0..200), Inn::at(0).trade_turns()));
    assert!(is_taken(&turns(0..200), Inn::at(0).reverse()));
}

#[test]
fn a_record_that_leaves_a_list_is_followed_though_all_its_values_change() {
    assert!(!is_taken(&turns([1, 2]), Inn::at(0).refit(true)));
}

#[test]
fn so_is_one_that_leaves_a_map() {
    assert!(!is_taken(&turns([1, 2]), Inn::at(0).refit(false)));
}

#[test]
fn a_trial_without_end_sets_no_method_aside_and_is_not_made_again() {
    let mut world = inn(turns([3, 0]), old::registry());
    _ = world.call(Inn::at(0).pass_round(true));
    let (role, method) = (id("inn/0"), ENDLESS.take()[0].as_str().into());
    let report = Runaway { id: 1, role: role.clone(), method, cause: "it ran too long".into() };
    world.turn(&role, Input::SetAside(&report));

    let call = world.fresh_id();
    assert!(!matches!(world.send(&call, Inn::at(0).pass_round(true)), Some(Ok((_, Ok(_))))));
    assert!(ENDLESS.take().is_empty());
    world.deploy(new::registry());
    let call = world.fresh_id();
    assert!(matches!(world.send(&call, Inn::at(0).pass_round(true)), Some(Ok((_, Ok(_))))));
}

#[test]
fn text_is_altered_before_a_number_that_may_steer_a_loop() {
    assert!(is_taken(&turns([3, 0]), Inn::at(0).pass_round(false)));
    assert!(ENDLESS.take().is_empty());
}

#[test]
#[should_panic(expected = "a peer restarts")]
fn known_issue_a_trial_can_send_a_sound_method_into_a_loop() {
    is_taken(&turns([3, 0]), Inn::at(0).pass_round(true));
    assert!(ENDLESS.take().is_empty(), "a peer restarts");
}

macro_rules! queue {
    ($module:ident $(, $paid:ident)?) => {
        mod $module {
            use super::*;

            #[derive(Default, Serialize, Deserialize)]
            enum Choice {
                #[default]
                Plain,
            }

            /// Altering a choice shows nothing, since the value is then unreadable.
            #[derive(Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Ticket {
                class: Choice,
                meal: Choice,
                deck: Choice,
                seat: u32,
                $($paid: u64,)?
            }

            #[derive(Default, Serialize, Deserialize)]
            pub struct Queue {
                tickets: Vec<Ticket>,
                passes: Vec<Pass>,
            }

            #[derive(Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Pass {
                class: Choice,
                $($paid: u64,)?
            }

            #[role(kind = "queue", crate = selvedge_role)]
            impl Queue {
                pub fn fill(&mut self, count: u32) {
                    let ticket = |seat| Ticket { seat, $($paid: 500 + u64::from(seat),)? ..Ticket::default() };
                    self.tickets = (0..count).map(|it| ticket(10 * it)).collect();
                }

                pub fn issue_pass(&mut self, replaces: bool) {
                    self.passes.truncate(usize::from(!replaces));
                    self.passes.push(Pass { $($paid: 500,)? ..Pass::default() });
                }

                pub fn serve(&mut self, reissues: bool, promotes: bool) {
                    self.tickets.remove(0);
                    self.tickets[0].seat -= if promotes { 10 } else { 0 };
                    self.tickets.extend(reissues.then(Ticket::default));
                }
            }
        }
    };
}

queue!(old_queue);
queue!(new_queue, paid);

#[test]
fn fields_that_show_nothing_do_not_use_up_a_long_lists_trials() {
    let queue = new_queue::Queue::at(0);
    for count in [4, 20, 40, 70, 300] {
        for (reissues, promotes) in [(true, false), (false, true), (false, false)] {
            let mut world = World::new(Registry::default().with_role::<new_queue::Queue>());
            world.call(queue.fill(count)).unwrap();
            world.deploy(Registry::default().with_role::<old_queue::Queue>());
            let is_taken = world.call(queue.serve(reissues, promotes)).is_ok();
            assert_eq!(is_taken, !reissues && !promotes, "{count}, {reissues}, {promotes}");
        }
    }
}

#[test]
#[should_panic(expected = "a fresh record is taken for the old one")]
fn known_issue_no_trial_shows_that_a_record_with_one_possible_value_was_replaced() {
    let mut world = World::new(Registry::default().with_role::<new_queue::Queue>());
    let queue = new_queue::Queue::at(0);
    world.call(queue.issue_pass(false)).unwrap();
    world.deploy(Registry::default().with_role::<old_queue::Queue>());
    assert!(world.call(queue.issue_pass(true)).is_err(), "a fresh record is taken for the old one");
}
