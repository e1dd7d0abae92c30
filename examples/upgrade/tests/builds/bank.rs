//! Two builds of a bank run side by side under drawn faults, and no money is lost.
//!
//! The new one has a field, a variant and a method that the old one lacks, and uses them at once.

use selvedge::sim::{User, Verdict, Workload};
use selvedge::{Context, Duration, Flow, Program, Rest, Result, role, stored};
use std::collections::{BTreeMap, VecDeque};

const ACCOUNTS: u64 = 6;

/// What an account's owner says of it.
#[stored]
#[derive(Debug)]
struct Audit {
    balance: i64,
    /// Whether a payment came before the one that was sent ahead of it.
    has_gap: bool,
    is_old: bool,
}

macro_rules! build {
    ($module:ident, $is_old:literal, $coin:ident $(, $memo:ident)?) => {
        #[allow(clippy::needless_update, clippy::unit_arg, dead_code)]
        mod $module {
            use super::*;

            #[stored]
            #[allow(non_camel_case_types)]
            enum Coin { Copper $(, $memo)? }

            #[stored]
            #[derive(Default)]
            struct Entry {
                amount: i64,
                $(#[serde(default)] $memo: u64,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Account {
                balance: i64,
                recent: VecDeque<Entry>,
                sent: BTreeMap<u64, u64>,
                received: BTreeMap<String, u64>,
                has_gap: bool,
            }

            #[role(kind = "account")]
            impl Account {
                pub fn pay(&mut self, cx: &mut Context, to: u64, amount: i64) {
                    self.balance -= amount;
                    let (number, from) = (self.sent.entry(to).or_default(), cx.name().to_owned());
                    *number += 1;
                    let coin = if amount % 3 == 0 { Coin::$coin } else { Coin::Copper };
                    $(if amount % 3 == 1 {
                        return cx.send(Account::at(to).$memo(from, *number, amount));
                    })?
                    cx.send(Account::at(to).receive(from, *number, amount, coin));
                }

                fn receive(&mut self, from: String, number: u64, amount: i64, _coin: Coin) {
                    self.has_gap |= self.received.insert(from, number).unwrap_or(0) + 1 != number;
                    self.deposit(amount);
                }

                $(fn $memo(&mut self, from: String, number: u64, amount: i64) {
                    self.receive(from, number, amount, Coin::Copper);
                })?

                pub async fn transfer(cx: Flow<'_, Self>, to: u64, amount: i64) -> Result {
                    cx.step_with("withdraw", amount, |me, _, amount| Ok(me.balance -= amount))?;
                    if cx.call(Account::at(to).deposit(amount)).await.is_err() {
                        cx.step_with("refund", amount, |me, _, amount| Ok(me.deposit(amount)))?;
                    }
                    Ok(())
                }

                fn deposit(&mut self, amount: i64) -> Coin {
                    self.balance += amount;
                    self.recent.push_back(Entry { amount $(, $memo: 1)?, rest: Rest::NONE });
                    if self.recent.len() > 2 {
                        self.recent.pop_front();
                    }
                    Coin::$coin
                }

                pub fn audit(&mut self) -> Audit {
                    Audit { balance: self.balance, has_gap: self.has_gap, is_old: $is_old, rest: Rest::NONE }
                }
            }
        }
    };
}

build!(old, true, Copper);
build!(new, false, memo, memo);

struct Customers;

impl Workload for Customers {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        while !user.is_over() && user.site() < 3 {
            let (from, to) = (new::Account::at(user.random(ACCOUNTS)), user.random(ACCOUNTS));
            let amount = user.random(100) as i64;
            let call =
                if user.random(8) == 0 { from.transfer(to, amount) } else { from.pay(to, amount) };
            let _any_outcome = user.call(call).await;
            user.sleep(Duration::from_millis(user.random(300))).await;
        }
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        // A parked call tries again every four minutes or so.
        let give_up = user.now() + Duration::from_secs(400);
        loop {
            let mut audits = Vec::new();
            for account in 0..ACCOUNTS {
                audits.extend(user.call(new::Account::at(account).audit()).await.ok());
            }
            let sum: i64 = audits.iter().map(|it| it.balance).sum();
            let is_whole = audits.len() as u64 == ACCOUNTS && sum == 0;
            if audits.iter().any(|it| it.has_gap) || !is_whole && user.now() > give_up {
                return Err(format!("the balances add up to {sum}: {audits:?}"));
            }
            // Money rightly waits for as long as an old build owns an account.
            if is_whole || audits.iter().any(|it| it.is_old) {
                return Ok(());
            }
            user.sleep(Duration::from_secs(2)).await;
        }
    }
}

#[test]
fn no_money_is_lost() {
    let old = Program::new().role::<old::Account>();
    let new = Program::new().role::<new::Account>().workload(Customers);
    new.simulator().upgrading_from(old.registry()).sweep(0..40).unwrap().assert_ok();
}
