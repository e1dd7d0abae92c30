//! `init`, `issue`, `rotate`, `host` and `peer`, as an operator uses them.

use crate::support;
use crate::support::{assert_refused, eventually};
use rustix::process::{Pid, Signal, kill_process};
use selvedge_live::{ClientCredentials, Credentials, Happened, read_records};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

fn selvedge(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_selvedge"));
    command.current_dir(dir).args(line.split(' ')).stdout(Stdio::null());
    command
}

fn succeed(dir: &Path, line: &str) {
    assert!(selvedge(dir, line).status().unwrap().success(), "{line}");
}

/// A port on a loopback address that no other test binds or dials from.
fn free_address(host: u8) -> SocketAddr {
    support::free_address([127, 77, 0, host])
}

struct Host(Child);

impl Host {
    fn stop(&mut self) -> bool {
        if self.0.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        }
        self.0.wait().unwrap().success()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.stop();
    }
}

#[test]
fn a_second_host_joins_a_founded_fabric_and_both_stop_in_order() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, seed) = (folder.path(), free_address(1));
    succeed(dir, &format!("init --dir f --slots 64 --roles 4 --host a,a,{seed}"));
    succeed(dir, "issue --dir f --host b");
    for secret in ["f/authority.toml", "f/admin.toml", "f/hosts/b/credentials/b-0.toml"] {
        assert_eq!(dir.join(secret).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    let hosts = [("a", seed, free_address(2)), ("b", free_address(3), free_address(4))];
    let hosts = hosts.map(|(name, address, http)| {
        let place = format!("--site {name} --advertise {address} --http {http} --seed {seed}");
        let line = format!("host --dir f/hosts/{name} {place} --records r -- --log warn");
        (name, Host(selvedge(dir, &line).spawn().unwrap()))
    });
    succeed(dir, "found --dir f");
    let has = |name: &str, what: Happened| {
        let records = read_records(dir.join(format!("r/{name}-0.jsonl")), &mut 0).unwrap();
        records.iter().any(|record| record.what == what)
    };
    eventually("the second host", || has("b", Happened::Ready));
    for (name, mut host) in hosts.into_iter().rev() {
        assert!(host.stop() && has(name, Happened::Stopped), "{name}");
    }
}

#[test]
fn a_host_restarts_the_peer_that_dies_and_not_the_one_that_is_stopped() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, first, http) = (folder.path(), free_address(47), free_address(48));
    succeed(dir, &format!("init --dir f --slots 4 --host a,s,{first},2"));
    let line =
        format!("host --dir f/hosts/a --site s --advertise {first} --seed {first} --http {http}");
    let mut mistaken = selvedge(dir, &format!("{line} -- --log loud"));
    assert_eq!(mistaken.stderr(Stdio::null()).status().unwrap().code(), Some(1));

    let mut host = Host(selvedge(dir, &format!("{line} -- --log warn")).spawn().unwrap());
    let pids = || {
        let listing = std::fs::read(dir.join("f/hosts/a/host.json")).unwrap_or_default();
        let listing: serde_json::Value = serde_json::from_slice(&listing).unwrap_or_default();
        let peers = listing["peers"].as_array().into_iter().flatten();
        Vec::from_iter(peers.filter_map(|it| it["pid"].as_u64()))
    };
    succeed(dir, "found --dir f");
    let before = pids();
    support::signal(before[1], "TERM");
    support::signal(before[0], "KILL");
    eventually("the restart", || matches!(pids()[..], [pid] if !before.contains(&pid)));
    eventually("its gateway", || support::get(http, "/healthz", "").is_some_and(|it| it.0));
    assert!(pids().len() == 1 && host.stop());
}

