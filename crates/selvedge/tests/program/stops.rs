//! Stopping peers, backing them up and restoring them, as the manual says.

use crate::support;
use crate::support::{Fabric, eventually, noise};
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

const SELVEDGE: &str = env!("CARGO_BIN_EXE_selvedge");

/// Runs a script in which `selvedge` is the program, and gives its output.
fn shell(dir: &Path, script: &str) -> String {
    let script = format!("set -e; selvedge() {{ '{SELVEDGE}' \"$@\"; }}\n{script}");
    let output = Command::new("sh").current_dir(dir).args(["-c", &script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Makes the folder `f/hosts/HOST`, with two peers' credentials and data.
fn lay_out(home: &Path, host: &str) {
    shell(home, &format!("selvedge init --dir f --slots 64 --host {host},s,127.0.0.1:1,2"));
    let plan = fs::read(home.join("f/founding.plan")).unwrap();
    let snapshot = plan.splitn(2, |&byte| byte == b'\n').last().unwrap().to_vec();
    let view = selvedge_view::View::decode(snapshot.into()).unwrap();
    for (_, member) in view.members() {
        let folder = home.join(format!("f/hosts/{host}/data/{}", member.name));
        selvedge_live::found_folder(folder, &view, Default::default(), &member.name).unwrap();
    }
}

#[test]
fn the_manuals_archive_has_everything_but_the_cache_whatever_the_host_is_called() {
    let mut manual = include_str!("../../../../docs/backup.md").lines();
    let line = manual.find(|line| line.trim().starts_with("tar czf")).unwrap();
    for host in ["north", "cache", "cache-eu", "data"] {
        let home = tempfile::tempdir().unwrap();
        lay_out(home.path(), host);
        let hosts = home.path().join("f/hosts");
        let files = shell(&hosts, &format!("find {host}/credentials {host}/data | sort"));
        fs::write(hosts.join(format!("{host}/data/{host}-0/cache-m00000001.index")), "").unwrap();
        shell(&hosts, &line.replace("north", host));
        let archived = shell(&hosts, &format!("tar tzf {host}.tgz | sed 's,/$,,' | sort"));
        assert_eq!(archived, files);
    }
}

#[test]
fn the_manuals_backups_have_the_data_of_folders_that_are_links() {
    let manual = || include_str!("../../../../docs/backup.md").lines().map(str::trim);
    let line = |start: &str| manual().find(|line| line.starts_with(start)).unwrap();
    for linked in ["north/data", "north/data/north-0"] {
        let home = tempfile::tempdir().unwrap();
        lay_out(home.path(), "north");
        let hosts = home.path().join("f/hosts");
        let list = |host: &str| shell(&hosts.join(host), "find data -type f | sort");
        let files = list("north");
        shell(&hosts, &format!("mv {linked} disk; ln -s \"$PWD/disk\" {linked}"));
        shell(&hosts, &format!("{}\n{}", line("tar czf"), line("cp -a")));
        shell(&hosts, "rm -r north disk; tar xzf north.tgz");
        assert_eq!([list("north"), list("north.snapshot")], [files.as_str(); 2], "{linked}");
    }
}

#[test]
fn a_restores_mark_belongs_to_the_folders_owner_under_any_umask() {
    let home = tempfile::tempdir().unwrap();
    lay_out(home.path(), "a");
    let (folder, other) = (home.path().join("f/hosts/a/data/a-0"), home.path().join("other"));
    let _only_as_root = chown(&folder, Some(65534), Some(65534));
    fs::write(&other, "kept").unwrap();
    shell(home.path(), "umask 077; selvedge restore --dir f/hosts/a --for-take-over");
    let mark = folder.join("RESTORED").metadata().unwrap();
    assert_eq!((mark.uid(), mark.mode() & 0o644), (folder.metadata().unwrap().uid(), 0o644));

    shell(
        &folder,
        &format!("ln -sf '{}' RESTORED; selvedge restore --dir . --for-take-over", other.display()),
    );
    assert_eq!(fs::read_to_string(other).unwrap(), "kept");
}

/// Sends a request's head to the first peer.
fn begin(fabric: &Fabric, line: &str, length: usize) -> TcpStream {
    let token = fs::read_to_string(fabric.path("fabric/fabric.json")).unwrap();
    let token = &serde_json::from_str::<serde_json::Value>(&token).unwrap()["token"];
    let mut socket = TcpStream::connect(fabric.peer(0)["http"].as_str().unwrap()).unwrap();
    let headers =
        format!("Authorization: Bearer {}\r\nContent-Length: {length}", token.as_str().unwrap());
    write!(socket, "{line} HTTP/1.0\r\n{headers}\r\n\r\n").unwrap();
    socket
}

/// Waits until the first peer has the requests so far. It takes connections in their order.
fn await_begun(fabric: &Fabric) {
    std::io::read_to_string(begin(fabric, "GET /v1/pins", 0)).unwrap();
}

const STEP: Duration = Duration::from_millis(100);

/// Uploads a file in so many steps, and gives the answer.
fn upload(mut socket: TcpStream, steps: usize) -> std::io::Result<String> {
    for _ in 0..steps {
        socket.write_all(&[7; 1 << 14])?;
        sleep(STEP);
    }
    std::io::read_to_string(socket)
}

fn has_ended(fabric: &Fabric) -> bool {
    fs::File::open(fabric.peer(0)["dir"].as_str().unwrap()).unwrap().try_lock().is_ok()
}

#[test]
fn a_stop_waits_for_transfers_that_move_and_not_for_those_that_stall() {
    let (fabric, file) = (Fabric::up(SELVEDGE, &["--peers", "3"]), noise(40 << 20));
    fs::write(fabric.path("file"), &file).unwrap();
    let get = format!("GET /v1/files/{}", fabric.json(&["put", "file"])["hash"].as_str().unwrap());
    let _stalled = [begin(&fabric, &get, 0), begin(&fabric, "POST /v1/files", 1 << 20)];
    let (mut down, up) = (begin(&fabric, &get, 0), begin(&fabric, "POST /v1/files", 150 << 14));
    let up = std::thread::spawn(|| upload(up, 150));
    await_begun(&fabric);
    sleep(5 * STEP);
    // Ctrl-C on `host` sends both.
    fabric.signal(0, "INT");
    fabric.signal(0, "TERM");
    let mut read = Vec::new();
    while (&mut down).take(1 << 18).read_to_end(&mut read).unwrap() > 0 {
        sleep(STEP);
    }
    assert!(read.ends_with(&file), "the download ended after {} bytes", read.len());
    assert!(up.join().unwrap().unwrap().starts_with("HTTP/1.0 201"));
    let finished = Instant::now();
    eventually("the peer's end", || has_ended(&fabric));
    assert!(finished.elapsed() < Duration::from_secs(60), "it waited for the stalled ones");
}

#[test]
fn a_removal_waits_for_transfers_that_move_and_begins_no_other() {
    let (fabric, file) = (Fabric::up(SELVEDGE, &["--peers", "4"]), noise(40 << 20));
    fs::write(fabric.path("file"), &file).unwrap();
    let get = format!("GET /v1/files/{}", fabric.json(&["put", "file"])["hash"].as_str().unwrap());
    // It holds nothing when the order comes, so nothing else delays its removal.
    fabric.json(&["drain", "peer-0", "--wait"]);
    let _stalled = [begin(&fabric, &get, 0), begin(&fabric, "POST /v1/files", 1 << 20)];
    let (mut down, up) = (begin(&fabric, &get, 0), begin(&fabric, "POST /v1/files", 150 << 14));
    let up = std::thread::spawn(|| upload(up, 150));
    let down = std::thread::spawn(move || {
        let mut read = Vec::new();
        while (&mut down).take(1 << 18).read_to_end(&mut read).unwrap_or(0) > 0 {
            sleep(STEP);
        }
        read
    });
    await_begun(&fabric);
    sleep(5 * STEP);
    fabric.json(&["remove", "peer-0"]);
    sleep(30 * STEP);
    assert!(!has_ended(&fabric), "the transfers were cut off");
    let answer = |line| std::io::read_to_string(begin(&fabric, line, 0)).unwrap();
    for line in ["POST /v1/chunks", "GET /readyz"] {
        eventually("a refusal", || answer(line).contains("being removed"));
    }
    assert!(down.join().unwrap().ends_with(&file));
    assert!(up.join().unwrap().unwrap().starts_with("HTTP/1.0 201"));
    let finished = Instant::now();
    eventually("the peer's end", || has_ended(&fabric));
    assert!(finished.elapsed() < Duration::from_secs(60), "it waited for the stalled ones");
}

#[test]
fn a_peer_serves_again_if_its_removal_is_reversed_while_that_waits_for_a_transfer() {
    let fabric = Fabric::up(SELVEDGE, &["--peers", "4"]);
    let up = begin(&fabric, "POST /v1/files", 600 << 14);
    std::thread::spawn(|| upload(up, 600));
    await_begun(&fabric);
    let put = || std::io::read_to_string(begin(&fabric, "POST /v1/chunks", 0)).unwrap();
    fabric.json(&["remove", "peer-0"]);
    eventually("a refusal", || put().contains("being removed"));
    fabric.json(&["drain", "peer-0", "--undo"]);
    eventually("a write", || put().starts_with("HTTP/1.0 20"));
}

#[test]
fn a_second_signal_cuts_transfers_off_and_the_stop_is_still_orderly() {
    let fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    let up = begin(&fabric, "POST /v1/files", 600 << 14);
    let up = std::thread::spawn(|| upload(up, 600));
    await_begun(&fabric);
    sleep(5 * STEP);
    fabric.signal(0, "TERM");
    sleep(70 * STEP);
    assert!(!has_ended(&fabric));
    fabric.signal(0, "TERM");
    assert!(up.join().unwrap().is_err());
    eventually("an orderly stop", || fabric.get(1, "/v1/peers").unwrap().contains("Stopped"));
}

#[test]
fn up_waits_for_its_peers_transfers() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "1"]);
    let up = begin(&fabric, "POST /v1/files", 120 << 14);
    let up = std::thread::spawn(|| upload(up, 120));
    await_begun(&fabric);
    sleep(5 * STEP);
    fabric.end();
    assert!(up.join().unwrap().unwrap().starts_with("HTTP/1.0 201"));
}

