//! Getting lost chunks back.

use crate::support::{Fabric, eventually, noise};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

fn segments_of(fabric: &Fabric, peer: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(fabric.path(&format!("fabric/fabric/peer-{peer}/data"))).unwrap();
    files.map(|it| it.unwrap().path()).filter(|it| it.extension() == Some("seg".as_ref())).collect()
}

#[test]
fn a_lost_chunk_is_recovered_from_a_folder_that_is_no_longer_in_use() {
    let (fabric, body) =
        (Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]), noise(5000));
    fs::write(fabric.path("file"), &body).unwrap();
    let hash = fabric.json(&["put", "file"])["hash"].as_str().unwrap().to_owned();
    let name = "chunks-000000001.seg";
    let segment = |peer| fabric.path(&format!("fabric/fabric/peer-{peer}/data/{name}"));
    let find = |peer| fs::read(segment(peer)).ok()?.windows(body.len()).position(|it| it == body);
    eventually("three copies", || (0..3).all(|peer| find(peer).is_some()));
    let keep = |folder| {
        fs::create_dir(fabric.path(folder)).unwrap();
        fs::copy(segment(0), fabric.path(folder).join(name)).unwrap();
    };
    keep("good");
    // Its list has rotted, and its body has not.
    let mut kept = fs::read(segment(0)).unwrap();
    let listed = kept.windows(32).position(|it| it == selvedge_types::Hash::of(&body).0).unwrap();
    kept[listed] ^= 1;
    fs::write(fabric.path("good").join(name), kept).unwrap();
    for peer in 0..3 {
        let file = fs::File::options().write(true).open(segment(peer)).unwrap();
        file.write_all_at(&[0; 64], find(peer).unwrap() as u64).unwrap();
    }
    keep("bad");
    eventually("a listed loss", || {
        assert!(!fabric.run(&["get", &hash]).status.success());
        fabric.json(&["lost-chunks"])["chunks"].as_array().unwrap().len() == 1
    });
    let recover = |folder| fabric.json(&["lost-chunks", "--recover-from", folder]);
    assert_eq!(recover("bad"), serde_json::json!({ "recovered": 0, "left": 1 }));
    assert_eq!(recover("good"), serde_json::json!({ "recovered": 1, "left": 0 }));
    assert!(fabric.run(&["get", &hash]).stdout == body);
    eventually("an empty list", || fabric.json(&["lost-chunks"])["chunks"][0].is_null());
}

#[test]
fn so_is_one_that_nobody_can_name() {
    // The default, since the list of losses grows with the slots.
    let flags = ["--peers", "3", "--slots", "65536"];
    let (mut fabric, body) = (Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &flags), noise(5000));
    fs::write(fabric.path("file"), &body).unwrap();
    fabric.json(&["pin", "create", "early"]);
    let hash = fabric.json(&["put", "file", "--pin", "early"])["hash"].as_str().unwrap().to_owned();
    let name = "chunks-000000001.seg";
    let segments = [0, 1, 2].map(|it| fabric.path(&format!("fabric/fabric/peer-{it}/data/{name}")));
    let list: selvedge_types::Hash = hash.parse().unwrap();
    eventually("three copies", || {
        segments.iter().all(|it| {
            fs::read(it).is_ok_and(|it| it.len() > 5000 && it.windows(32).any(|it| it == list.0))
        })
    });
    fs::create_dir(fabric.path("kept")).unwrap();
    fs::copy(&segments[0], fabric.path("kept").join(name)).unwrap();
    // The copy knows only a pin that is gone.
    fabric.json(&["pin", "create", "late"]);
    fabric.json(&["put", "file", "--pin", "late"]);
    fabric.json(&["pin", "drop", "early"]);
    fabric.end();
    (0..3).flat_map(|it| segments_of(&fabric, it)).for_each(|it| fs::remove_file(it).unwrap());
    fabric.start(&["--peers", "3"], &[]);
    eventually("a loss", || !fabric.json(&["lost-chunks"])["slots_with_more"][0].is_null());
    let refused = fabric.run(&["lost-chunks", "--recover-from", "kept"]);
    assert!(String::from_utf8_lossy(&refused.stderr).contains("its chunks may be another's"));
    fs::copy(segments[0].with_file_name("OWNER"), fabric.path("kept/OWNER")).unwrap();
    // The slots of its list and its part may be listed after others.
    eventually("a recovery", || {
        assert!(!fabric.run(&["get", &hash]).status.success());
        fabric.json(&["lost-chunks", "--recover-from", "kept"]);
        fabric.run(&["get", &hash]).stdout == body
    });
}