#[test]
fn a_running_fabric_of_one_grows_and_an_old_copy_of_it_serves_no_current_client() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, a, b) = (folder.path(), free_address(41), free_address(42));
    let start = |bundle: &str, address: SocketAddr, seed: SocketAddr| {
        let place = format!("--site s --advertise {address} --http {}", free_address(43));
        let line = format!("host --dir {bundle} {place} --seed {seed} -- --log warn");
        Host(selvedge(dir, &line).spawn().unwrap())
    };
    let copy = |from: &str, to: &str| {
        assert!(
            Command::new("cp").current_dir(dir).args(["-rT", from, to]).status().unwrap().success()
        );
    };
    let append = |client: &str, seed: SocketAddr| {
        let line = format!(r#"call list/0 append {{"value":1}} --client {client} --seed {seed}"#);
        selvedge(dir, &line).stderr(Stdio::null()).status().unwrap().success()
    };
    succeed(dir, &format!("init --dir f --slots 4 --roles 1 --host a,s,{a}"));
    let mut founder = start("f/hosts/a", a, a);
    succeed(dir, "found --dir f");
    eventually("a call", || append("f/admin.toml", a));
    assert!(founder.stop());
    copy("f/hosts/a", "old");
    copy("f/admin.toml", "first.toml");
    let mut founder = start("f/hosts/a", a, a);
    eventually("a call after a restart", || append("first.toml", a));

    succeed(dir, "issue --dir f --host b");
    assert!(append("first.toml", a) && !append("f/admin.toml", a));
    let mut joiner = start("f/hosts/b", b, a);
    for (client, seed) in [("first.toml", b), ("f/admin.toml", a), ("f/admin.toml", b)] {
        eventually("a call in the grown fabric", || append(client, seed));
    }
    assert!(joiner.stop() && founder.stop());

    // With its old credentials it runs, but for the old clients alone.
    let mut old = start("old", a, b);
    eventually("the copy", || append("first.toml", a));
    assert!(!append("f/admin.toml", a) && old.stop());
    copy("f/hosts/a/credentials", "old/credentials");
    let _old = start("old", a, b);
    assert!(!append("first.toml", a));
}

#[test]
fn an_issue_that_was_cut_short_as_the_fabric_grew_is_completed_by_its_repeat() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let read = |file: &str| std::fs::read_to_string(dir.join(file)).unwrap();
    succeed(dir, "init --dir f --slots 4 --host a,s,127.0.0.1:1");
    let first = ["f/admin.toml", "f/hosts/a/credentials/a-0.toml"].map(|it| (it, read(it)));
    succeed(dir, "issue --dir f --host b");
    let admin = read(first[0].0);
    // The authority's own file is written first.
    first.iter().for_each(|(file, text)| std::fs::write(dir.join(file), text).unwrap());
    succeed(dir, "issue --dir f --host b");
    assert_eq!(read(first[0].0), admin);
    assert!(read(first[1].0).contains(r#"first_joiner = "b-0""#));
}

#[test]
fn a_fabric_of_one_from_an_earlier_release_starts_once_its_credentials_say_so() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, a) = (folder.path(), free_address(44));
    succeed(dir, &format!("init --dir f --slots 4 --roles 1 --host a,s,{a}"));
    for (file, key) in
        [("f/authority.toml", "sole"), ("f/hosts/a/credentials/a-0.toml", "may_act_alone")]
    {
        let mut table: toml::Table =
            std::fs::read_to_string(dir.join(file)).unwrap().parse().unwrap();
        table.remove(key).unwrap();
        std::fs::write(dir.join(file), table.to_string()).unwrap();
    }
    let line = format!(
        "peer --credentials f/hosts/a/credentials/a-0.toml --dir f/hosts/a/data/a-0 --site s \
         --listen {a} --http 127.0.0.1:0"
    );
    let log = std::fs::File::create(dir.join("log")).unwrap();
    let mut peer = Host(selvedge(dir, &line).stderr(log).spawn().unwrap());
    // The order gives it a view, and ends only once it serves.
    let _order = Host(selvedge(dir, "found --dir f --wait 5m").spawn().unwrap());
    let has_said = |words| std::fs::read_to_string(dir.join("log")).unwrap().contains(words);
    eventually("the advice", || has_said("run `issue --alone`"));
    peer.stop();
    succeed(dir, "issue --dir f --host a --alone");
    let _peer = Host(selvedge(dir, &line).spawn().unwrap());
    let call = format!("call list/0 read --client f/read.toml --seed {a}");
    eventually("a read", || selvedge(dir, &call).status().unwrap().success());
}

