//! A method's `Err` undoes its turn, whatever the return type is called.

use crate::world::World;
use selvedge_role::{Flow, Registry, Result as Verdict, ensure, role, stored};

type Outcome<T> = Verdict<T>;
type Paid = Verdict<i64>;

/// Nothing but its name is a result's.
#[stored]
#[derive(Debug, PartialEq)]
struct Result(i64);

#[stored]
#[derive(Default)]
struct Purse {
    balance: i64,
}

impl Purse {
    fn take(&mut self, amount: i64) -> Paid {
        self.balance -= amount;
        ensure!(self.balance >= 0, "overdrawn");
        Ok(self.balance)
    }
}

macro_rules! purse {
    ($given:ty) => {
        #[role(kind = "purse", crate = selvedge_role)]
        impl Purse {
            pub fn generic(&mut self, amount: i64) -> Outcome<i64> {
                self.take(amount)
            }

            pub fn renamed(&mut self, amount: i64) -> Verdict<i64> {
                self.take(amount)
            }

            pub fn by_macro(&mut self, amount: i64) -> $given {
                self.take(amount)
            }

            pub async fn stepwise(cx: Flow<'_, Self>, amount: i64) -> Paid {
                cx.step_with("take", amount, |purse, _, amount| purse.take(amount))
            }

            pub fn balance(&self) -> Result {
                Result(self.balance)
            }

            pub fn currency(&self) -> String {
                "euro".into()
            }
        }
    };
}

purse!(selvedge_role::Result<i64>);

#[test]
fn a_result_under_any_name_undoes_its_turn_and_nothing_else_is_taken_for_one() {
    let mut world = World::new(Registry::default().with_role::<Purse>());
    let purse = Purse::at("a");
    for call in [purse.generic(5), purse.renamed(5), purse.by_macro(5), purse.stepwise(5)] {
        assert!(world.call(call).unwrap_err().to_string().contains("overdrawn"));
    }
    assert_eq!(world.call(purse.generic(-3)), Ok(3));
    assert_eq!(world.call(purse.balance()), Ok(Result(3)));
}

/// Code that the second release compiled.
mod odd {
    #![forbid(unreachable_code)]

    use selvedge_role::{Flow, Result, role, stored};

    #[stored]
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Odd(pub u64);

    struct Ladder;

    impl Ladder {
        fn step(&self, rung: u64) -> u64 {
            rung + 1
        }
    }

    macro_rules! disabled {
        ($code:expr) => {};
    }

    #[role(kind = "odd", crate = selvedge_role)]
    impl Odd {
        pub fn whole(&self) -> Self {
            self.clone()
        }

        pub async fn traced(cx: Flow<'_, Self>) -> Result<Self> {
            disabled!(cx.step("trace", |me, _| Ok(me.0)));
            cx.step("copy", |me, _| Ok(me.clone()))
        }

        pub async fn shadowed(cx: Flow<'_, Self>) -> Result<u64> {
            let (rung, ladder) = (cx.step("read", |me, _| Ok(me.0))?, Some(Ladder));
            Ok(if let Some(cx) = ladder { cx.step(rung) } else { rung })
        }
    }
}

#[test]
fn a_method_may_return_self_and_have_steps_that_are_dropped_or_are_no_flows() {
    let mut world = World::new(Registry::default().with_role::<odd::Odd>());
    let odd = odd::Odd::at("a");
    assert_eq!(world.call(odd.whole()), Ok(odd::Odd(0)));
    assert_eq!(world.call(odd.traced()), Ok(odd::Odd(0)));
    assert_eq!(world.call(odd.shadowed()), Ok(1));
}
