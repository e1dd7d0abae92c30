//! A role that books entries in a SQLite database, which refuses the role's deposed owners.
//!
//! Every peer opens the database at `$LEDGER_DATABASE`, as it would a shared database server.

use anyhow::{Context as _, bail};
use rusqlite::{Connection, OptionalExtension, ToSql, TransactionBehavior, params};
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
    CREATE TABLE IF NOT EXISTS fences (role TEXT PRIMARY KEY, generation INTEGER);
    CREATE TABLE IF NOT EXISTS origins (role TEXT, origin INTEGER, seq INTEGER, PRIMARY KEY (role, origin));
    CREATE TABLE IF NOT EXISTS bookings (role TEXT, amount INTEGER, balance INTEGER, generation INTEGER);";

/// Releases without origins kept each role's last effect in `fences.seq`. Those effects have origin 0.
const UPGRADE: &str = "
    INSERT INTO origins SELECT role, 0, seq FROM fences;
    ALTER TABLE fences DROP COLUMN seq;";

/// Checks the fence and applies the effect in one transaction, so no pause can come between them.
fn apply(effect: &OutsideEffect) -> anyhow::Result<Bytes> {
    let (role, generation, origin) =
        (effect.fence.role.as_str(), effect.fence.generation.0, effect.origin);
    eprintln!("database: {role} brings booking {} in generation {generation}", effect.seq as u32);
    let path = std::env::var_os("LEDGER_DATABASE").context("LEDGER_DATABASE is not set")?;
    let mut database = Connection::open(path)?;
    database.busy_timeout(Duration::from_secs(60))?;
    database.pragma_update(None, "journal_mode", "WAL")?;
    let transaction = database.transaction_with_behavior(TransactionBehavior::Immediate)?;
    transaction.execute_batch(SCHEMA)?;
    if transaction.column_exists(None, "fences", "seq")? {
        transaction.execute_batch(UPGRADE)?;
    }

    let number = |query, keys: &[&dyn ToSql]| {
        transaction
            .query_row(query, keys, |row| row.get(0))
            .optional()
            .map(Option::unwrap_or_default)
    };
    let last =
        number("SELECT seq FROM origins WHERE role = ? AND origin = ?", params![role, origin])?;
    let mut fence = FenceRecord {
        generation: number("SELECT generation FROM fences WHERE role = ?", params![role])?,
        applied: [(origin, last)].into(),
    };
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
    transaction.execute("REPLACE INTO fences VALUES (?, ?)", params![role, fence.generation])?;
    let applied = params![role, origin, fence.applied[&origin]];
    transaction.execute("REPLACE INTO origins VALUES (?, ?, ?)", applied)?;
    transaction.commit()?;
    Ok("null".into())
}

#[global_allocator]
static ALLOCATOR: selvedge::Allocator = selvedge::Allocator;

fn main() -> std::process::ExitCode {
    let database = |effect: &OutsideEffect| apply(effect).map_err(|error| format!("{error:#}"));
    Program::new().role::<Ledger>().resource("database", database).main()
}