#[test]
fn any_peer_that_an_earlier_release_has_left_alone_can_be_given_the_right() {
    let folder = tempfile::tempdir().unwrap();
    succeed(folder.path(), "init --dir f --slots 4 --host a,s,127.0.0.1:1,3");
    succeed(folder.path(), "issue --dir f --host a --peers 2 --alone");
    let file = |number| folder.path().join(format!("f/hosts/a/credentials/a-{number}.toml"));
    let rights = [0, 1, 2].map(|it| Credentials::load(file(it)).unwrap().may_act_alone);
    assert_eq!(rights, [false, true, false]);
}

#[test]
fn up_serves_a_fabric_that_an_earlier_release_has_shrunk_to_one_peer() {
    let mut fabric = support::Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "1"]);
    fabric.json(&["call", "list/0", "append", r#"{"value":1}"#]);
    fabric.end();
    // Such a fabric has more founders, which exit, and nobody has the right to act alone.
    let content = fabric.path("fabric/fabric");
    let edit = |file: &str, change: fn(&mut toml::Table)| {
        let mut table = std::fs::read_to_string(content.join(file)).unwrap().parse().unwrap();
        change(&mut table);
        std::fs::write(content.join(file), table.to_string()).unwrap();
    };
    edit("authority.toml", |it| drop(it.remove("sole").unwrap()));
    edit("layout.toml", |it| it["fabric"]["peers"] = 2.into());
    std::fs::create_dir_all(content.join("peer-1/data/VACATED")).unwrap();
    fabric.start(&[], &[]);
    assert_eq!(fabric.json(&["call", "list/0", "read"])["result"]["length"], 1);
}

#[test]
fn each_peer_of_a_host_gets_its_own_port_for_s3() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, ip) = (folder.path(), "127.77.0.46");
    // Other runs of this test may use that address too.
    let port = 1024 + std::process::id() % 5000 * 6;
    let [first, http, s3, second_s3] = [0, 2, 4, 5].map(|it| format!("{ip}:{}", port + it));
    succeed(dir, &format!("init --dir f --slots 4 --host a,s,{first},2"));
    let line =
        format!("host --dir f/hosts/a --site s --advertise {first} --seed {first} --http {http}");
    let mut host = Host(selvedge(dir, &format!("{line} --s3 {s3} -- --log warn")).spawn().unwrap());
    for address in [&s3, &second_s3] {
        eventually("S3", || support::get(address, "/", "").is_some());
    }
    kill_process(Pid::from_child(&host.0), Signal::USR2).unwrap();
    assert!(host.stop());
    assert_refused(&mut selvedge(dir, &format!("{line} -- --s3 {s3}")), "before `--`");
}