#[test]
fn a_late_confirmation_leaves_a_list_of_roles_only_the_rest_of_its_time() {
    let fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    [1, 2].into_iter().for_each(|peer| fabric.pause(peer));
    let (asked, socket) = (Instant::now(), begin(&fabric, "GET /v1/stored-roles", 0));
    sleep(80 * STEP);
    fabric.signal(1, "CONT");
    sleep(6 * STEP);
    fabric.pause(1);
    let answer = std::io::read_to_string(socket).unwrap();
    assert!(asked.elapsed() < Duration::from_secs(15), "{:?}: {answer}", asked.elapsed());
}

#[test]
fn a_publication_is_answered_when_its_peer_stops_after_the_others() {
    let fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    let mut socket = begin(&fabric, "POST /v1/datasets/obs/draft?allow_empty=true", 1024);
    socket.write_all(&[0; 1024]).unwrap();
    let draft = std::io::read_to_string(socket).unwrap();
    let draft = draft.split_once("\r\n\r\n").unwrap().1;
    let mut socket = begin(&fabric, "POST /v1/datasets/obs/commit?revision=0", draft.len() as _);
    await_begun(&fabric);
    [1, 2].into_iter().for_each(|peer| fabric.pause(peer));
    fabric.signal(0, "TERM");
    socket.write_all(draft.as_bytes()).unwrap();
    let answer = std::io::read_to_string(socket).unwrap();
    assert!(answer.contains("the peer is stopping") || answer.contains(" 504 "), "{answer}");
}