fn put(fabric: &Fabric, pin: &str, mib: usize) -> String {
    fs::write(fabric.path("file"), noise(mib << 20)).unwrap();
    fabric.json(&["pin", "create", pin]);
    fabric.json(&["put", "file", "--pin", pin])["hash"].as_str().unwrap().to_owned()
}

fn await_three_copies(fabric: &Fabric, mib: u64) {
    eventually("three copies", || {
        let space = fabric.json(&["space"]);
        let bytes = [0, 1, 2].map(|peer| space["peers"][peer]["bytes"].as_u64());
        bytes[0] > Some(mib << 20) && bytes == [bytes[0]; 3]
    });
}

fn copy_to_kept(fabric: &Fabric) {
    fs::create_dir(fabric.path("kept")).unwrap();
    let owner = fabric.path("fabric/fabric/peer-0/data/OWNER");
    for file in segments_of(fabric, 0).into_iter().chain([owner]) {
        fs::copy(&file, fabric.path("kept").join(file.file_name().unwrap())).unwrap();
    }
}

/// Starts a stopped fabric without its segments.
fn lose_all(fabric: &mut Fabric) {
    (0..3).flat_map(|it| segments_of(fabric, it)).for_each(|it| fs::remove_file(it).unwrap());
    fabric.start(&[], &[]);
    eventually("a loss in every slot", || {
        let listed = fabric.json(&["lost-chunks"])["slots_with_more"].as_array().unwrap().len();
        fabric.json(&["peers"])["peers"][0]["slots"] == listed
    });
}

/// A fabric that has lost all it had, and taken 24 MiB since. The folder `kept` has these two
/// files: one of 30 MiB whose pin is dropped, and a live one of 18.
fn after_a_loss(sizes: &str) -> (Fabric, String, String) {
    let flags = ["--peers", "3", "--sizes", sizes];
    let mut fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &flags);
    let dropped = put(&fabric, "dropped", 30);
    let live = put(&fabric, "live", 18);
    await_three_copies(&fabric, 48);
    fabric.end();
    copy_to_kept(&fabric);
    lose_all(&mut fabric);
    fabric.json(&["pin", "drop", "dropped"]);
    put(&fabric, "newer", 24);
    await_three_copies(&fabric, 24);
    (fabric, dropped, live)
}

#[track_caller]
fn recover_a_part(fabric: &Fabric) {
    let ended = fabric.run(&["lost-chunks", "--recover-from", "kept"]);
    let error = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.code() == Some(1) && error.contains("run this again"), "{error}");
}

#[test]
fn a_recovery_does_not_fill_the_smallest_holder_and_ends_once_that_has_room() {
    let (mut fabric, dropped, _) = after_a_loss("256MiB,256MiB,64MiB");
    recover_a_part(&fabric);
    put(&fabric, "newest", 2);
    fabric.stop(2);
    fabric.reword(|text| text.replace(&format!("\"{}\"", 64 << 20), "\"256MiB\""));
    fabric.restart(2);
    // Until a view lists it, it is down, and takes none of these chunks.
    eventually("room on a peer that is up", || {
        fabric.status(2).is_some_and(|it| {
            it["admitted"] == true && it["disk"]["room_bytes"].as_u64() > Some(100 << 20)
        })
    });
    fabric.json(&["lost-chunks", "--recover-from", "kept"]);
    assert!(fabric.run(&["get", &dropped]).stdout == noise(30 << 20));
}

#[test]
fn dropped_chunks_are_recovered_last_and_leave_room_for_new_ones() {
    let (fabric, _, live) = after_a_loss("64MiB");
    recover_a_part(&fabric);
    assert!(fabric.run(&["get", &live]).stdout == noise(18 << 20));
    put(&fabric, "newest", 2);
}

/// Runs a recovery that must succeed, and `change` once it has its view. Opening one of the two
/// pipes in `kept` holds the command until the other end is opened.
fn recover_beside(fabric: &Fabric, change: impl FnOnce()) {
    let files = fs::read_dir(fabric.path("kept")).unwrap().map(|it| it.unwrap().path());
    let pipes = Vec::from_iter(files.filter(|it| !it.is_file()));
    let mut command = fabric.command(&["lost-chunks", "--recover-from", "kept"]);
    let recovery = command.stderr(Stdio::piped()).spawn().unwrap();
    let open = |pipe| fs::File::options().write(true).open(pipe).unwrap();
    let _first = open(&pipes[0]);
    change();
    let _second = open(&pipes[1]);
    let ended = recovery.wait_with_output().unwrap();
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
}