#[test]
fn a_rotation_fails_no_call_and_shuts_out_the_old_credentials() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, names) = (folder.path(), ["a", "b", "c"]);
    let (addresses, https) = ([11, 12, 13].map(free_address), [14, 15, 16].map(free_address));
    let seeds = addresses.map(|address| address.to_string()).join(",");
    let founders = [0, 1, 2].map(|n| format!("--host {0},{0},{1}", names[n], addresses[n]));
    succeed(dir, &format!("init --dir f --slots 64 --roles 1 {}", founders.join(" ")));
    std::fs::copy(dir.join("f/write.toml"), dir.join("old.toml")).unwrap();

    let start = |n: usize| {
        let place = format!("--site {} --advertise {} --http {}", names[n], addresses[n], https[n]);
        let line = format!("host --dir f/hosts/{} {place} --seed {seeds} -- --log warn", names[n]);
        Host(selvedge(dir, &line).spawn().unwrap())
    };
    let await_ready = |n: usize| {
        let is_ready = || support::get(https[n], "/readyz", "").is_some_and(|(ok, _)| ok);
        eventually("a ready peer", is_ready);
    };
    let append = |client: &str| format!(r#"call list/0 append {{"value":1}} --client {client}"#);
    let mut hosts = [0, 1, 2].map(start);
    succeed(dir, "found --dir f");
    (0..3).for_each(await_ready);
    let mut renew_under_load = |client: &str| {
        std::thread::scope(|threads| {
            let restarts = threads.spawn(|| {
                for (n, host) in hosts.iter_mut().enumerate() {
                    succeed(dir, &format!("issue --dir f --host {}", names[n]));
                    assert!(host.stop());
                    *host = start(n);
                    await_ready(n);
                }
            });
            while !restarts.is_finished() {
                succeed(dir, &format!("{} --seed {seeds}", append(client)));
            }
        });
    };

    assert_refused(&mut selvedge(dir, "rotate --dir f --finish"), "no rotation");
    succeed(dir, "rotate --dir f");
    let begun = std::fs::read(dir.join("f/write.toml")).unwrap();
    assert_refused(&mut selvedge(dir, "rotate --dir f"), "nothing was replaced");
    assert_eq!(std::fs::read(dir.join("f/write.toml")).unwrap(), begun, "a repeat changes nothing");
    renew_under_load("f/retiring/write.toml");
    succeed(dir, "rotate --dir f --finish");
    renew_under_load("f/write.toml");

    let old_call = selvedge(dir, &format!("{} --seed {seeds}", append("old.toml"))).output();
    let error = String::from_utf8(old_call.unwrap().stderr).unwrap();
    assert!(error.contains("can't use the peer"), "{error}");
    for (client, is_served) in [("old.toml", false), ("f/write.toml", true)] {
        let token = ClientCredentials::load(dir.join(client)).unwrap().token;
        assert_eq!(support::get(https[0], "/v1/status", &token).unwrap().0, is_served);
    }
    assert!(!dir.join("f/retiring").exists());
}

#[test]
fn a_scenario_is_founded_on_hosts_that_fit_it_and_lists_its_faults() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let scenario = "name = 'x'\nduration = '9s'
        fabric = { peers = 4, sites = 2, roles = 1, slots = 64 }
        fault = [{ at = '2s', kind = 'pause', who = 'site:1', lasts = '1s' }]";
    std::fs::write(dir.join("x.toml"), scenario).unwrap();
    let init = "init --dir f --scenario x.toml --host a,site-0,127.0.0.1:1,2";
    assert_refused(&mut selvedge(dir, init), "the hosts have 2 peers");
    let misplaced = format!("{init} --host b,site-0,127.0.0.2:1,2");
    assert_refused(&mut selvedge(dir, &misplaced), "peer-2 at site-1");
    succeed(dir, &format!("{init} --host b,site-1,127.0.0.2:1,2"));
    assert!(dir.join("f/hosts/b/credentials/peer-3.toml").is_file());

    let listed = selvedge(dir, "faults x.toml").stdout(Stdio::piped()).output().unwrap().stdout;
    let listed = serde_json::Deserializer::from_slice(&listed).into_iter::<serde_json::Value>();
    let expected = [(2.0, "Pause", 2), (2.0, "Pause", 3), (3.0, "Resume", 2), (3.0, "Resume", 3)]
        .map(|(at, action, peer)| serde_json::json!({ "at_s": at, "action": { action: peer } }));
    assert_eq!(listed.map(Result::unwrap).collect::<Vec<_>>(), expected);
}

