//! A role that old and new builds take turns with ends up as if only the new one had run it.

use crate::shuffled::{HashMap, HashSet};
use crate::world::World;
use selvedge_role::{Context, Map, Registry, Result, Value, role, stored};
use selvedge_types::Rng;
use std::collections::BTreeMap;

const CHANGES: u64 = 21;

fn sorted<T>(map: &mut HashMap<u64, T>) -> Vec<&mut T> {
    map.iter_mut().collect::<BTreeMap<_, _>>().into_values().collect()
}

macro_rules! build {
    ($module:ident $(, $credit:ident)?) => {
        mod $module {
            use super::*;

            #[stored]
            #[derive(Clone, Debug, Default)]
            pub struct Item {
                id: u64,
                edits: u64,
                $(#[serde(default)] $credit: u64,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Group {
                tags: HashSet<u64>,
                items: Vec<Item>,
                $(#[serde(default)] $credit: u64,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Shop {
                rate: f64,
                named: HashMap<u64, Item>,
                queue: Vec<Item>,
                done: Vec<Item>,
                group: Option<Flat>,
                groups: (Group, u64),
                inner: Group,
                $($credit: u64,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Flat {
                flat: Item,
            }

            const SHELF: Map<u64, Item> = Map::new("shelf");

            #[role(kind = "shop", crate = selvedge_role)]
            impl Shop {
                /// `id` is new in each turn.
                pub fn change(&mut self, cx: &mut Context, change: u64, id: u64) -> Result {
                    let item = Item { id, ..Item::default() };
                    let least = self.named.keys().min().copied().unwrap_or(0);
                    let first = SHELF.first(cx)?;
                    match change {
                        0 => drop(self.named.insert(id, item)),
                        1 => self.named.values_mut().for_each(|item| item.edits += 1),
                        2 => drop(self.named.remove(&least)),
                        3 => self.queue.insert(0, item),
                        4 => self.queue.reverse(),
                        5 => drop(self.queue.pop()),
                        6 => {
                            self.rate = id as f64 / 997.0;
                            self.inner.tags.extend(id..id + 8);
                        }
                        7 => self.inner.items.push(item),
                        8 => self.inner.items.retain(|item| item.id % 3 != id % 3),
                        9 => SHELF.insert(cx, &id, &item),
                        10 => {
                            if let Some((key, item)) = first {
                                SHELF.insert(cx, &key, &Item { edits: id, ..item });
                            }
                        }
                        11 => {
                            self.groups.1 += 1;
                            self.group.get_or_insert_default().flat.edits += 1;
                        }
                        12 => self.queue.iter_mut().take(1).for_each(|item| item.edits += 1),
                        13 => self.done.extend(self.queue.pop()),
                        14 => self.groups.0.tags.extend(id..id + 8),
                        15 => {
                            if let Some(item) = self.named.remove(&least) {
                                SHELF.insert(cx, &id, &Item { edits: id, ..item });
                            }
                        }
                        18 => {
                            if let [one, other, ..] = &mut sorted(&mut self.named)[..] {
                                std::mem::swap(*one, *other);
                            }
                        }
                        19 => {
                            if let Some((group, next)) = self.group.as_mut().zip(self.queue.pop()) {
                                group.flat = next;
                            }
                        }
                        20 => {
                            if let Some(Flat { flat, .. }) = &mut self.group {
                                self.done.push(flat.clone());
                                flat.edits += 1;
                            }
                        }
                        _ => {
                            if let Some((key, item)) = first {
                                SHELF.remove(cx, &key);
                                match change {
                                    16 => SHELF.insert(cx, &id, &item),
                                    _ => self.done.push(item),
                                }
                            }
                        }
                    }
                    Ok(())
                }

                $(pub fn pay(&mut self, cx: &mut Context, $credit: u64) -> Result {
                    let pay = |item: &mut Item| item.$credit += $credit + item.id;
                    self.named.values_mut().chain(&mut self.queue).chain(&mut self.done).for_each(pay);
                    self.group.iter_mut().for_each(|group| pay(&mut group.flat));
                    self.inner.items.iter_mut().for_each(pay);
                    for (key, mut item) in SHELF.iter(cx).collect::<Result<Vec<_>>>()? {
                        pay(&mut item);
                        SHELF.insert(cx, &key, &item);
                    }
                    (self.$credit, self.inner.$credit, self.groups.0.$credit) = ($credit, $credit, $credit);
                    Ok(())
                })?

                pub fn dump(&self, cx: &Context) -> Result<Value> {
                    let shelf = SHELF.iter(cx).collect::<Result<BTreeMap<_, _>>>()?;
                    let mut dump = serde_json::json!([self, shelf]);
                    for set in ["/0/inner/tags", "/0/groups/0/tags"] {
                        let set = dump.pointer_mut(set).and_then(Value::as_array_mut).unwrap();
                        set.sort_by_key(Value::to_string);
                    }
                    Ok(dump)
                }
            }
        }
    };
}

build!(old);
build!(new, credit);

#[test]
fn no_mix_of_builds_loses_a_field_or_gives_it_to_another_record() {
    let old = || Registry::default().with_role::<old::Shop>();
    let new = || Registry::default().with_role::<new::Shop>();
    let shop = new::Shop::at(0);
    for seed in 0..200 {
        let (mut mixed, mut reference) = (World::new(new()), World::new(new()));
        let mut rng = Rng::new(seed);
        for round in 0..8 {
            let is_old = round % 2 == seed % 2;
            mixed.deploy(if is_old { old() } else { new() });
            for id in (1..=8).map(|turn| 10 * round + turn) {
                let change = rng.below(CHANGES);
                let (result, has_waited) = mixed.call_or_upgrade(shop.change(change, id), new());
                // These only delete, or move whole records.
                let may_wait = is_old && ![2, 4, 5, 8].contains(&change);
                assert!(result.is_ok() && (!has_waited || may_wait), "seed {seed}: {change}");
                mixed.deploy(if is_old { old() } else { new() });
                reference.call(shop.change(change, id)).unwrap();
            }
            mixed.deploy(new());
            assert_eq!(mixed.call(shop.dump()), reference.call(shop.dump()), "seed {seed}");
            if rng.one_in(2) {
                mixed.call(shop.pay(round + 1)).unwrap();
                reference.call(shop.pay(round + 1)).unwrap();
            }
        }
    }
}

#[stored]
#[derive(Default)]
struct Line {
    total: u64,
    note: Option<u8>,
}

#[stored]
#[derive(Default)]
struct Before {
    lines: Vec<Line>,
    total: u64,
    gone: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<u8>,
}

#[role(kind = "bill", crate = selvedge_role)]
impl Before {
    pub fn fill(&mut self) -> u64 {
        self.lines.push(Line::default());
        self.gone += 7;
        self.gone
    }
}

#[stored]
struct Renamed {
    #[serde(alias = "total")]
    sum: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<u8>,
}

#[stored]
struct After {
    lines: Vec<Renamed>,
    total: u64,
    added: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<u8>,
}

impl Default for After {
    fn default() -> After {
        After { lines: Vec::new(), total: 0, added: 3, limit: Some(5), rest: Default::default() }
    }
}

#[role(kind = "bill", crate = selvedge_role)]
impl After {
    pub fn edit(&mut self) -> (u64, u64, Option<u8>) {
        self.lines[0].sum += 1;
        let sum = self.lines[0].sum;
        self.lines.truncate(2 - sum as usize);
        (sum, self.added, self.limit)
    }
}

#[test]
fn renamed_and_omitted_fields_are_not_taken_for_unknown_or_new_ones() {
    let mut world = World::new(Registry::default().with_role::<Before>());
    assert_eq!(world.call(Before::at(0).fill()), Ok(7));
    world.deploy(Registry::default().with_role::<After>());
    assert_eq!([0, 0].map(|_| world.call(After::at(0).edit())), [1, 2].map(|n| Ok((n, 3, None))));
    world.deploy(Registry::default().with_role::<Before>());
    assert_eq!(world.call(Before::at(0).fill()), Ok(14));
}
