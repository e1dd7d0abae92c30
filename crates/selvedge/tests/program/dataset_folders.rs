//! `selvedge dataset`, on folders with all that Linux allows in them.

use crate::support::{Fabric, assert_refused, eventually, noise};
use selvedge::dataset::{Kind, Options};
use std::fs;
use std::process::Command;
use tokio::runtime::Builder;

fn fabric() -> Fabric {
    Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"])
}

#[track_caller]
fn shell(fabric: &Fabric, script: &str) -> String {
    let mut command = Command::new("bash");
    let output = command.args(["-ec", script]).current_dir(fabric.path("")).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout.escape_ascii().to_string()
}

/// Every name with its type, time, target and executable bit, and every file's checksum.
fn describe(fabric: &Fabric, folder: &str) -> String {
    let names =
        r"find . -mindepth 1 -printf '%p %y %T@ %l\0' -type f -perm -100 -printf '%p runs\0'";
    shell(
        fabric,
        &format!("cd {folder}; ({names}; find . -type f -exec sha1sum -z {{}} +) | sort -z"),
    )
}

#[track_caller]
fn dataset(fabric: &Fabric, line: &str) -> serde_json::Value {
    fabric.json(&Vec::from_iter(["dataset"].into_iter().chain(line.split(' '))))
}

#[test]
fn a_tree_comes_back_as_it_was_also_over_an_older_copy() {
    let fabric = fabric();
    shell(
        &fabric,
        r#"mkdir -p tree/{empty,2026/raw,was-folder} outside; cd tree
        for n in $(seq 1500); do echo $n > 2026/raw/$n.csv; done
        echo a > $'new\nline \xff%.txt'; : > none; echo b > run; chmod +x run; echo c > was-folder/c
        ln -s ../outside was-link; ln -s /no/where dangling; touch -d 1969-07-20 none"#,
    );
    fs::write(fabric.path("tree/2026/large"), noise(9_000_000)).unwrap();
    let published = fabric.run(&["dataset", "publish", "obs", "./tree"]);
    assert_eq!(published.stdout, b"obs@1\n", "{published:?}");
    dataset(&fabric, "fetch obs ./copy");
    let first = describe(&fabric, "tree");
    assert_eq!(describe(&fabric, "copy"), first);

    shell(
        &fabric,
        "cd tree; (echo inserted; cat 2026/large) > large; mv 2026/raw cooked; chmod -x run
        rm -r 2026/large was-* none; echo d > was-folder; mkdir was-link; echo e > was-link/e",
    );
    assert!(dataset(&fabric, "publish obs tree")["added_bytes"].as_u64().unwrap() < 1_000_000);
    dataset(&fabric, "fetch obs copy");
    assert_eq!(describe(&fabric, "copy"), describe(&fabric, "tree"));
    assert_eq!(describe(&fabric, "outside"), "");
    let inode =
        shell(&fabric, "echo x > copy/cooked/700.csv; rm copy/cooked/9.csv; stat -c %i copy/large");
    assert_refused(&mut fabric.command(&["dataset", "fetch", "obs", "copy"]), "cooked/700.csv");
    assert_eq!(shell(&fabric, "cat copy/cooked/{700,9}.csv"), r"x\n9\n");
    dataset(&fabric, "fetch obs copy --delete");
    assert_eq!(describe(&fabric, "copy"), describe(&fabric, "tree"));
    assert_eq!(shell(&fabric, "stat -c %i copy/large"), inode);

    shell(&fabric, "echo mine > copy/notes; echo mine > copy/cooked/7.csv");
    dataset(&fabric, "fetch obs@1 copy");
    assert_eq!(shell(&fabric, "cat copy/notes copy/cooked/*"), r"mine\nmine\n");
    dataset(&fabric, "fetch obs@1 copy --delete");
    assert_eq!(describe(&fabric, "copy"), first);

    dataset(&fabric, "fetch obs@1/2026/raw part");
    dataset(&fabric, "fetch obs/large one");
    shell(&fabric, "diff -r part tree/cooked; cmp one tree/large");
    let listed = dataset(&fabric, "ls obs@1/2026")["entries"].take();
    assert_eq!(listed[0]["hash"], selvedge::Hash::of(&noise(9_000_000)).to_string());
    assert_eq!((&listed[1]["href"], &listed[1]["files"]), (&"raw/".into(), &1500.into()));
}