#[test]
fn bad_options_are_refused_with_their_cause() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    succeed(dir, "init --dir f --slots 64 --host a,one,127.0.0.1:1");
    let config = "credentials = 'hosts/a/credentials/a-0.toml'\ndir = 'd'\nsite = 'one'\n";
    std::fs::write(dir.join("f/peer.toml"), format!("{config}weight = 1")).unwrap();
    std::fs::write(dir.join("f/typo.toml"), format!("{config}sight = 1")).unwrap();
    std::fs::write(dir.join("f/torn.toml"), "format = 1\nkey = 'secret").unwrap();
    for (line, cause) in [
        ("peer --config f/peer.toml --credentials f/torn.toml", "line 2"),
        ("init --dir f --host a,one,127.0.0.1:1", "founded only once"),
        ("init --dir g --host ../a,one,127.0.0.1:1", "not a peer's name"),
        ("init --dir g --host a,one,127.0.0.1:65535,2", "too few ports"),
        ("init --dir g --host a,one,127.0.0.1:1 --roles ghost=1", "ghost"),
        ("init --dir g --host a,one,127.0.0.1:1 --host a,two,127.0.0.1:2", "can't found"),
        ("init --dir g --host a,one,127.0.0.1:1,2 --host b,two,127.0.0.1:2", "a-1 and b-0"),
        ("init --dir g --host a,one,0.0.0.0:1", "can't dial"),
        ("issue --dir f --host b --peers 0", "--peers"),
        ("peer --dir d --site s --listen 0.0.0.0:0", "without credentials"),
        ("peer --config f/typo.toml", "sight"),
        ("peer --config f/peer.toml --credentials f/read.toml", "a client's credentials"),
        ("peer --config f/peer.toml --listen 0.0.0.0:1", "advertise"),
        ("peer --config f/peer.toml --http 0.0.0.0:0", "would expose tokens"),
        ("peer --config f/peer.toml --seed 127.0.0.1", "HOST:PORT"),
    ] {
        assert_refused(&mut selvedge(dir, line), cause);
    }
    let mut overridden = selvedge(dir, "peer --config f/peer.toml");
    assert_refused(overridden.env("SELVEDGE_PEER_WEIGHT", "0"), "weight is at least 1");
    assert!(!dir.join("g").exists() && !dir.join("f/d").exists());
}

#[test]
fn init_tells_the_user_of_another_program_to_run_that_one() {
    let folder = tempfile::tempdir().unwrap();
    let mut init = selvedge(folder.path(), "init --dir f --slots 64 --host a,one,127.0.0.1:1");
    let output = init.arg0("/opt/ledger").stdout(Stdio::piped()).output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains("\n  ledger host --dir a "));
}

#[test]
fn a_volunteer_keeps_to_its_credentials_until_its_host_is_revoked() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, [a, b, c]) = (folder.path(), [61, 62, 63].map(free_address));
    let peer = |name: &str, address: SocketAddr, more: &str| {
        let home = format!("f/hosts/{}", name.rsplit_once('-').unwrap().0);
        let files =
            format!("--credentials {home}/credentials/{name}.toml --dir {home}/data/{name}");
        let place = format!("--listen {address} --http 127.0.0.1:0 --seed {a}");
        selvedge(dir, format!("peer {files} {place} --log warn {more}").trim_end())
    };
    let start = |name: &str, address, more: &str| Host(peer(name, address, more).spawn().unwrap());
    let admin = |line: &str| selvedge(dir, &format!("{line} --client f/admin.toml --seed {a}"));
    let ask = |line: &str| {
        String::from_utf8(admin(line).stdout(Stdio::piped()).output().unwrap().stdout).unwrap()
    };
    let is_turned_away = |name: &str, code, cause: &str| {
        let output = peer(name, free_address(66), "--site s").output().unwrap();
        output.status.code() == Some(code)
            && String::from_utf8_lossy(&output.stderr).contains(cause)
    };
    succeed(dir, &format!("init --dir f --slots 16 --host a,a,{a} --host b,b,{b} --host c,c,{c}"));
    let _founders = [("a", a), ("b", b), ("c", c)]
        .map(|(host, address)| start(&format!("{host}-0"), address, &format!("--site {host}")));
    succeed(dir, "issue --dir f --host late --expires 1s");
    succeed(dir, "issue --dir f --host unused");
    succeed(dir, "found --dir f");
    eventually("the founders", || ask("status").contains("healthy"));
    std::fs::write(dir.join("file"), "kept").unwrap();
    let hash = ask("put file");

    assert_refused(
        &mut selvedge(dir, "issue --dir f --host vol --peers 2 --max-size 100MB"),
        "small",
    );
    succeed(dir, "issue --dir f --host vol --site cork --max-size 2GB --expires 8s");
    // A renewal lifts nothing.
    succeed(dir, "issue --dir f --host vol --peers 2");
    let issued = std::time::Instant::now();
    assert_refused(&mut selvedge(dir, "issue --dir f --host vol"), "would pass its --max-size");
    let address = free_address(64);
    let mut volunteer = start("vol-0", address, "--size 5TB --weight 100");
    assert_refused(&mut peer("vol-1", free_address(65), "--site mine"), "fix this peer's site");
    let file = dir.join("f/hosts/vol/credentials/vol-1.toml");
    let mut edited: toml::Table = std::fs::read_to_string(&file).unwrap().parse().unwrap();
    edited.remove("max_size").unwrap();
    std::fs::write(file, edited.to_string()).unwrap();
    assert_refused(&mut peer("vol-1", free_address(65), ""), "issued with");
    let is_listed = |peers: String| peers.contains("cork") && peers.contains("of 952.67 MiB");
    eventually("the volunteer's site and size", || is_listed(ask("peers")));

    assert!(ask("revoke unused").contains("check the name"));
    assert!(volunteer.stop());
    eventually("the expiry", || issued.elapsed().as_secs() >= 9);
    assert!(is_turned_away("unused-0", 3, "removed") && is_turned_away("late-0", 1, "expired"));
    // A member's credentials outlast both their date and its disk.
    std::fs::remove_dir_all(dir.join("f/hosts/vol/data/vol-0")).unwrap();
    let mut volunteer = start("vol-0", address, "");
    eventually("the volunteer's return", || ask("status").contains("healthy"));

    eventually("the revocation", || ask("revoke vol").contains("revoked, with vol-0"));
    assert_eq!(volunteer.0.wait().unwrap().code(), Some(3));
    eventually("the removal", || {
        !ask("peers").contains("vol-0") && ask("status").contains("healthy")
    });
    assert_eq!(ask(&format!("get {}", hash.trim())), "kept");
}

