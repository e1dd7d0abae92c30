//! On real hosts, a good build is shipped under load, and bad ones stop at the canary.
//!
//! Each build is a script that runs this program with its name in `BUILD`.

mod support;

use selvedge::client::{Client, ClientCredentials, Options};
use selvedge::{CallError, Error, Program, Value, role, stored};
use selvedge_rollout::{Release, Rollout, Signed};
use serde_json::json;
use std::fs::Permissions;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, ExitCode, Output};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use support::{eventually, free_address, signal};

const ROLES: u64 = 24;

fn build() -> String {
    std::env::var("BUILD").unwrap_or("first".into())
}

macro_rules! index {
    ($name:ident, $version:literal) => {
        #[stored]
        #[derive(Default)]
        struct $name {
            count: u64,
        }

        #[role(kind = "index", version = $version)]
        impl $name {
            pub fn record(&mut self) -> (u64, String) {
                assert!(build() != "panics", "a bad build");
                while build() == "spins" {}
                self.count += 1;
                (self.count, build())
            }
        }
    };
}

index!(Index, 1);
index!(Migrated, 2);

fn main() -> ExitCode {
    let command = std::env::args().nth(1).unwrap_or_default();
    if std::env::var_os("SELVEDGE_CLIENT").is_some() {
        if build().starts_with("next") {
            selvedge_live::pose_as_next_release();
        }
        return match &*build() {
            "dies" | "next-dies" if command == "peer" => ExitCode::FAILURE,
            "quits" if command == "peer" => ExitCode::from(3),
            "migrates" => Program::new().role::<Migrated>().main(),
            _ => Program::new().role::<Index>().main(),
        };
    }
    only_a_trusted_authoritys_signature_of_the_same_bytes_counts();
    std::thread::scope(|threads| {
        threads.spawn(a_good_build_ships_with_no_failed_call_while_its_driver_is_killed);
        threads.spawn(a_build_that_panics_or_spins_stops_at_the_canary_and_is_undone);
        threads.spawn(a_build_that_dies_or_migrates_stops_and_no_forged_one_runs);
        threads.spawn(peers_that_share_slots_go_one_at_a_time);
        threads.spawn(a_new_release_is_taken_at_once_and_no_http_request_fails);
        threads.spawn(a_finished_build_outlasts_damage_a_rotation_and_a_removal);
        threads.spawn(a_word_from_the_history_that_a_restore_has_left_switches_nobody);
        threads.spawn(hosts_that_miss_a_switch_or_never_had_the_program_catch_up);
    });
    ExitCode::SUCCESS
}

/// Hosts `h0`, `h1` and so on, each at a site of its own with two peers.
struct Mesh {
    home: tempfile::TempDir,
    /// Each host's first port, and that of its gateway.
    addresses: Vec<[SocketAddr; 2]>,
    hosts: Vec<Option<Child>>,
}

impl Mesh {
    fn found(net: u8, hosts: u8) -> Mesh {
        Mesh::with_grace(net, hosts, "1h")
    }

    fn with_grace(net: u8, hosts: u8, grace: &str) -> Mesh {
        let addresses =
            (0..hosts).map(|it| [1, 2].map(|n| free_address([127, 79, net, 2 * it + n])));
        let (home, hosts) = (tempfile::tempdir().unwrap(), (0..hosts).map(|_| None).collect());
        let mut mesh = Mesh { home, addresses: addresses.collect(), hosts };
        let founders = mesh.addresses.iter().enumerate();
        let founders =
            String::from_iter(founders.map(|(n, it)| format!(" --host h{n},s{n},{},2", it[0])));
        let init =
            format!("init --dir fabric --slots 64 --grace {grace} --roles index={ROLES}{founders}");
        assert!(mesh.run(&init).status.success());
        (0..mesh.hosts.len()).for_each(|host| mesh.start(host, true));
        assert!(mesh.run("found --dir fabric").status.success());
        eventually("every host's report", || {
            mesh.json("rollout status")["peers_not_following"] == json!([])
        });
        mesh
    }

