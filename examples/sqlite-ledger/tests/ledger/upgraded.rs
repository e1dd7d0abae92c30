//! Effects that a release without origins has left waiting arrive once.

use crate::support::eventually;
use crate::support::sample::{Host, Sample};
use rusqlite::Connection;
use std::path::Path;

const HOSTS: [Host; 3] = [
    ["a", "site-a", "127.78.9.1:17000"],
    ["b", "site-b", "127.78.9.2:17000"],
    ["c", "site-c", "127.78.9.3:17000"],
];

/// The peers ran `ef8cb30d`, and were killed. Each role's bookings of 20 and 30 wait in their
/// folders, and the database has the 20 already. An earlier restore had `ledger/lifted` forget the
/// bookings of 2 and 3, so it has a lift, without which the database would hold it off.
#[test]
fn waiting_effects_are_applied_once_to_a_database_with_the_old_table() {
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/without-origins");
    let file = tempfile::tempdir().unwrap();
    let path = file.path().join("ledger.sqlite");
    let database = Connection::open(&path).unwrap();
    database.pragma_update(None, "journal_mode", "WAL").unwrap();
    database.execute_batch(&std::fs::read_to_string(sample.join("ledger.sql")).unwrap()).unwrap();
    let numbers = |query: &str, role: &str| -> Vec<i64> {
        let mut query = database.prepare(query).unwrap();
        query.query_map([role], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    };

    let folders = HOSTS.map(|[host, ..]| sample.join(format!("{host}-0")));
    let program = env!("CARGO_BIN_EXE_sqlite-ledger");
    let fabric = Sample::start(program, &HOSTS, &folders, &[("LEDGER_DATABASE", &path)]);
    for (role, before) in [("ledger/plain", &[][..]), ("ledger/lifted", &[1, 2, 3])] {
        let booked = || numbers("SELECT amount FROM bookings WHERE role = ?", role);
        eventually("the waiting booking", || booked().contains(&30));
        fabric.json(&format!(r#"call {role} book {{"amount":40}}"#));
        eventually("the new booking", || booked().contains(&40));
        assert_eq!(booked(), [before, &[10, 20, 30, 40]].concat());
        let origins = numbers("SELECT origin FROM origins WHERE role = ? ORDER BY origin", role);
        assert!(matches!(origins[..], [0, _]), "{origins:?}");
    }
}