struct Peer(Child);

impl Drop for Peer {
    fn drop(&mut self) {
        support::signal(self.0.id().into(), "TERM");
        let _ = self.0.wait();
    }
}

#[test]
fn a_host_runs_its_peers_though_its_listing_and_its_log_have_no_room() {
    let home = tempfile::tempdir().unwrap();
    let [address, http] = [1, 2].map(|n| support::free_address([127, 78, 2, n]));
    shell(home.path(), &format!("selvedge init --dir f --slots 64 --host a,s,{address},2"));
    // The second peer fails, which the host logs.
    shell(
        home.path(),
        "cd f/hosts/a; echo old >host.json; ln -s /dev/full host.new; echo >credentials/a-1.toml",
    );
    let line = format!("--site s --advertise {address} --seed {address} --http {http}");
    let mut host = Command::new(SELVEDGE);
    host.current_dir(&home).args(["host", "--dir", "f/hosts/a"]).args(line.split(' '));
    let log = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut host = Peer(host.stderr(log).spawn().unwrap());
    sleep(30 * STEP);
    assert!(host.0.try_wait().unwrap().is_none(), "the host has ended");
    eventually("its first peer", || support::get(http, "/healthz", "").is_some_and(|it| it.0));
    // A restart of the second peer may have written it anew.
    let listing = fs::read_to_string(home.path().join("f/hosts/a/host.json"));
    assert!(listing.ok().is_none_or(|it| it.contains("a-0")));
}