    fn seeds(&self) -> String {
        Vec::from_iter(self.addresses.iter().map(|it| it[0].to_string())).join(",")
    }

    fn path(&self, name: &str) -> std::path::PathBuf {
        self.home.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(line.split_whitespace()).current_dir(&self.home).env_clear();
        command.env("SELVEDGE_CLIENT", "fabric/admin.toml").env("SELVEDGE_SEEDS", self.seeds());
        command
    }

    fn run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    fn start(&mut self, host: usize, follows: bool) {
        let ([address, http], seeds) = (self.addresses[host], self.seeds());
        let line = format!(
            "host --dir fabric/hosts/h{host} --site s{host} --advertise {address} --http {http} \
             --seed {seeds} {} -- --method-ms 1000",
            if follows { "--follow-rollouts" } else { "" }
        );
        let log = std::fs::File::options()
            .create(true)
            .append(true)
            .open(self.path(&format!("log-{host}")));
        self.hosts[host] = Some(self.command(&line).stderr(log.unwrap()).spawn().unwrap());
    }

    fn stop(&mut self, host: usize) {
        if let Some(mut child) = self.hosts[host].take() {
            signal(child.id().into(), "TERM");
            child.wait().unwrap();
        }
    }

    fn renew(&mut self, host: usize) {
        assert!(self.run(&format!("issue --dir fabric --host h{host} --peers 2")).status.success());
        self.stop(host);
        self.start(host, true);
        let first = self.addresses[host][1];
        let is_ready =
            |n| support::get((first.ip(), first.port() + n), "/readyz", "").is_some_and(|it| it.0);
        eventually("readiness", || (0..2).all(is_ready));
    }

    /// What a command prints with `--json`, however it ends.
    fn json(&self, line: &str) -> Value {
        serde_json::from_slice(&self.run(&format!("{line} --json")).stdout).unwrap()
    }

    #[track_caller]
    fn assert_refuses(&self, line: &str, cause: &str) {
        let printed = self.json(line);
        assert!(printed["error"].to_string().contains(cause), "{printed}");
    }

    fn peers_of(&self, host: usize) -> Vec<Value> {
        let listing = std::fs::read(self.path(&format!("fabric/hosts/h{host}/host.json")));
        let listing: Value = serde_json::from_slice(&listing.unwrap()).unwrap_or_default();
        listing["peers"].as_array().cloned().unwrap_or_default()
    }

    /// The build that each host's first peer runs.
    fn builds(&self) -> Vec<String> {
        let build = |host| {
            let environment = format!("/proc/{}/environ", self.peers_of(host).first()?["pid"]);
            let environment =
                std::fs::read_to_string(environment).ok().filter(|it| !it.is_empty())?;
            let named = environment.split('\0').find_map(|it| it.strip_prefix("BUILD="));
            Some(named.unwrap_or("first").into())
        };
        (0..self.hosts.len()).map(|host| build(host).unwrap_or_default()).collect()
    }

    #[track_caller]
    fn await_state(&self, state: &str) -> Value {
        let mut status = Value::Null;
        eventually(state, || {
            status = self.json("rollout status");
            std::fs::write(self.path("log-status"), format!("{status}\n")).unwrap();
            status["state"] == state
        });
        status
    }

    #[track_caller]
    fn await_halt(&self, cause: &str) {
        let status = self.await_state("halted");
        assert!(status["cause"].to_string().contains(cause), "{status}");
    }

