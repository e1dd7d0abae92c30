//! A paused owner wakes after its successor has reached the database, and is refused.

use crate::support::{Fabric, eventually};
use rusqlite::Connection;

#[test]
fn the_database_refuses_an_owner_that_slept_through_its_replacement() {
    let environment = [("LEDGER_DATABASE", "ledger.sqlite")];
    let fabric =
        Fabric::up_with(env!("CARGO_BIN_EXE_sqlite-ledger"), &["--peers", "3"], &environment);
    let database = Connection::open(fabric.path("ledger.sqlite")).unwrap();
    database.pragma_update(None, "journal_mode", "WAL").unwrap();
    let book = |amount: i64| {
        let reply =
            fabric.json(&["call", "ledger/main", "book", &format!(r#"{{"amount":{amount}}}"#)]);
        reply["generation"].as_u64().unwrap()
    };
    let bookings = || -> Vec<(i64, u64)> {
        let mut query = database.prepare("SELECT balance, generation FROM bookings").ok();
        let rows = query.as_mut().map(|it| it.query_map([], |row| row.try_into()).unwrap());
        rows.into_iter().flatten().map(Result::unwrap).collect()
    };
    let old = book(10);
    eventually("the first booking", || bookings().len() == 1);
    let owner = fabric.find(&fabric.json(&["explain", "ledger/main"])["owner"]);

    // The lock holds the owner between taking its committed effect and applying it.
    database.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(book(5), old);
    eventually("the second effect", || fabric.log(owner).contains("brings booking 2"));
    fabric.pause(owner);
    database.execute_batch("ROLLBACK").unwrap();

    eventually("a new owner", || fabric.json(&["peers", "--down"])["peers"][0].is_object());
    let new = book(1);
    assert!(new > old);
    eventually("the new owner's bookings", || bookings().len() == 3);

    assert_eq!(bookings()[1], (15, new), "the owner applied its effect before it stopped");
    fabric.signal(owner, "CONT");
    eventually("the refusal", || fabric.log(owner).contains(&format!("refused generation {old}")));
    assert_eq!(bookings(), [(10, old), (15, new), (16, new)]);
}