#[test]
fn regions_are_named_by_the_plan_by_credentials_and_by_order() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, names) = (folder.path(), ["a", "b", "c", "d", "e"]);
    let addresses = [71, 72, 73, 74, 75].map(free_address);
    let start = |n: usize| {
        let place = format!("--site {} --advertise {} --http 127.0.0.1:0", names[n], addresses[n]);
        let line = format!("host --dir f/hosts/{} {place} --seed {}", names[n], addresses[0]);
        Host(selvedge(dir, &format!("{line} -- --log warn")).spawn().unwrap())
    };
    let admin = |line: &str| {
        selvedge(dir, &format!("{line} --client f/admin.toml --seed {}", addresses[0]))
    };
    let ask = |line: &str| {
        String::from_utf8(admin(line).stdout(Stdio::piped()).output().unwrap().stdout).unwrap()
    };
    let founders = [0, 1, 2, 3].map(|n| format!("--host {0},{0},{1}", names[n], addresses[n]));
    let init = format!("init --dir f --slots 32 --roles 8 {}", founders.join(" "));
    assert_refused(&mut selvedge(dir, &format!("{init} --region north=a,z")), "no site named");
    assert_refused(&mut selvedge(dir, &format!("{init} --region n=a --region s=a")), "only one");
    succeed(dir, &format!("{init} --region north=a,b --region south=c"));
    let _founders = [0, 1, 2, 3].map(start);
    succeed(dir, "found --dir f");
    eventually("the founders", || ask("status").contains("healthy"));
    assert!(ask("status").contains("north: 2 of 2 peers up, in 2 sites"));
    let copies_in = |region: &str| {
        let copies = |role| ask(&format!("explain list/{role}")).matches(region).count();
        Vec::from_iter((0..8).map(copies))
    };
    assert_eq!(copies_in(" in north"), [1; 8]);

    succeed(dir, "issue --dir f --host e --region South");
    let _joiner = start(4);
    eventually("the joiner's region", || ask("regions").contains("c, e"));

    assert_refused(&mut admin("regions west=z"), "no site named");
    let listed = ask("regions west=d,e --none a");
    assert!(listed.contains("d, e") && listed.contains("(none)"), "{listed}");
    eventually("the moves", || copies_in(" in west").iter().all(|&copies| copies <= 1));
    eventually("the repair", || ask("status").contains("healthy"));
}