#[test]
fn retired_versions_give_their_space_back_and_bad_input_publishes_nothing() {
    let fabric = fabric();
    shell(&fabric, "mkdir tree odd; mkfifo odd/pipe");
    for size in [50_001, 50_002, 50_003] {
        fs::write(fabric.path("tree/data"), noise(size)).unwrap();
        dataset(&fabric, "publish obs tree --keep 2 --public");
    }
    dataset(&fabric, "retire obs@3");
    let is_stored = |size| {
        let hash = selvedge::Hash::of(&noise(size)).to_string();
        fabric.run(&["get", "--raw", "--no-cache", &hash]).status.success()
    };
    eventually("the freeing", || !is_stored(50_001) && !is_stored(50_003));
    assert!(is_stored(50_002));

    for (line, cause) in [
        ("publish a/b tree", "a dataset's name"),
        ("publish obs nowhere", "can't read nowhere"),
        ("publish obs odd", "odd/pipe: a dataset has only"),
        ("publish obs tree --keep 0", "--keep"),
        ("retire obs", "name one whole version"),
        ("set obs", "--public"),
        ("ls obs@+1", "a number or `latest`"),
    ] {
        assert_refused(fabric.command(&["dataset"]).args(line.split(' ')), cause);
    }
    for line in
        ["ls obs@1", "ls obs/x", "versions x", "retire obs@9", "publish obs tree --quota 60kB"]
    {
        let output = fabric.command(&["dataset"]).args(line.split(' ')).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{line}");
    }
    let untagged = fabric.run(&["dataset", "ls", "obs@new"]);
    assert_eq!(untagged.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&untagged.stderr).contains("obs has no tag new"));
    let (folder, file) = (fabric.path("tree"), fabric.path("tree/data"));
    let changed = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let change = move |_| fs::write(&file, "shorter").unwrap();
        fabric.client().await.publish_folder("obs", &folder, Options::default(), change).await
    });
    assert!(changed.unwrap_err().to_string().contains("data: it changed while it was read"));
    let listed = dataset(&fabric, "list")["datasets"].take();
    assert_eq!((&listed[0]["version"], &listed[0]["public"]), (&2.into(), &true.into()));
    assert_eq!(dataset(&fabric, "versions obs")["versions"].as_array().unwrap().len(), 1);
}

#[test]
fn a_file_that_no_version_has_does_not_give_way_to_a_folder() {
    let fabric = fabric();
    shell(&fabric, "mkdir -p tree/notes copy; echo a > tree/notes/a; echo mine > copy/notes");
    dataset(&fabric, "publish obs tree");
    assert!(!fabric.run(&["dataset", "fetch", "obs", "copy"]).status.success());
    assert_eq!(shell(&fabric, "cat copy/notes"), r"mine\n");
    dataset(&fabric, "fetch obs copy --delete");
    assert_eq!(describe(&fabric, "copy"), describe(&fabric, "tree"));
}

#[test]
fn a_fetch_replaces_no_pipe_and_changes_no_other_name_of_a_file() {
    let fabric = fabric();
    shell(&fabric, "mkdir tree; echo a > tree/a; touch -d 2020-01-01 tree/a; mkfifo pipe");
    dataset(&fabric, "publish obs tree");
    dataset(&fabric, "fetch obs copy");
    shell(&fabric, "cp -al copy snapshot; touch tree/a tree/b");
    let before = describe(&fabric, "snapshot");
    dataset(&fabric, "publish obs tree");
    dataset(&fabric, "fetch obs copy");
    assert_eq!(describe(&fabric, "copy"), describe(&fabric, "tree"));
    assert_eq!(describe(&fabric, "snapshot"), before);
    assert_refused(&mut fabric.command(&["dataset", "fetch", "obs/a", "pipe"]), "special file");
    shell(&fabric, "test -p pipe");
}

