//! An old build keeps the text of a foreign value in which it sees no order, or not every `null`.

use crate::shuffled::HashSet;
use crate::world::World;
use selvedge_role::{Context, Error, Foreign, Map, Registry, Result, role, stored};
use selvedge_types::Rng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

macro_rules! build {
    ($module:ident, $theirs:ty) => {
        mod $module {
            use super::*;

            #[stored]
            #[derive(Clone, Debug, PartialEq)]
            pub struct Trip {
                id: u8,
                seen: u8,
                #[stored(foreign)]
                pub route: $theirs,
            }

            const PAST: Map<u8, Trip> = Map::new("past");

            #[stored]
            #[derive(Default)]
            pub struct Agency {
                trips: Vec<Trip>,
            }

            #[role(kind = "agency", crate = selvedge_role)]
            impl Agency {
                pub fn add(&mut self, id: u8, route: Foreign<$theirs>) {
                    self.trips
                        .insert(0, Trip { id, seen: 0, route: route.0, rest: Default::default() });
                }

                pub fn work(&mut self, cx: &mut Context, how: u8, at: usize) -> Result {
                    match how {
                        0 => self.trips[at].seen += 1,
                        1 => self.trips.reverse(),
                        2 => drop(self.trips.remove(at)),
                        3 => self.trips[at].route.days += 1,
                        4 => {
                            let trip = self.trips.remove(at);
                            PAST.insert(cx, &trip.id, &trip);
                        }
                        _ => {
                            for (id, trip) in PAST.iter(cx).collect::<Result<Vec<_>>>()? {
                                PAST.insert(cx, &id, &Trip { seen: trip.seen + 1, ..trip });
                            }
                        }
                    }
                    Ok(())
                }

                pub fn all(&self, cx: &Context) -> Result<Vec<Trip>> {
                    let past = PAST.iter(cx).map(|it| Ok(it?.1));
                    self.trips.iter().cloned().map(Ok).chain(past).collect()
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Agency>()
            }
        }
    };
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewRoute {
    days: u8,
    stops: Vec<u8>,
    beside: Vec<u8>,
    /// `null` means no limit.
    #[serde(default = "ten", skip_serializing_if = "is_ten")]
    limit: Option<u8>,
    note: Option<u8>,
}

fn ten() -> Option<u8> {
    Some(10)
}

fn is_ten(limit: &Option<u8>) -> bool {
    *limit == ten()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OldRoute {
    days: u8,
    stops: HashSet<u8>,
    beside: BTreeSet<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<u8>,
}

build!(new, NewRoute);
build!(old, OldRoute);

fn route(days: u8, stops: [u8; 3], limit: Option<u8>) -> Foreign<NewRoute> {
    let beside = stops.iter().map(|it| it + 10).collect();
    Foreign(NewRoute { days, stops: stops.into(), beside, limit, note: None })
}

/// Has the old build do `work` on the routes, and says how much of it has waited. The outcome must be
/// that of the new build alone.
fn roll_back(routes: &[Foreign<NewRoute>], work: &[(u8, usize)]) -> usize {
    let (mut both, mut alone) = (World::new(new::registry()), World::new(new::registry()));
    let (agency, mut waited) = (new::Agency::at(0), 0);
    for (id, route) in (0..).zip(routes) {
        both.call(agency.add(id, route.clone())).unwrap();
        alone.call(agency.add(id, route.clone())).unwrap();
    }
    both.deploy(old::registry());
    for &(how, at) in work {
        match both.call(agency.work(how, at)) {
            Err(Error::Suspended(_)) => waited += 1,
            done => assert_eq!((done, alone.call(agency.work(how, at))), (Ok(()), Ok(()))),
        }
    }
    both.deploy(new::registry());
    assert_eq!(both.call(agency.all()), alone.call(agency.all()), "it was rewritten by {work:?}");
    waited
}

const ORDERS: [[u8; 3]; 4] = [[1, 2, 3], [3, 1, 2], [2, 1, 3], [3, 2, 1]];

fn draw_work(rng: &mut Rng, kinds: &[u8]) -> Vec<(u8, usize)> {
    (0..4).map(|_| (rng.pick(kinds), rng.below(3) as usize)).collect()
}

#[test]
fn no_work_reorders_a_list_or_waits_for_its_order() {
    for seed in 0..200 {
        let mut rng = Rng::new(seed);
        let routes = Vec::from_iter((0..7).map(|it| route(it * 10, rng.pick(&ORDERS), ten())));
        assert_eq!(roll_back(&routes, &draw_work(&mut rng, &[0, 1, 2, 3, 4, 5])), 0, "seed {seed}");
    }
}

#[test]
fn equal_values_keep_their_own_orders_within_one_stored_value() {
    for seed in 0..200 {
        let mut rng = Rng::new(seed);
        let routes = Vec::from_iter((0..7).map(|_| route(1, rng.pick(&ORDERS), ten())));
        assert_eq!(roll_back(&routes, &draw_work(&mut rng, &[0, 1, 2, 3])), 0, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "it was rewritten")]
fn known_issue_one_of_two_equal_sets_can_move_with_the_others_order() {
    roll_back(&[route(1, ORDERS[1], ten()), route(1, ORDERS[2], ten())], &[(4, 0)]);
}

#[test]
fn no_work_drops_an_unknown_null_or_gives_it_to_another_value() {
    for seed in 0..300 {
        let mut rng = Rng::new(seed);
        let mut draw = |_| route(rng.below(30) as u8, ORDERS[0], rng.pick(&[None, ten()]));
        let routes = Vec::from_iter((0..7).map(&mut draw));
        roll_back(&routes, &draw_work(&mut rng, &[0, 1, 2, 3, 4, 5]));
    }
}

#[test]
fn an_unknown_null_that_stays_in_its_place_holds_up_nothing() {
    let routes = [1, 2, 3].map(|days| route(days, ORDERS[1], None));
    assert_eq!(roll_back(&routes, &[(0, 1), (1, 0), (2, 0), (0, 1)]), 0);
}

#[test]
fn a_clients_value_gets_no_null_of_an_equal_one() {
    let (mut world, agency) = (World::new(new::registry()), new::Agency::at(0));
    world.call(agency.add(0, route(1, ORDERS[0], None))).unwrap();
    world.deploy(old::registry());
    assert_eq!(world.call(agency.add(1, route(2, ORDERS[0], ten()))), Ok(()));
    let equal = world.call(agency.add(2, route(1, ORDERS[0], ten())));
    assert!(matches!(equal, Err(Error::Suspended(why)) if why.contains("\"limit\"")));
}
