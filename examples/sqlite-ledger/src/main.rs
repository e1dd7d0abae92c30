//! A role that books entries in a SQLite database, which refuses the role's deposed owners.
//!
//! Every peer opens the database at `$LEDGER_DATABASE`, as it would a shared database server.

use anyhow::{Context as _, bail};
use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params};
use selvedge::{
    Admission, Bytes, Context, Duration, FenceRecord, OutsideEffect, Program, role, stored,
};

#[stored]
#[derive(Default)]
struct Ledger {
    balance: i64,
}

#[stored(closed)]
struct Booking {
    amount: i64,
    balance: i64,
}

#[role(kind = "ledger")]
impl Ledger {
    pub fn book(&mut self, cx: &mut Context, amount: i64) -> selvedge::Result<i64> {
        self.balance =
            self.balance.checked_add(amount).ok_or_else(|| selvedge::reject("overflow"))?;
        cx.send_outside("database", &Booking { amount, balance: self.balance });
        Ok(self.balance)
    }
}

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS fences (role TEXT PRIMARY KEY, generation INTEGER, seq INTEGER);
    CREATE TABLE IF NOT EXISTS bookings (role TEXT, amount INTEGER, balance INTEGER, generation INTEGER);";

/// Checks the fence and applies the effect in one transaction, so no pause can come between them.
fn apply(effect: &OutsideEffect) -> anyhow::Result<Bytes> {
    let (role, generation) = (effect.fence.role.as_str(), effect.fence.generation.0);
    eprintln!("database: {role} brings booking {} in generation {generation}", effect.seq as u32);
    let path = std::env::var_os("LEDGER_DATABASE").context("LEDGER_DATABASE is not set")?;
    let mut database = Connection::open(path)?;
    database.busy_timeout(Duration::from_secs(60))?;
    database.pragma_update(None, "journal_mode", "WAL")?;
    let transaction = database.transaction_with_behavior(TransactionBehavior::Immediate)?;
    transaction.execute_batch(SCHEMA)?;

    let stored =
        transaction.query_row("SELECT generation, seq FROM fences WHERE role = ?", [role], |row| {
            Ok(FenceRecord { generation: row.get(0)?, seq: row.get(1)? })
        });
    let mut fence = stored.optional()?.unwrap_or_default();
    match fence.admit(effect) {
        Admission::Fenced(by) => {
            eprintln!("database: refused generation {generation} of {role}");
            bail!("fenced by generation {by}");
        }
        Admission::Repeat => {}
        Admission::Apply => {
            let Booking { amount, balance } = serde_json::from_slice(&effect.payload)?;
            let booking = params![role, amount, balance, generation];
            transaction.execute("INSERT INTO bookings VALUES (?, ?, ?, ?)", booking)?;
        }
    }
    transaction.execute(
        "REPLACE INTO fences VALUES (?, ?, ?)",
        params![role, fence.generation, fence.seq],
    )?;
    transaction.commit()?;
    Ok("null".into())
}

fn main() -> std::process::ExitCode {
    let database = |effect: &OutsideEffect| apply(effect).map_err(|error| format!("{error:#}"));
    Program::new().role::<Ledger>().resource("database", database).main()
}
