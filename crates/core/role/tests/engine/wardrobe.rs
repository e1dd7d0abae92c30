//! Old and new builds take turns at drawn moves, and no coat loses its ticket or gets another's.
//!
//! The old source has every slip: where the new one copies the ticket, it writes `Rest::NONE`.

use crate::world::World;
use selvedge_role::{Context, Flow, Map, Registry, Rest, Result, Value, reject, role, stored};
use selvedge_types::request::CallId;
use selvedge_types::{Duration, Rng};
use serde_json::json;
use std::collections::{BTreeMap, HashMap};

/// The kinds of place, of which each role has two.
const KINDS: u8 = 10;

/// A role, and a place in it.
type Spot = (u8, u8);

#[stored]
#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Whole,
    Edited,
    Rebuilt,
    /// It also stays where it is, until a later call discards it.
    Copied,
}

#[stored]
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Direct,
    Message,
    Parts,
    Timer,
    Steps,
    Call,
    Reply,
}

macro_rules! build {
    ($module:ident $(, $ticket:ident)?) => {
        #[allow(clippy::unit_arg)]
        mod $module {
            use super::*;

            /// It has only numbers, which a turn that deletes may change.
            #[stored]
            #[derive(Clone, PartialEq)]
            pub struct Coat {
                pub size: u64,
                $(#[serde(default)] pub $ticket: u64,)?
            }

            #[stored]
            pub struct Parts {
                half: u64,
                $(#[serde(default)] $ticket: u64,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Bag {
                coat: Option<Coat>,
            }

            #[stored]
            #[derive(Default)]
            enum Hook { #[default] Empty, Has(Coat) }

            #[stored]
            #[derive(Default)]
            #[serde(tag = "type")]
            enum Tagged { #[default] Empty, Has { coat: Coat } }

            const ENTRIES: Map<u8, Coat> = Map::new("entries");
            const BAGS: Map<u8, Bag> = Map::new("bags");

            #[stored]
            #[derive(Default)]
            pub struct Wardrobe {
                options: [Option<Coat>; 2],
                hooks: (Hook, Hook),
                tagged: [Tagged; 2],
                lists: [Vec<Coat>; 2],
                pairs: Vec<(u8, Box<Coat>)>,
                named: BTreeMap<u8, Coat>,
                hashed: HashMap<u8, Coat>,
                #[stored(foreign)]
                foreign: BTreeMap<u8, Coat>,
            }

            fn shape(coat: Coat, form: Form) -> Coat {
                match form {
                    Form::Whole | Form::Copied => coat,
                    Form::Edited => Coat { size: coat.size + 1000, ..coat },
                    Form::Rebuilt => Coat { size: coat.size + 1000, $($ticket: coat.$ticket,)? rest: Rest::NONE },
                }
            }

            impl Wardrobe {
                /// Puts `coat` in a place, and gives what was there.
                fn swap(&mut self, cx: &mut Context, place: u8, coat: Option<Coat>) -> Result<Option<Coat>> {
                    use std::mem::replace;
                    let at = usize::from(place % 2);
                    Ok(match (place / 2, coat) {
                        (0, coat) => replace(&mut self.options[at], coat),
                        (1, coat) => {
                            let hook = if at == 0 { &mut self.hooks.0 } else { &mut self.hooks.1 };
                            match replace(hook, coat.map_or(Hook::Empty, Hook::Has)) {
                                Hook::Has(coat) => Some(coat),
                                Hook::Empty => None,
                            }
                        }
                        (2, coat) => match replace(&mut self.tagged[at], coat.map_or(Tagged::Empty, |coat| Tagged::Has { coat })) {
                            Tagged::Has { coat } => Some(coat),
                            Tagged::Empty => None,
                        },
                        (3, coat) => replace(&mut self.lists[at], Vec::from_iter(coat)).pop(),
                        (4, coat) => {
                            let old = self.pairs.iter().position(|it| it.0 == place).map(|at| *self.pairs.remove(at).1);
                            self.pairs.extend(coat.map(|it| (place, it.into())));
                            old
                        }
                        (5, Some(coat)) => self.named.insert(place, coat),
                        (5, None) => self.named.remove(&place),
                        (6, Some(coat)) => self.hashed.insert(place, coat),
                        (6, None) => self.hashed.remove(&place),
                        (7, Some(coat)) => self.foreign.insert(place, coat),
                        (7, None) => self.foreign.remove(&place),
                        (8, Some(coat)) => {
                            ENTRIES.insert(cx, &place, &coat);
                            None
                        }
                        (8, None) => ENTRIES.get(cx, &place)?.inspect(|_| _ = ENTRIES.remove(cx, &place)),
                        (_, coat) => {
                            let mut bag = BAGS.get(cx, &place)?.unwrap_or_default();
                            let old = replace(&mut bag.coat, coat);
                            BAGS.insert(cx, &place, &bag);
                            old
                        }
                    })
                }
            }

            #[role(kind = "wardrobe", crate = selvedge_role)]
            impl Wardrobe {
                /// Only the new build gives tickets.
                pub fn hang(&mut self, cx: &mut Context, place: u8, size: u64) -> Result<u64> {
                    let coat = Coat { size, $($ticket: size + 7,)? rest: Rest::NONE };
                    let ticket = json!(coat)["ticket"].as_u64().unwrap_or(0);
                    self.swap(cx, place, Some(coat)).map(|_| ticket)
                }

                pub fn discard(&mut self, cx: &mut Context, place: u8) -> Result {
                    self.swap(cx, place, None).map(drop)
                }

                fn take(&mut self, cx: &mut Context, place: u8, form: Form) -> Result<Coat> {
                    let coat = self.swap(cx, place, None)?.ok_or(reject("no coat"))?;
                    if form == Form::Copied {
                        self.swap(cx, place, Some(coat.clone()))?;
                    }
                    Ok(shape(coat, form))
                }

                fn put(&mut self, cx: &mut Context, place: u8, coat: Coat, form: Form) -> Result {
                    self.swap(cx, place, Some(shape(coat, form))).map(drop)
                }

                fn assemble(&mut self, cx: &mut Context, place: u8, parts: Parts, form: Form) -> Result {
                    let coat = Coat { size: parts.half, $($ticket: parts.$ticket,)? rest: Rest::NONE };
                    self.put(cx, place, coat, form)
                }

                /// The coat takes one form as it leaves, one on the way, and one as it arrives.
                pub async fn carry(cx: Flow<'_, Self>, from: Spot, to: Spot, way: Way, forms: [Form; 3]) -> Result {
                    let coat = match way {
                        Way::Reply => cx.call(Wardrobe::at(from.0).take(from.1, forms[0])).await?,
                        Way::Steps | Way::Call => cx.step_with("take", (from.1, forms[0]), |me, cx, (place, form)| me.take(cx, place, form))?,
                        _ => return cx.step_with("send", (from.1, to, way, forms), |me, cx, (from, to, way, forms)| me.send(cx, from, to, way, forms)),
                    };
                    cx.sleep(Duration::from_secs(1)).await?;
                    let coat = shape(coat, forms[1]);
                    match way {
                        Way::Call => cx.call(Wardrobe::at(to.0).put(to.1, coat, forms[2])).await,
                        _ => cx.step_with("put", (to.1, coat, forms[2]), |me, cx, (place, coat, form)| me.put(cx, place, coat, form)),
                    }
                }

                pub fn send(&mut self, cx: &mut Context, from: u8, to: Spot, way: Way, forms: [Form; 3]) -> Result {
                    let (coat, other) = (shape(self.take(cx, from, forms[0])?, forms[1]), Wardrobe::at(to.0));
                    Ok(match way {
                        Way::Message => cx.send(other.put(to.1, coat, forms[2])),
                        Way::Timer => cx.set_timer("t", Duration::from_secs(1), other.put(to.1, coat, forms[2])),
                        Way::Parts => cx.send(other.assemble(to.1, Parts { half: coat.size, $($ticket: coat.$ticket,)? rest: Rest::NONE }, forms[2])),
                        _ => self.put(cx, to.1, coat, forms[2])?,
                    })
                }

                /// It takes every coat out to look at it, so it must be undone.
                pub fn show(&mut self, cx: &mut Context) -> Result {
                    let all = (0..2 * KINDS).map(|place| self.swap(cx, place, None));
                    Err(reject(json!(all.collect::<Result<Vec<_>>>()?)))
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Wardrobe>()
            }
        }
    };
}

build!(old);
build!(new, ticket);
use new::Wardrobe;

/// Each coat's size and ticket.
type Model = BTreeMap<Spot, (u64, u64)>;

fn coats(world: &mut World) -> Model {
    let mut all = Model::new();
    for role in 0..2 {
        let shown = world.call(Wardrobe::at(role).show()).unwrap_err().to_string();
        let places: Vec<Value> = serde_json::from_str(&shown[shown.find('[').unwrap()..]).unwrap();
        let number = |coat: &Value, name| coat[name].as_u64().unwrap();
        let coats = (0..).zip(places).filter(|(_, it)| !it.is_null());
        all.extend(
            coats.map(|(at, it)| ((role, at), (number(&it, "size"), number(&it, "ticket")))),
        );
    }
    all
}

/// Whether the place is an enum, whose variant's name could be a value of a coat.
fn is_variant((_, place): Spot) -> bool {
    matches!(place / 2, 1 | 2)
}

/// Draws a build for each role.
fn mix(world: &mut World, rng: &mut Rng) {
    for role in 0..2 {
        let build = if rng.one_in(3) { new::registry() } else { old::registry() };
        world.builds.insert(crate::world::id(&format!("wardrobe/{role}")), build);
    }
    world.deploy(new::registry());
}

#[test]
fn no_mix_of_builds_drops_or_sets_a_ticket_and_a_lone_coat_never_waits() {
    let (mut turns, mut waits) = (0, 0);
    for seed in 0..300 {
        let (mut rng, mut world, mut model) =
            (Rng::new(seed), World::new(new::registry()), Model::new());
        world.rng = Rng::new(seed);
        for turn in 0..40 {
            let mut spot = || (rng.below(2) as u8, rng.below(2 * u64::from(KINDS)) as u8);
            let (mut to, spots) = (spot(), Vec::from_iter(model.keys().copied()));
            let from = if spots.is_empty() { to } else { rng.pick(&spots) };
            mix(&mut world, &mut rng);
            world.warnings.clear();
            let mut calls = 0;
            // Gives the last reply, once every role has had the new build.
            let mut finish = |rng: &mut Rng, call: selvedge_role::Call<Value>| {
                calls += 1;
                let key = CallId::Key(format!("{turn}-{calls}").into());
                world.send(&key, call.clone());
                for span in [rng.below(1500), 2000] {
                    world.run(span);
                    mix(&mut world, rng);
                }
                world.run(2000);
                world.builds.clear();
                world.deploy(new::registry());
                world.send(&key, call.clone());
                world.run(600_000);
                let reply = world.send(&key, call).unwrap().unwrap().1.unwrap();
                serde_json::from_slice::<Value>(&reply).unwrap()
            };
            let call = |role: u8, method, args| {
                selvedge_role::Call::untyped("wardrobe", role, method, &args)
            };
            let (is_sound, what) = match rng.below(if spots.is_empty() { 1 } else { 8 }) {
                0 | 1 => {
                    let size = turn + 1;
                    let ticket = finish(
                        &mut rng,
                        call(to.0, "hang", json!({ "place": to.1, "size": size })),
                    );
                    model.insert(to, (size, ticket.as_u64().unwrap()));
                    (spots.is_empty(), format!("hang {to:?}"))
                }
                2 => {
                    finish(&mut rng, call(from.0, "discard", json!({ "place": from.1 })));
                    (
                        model.remove(&from).is_some() && !is_variant(from),
                        format!("discard {from:?}"),
                    )
                }
                _ => {
                    use {Form::*, Way::*};
                    let way = rng.pick(&[Direct, Message, Parts, Timer, Steps, Call, Reply]);
                    let mut forms =
                        [(); 3].map(|()| rng.pick(&[Whole, Whole, Edited, Edited, Rebuilt]));
                    forms[0] = if rng.one_in(4) { Copied } else { forms[0] };
                    to = if rng.one_in(5) { from } else { to };
                    to.0 = if matches!(way, Direct | Steps) { from.0 } else { to.0 };
                    let (role, method, from_arg) = match way {
                        Reply => (to.0, "carry", json!(from)),
                        Steps | Call => (from.0, "carry", json!(from)),
                        _ if rng.one_in(3) => (from.0, "carry", json!(from)),
                        _ => (from.0, "send", json!(from.1)),
                    };
                    let args = json!({ "from": from_arg, "to": to, "way": way, "forms": forms });
                    finish(&mut rng, call(role, method, args));
                    if forms[0] == Copied && from != to {
                        finish(&mut rng, call(from.0, "discard", json!({ "place": from.1 })));
                    }
                    let (size, ticket) = model.remove(&from).unwrap();
                    let edits = forms.iter().filter(|it| matches!(it, Edited | Rebuilt)).count();
                    model.insert(to, (size + 1000 * edits as u64, ticket));
                    // A message and a pair have the place's number beside the coat.
                    let is_sound = spots.len() == 1
                        && matches!(way, Direct | Steps | Reply)
                        && forms.iter().all(|it| matches!(it, Whole | Edited))
                        && !(is_variant(from)
                            || is_variant(to)
                            || [from, to].iter().any(|it| it.1 / 2 == 4));
                    (is_sound, format!("{from:?} to {to:?} by {way:?} as {forms:?}"))
                }
            };
            let context = format!("seed {seed}, turn {turn}: {what}: {:?}", world.warnings.first());
            assert!(!is_sound || world.warnings.is_empty(), "a sound turn waits: {context}");
            (turns, waits) = (turns + 1, waits + u32::from(!world.warnings.is_empty()));
            assert_eq!(coats(&mut world), model, "{context}");
        }
    }
    println!("{waits} of {turns} turns have waited");
    assert!(waits > turns / 10 && waits < turns * 2 / 3);
}