#[test]
fn a_copy_that_has_a_file_hears_of_its_takedown() {
    let fabric = fabric();
    shell(&fabric, "mkdir -p tree/deep; echo a > tree/deep/banned; echo b > tree/deep/other");
    dataset(&fabric, "publish obs tree");
    dataset(&fabric, "fetch obs copy");
    dataset(&fabric, "takedown obs/deep/banned --for-good");
    shell(&fabric, "chmod +x copy/deep/banned");
    let exact = (Some("--delete"), r"other\n");
    for (flag, left) in [(None, r"banned\nother\n"), exact, exact] {
        let output = fabric.command(&["dataset", "fetch", "obs", "copy"]).args(flag).output();
        assert_eq!(output.unwrap().status.code(), Some(1));
        assert_eq!(shell(&fabric, "ls copy/deep"), left);
    }
}

#[tokio::test]
async fn an_idle_client_does_not_read_a_file_that_was_taken_down_meanwhile() {
    let fabric = fabric();
    shell(&fabric, "mkdir tree; echo a > tree/banned");
    dataset(&fabric, "publish obs tree");
    let (datasets, address) = (fabric.client().await.datasets(), "obs/banned".parse().unwrap());
    let Kind::File(file) = datasets.open(&address).await.unwrap().1.kind else { panic!() };
    fabric.json(&["pin", "create", "the-last-view-that-it-hears-of"]);
    dataset(&fabric, "takedown obs/banned --for-good");
    assert!(datasets.bytes(&file).await.unwrap_err().to_string().contains("taken down"));
}