#[test]
fn a_hangup_that_a_host_passes_on_in_its_first_moments_ends_no_peer() {
    let home = tempfile::tempdir().unwrap();
    let [address, http] = [1, 2].map(|n| support::free_address([127, 78, 9, n]));
    shell(home.path(), &format!("selvedge init --dir f --slots 64 --host a,s,{address},1"));
    // The peer waits for its options, before it listens for signals.
    shell(home.path(), "mkfifo options");
    let line = format!("--site s --advertise {address} --seed {address} --http {http}");
    let mut host = Command::new(SELVEDGE);
    host.current_dir(&home).args(["host", "--dir", "f/hosts/a"]).args(line.split(' '));
    let mut host =
        Peer(host.args(["--", "--config=options"]).stderr(Stdio::null()).spawn().unwrap());
    let options = fs::File::options().write(true).open(home.path().join("options")).unwrap();
    support::signal(host.0.id().into(), "HUP");
    sleep(10 * STEP);
    drop(options);
    eventually("its peer", || {
        assert!(host.0.try_wait().unwrap().is_none(), "the peer has ended");
        support::get(http, "/healthz", "").is_some_and(|it| it.0)
    });
}

#[test]
fn a_host_starts_no_peer_for_a_copy_of_credentials_and_each_has_another_for_a_seed() {
    let home = tempfile::tempdir().unwrap();
    let [address, http] = [1, 2].map(|n| support::free_address([127, 78, 5, n]));
    let said =
        shell(home.path(), &format!("selvedge init --dir f --slots 64 --host a,s,{address},2"));
    let (hosts, line) = (home.path().join("f/hosts"), said.lines().nth_back(2).unwrap());
    shell(&hosts.join("a/credentials"), "cp a-0.toml a-0-2027-01-02.toml; echo >._a-1.toml");
    let mut host = Command::new(SELVEDGE);
    host.current_dir(&hosts).args(line.split_whitespace().skip(1)).arg(format!("--http={http}"));
    let _host = Peer(host.stderr(Stdio::null()).spawn().unwrap());
    let listed = || {
        let text = fs::read(hosts.join("a/host.json")).ok()?;
        Some(serde_json::from_slice::<serde_json::Value>(&text).ok()?["peers"].as_array()?.len())
    };
    eventually("host.json", || listed().is_some());
    assert_eq!((listed(), line.split(',').count()), (Some(2), 2));
}

#[test]
fn status_names_the_order_that_ends_the_wait_for_a_late_host_without_an_archive() {
    let home = tempfile::tempdir().unwrap();
    let addresses =
        [1, 2, 3, 4, 5, 6, 7].map(|n| support::free_address([127, 78, 0, n]).to_string());
    let (dir, seeds) = (home.path(), addresses.join(","));
    let hosts = String::from_iter((0..7).map(|n| format!(" --host h{n},s{n},{}", addresses[n])));
    shell(dir, &format!("selvedge init --dir f --slots 64 --grace 5s {hosts}"));
    let start = |n: usize| {
        let place = format!("--site s{n} --advertise {} --http 127.78.1.{n}:0", addresses[n]);
        let line = format!("host --dir f/hosts/h{n} {place} --seed {seeds}");
        let mut host = Command::new(SELVEDGE);
        Peer(host.current_dir(dir).args(line.split(' ')).stderr(Stdio::null()).spawn().unwrap())
    };
    let client = format!("export SELVEDGE_CLIENT=f/admin.toml SELVEDGE_SEEDS={seeds}");
    let ask = |line: &str| shell(dir, &format!("{client}; {line}"));
    let status = || ask("selvedge status || true");
    let is_healthy = || status().contains("everything has three durable copies");
    let mut peers = Vec::from_iter((0..7).map(start));
    shell(dir, "selvedge found --dir f");
    eventually("health", is_healthy);
    ask("for n in $(seq 30); do selvedge call list/x$n append '{\"value\":1}'; done");
    ask("selvedge backup");
    peers.iter().for_each(|peer| support::signal(peer.0.id().into(), "TERM"));
    peers.clear();

    shell(dir, "rm -r f/hosts/h0/data; selvedge restore --dir f/hosts");
    let _early = Vec::from_iter((2..7).map(start));
    eventually("a refill", || status().contains("it is incomplete"));
    let _late = [0, 1].map(start);
    eventually("advice that is true", || {
        let status = status();
        status.contains("waits for `declare-lost h0-0`") && !status.contains("h1-0 ")
    });
    ask("selvedge declare-lost h0-0 --accept-data-loss");
    eventually("health", is_healthy);
    let read = ask("for n in $(seq 30); do selvedge call list/x$n read; done");
    assert_eq!(read.replace(' ', "").matches(r#""length":1"#).count(), 30, "{read}");
    assert!(!status().contains("h0-0 is down"));
}