    /// Writes the program, and gives its file's name.
    fn script<'a>(&self, build: &'a str) -> &'a str {
        let own = std::env::current_exe().unwrap();
        let script = format!("#!/bin/sh\nBUILD={build} exec '{}' \"$@\"\n", own.display());
        std::fs::write(self.path(build), script).unwrap();
        build
    }

    #[track_caller]
    fn ship(&self, build: &str, options: &str) {
        let started = self.json(&format!("rollout start {} {options}", self.script(build)));
        assert_eq!(started["error"], Value::Null);
    }

    /// Calls every role again and again during `work`. Gives the builds that answered, and the
    /// failures.
    fn under_load(&self, work: impl FnOnce()) -> (Vec<String>, Vec<String>) {
        let (runtime, is_over) = (tokio::runtime::Runtime::new().unwrap(), AtomicBool::new(false));
        let client = runtime.block_on(self.client("write"));
        let call = async |role: u64| {
            let (mut builds, mut failures, mut last) = (Vec::new(), Vec::new(), None);
            while !is_over.load(Relaxed) {
                match client.invoke(Index::at(role).record()).await {
                    Ok((count, build)) => {
                        assert!(
                            last.replace(count).is_none_or(|it| it + 1 == count),
                            "index/{role}"
                        );
                        builds.push(build);
                    }
                    Err(error) => {
                        failures.push(error.to_string());
                        last = None;
                    }
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            (builds, failures)
        };
        std::thread::scope(|threads| {
            let all = || runtime.block_on(futures_util::future::join_all((0..ROLES).map(call)));
            let load = threads.spawn(all);
            let ended = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
            is_over.store(true, Relaxed);
            ended.unwrap();
            let (builds, failures): (Vec<_>, Vec<_>) = load.join().unwrap().into_iter().unzip();
            let builds = std::collections::BTreeSet::from_iter(builds.concat());
            (builds.into_iter().collect(), failures.concat())
        })
    }

    fn head(&self, request: &str) -> String {
        let token = ClientCredentials::load(self.path("fabric/write.toml")).unwrap().token;
        format!("{request} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n")
    }

    /// One request on a connection of its own, which is not tried again. Gives the reply's body.
    fn http(&self, host: usize, request: &str) -> Result<Value, String> {
        let head = self.head(request) + "\r\n";
        let (mut reply, stream) = (String::new(), TcpStream::connect(self.addresses[host][1]));
        stream
            .and_then(|mut it| {
                it.write_all(head.as_bytes()).and_then(|()| it.read_to_string(&mut reply))
            })
            .map_err(|it| it.to_string())?;
        let body = reply.strip_prefix("HTTP/1.0 200 ").and_then(|it| it.split_once("\r\n\r\n"));
        body.and_then(|it| it.1.parse().ok()).ok_or(reply)
    }

    /// Calls a role through each host's gateway during `work`. Every call must count once.
    fn under_http_load(&self, work: impl FnOnce()) {
        let is_over = AtomicBool::new(false);
        std::thread::scope(|threads| {
            for host in 0..self.hosts.len() {
                let is_over = &is_over;
                threads.spawn(move || {
                    for count in (1..).take_while(|_| !is_over.load(Relaxed)) {
                        let reply =
                            self.http(host, &format!("POST /v1/roles/index/h{host}/record"));
                        assert_eq!(reply.unwrap()[0], count);
                        std::thread::sleep(Duration::from_millis(20));
                    }
                });
            }
            let ended = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
            is_over.store(true, Relaxed);
            ended.unwrap();
        });
    }

    /// Waits until the gateway of `host` says that so many hosts have the finished rollout.
    #[track_caller]
    fn await_finish(&self, host: usize, hosts: usize) {
        eventually("the finish", || {
            let status = self.http(host, "GET /v1/rollout").unwrap_or_default();
            let done =
                status["hosts"].as_array().into_iter().flatten().filter(|it| it["state"] == "done");
            status["state"] == "finished" && done.count() == hosts
        });
    }

    /// Sends the signal to a host's process and to its peers.
    fn signal_all(&self, host: usize, name: &str) {
        signal(self.hosts[host].as_ref().unwrap().id().into(), name);
        self.peers_of(host).iter().for_each(|it| signal(it["pid"].as_u64().unwrap(), name));
    }

    async fn client(&self, token: &str) -> Client {
        let credentials = ClientCredentials::load(self.path(&format!("fabric/{token}.toml")));
        let seeds = self.addresses.iter().map(|it| it[0]).collect();
        Client::connect(Options::new(credentials.unwrap(), seeds)).await.unwrap()
    }

    #[track_caller]
    fn undo_and_see_all_roles_serve(&self) {
        assert_eq!(self.json("rollout undo")["state"], "undone");
        self.see_all_roles_serve();
    }

    #[track_caller]
    fn see_all_roles_serve(&self) {
        assert_eq!(self.builds(), vec!["first"; self.hosts.len()]);
        for role in 0..ROLES {
            let reply = self.json(&format!("call index/{role} record"));
            assert_eq!(reply["result"][1], "first", "{reply}");
        }
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.hosts.iter().flatten().for_each(|it| signal(it.id().into(), "TERM"));
        self.hosts.iter_mut().flatten().for_each(|it| drop(it.wait()));
        let logs = self.path("").read_dir().unwrap().flatten().filter(|_| std::thread::panicking());
        for log in logs.filter(|it| it.file_name().to_string_lossy().starts_with("log-")) {
            let text = std::fs::read_to_string(log.path()).unwrap();
            let lines = Vec::from_iter(text.lines().filter(|it| !it.contains(" INFO ")));
            eprintln!("{:?}:\n{}", log.path(), lines[lines.len().saturating_sub(15)..].join("\n"));
        }
    }
}

fn a_good_build_ships_with_no_failed_call_while_its_driver_is_killed() {
    let mut mesh = Mesh::found(1, 4);
    let (builds, failures) = mesh.under_load(|| {
        mesh.ship("second", "--canary s2 --soak 1h");
        eventually("the canary", || mesh.builds() == ["first", "first", "second", "first"]);
        mesh.assert_refuses("rollout finish", "yet to take");
        assert_eq!(mesh.json("rollout pause")["state"], "paused");
        mesh.ship("third", "--canary s2 --soak 2s");
        eventually("the second site", || mesh.builds()[0] == "third");
        eventually("the driver's death", || {
            let owner = mesh.json("explain program-rollout/fabric")["owner"].clone();
            let driver = (0..4).flat_map(|host| mesh.peers_of(host)).find(|it| it["id"] == owner);
            driver.map(|it| signal(it["pid"].as_u64().unwrap(), "KILL")).is_some()
        });
        mesh.await_state("shipped");
    });
    assert!(failures.is_empty() && builds.contains(&"third".into()), "{builds:?} {failures:?}");
    assert_eq!(mesh.json("rollout status --wait")["state"], "shipped");
    assert_eq!(mesh.builds(), ["third"; 4]);
    assert_eq!(mesh.json("rollout finish")["state"], "finished");
    assert_eq!(mesh.json("pin list")["pins"].as_array().unwrap().len(), 1);
    mesh.assert_refuses("rollout undo", "no rollout is under way");

    // A host starts what it was shipped, but not once that has been altered or it follows no more.
    let programs = mesh.path("fabric/hosts/h0/programs");
    let state = || std::fs::read_to_string(programs.join("state.json")).unwrap();
    eventually("its note", || state().contains("\"trial\": null"));
    for (follows, build) in [(false, "first"), (true, "third")] {
        mesh.stop(0);
        mesh.start(0, follows);
        eventually(build, || mesh.builds()[0] == build);
    }
    mesh.stop(0);
    let file = programs.join(state().parse::<Value>().unwrap()["base"]["serial"].to_string());
    let altered = std::fs::read_to_string(&file).unwrap().replace("third", "forged");
    std::fs::remove_file(&file).and_then(|()| std::fs::write(&file, altered)).unwrap();
    mesh.start(0, true);
    eventually("its own program", || mesh.builds()[0] == "first");
    eventually("the program, fetched again", || mesh.builds()[0] == "third");
}

fn peers_that_share_slots_go_one_at_a_time() {
    let mesh = Mesh::found(4, 2);
    let (builds, failures) = mesh.under_load(|| {
        mesh.ship("second", "--soak 0s");
        mesh.await_state("shipped");
        assert_eq!(mesh.builds(), ["second"; 2]);
        assert_eq!(mesh.json("rollout undo")["state"], "undone");
    });
    assert!(failures.is_empty() && builds == ["first", "second"], "{builds:?} {failures:?}");
    mesh.undo_and_see_all_roles_serve();
}

fn a_build_that_panics_or_spins_stops_at_the_canary_and_is_undone() {
    let mesh = Mesh::found(2, 3);
    for (build, cause) in [("panics", "runs of the method record of index"), ("spins", "ran away")]
    {
        let (builds, _) = mesh.under_load(|| {
            mesh.ship(build, "--canary s1 --soak 1h");
            mesh.await_halt(cause);
            assert_eq!(mesh.run("rollout status").status.code(), Some(1));
            assert_eq!([&mesh.builds()[0], &mesh.builds()[2]], ["first"; 2]);
            mesh.assert_refuses("rollout finish", "has stopped");
            // No command stays to see it through.
            let runtime = tokio::runtime::Runtime::new().unwrap();
            let admin = runtime.block_on(mesh.client("admin"));
            runtime.block_on(admin.invoke(Rollout::of_fabric().undo())).unwrap();
            mesh.await_state("undone");
        });
        assert_eq!(builds, ["first"]);
        mesh.see_all_roles_serve();
        mesh.undo_and_see_all_roles_serve();
    }
    assert_eq!(mesh.json("pin list")["pins"], json!([]));
}

fn a_build_that_dies_or_migrates_stops_and_no_forged_one_runs() {
    let mesh = Mesh::found(3, 3);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let [admin, writer] = ["admin", "write"].map(|it| runtime.block_on(mesh.client(it)));
    for (build, cause) in [
        ("dies", "exit status: 1"),
        ("quits", "exit status: 3"),
        ("migrates", "migrates index from version 1 to 2"),
    ] {
        mesh.ship(build, "--soak 0s");
        mesh.await_halt(cause);
        eventually("the program before", || mesh.builds() == ["first"; 3]);
        mesh.undo_and_see_all_roles_serve();
    }

    // Whoever has the admin token can offer hosts anything, but can't sign it.
    let status = runtime.block_on(admin.invoke(Rollout::of_fabric().status())).unwrap();
    let genuine = status.plan.trial.unwrap().release;
    let serial = genuine.serial();
    let statement = genuine.statement.replace(&serial.to_string(), &(serial + 1).to_string());
    let start = Rollout::of_fabric().start(Signed { statement, ..genuine }, None, 0, true);
    let refused = runtime.block_on(writer.invoke(start.clone()));
    assert!(
        matches!(refused, Err(CallError::Role(Error::Rejected(it))) if it.contains("admin token"))
    );
    runtime.block_on(admin.invoke(start)).unwrap();
    mesh.await_halt("not signed by this fabric's authority");
    mesh.undo_and_see_all_roles_serve();
    assert!(mesh.run("init --dir other --slots 4 --host a,s,127.0.0.1:1").status.success());
    mesh.assert_refuses("rollout start dies --authority other", "another fabric's");

    mesh.ship("migrates", "--soak 0s");
    mesh.await_halt("--allow-migration");
    assert_eq!(mesh.json("rollout resume --allow-migration")["state"], "rolling");
    mesh.await_state("shipped");
    mesh.assert_refuses("rollout undo", "start a mended build");
    assert_eq!(mesh.json("call index/0 record")["result"][1], "migrates");
}

fn a_new_release_is_taken_at_once_and_no_http_request_fails() {
    let mut mesh = Mesh::found(5, 3);
    mesh.ship("next-dies", "--allow-migration");
    mesh.await_halt("the program can't start");
    mesh.ship("next", "");
    mesh.await_halt("later release of Selvedge");
    assert_eq!(mesh.json("status")["rollout"]["state"], "halted");
    mesh.stop(2);
    mesh.start(2, false);
    mesh.json("rollout resume --allow-migration");
    eventually("a wait for that host", || {
        mesh.json("rollout status")["waits_for"].to_string().contains("2 peers that are up")
    });
    assert_eq!(mesh.builds(), ["first"; 3]);
    mesh.json("rollout pause");
    mesh.stop(2);
    mesh.start(2, true);
    eventually("its return", || mesh.json("status")["health"]["condition"] == "healthy");
    mesh.under_http_load(|| {
        let mut upload = TcpStream::connect(mesh.addresses[1][1]).unwrap();
        let head = mesh.head("POST /v1/chunks");
        write!(upload, "{head}Content-Length: 2\r\n\r\na").unwrap();
        std::thread::sleep(Duration::from_secs(2));
        mesh.json("rollout resume");
        eventually("a wait for the upload", || {
            mesh.json("rollout status")["waits_for"].to_string().contains("long HTTP requests")
        });
        write!(upload, "b").unwrap();
        assert!(std::io::read_to_string(upload).unwrap().starts_with("HTTP/1.0 20"));
        mesh.await_finish(0, 3);
        assert_eq!(mesh.builds(), ["next"; 3]);
        // The hosts' own processes are of the release before.
        let mut start =
            mesh.command(&format!("rollout start {} --soak 0s", mesh.script("next-but-one")));
        assert!(start.env("BUILD", "next").output().unwrap().status.success());
        eventually("the next rollout", || {
            mesh.http(0, "GET /v1/rollout").unwrap()["state"] == "shipped"
        });
    });
    assert_eq!(mesh.builds(), ["next-but-one"; 3]);
    mesh.assert_refuses("rollout status", "runs an earlier release");
}

fn hosts_that_miss_a_switch_or_never_had_the_program_catch_up() {
    let mut mesh = Mesh::with_grace(6, 5, "2s");
    let record =
        |mesh: &Mesh, host, role| mesh.http(host, &format!("POST /v1/roles/index/{role}/record"));
    (0..ROLES).for_each(|role| assert_eq!(record(&mesh, 0, role), Ok(json!([1, "first"]))));
    mesh.stop(4);
    mesh.ship("next", "--allow-migration");
    let state = |host| mesh.path(&format!("fabric/hosts/h{host}/programs/state.json"));
    let states = [0, 1, 2, 3].map(state);
    eventually("the decision", || states[0].exists());
    // Two hosts die before they have noted it, so neither release has a majority.
    for host in [2, 3] {
        mesh.signal_all(host, "KILL");
        mesh.hosts[host].take().unwrap().wait().unwrap();
        let _ = std::fs::remove_file(&states[host]);
    }
    eventually("the switch", || mesh.builds()[..2] == ["next"; 2]);
    [2, 3].into_iter().for_each(|host| mesh.start(host, true));
    mesh.await_finish(3, 4);
    mesh.start(4, true);
    mesh.await_finish(4, 5);
    assert_eq!(mesh.builds(), ["next"; 5]);
    (0..ROLES).for_each(|role| assert_eq!(record(&mesh, 4, role), Ok(json!([2, "next"]))));
}

fn a_finished_build_outlasts_damage_a_rotation_and_a_removal() {
    let mut mesh = Mesh::found(7, 3);
    let await_health = |mesh: &Mesh| {
        eventually("health", || mesh.json("status")["health"]["condition"] == "healthy");
    };
    // A signer's clock was far ahead.
    let authority = selvedge_live::Authority::load_from(&mesh.path("fabric")).unwrap();
    let early = Release { fabric: authority.fabric().0, serial: 1 << 50, programs: Vec::new() };
    let early = Signed::new(&early, |it| authority.sign_release(it)).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let admin = runtime.block_on(mesh.client("admin"));
    runtime.block_on(admin.invoke(Rollout::of_fabric().start(early, None, 0, false))).unwrap();
    drop(admin);
    mesh.await_halt("processor");
    eventually("the halt in health", || {
        mesh.http(0, "GET /v1/health").unwrap()["problems"].to_string().contains("processor")
    });
    mesh.ship("second", "--soak 0s");
    mesh.await_state("shipped");
    mesh.json("rollout finish");

    let programs = mesh.path("fabric/hosts/h0/programs");
    let (file, mark) = (programs.join(((1_u64 << 50) + 1).to_string()), mesh.path("mark"));
    let sound = std::fs::read_to_string(&file).unwrap();
    std::fs::set_permissions(&file, Permissions::from_mode(0o700)).unwrap();
    std::fs::write(&file, sound.replace("BUILD", &format!(": >'{}'\nBUILD", mark.display())))
        .unwrap();
    signal(mesh.peers_of(0)[0]["pid"].as_u64().unwrap(), "KILL");
    eventually("the program, fetched again", || {
        std::fs::read_to_string(&file).is_ok_and(|it| it == sound)
    });
    mesh.await_finish(1, 3);
    assert!(!mark.exists());

    await_health(&mesh);
    assert!(mesh.run("rotate --dir fabric").status.success());
    for host in 0..3 {
        if host == 2 {
            assert_eq!(
                mesh.json("status --client fabric/retiring/admin.toml")["peers_without_new_key"],
                json!(["h2-0", "h2-1"])
            );
            assert_eq!(mesh.run("rotate --dir fabric --finish").status.code(), Some(1));
        }
        mesh.renew(host);
    }
    // To a folder that has not shipped it, the build may be a leaked key's.
    std::fs::create_dir(mesh.path("other")).unwrap();
    std::fs::copy(mesh.path("fabric/authority.toml"), mesh.path("other/authority.toml")).unwrap();
    let admin = runtime.block_on(mesh.client("admin"));
    let finished =
        || runtime.block_on(admin.invoke(Rollout::of_fabric().status())).unwrap().plan.finished;
    let before = finished().unwrap();
    let digest = selvedge_types::Hash::of(before.statement.as_bytes()).to_string();
    let refused = mesh.run("rotate --dir other --finish --sign another");
    assert_eq!(refused.status.code(), Some(1));
    assert!(String::from_utf8(refused.stderr).unwrap().contains(&digest));
    assert!(mesh.run("rotate --dir other --finish --shut-out").status.success());
    assert_eq!(finished().unwrap().signature, before.signature);
    drop(admin);
    assert!(mesh.run("rotate --dir fabric --finish").status.success());
    std::fs::remove_dir_all(&programs).unwrap();
    mesh.renew(0);
    eventually("the finished build", || mesh.builds()[0] == "second");

    await_health(&mesh);
    for peer in ["h2-0", "h2-1"] {
        assert!(mesh.run(&format!("remove {peer} --wait")).status.success());
    }
    assert_eq!(mesh.json("rollout status")["hosts"].as_array().unwrap().len(), 2);
}

fn a_word_from_the_history_that_a_restore_has_left_switches_nobody() {
    let mut mesh = Mesh::found(8, 3);
    let shell = |mesh: &Mesh, line: &str| {
        let done = Command::new("sh").args(["-ec", line]).current_dir(&mesh.home).status();
        assert!(done.unwrap().success());
    };
    eventually("a backup", || mesh.run("backup").status.success());
    shell(&mesh, "mkdir copy; cp -a fabric/hosts/h0 fabric/hosts/h1 copy");
    assert!(
        mesh.run("backup --resume").status.success()
            && mesh.run("restore --dir copy").status.success()
    );
    mesh.ship("next", "--allow-migration");
    mesh.await_finish(0, 3);
    (0..2).for_each(|host| mesh.stop(host));
    shell(&mesh, "rm -r fabric/hosts/h0 fabric/hosts/h1; mv copy/* fabric/hosts");
    // Alone it gets no plan, so it asks the others each second.
    mesh.start(0, true);
    std::thread::sleep(Duration::from_secs(20));
    assert_eq!([&mesh.builds()[0], &mesh.builds()[2]], ["first", "next"]);
}

fn only_a_trusted_authoritys_signature_of_the_same_bytes_counts() {
    let [mut own, other] = [(); 2].map(|()| selvedge_live::Authority::generate().unwrap());
    let (signature, peer) = (own.sign_release(b"run").unwrap(), own.issue("a").unwrap());
    assert!(peer.is_signed_release(b"run", &signature));
    assert!(!peer.is_signed_release(b"ran", &signature) && !peer.is_signed_release(b"run", b""));
    assert!(!peer.is_signed_release(b"run", &other.sign_release(b"run").unwrap()));
    own.begin_rotation().unwrap();
    assert!(own.issue("a").unwrap().is_signed_release(b"run", &signature));
    own.finish_rotation().unwrap();
    assert!(!own.issue("a").unwrap().is_signed_release(b"run", &signature));
}