#[tokio::test]
async fn the_fetch_of_one_file_clears_what_an_earlier_one_left() {
    let fabric = fabric();
    shell(&fabric, "mkdir tree copy");
    fs::write(fabric.path("tree/grid"), noise(9_000_000)).unwrap();
    dataset(&fabric, "publish obs tree");
    let (client, moved) = (fabric.client().await, tokio::sync::Notify::new());
    let (address, copy) = ("obs/grid".parse().unwrap(), fabric.path("copy/grid"));
    tokio::select! {
        biased;
        () = moved.notified() => {}
        _ = client.fetch(&address, &copy, Default::default(), |_, _| moved.notify_one()) => {}
    }
    dataset(&fabric, "fetch obs/grid copy/grid");
    assert_eq!(describe(&fabric, "copy"), describe(&fabric, "tree"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_fetch_hears_of_a_takedown_and_keeps_nothing_of_the_file() {
    let fabric = fabric();
    shell(&fabric, "mkdir tree");
    fs::write(fabric.path("tree/grid"), noise(20_000_000)).unwrap();
    dataset(&fabric, "publish obs tree");
    let (client, once) = (fabric.client().await, std::sync::Once::new());
    let take_down = || {
        dataset(&fabric, "takedown obs/grid --for-good");
        let heard = || tokio::runtime::Handle::current().block_on(client.current_view());
        tokio::task::block_in_place(heard).unwrap();
    };
    let (address, copy) = ("obs".parse().unwrap(), fabric.path("copy"));
    let fetched =
        client.fetch(&address, &copy, Default::default(), |_, _| once.call_once(take_down));
    assert_eq!(fetched.await.unwrap().taken_down, [copy.join("grid")]);
    assert_eq!(shell(&fabric, "ls -A copy"), "");
}

/// A fetch waits only 2 s for a view, so its timers stand until its client has one.
#[test]
fn a_fetch_hears_of_the_takedown_of_a_file_that_it_is_done_with() {
    let fabric = fabric();
    shell(&fabric, "mkdir -p tree/old; seq 1000 > tree/old/early");
    dataset(&fabric, "publish obs tree");
    dataset(&fabric, "fetch obs copy");
    shell(&fabric, "seq 2000 > tree/late");
    dataset(&fabric, "publish obs tree");
    let [links, timers] = [(); 2]
        .map(|()| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());
    let (client, done) = (links.block_on(fabric.client()), std::sync::Mutex::new(0));
    let at_the_end = |bytes, total| {
        let mut done = done.lock().unwrap();
        *done += bytes;
        if *done == total {
            let (client, (stand, has_stood)) = (client.clone(), std::sync::mpsc::channel());
            timers.spawn(async move {
                stand.send(()).unwrap();
                eventually("the takedown's view", || client.view().unwrap().takedowns() > 0);
            });
            has_stood.recv().unwrap();
            dataset(&fabric, "takedown obs/old/early --for-good");
        }
    };
    let (address, copy) = ("obs".parse().unwrap(), fabric.path("copy"));
    let fetched = client.fetch(&address, &copy, selvedge_client::Leftovers::RemoveAll, at_the_end);
    assert_eq!(timers.block_on(fetched).unwrap().taken_down, [copy.join("old/early")]);
    assert!(copy.join("late").exists() && !copy.join("old/early").exists());
}

/// Not even root can read a folder that lies too deep.
#[test]
fn a_folder_that_cannot_be_read_is_no_part_of_a_version() {
    let (fabric, deep) = (fabric(), "d/".repeat(selvedge::dataset::MAX_DEPTH));
    shell(&fabric, &format!("mkdir -p tree/{deep}"));
    dataset(&fabric, "publish obs tree --allow-empty");
    dataset(&fabric, "fetch obs copy");
    shell(&fabric, &format!("mkdir copy/{deep}extra; touch -r tree/{deep} copy/{deep}"));
    dataset(&fabric, "fetch obs copy --delete");
    assert_eq!(shell(&fabric, &format!("ls copy/{deep}")), "");
}

#[test]
fn a_listing_that_fails_midway_prints_only_its_error_as_json() {
    let fabric = fabric();
    shell(&fabric, "mkdir tree");
    dataset(&fabric, "publish obs tree --allow-empty");
    let root = tokio::runtime::Runtime::new().unwrap().block_on(async {
        fabric.client().await.datasets().resolve("obs", None).await.unwrap().version.root
    });
    fabric.json(&["takedown", "--for-good", "--chunk", &root.hash.to_string()]);
    let printed = fabric.run(&["dataset", "ls", "obs", "--json"]).stdout;
    let report: serde_json::Value = serde_json::from_slice(&printed).unwrap();
    assert!(report["error"].as_str().unwrap().contains("taken down"), "{report}");
}

#[test]
fn a_fetch_makes_no_link_for_the_next_one_to_follow() {
    let fabric = fabric();
    shell(
        &fabric,
        "mkdir tree mirror data; echo mine > data/a; : > tree/file; ln -s ../data tree/current",
    );
    dataset(&fabric, "publish obs tree");
    for (line, cause) in [
        ("obs/current mirror/current", "is a link to ../data"),
        ("obs/current mirror/", "is a link to ../data"),
        ("obs/file mirror --delete", "is a file"),
    ] {
        let refused = fabric.command(&["dataset", "fetch"]).args(line.split(' ')).output().unwrap();
        assert!(String::from_utf8_lossy(&refused.stderr).contains(cause), "{refused:?}");
    }
    assert_eq!(describe(&fabric, "mirror"), "");
    shell(&fabric, "rm tree/current; mkdir tree/current; echo theirs > tree/current/a");
    dataset(&fabric, "publish obs tree");
    dataset(&fabric, "fetch obs/current mirror/current --delete");
    assert_eq!(shell(&fabric, "cat data/a mirror/current/a"), r"mine\ntheirs\n");
}
