//! A fabric is put back from a backup, and the database remembers what it did after that backup.

use crate::support::{Fabric, assert_refused, eventually};
use rusqlite::Connection;
use std::path::Path;
use std::process::Command;

const FLAGS: &[&str] = &["--peers", "3"];
const ENVIRONMENT: &[(&str, &str)] = &[("LEDGER_DATABASE", "ledger.sqlite")];

fn up() -> Fabric {
    Fabric::up_with(env!("CARGO_BIN_EXE_sqlite-ledger"), FLAGS, ENVIRONMENT)
}

/// Books each amount, and waits until the database has the last.
fn book(fabric: &Fabric, amounts: &[i64]) {
    for amount in amounts {
        fabric.json(&["call", "ledger/main", "book", &format!(r#"{{"amount":{amount}}}"#)]);
    }
    eventually("the booking", || booked(fabric).last() == amounts.last());
}

fn booked(fabric: &Fabric) -> Vec<i64> {
    let database = Connection::open(fabric.path("ledger.sqlite")).unwrap();
    let mut query = database.prepare("SELECT amount FROM bookings").ok();
    let rows = query.as_mut().and_then(|it| it.query_map([], |row| row.get(0)).ok());
    rows.into_iter().flatten().flatten().collect()
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn back_up(fabric: &Fabric) {
    fabric.json(&["backup"]);
    copy(&fabric.path("fabric"), &fabric.path("backup"));
    fabric.json(&["backup", "--resume"]);
}

fn put_back(fabric: &mut Fabric) {
    fabric.end();
    std::fs::remove_dir_all(fabric.path("fabric")).unwrap();
    copy(&fabric.path("backup"), &fabric.path("fabric"));
}

/// Puts the backup in place of the fabric's folder, and marks it. A peer's data may be left out.
fn restore(fabric: &mut Fabric, lost: Option<usize>) {
    put_back(fabric);
    if let Some(peer) = lost {
        std::fs::remove_dir_all(fabric.peer(peer)["dir"].as_str().unwrap()).unwrap();
    }
    assert!(fabric.run(&["restore", "--dir", "fabric"]).status.success());
    fabric.start(FLAGS, ENVIRONMENT);
}

#[test]
fn a_restored_fabric_uses_no_effect_number_or_pin_again() {
    let mut fabric = up();
    let pin = |fabric: &Fabric, name| fabric.json(&["pin", "create", name])["id"].as_u64().unwrap();
    book(&fabric, &[1]);
    assert_refused(&mut fabric.command(&["restore", "--dir", "fabric"]), "another process");
    std::fs::create_dir(fabric.path("empty")).unwrap();
    assert_refused(&mut fabric.command(&["restore", "--dir", "empty"]), "no peer's data");
    back_up(&fabric);
    book(&fabric, &[2, 3, 4]);
    let forgotten = pin(&fabric, "lost");

    restore(&mut fabric, None);
    book(&fabric, &[10, 20, 30, 40]);
    assert_eq!(booked(&fabric), [1, 2, 3, 4, 10, 20, 30, 40]);
    assert!(pin(&fabric, "new") > forgotten);
    let mark = Path::new(fabric.peer(0)["dir"].as_str().unwrap()).join("RESTORED");
    eventually("the mark's end", || !mark.exists());

    // Without the mark, the database is far ahead of the fabric, and holds it off.
    put_back(&mut fabric);
    fabric.start(FLAGS, ENVIRONMENT);
    fabric.json(&["call", "ledger/main", "book", r#"{"amount":50}"#]);
    eventually("the wait in the status", || {
        let status = String::from_utf8(fabric.run(&["status"]).stdout).unwrap();
        let is_named = |line: &str| line.contains("ledger/main") && line.contains("fenced by");
        status.lines().any(is_named)
    });
    assert_eq!(booked(&fabric).last(), Some(&40));
    let database = Connection::open(fabric.path("ledger.sqlite")).unwrap();
    database.execute("UPDATE fences SET generation = 0", []).unwrap();
    book(&fabric, &[60]);
    assert_eq!(booked(&fabric), [1, 2, 3, 4, 10, 20, 30, 40, 50, 60]);
}

#[test]
fn a_backup_refills_the_peer_whose_archive_is_lost() {
    let mut fabric = up();
    let is_healthy = |fabric: &Fabric| {
        fabric.get(1, "/v1/health").is_some_and(|it| it.contains(r#""condition":"healthy""#))
    };
    book(&fabric, &[1]);
    eventually("three copies", || is_healthy(&fabric));
    back_up(&fabric);

    restore(&mut fabric, Some(0));
    eventually("the refill", || is_healthy(&fabric));
    let reply = fabric.json(&["call", "ledger/main", "book", r#"{"amount":10}"#]);
    assert_eq!(reply["result"], 11);
}