#[test]
fn a_recovery_goes_on_past_what_is_deleted_while_it_runs() {
    let mut fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    let (_, live, banned) =
        (put(&fabric, "dropped", 1), put(&fabric, "live", 2), put(&fabric, "other", 3));
    fs::create_dir(fabric.path("tree")).unwrap();
    for bytes in [100_000, 200_000] {
        fs::write(fabric.path("tree/file"), noise(bytes)).unwrap();
        fabric.json(&["dataset", "publish", "obs", "tree"]);
    }
    await_three_copies(&fabric, 6);
    fabric.end();
    copy_to_kept(&fabric);
    lose_all(&mut fabric);
    let pipes = ["a.seg", "b.seg"].map(|it| fabric.path("kept").join(it));
    assert!(Command::new("mkfifo").args(pipes).status().unwrap().success());

    recover_beside(&fabric, || {
        fabric.json(&["pin", "drop", "dropped"]);
        fabric.json(&["takedown", "--chunk", "--for-good", &banned]);
    });
    assert!(fabric.run(&["get", &live]).stdout == noise(2 << 20));
    assert!(!fabric.run(&["get", &banned]).status.success());

    recover_beside(&fabric, || {
        fabric.json(&["dataset", "retire", "obs@1"]);
        eventually("a later pin", || {
            !fabric.json(&["pin", "list"]).to_string().contains("datasets-1")
        });
    });
    fabric.json(&["dataset", "fetch", "obs@2", "out"]);
    assert!(fs::read(fabric.path("out/file")).unwrap() == noise(200_000));
}

/// Has `recover` bring back a dataset whose catalog has left the pin that the folder `kept` knows.
fn outlasts_all_other_pins(recover: impl Fn(&Fabric)) {
    let mut fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    fs::create_dir_all(fabric.path("tree/old")).unwrap();
    let publish = |fabric: &Fabric, name, file, bytes| {
        fs::write(fabric.path("tree").join(file), noise(bytes)).unwrap();
        fabric.json(&["dataset", "publish", name, "tree"]);
    };
    publish(&fabric, "obs", "old/file", 1 << 20);
    publish(&fabric, "obs", "old/file", 3 << 20);
    // Another catalog's pin, which stays, keeps that file too.
    publish(&fabric, "aaa", "more", 2 << 20);
    await_three_copies(&fabric, 6);
    fabric.end();
    copy_to_kept(&fabric);
    fabric.start(&[], &[]);
    fabric.json(&["dataset", "retire", "obs@1"]);
    let has_moved = || fabric.json(&["pin", "list"]).to_string().matches("datasets-1").count() == 1;
    eventually("a later pin", has_moved);
    fabric.end();
    lose_all(&mut fabric);
    recover(&fabric);
    fabric.json(&["pin", "drop", "recovered"]);
    fabric.json(&["dataset", "retire", "aaa@1"]);
    eventually("the retired versions' end", || {
        let space = fabric.json(&["space"]);
        (0..3).all(|peer| space["peers"][peer]["bytes"].as_u64().is_some_and(|it| it < 4 << 20))
    });
    fabric.json(&["dataset", "fetch", "obs@2", "out"]);
    assert!(fs::read(fabric.path("out/old/file")).unwrap() == noise(3 << 20));
}

#[test]
fn a_dataset_that_has_moved_to_a_later_pin_is_recovered_under_that() {
    outlasts_all_other_pins(|fabric| _ = fabric.json(&["lost-chunks", "--recover-from", "kept"]));
}

#[test]
fn a_later_folder_gives_the_datasets_pin_to_what_came_back_without_it() {
    outlasts_all_other_pins(|fabric| {
        fabric.json(&["suspend", "dataset-catalog/11"]);
        recover_a_part(fabric);
        fabric.json(&["resume", "dataset-catalog/11"]);
        fs::create_dir(fabric.path("other")).unwrap();
        fs::copy(fabric.path("kept/OWNER"), fabric.path("other/OWNER")).unwrap();
        fs::write(fabric.path("other/chunks-000000001.seg"), []).unwrap();
        fabric.json(&["lost-chunks", "--recover-from", "other"]);
    });
}

#[test]
fn a_dataset_is_published_again_beside_losses_that_nobody_can_name() {
    let mut fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/file"), noise(1 << 20)).unwrap();
    fabric.json(&["dataset", "publish", "obs", "tree"]);
    await_three_copies(&fabric, 1);
    fabric.end();
    lose_all(&mut fabric);
    fabric.json(&["dataset", "publish", "obs", "tree"]);
    fabric.json(&["dataset", "fetch", "obs", "out"]);
    assert!(fs::read(fabric.path("out/file")).unwrap() == noise(1 << 20));
}
