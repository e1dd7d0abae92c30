//! What must survive when builds take turns with a role, each changed only as the manual allows.

use crate::world::World;
use selvedge_role::{Context, Flow, Registry, Result, role, stored};
use selvedge_types::request::CallId;
use std::collections::VecDeque;

macro_rules! build {
    ($module:ident $(, $note:ident)?) => {
        mod $module {
            use super::*;

            /// It is closed, so the old build can't read what the new one has written.
            #[stored(closed)]
            #[derive(Default)]
            struct Entry {
                amount: i64,
                $(#[serde(default)] $note: String,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Account {
                balance: i64,
                /// The last two entries.
                recent: VecDeque<Entry>,
            }

            #[role(kind = "account", crate = selvedge_role)]
            #[allow(clippy::needless_update, clippy::unit_arg)]
            impl Account {
                /// It has no way to fail.
                pub fn deposit(&mut self, amount: i64) {
                    self.balance += amount;
                    self.recent.push_back(Entry { amount, ..Entry::default() });
                    if self.recent.len() > 2 {
                        self.recent.pop_front();
                    }
                }

                pub fn pay(&mut self, cx: &mut Context, to: String, amount: i64) {
                    self.balance -= amount;
                    cx.send(Account::at(to).deposit(amount));
                }

                /// Holds an amount for a minute, and gives it back.
                pub async fn hold(cx: Flow<'_, Self>, amount: i64) -> Result {
                    cx.step_with("withdraw", amount, |me, _, amount| Ok(me.balance -= amount))?;
                    cx.sleep(selvedge_types::Duration::from_secs(60)).await?;
                    cx.step_with("refund", amount, |me, _, amount| Ok(me.deposit(amount)))
                }

                $(pub fn annotate(&mut self, $note: String) {
                    self.balance += $note.len() as i64;
                })?

                $(pub fn send_note(&mut self, cx: &mut Context, $note: String) {
                    cx.send(Account::at("b").annotate($note));
                })?

                pub fn save_daily(&mut self, cx: &mut Context) {
                    let day = selvedge_types::Duration::from_secs(86_400);
                    cx.every("save", day, Account::at(cx.name()).deposit(100));
                }

                pub fn balance(&self) -> i64 {
                    self.balance
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Account>()
            }
        }
    };
}

build!(old);
build!(new, note);
use new::Account;

/// The new build has written two entries of `account/b`, which has 3.
fn upgraded() -> World {
    let mut world = World::new(new::registry());
    (1..=2).for_each(|amount| world.call(Account::at("b").deposit(amount)).unwrap());
    world
}

/// Lets the old build own the roles for two minutes, and then the new one for an hour.
fn after_an_old_owner(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    world.deploy(old::registry());
    meanwhile(world);
    world.run(120_000);
    world.deploy(new::registry());
    world.run(3_600_000);
}

#[test]
fn a_message_that_the_old_build_may_not_take_is_not_lost() {
    let mut world = upgraded();
    after_an_old_owner(&mut world, |it| it.call(Account::at("a").pay("b".into(), 100)).unwrap());
    let balances = ["a", "b"].map(|name| world.call(Account::at(name).balance()).unwrap());
    assert_eq!(balances, [-100, 103], "{:?}", world.warnings);
}

#[test]
fn a_step_that_the_old_build_may_not_take_is_not_lost() {
    let (mut world, call) = (upgraded(), CallId::Key("hold".into()));
    world.send(&call, Account::at("b").hold(100));
    after_an_old_owner(&mut world, |_| {});
    let result = world.result::<()>(&call);
    assert_eq!(world.call(Account::at("b").balance()), Ok(3), "{result:?}");
}

#[test]
fn a_keyed_call_that_the_old_build_refused_runs_on_the_new_one() {
    let (mut world, call) = (upgraded(), CallId::Key("deposit".into()));
    after_an_old_owner(&mut world, |it| drop(it.send(&call, Account::at("b").deposit(100))));
    let reply = world.send(&call, Account::at("b").deposit(100));
    assert_eq!(world.call(Account::at("b").balance()), Ok(103), "{reply:?}");
}

#[test]
fn a_method_that_the_old_build_lacks_loses_no_message_and_spoils_no_key() {
    let (mut world, call) = (upgraded(), CallId::Key("note".into()));
    world.call(Account::at("a").send_note("x".into())).unwrap();
    after_an_old_owner(&mut world, |it| {
        drop(it.send(&call, Account::at("b").annotate("yy".into())))
    });
    world.send(&call, Account::at("b").annotate("yy".into()));
    assert_eq!(world.call(Account::at("b").balance()), Ok(6));
}

#[test]
fn a_period_that_the_old_build_may_not_take_is_not_skipped() {
    let mut world = upgraded();
    world.call(Account::at("b").save_daily()).unwrap();
    world.run(86_400_000 - 60_000);
    after_an_old_owner(&mut world, |_| {});
    assert_eq!(world.call(Account::at("b").balance()), Ok(103));
}

macro_rules! lamps {
    ($module:ident, $($state:ident),*) => {
        mod $module {
            use super::*;

            #[stored]
            pub enum Mode { $($state),* }

            const MODES: selvedge_role::Map<u8, Mode> = selvedge_role::Map::new("modes");

            #[stored]
            #[derive(Default)]
            pub struct Lamps {
                lit: u64,
            }

            #[role(kind = "lamps", crate = selvedge_role)]
            impl Lamps {
                pub fn set(&mut self, cx: &mut Context, mode: Mode) {
                    MODES.insert(cx, &0, &mode);
                }

                pub fn ask(&mut self, cx: &mut Context) {
                    cx.send(Lamps::at("b").count());
                }

                /// It passes over errors.
                fn count(&mut self, cx: &mut Context) {
                    self.lit += MODES.iter(cx).flatten().count() as u64;
                }

                pub fn lit(&self) -> u64 {
                    self.lit
                }
            }
        }
    };
}

lamps!(plain, On);
lamps!(dimmed, On, Dim);

#[test]
fn a_method_cannot_pass_over_an_entry_that_its_build_cannot_read() {
    let new = || Registry::default().with_role::<dimmed::Lamps>();
    let mut world = World::new(new());
    world.call(dimmed::Lamps::at("b").set(dimmed::Mode::Dim)).unwrap();
    world.deploy(Registry::default().with_role::<plain::Lamps>());
    world.call(dimmed::Lamps::at("a").ask()).unwrap();
    world.run(60_000);
    world.deploy(new());
    world.run(60_000);
    assert_eq!(world.call(dimmed::Lamps::at("b").lit()), Ok(1));
}
