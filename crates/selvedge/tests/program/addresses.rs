//! Addresses that change or clash, and names, on real sockets.
//!
//! Each test runs in namespaces of its own, with its own addresses and its own `/etc/hosts`.

use crate::support::eventually;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

const INSIDE: &str = "ADDRESS_TEST_FOLDER";

/// A fabric of peers `p0-0`, `p1-0` and so on.
struct Lab {
    dir: PathBuf,
    peers: Vec<Option<Child>>,
    /// The order, which waits for the founders.
    found: Option<Child>,
}

fn shell(line: &str) {
    assert!(Command::new("sh").args(["-ec", line]).status().unwrap().success(), "{line}");
}

impl Lab {
    /// Runs the calling test again in new namespaces, where this gives it a fabric to start.
    fn enter(hosts: &str, founders: &[&str]) -> Option<Lab> {
        let Some(dir) = std::env::var_os(INSIDE).map(PathBuf::from) else {
            let probe = Command::new("unshare").args(["-rnm", "ip", "link"]).output();
            if !probe.is_ok_and(|output| output.status.success()) {
                eprintln!("skipped: this needs user namespaces and `ip`");
                return None;
            }
            let (folder, thread) = (tempfile::tempdir().unwrap(), std::thread::current());
            let mut test = Command::new("unshare");
            test.arg("-rnm").arg(std::env::current_exe().unwrap()).env(INSIDE, folder.path());
            assert!(test.args(["--exact", thread.name().unwrap()]).status().unwrap().success());
            return None;
        };
        let mut lab = Lab { dir, peers: founders.iter().map(|_| None).collect(), found: None };
        lab.set_hosts(hosts);
        shell(&format!(
            "mount --bind {}/hosts /etc/hosts; ip link set lo up
            ip link add near type veth peer name far; ip link set near up; ip link set far up
            ip addr add 10.9.0.1/24 dev near; ip addr add 10.8.0.1/24 dev near",
            lab.dir.display()
        ));
        let hosts = founders.iter().enumerate().map(|(n, at)| format!(" --host p{n},s{n},{at}"));
        let line = format!("init --dir f --slots 64 --roles 1{}", String::from_iter(hosts));
        assert!(lab.command(&line).status().unwrap().success());
        lab.found = Some(lab.command("found --dir f --wait 5m").spawn().unwrap());
        Some(lab)
    }

    fn set_hosts(&self, hosts: &str) {
        std::fs::write(self.dir.join("hosts"), format!("127.0.0.1 localhost\n{hosts}\n")).unwrap();
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_selvedge"));
        command.current_dir(&self.dir).args(line.split_whitespace());
        command
    }

    fn start(&mut self, n: usize, port: u16, advertise: &str, seeds: &str) {
        let line = format!(
            "peer --credentials f/hosts/p{n}/credentials/p{n}-0.toml --dir f/hosts/p{n}/data/p{n}-0 \
             --site s{n} --listen 0.0.0.0:{port} --advertise {advertise} --seed {seeds} \
             --http 127.0.0.1:800{n}"
        );
        let log = std::fs::File::create(self.dir.join(format!("{n}.log"))).unwrap();
        self.peers[n] = Some(self.command(&line).stderr(log).spawn().unwrap());
    }

    /// Starts the nth peer at the nth address, with all of them as its seeds.
    fn start_all(&mut self, addresses: &[&str]) {
        for (n, address) in addresses.iter().enumerate() {
            let port = address.rsplit_once(':').unwrap().1.parse().unwrap();
            self.start(n, port, address, &addresses.join(","));
        }
    }

    fn stop(&mut self, n: usize, signal: Signal) {
        if let Some(mut peer) = self.peers[n].take() {
            let _ = kill_process(Pid::from_child(&peer), signal);
            peer.wait().unwrap();
        }
    }

    fn stop_all(&mut self, signal: Signal) {
        (0..self.peers.len()).for_each(|n| self.stop(n, signal));
    }

    fn ask(&self, line: &str, seeds: &str) -> Option<Value> {
        let mut command =
            self.command(&format!("{line} --json --client f/admin.toml --seed {seeds}"));
        let output = command.stderr(Stdio::null()).output().unwrap();
        serde_json::from_slice(&output.stdout).ok().filter(|_| output.status.success())
    }

    /// Waits until `status` names the order that goes on. No call is taken before that.
    #[track_caller]
    fn waits_at(&self, addresses: &[&str]) {
        let seeds = addresses.join(",");
        eventually("a status that names the order", || {
            let status = self.ask("status", &seeds).unwrap_or_default();
            status.to_string().contains("selvedge take-over")
        });
        assert_eq!(self.ask(r#"call list/0 append {"value":1}"#, &seeds), None);
    }

    /// Waits at these addresses, gives the order, and then serves there.
    #[track_caller]
    fn is_taken_over_at(&self, addresses: &[&str]) {
        self.waits_at(addresses);
        assert!(self.ask("take-over", &addresses.join(",")).is_some());
        self.serves_at(addresses);
    }

    /// Waits until exactly these addresses are listed as up, in this order, and a role takes a call.
    #[track_caller]
    fn serves_at(&self, addresses: &[&str]) {
        let seeds = addresses.join(",");
        eventually(&format!("a roster of {seeds}"), || {
            let Some(roster) = self.ask("peers", &seeds) else { return false };
            let up = roster["peers"].as_array().unwrap().iter().filter(|peer| peer["up"] == true);
            up.map(|peer| peer["address"].as_str().unwrap()).eq(addresses.iter().copied())
        });
        eventually("a call", || self.ask(r#"call list/0 append {"value":1}"#, &seeds).is_some());
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.peers.push(self.found.take());
        self.stop_all(Signal::KILL);
    }
}

const FIRST: [&str; 3] = ["10.9.0.1:7000", "10.9.0.1:7001", "10.9.0.1:7002"];
const SECOND: [&str; 3] = ["10.8.0.1:7000", "10.8.0.1:7001", "10.8.0.1:7002"];

#[test]
fn peers_come_back_at_new_addresses_and_then_at_each_others_each_time_by_a_take_over() {
    let Some(mut lab) = Lab::enter("", &FIRST) else { return };
    let elsewhere = ["10.8.0.1:7100", "10.8.0.1:7101", "10.8.0.1:7102"];
    let rotated = [elsewhere[1], elsewhere[2], elsewhere[0]];
    lab.start_all(&FIRST);
    lab.serves_at(&FIRST);
    for (end, addresses) in [(Signal::TERM, elsewhere), (Signal::KILL, rotated)] {
        lab.stop_all(end);
        lab.start_all(&addresses);
        lab.is_taken_over_at(&addresses);
    }
}

#[test]
fn peers_come_back_at_new_addresses_by_their_names_and_then_at_each_others() {
    let named = ["a.test:7000", "b.test:7001", "c.test:7002"];
    let Some(mut lab) = Lab::enter("10.9.0.1 a.test b.test c.test", &named) else { return };
    for (hosts, addresses, end) in [
        ("10.9.0.1 a.test b.test c.test", FIRST, Signal::TERM),
        ("10.8.0.1 a.test b.test\n10.9.0.1 c.test", [SECOND[0], SECOND[1], FIRST[2]], Signal::KILL),
        ("10.9.0.1 a.test b.test\n10.8.0.1 c.test", [FIRST[0], FIRST[1], SECOND[2]], Signal::KILL),
    ] {
        lab.set_hosts(hosts);
        lab.start_all(&named);
        lab.serves_at(&addresses);
        lab.stop_all(end);
    }
}

#[test]
fn peers_wait_at_new_addresses_unless_their_listed_names_stand_for_this_machine_alone() {
    let named = ["home.test:7000", "home.test:7001", "home.test:7002"];
    let Some(mut lab) = Lab::enter("10.9.0.1 home.test", &named) else { return };
    std::fs::write(lab.dir.join("host.conf"), "multi on\n").unwrap();
    let path = lab.dir.join("host.conf");
    shell(&format!("! test -e /etc/host.conf || mount --bind {} /etc/host.conf", path.display()));
    lab.start_all(&named);
    lab.serves_at(&FIRST);
    lab.stop_all(Signal::TERM);
    lab.set_hosts("10.8.0.1 home.test other.test\n10.9.0.99 home.test");
    for advertised in [SECOND, ["other.test:7000", "other.test:7001", "other.test:7002"], named] {
        lab.stop_all(Signal::KILL);
        lab.start_all(&advertised);
        lab.waits_at(&SECOND);
    }
    lab.set_hosts("10.8.0.1 home.test");
    lab.serves_at(&SECOND);
}

#[test]
fn a_machine_that_only_advertises_the_listed_address_has_no_vote() {
    let Some(mut lab) = Lab::enter("", &FIRST[..1]) else { return };
    lab.start_all(&FIRST[..1]);
    lab.serves_at(&FIRST[..1]);
    lab.stop_all(Signal::TERM);
    shell("ip addr del 10.9.0.1/24 dev near");
    lab.start_all(&FIRST[..1]);
    lab.waits_at(&SECOND[..1]);
    shell("ip addr add 10.9.0.1/24 dev near");
    lab.serves_at(&FIRST[..1]);
}

#[test]
fn peers_move_to_new_addresses_one_at_a_time_and_then_restart_there() {
    let Some(mut lab) = Lab::enter("", &FIRST) else { return };
    lab.start_all(&FIRST);
    let mut addresses = FIRST;
    for n in 0..3 {
        lab.serves_at(&addresses);
        lab.stop(n, Signal::TERM);
        addresses[n] = SECOND[n];
        lab.start(n, 7000 + n as u16, addresses[n], &addresses.join(","));
    }
    lab.serves_at(&SECOND);
    lab.stop_all(Signal::TERM);
    lab.start_all(&SECOND);
    lab.serves_at(&SECOND);
}

#[test]
fn running_peers_follow_their_names() {
    let named = ["home.test:7000", "home.test:7001", "home.test:7002"];
    let Some(mut lab) = Lab::enter("10.9.0.1 home.test", &named) else { return };
    lab.start_all(&named);
    lab.serves_at(&FIRST);
    shell("ip addr del 10.9.0.1/24 dev near");
    lab.set_hosts("10.8.0.1 home.test");
    lab.serves_at(&SECOND);
}

#[test]
fn hosts_follow_their_names_whether_or_not_they_listen_by_them() {
    let named = ["home.test:7000", "home.test:7001", "home.test:7002"];
    let Some(mut lab) = Lab::enter("10.9.0.1 home.test", &named) else { return };
    for (n, name) in named.iter().enumerate() {
        let listen = if n == 0 { format!("--listen {name}") } else { String::new() };
        let line = format!(
            "host --dir f/hosts/p{n} --site s{n} --advertise {name} {listen} --seed {} \
             --http 127.0.0.1:800{n} -- --log error",
            named.join(",")
        );
        lab.peers[n] = Some(lab.command(&line).spawn().unwrap());
    }
    let served = std::panic::catch_unwind(|| {
        lab.serves_at(&FIRST);
        shell("ip addr del 10.9.0.1/24 dev near");
        lab.set_hosts("10.8.0.1 home.test");
        for address in SECOND {
            eventually("a listener", || std::net::TcpStream::connect(address).is_ok());
        }
        lab.serves_at(&SECOND);
    });
    // A host that is killed leaves its peers running.
    lab.stop_all(Signal::TERM);
    served.unwrap();
}

#[test]
fn a_machine_without_ipv6_uses_and_joins_peers_that_advertise_it() {
    let founders = ["[fd00::1]:7000", "[fd00::1]:7001", "[fd00::1]:7002"];
    let Some(mut lab) = Lab::enter("10.9.0.1 both.test\nfd00::1 both.test", &founders) else {
        return;
    };
    std::fs::write(lab.dir.join("host.conf"), "multi on\n").unwrap();
    shell(&format!(
        "cd {}; ! test -e /etc/host.conf || mount --bind host.conf /etc/host.conf
        ip addr add fd00::1/64 dev near nodad; touch net; unshare --net=net true
        ip link set far netns ./net; nsenter --net=net sh -ec 'ip link set lo up
        ip addr add 10.9.0.2/24 dev far; ip link set far up'",
        lab.dir.display()
    ));
    let command = |line: String, is_far: bool| {
        let mut command = Command::new("nsenter");
        command.current_dir(&lab.dir).args(is_far.then_some("--net=net"));
        command.arg(env!("CARGO_BIN_EXE_selvedge")).args(line.split_whitespace());
        command.stderr(Stdio::null()).stdout(Stdio::null());
        command
    };
    let seeds = "both.test:7000,both.test:7001,both.test:7002";
    assert!(lab.command("issue --dir f --host p3").status().unwrap().success());
    let peer = |n: usize| {
        let (listen, advertise) =
            founders.get(n).map_or(("0.0.0.0", "10.9.0.2:7003"), |it| ("[::]", it));
        let line = format!(
            "peer --credentials f/hosts/p{n}/credentials/p{n}-0.toml --dir f/hosts/p{n}/data/p{n}-0 \
             --site s{n} --listen {listen}:700{n} --advertise {advertise} --seed {seeds} \
             --http 127.0.0.1:800{n}"
        );
        Some(command(line, n == 3).spawn().unwrap())
    };
    let mut call = command(format!("call list/0 read --client f/admin.toml --seed {seeds}"), true);
    lab.peers = (0..4).map(peer).collect();
    eventually("a call from afar", || call.status().unwrap().success());
    lab.serves_at(&[founders[0], founders[1], founders[2], "10.9.0.2:7003"]);
}

#[test]
fn a_running_peer_follows_its_machines_address() {
    let addresses = [SECOND[0], SECOND[1], FIRST[2]];
    let Some(mut lab) = Lab::enter("", &addresses) else { return };
    lab.start_all(&addresses);
    lab.serves_at(&addresses);
    shell("ip addr del 10.9.0.1/24 dev near");
    lab.serves_at(&SECOND);
}

#[test]
fn dead_names_and_addresses_are_passed_over_and_the_hosts_own_name_is_not_loopback() {
    let hosts = "127.0.1.1 own.test\n10.7.0.1 both.test\n10.9.0.1 both.test";
    let Some(mut lab) = Lab::enter(hosts, &["own.test:7000"]) else { return };
    lab.start(0, 7000, "own.test:7000", "own.test:7000,retired.invalid:7000");
    lab.serves_at(&FIRST[..1]);
    let seeds = "retired.invalid:7000,both.test:7000";
    assert!(lab.ask("status", seeds).is_some());
    assert!(lab.command("issue --dir f --host p1").status().unwrap().success());
    lab.peers.push(None);
    lab.start(1, 7001, "own.test:7001", seeds);
    lab.serves_at(&FIRST[..2]);
}

#[test]
fn a_peer_that_claims_anothers_address_is_told_so_and_disturbs_nobody() {
    let Some(mut lab) = Lab::enter("", &FIRST) else { return };
    lab.start_all(&FIRST);
    lab.serves_at(&FIRST);
    let since = |lab: &Lab| lab.ask("peers", FIRST[0]).unwrap()["peers"][1]["since_view"].clone();
    let before = since(&lab);
    assert!(lab.command("issue --dir f --host p3").status().unwrap().success());
    lab.peers.push(None);
    lab.start(3, 7003, FIRST[1], &FIRST.join(","));
    eventually("its end", || lab.peers[3].as_mut().unwrap().try_wait().unwrap().is_some());
    lab.peers.pop();
    let log = std::fs::read_to_string(lab.dir.join("3.log")).unwrap();
    assert!(log.lines().last().unwrap().contains("p1-0 is up at 10.9.0.1:7001"), "{log}");
    lab.serves_at(&FIRST);
    assert_eq!(since(&lab), before);
}

#[test]
fn a_peer_that_was_admitted_at_a_paused_peers_address_gives_it_back() {
    // Three others admit it, since it has no vote there.
    let all = [FIRST[0], FIRST[1], FIRST[2], "10.9.0.1:7003", "10.9.0.1:7004"];
    let Some(mut lab) = Lab::enter("", &all) else { return };
    lab.start_all(&all);
    lab.serves_at(&all);
    lab.stop(1, Signal::KILL);
    lab.serves_at(&[all[0], all[2], all[3], all[4]]);
    let paused = Pid::from_child(lab.peers[2].as_ref().unwrap());
    kill_process(paused, Signal::STOP).unwrap();
    lab.start(1, 7001, FIRST[2], &FIRST.join(","));
    eventually("its admission", || {
        lab.ask("peers", FIRST[0]).is_some_and(|roster| roster["peers"][1]["up"] == true)
    });
    kill_process(paused, Signal::CONT).unwrap();
    eventually("its end", || lab.peers[1].as_mut().unwrap().try_wait().unwrap().is_some());
    lab.peers[1] = None;
    let log = std::fs::read_to_string(lab.dir.join("1.log")).unwrap();
    assert!(log.lines().last().unwrap().contains("p1-0 needs another address"), "{log}");
    lab.serves_at(&[all[0], all[2], all[3], all[4]]);
}

#[test]
fn two_peers_that_advertise_each_others_addresses_both_serve_after_a_take_over() {
    let Some(mut lab) = Lab::enter("", &FIRST) else { return };
    lab.start_all(&FIRST);
    lab.serves_at(&FIRST);
    lab.stop_all(Signal::KILL);
    let crossed = [FIRST[0], FIRST[2], FIRST[1]];
    (0..3).for_each(|n| lab.start(n, 7000 + n as u16, crossed[n], FIRST[0]));
    lab.is_taken_over_at(&crossed);
}

fn start_a_copy_on_another_port(listed: [&str; 3]) {
    let Some(mut lab) = Lab::enter("", &listed) else { return };
    lab.start_all(&listed);
    lab.serves_at(&listed);
    lab.stop(2, Signal::TERM);
    shell(&format!("cd {}; cp -a f/hosts/p2/data/p2-0 copy", lab.dir.display()));
    lab.start(2, 7002, listed[2], listed[0]);
    lab.serves_at(&listed);
    let line = format!(
        "peer --credentials f/hosts/p2/credentials/p2-0.toml --dir copy --site s2 \
         --listen 0.0.0.0:7102 --advertise {} --seed {} --http 127.0.0.1:8102",
        listed[2], listed[0]
    );
    let log = lab.dir.join("copy.log");
    let copy = lab.command(&line).stderr(std::fs::File::create(&log).unwrap()).spawn().unwrap();
    lab.peers.push(Some(copy));
    let mut has_ended = |n: usize| lab.peers[n].as_mut().unwrap().try_wait().unwrap().is_some();
    eventually("the end of one of the two", || has_ended(2) || has_ended(3));
    assert!(!has_ended(2), "the original has ended");
    assert!(
        std::fs::read_to_string(log)
            .unwrap()
            .contains(&format!("p2-0 already runs at {}", listed[2]))
    );
    lab.serves_at(&listed);
}

#[test]
fn a_copy_that_advertises_its_running_originals_address_from_another_port_ends_only_itself() {
    start_a_copy_on_another_port(FIRST);
}

#[test]
fn so_does_one_on_loopback() {
    start_a_copy_on_another_port(["127.0.0.1:7000", "127.0.0.1:7001", "127.0.0.1:7002"]);
}

#[test]
fn peers_that_cannot_be_dialled_are_shown_and_serve_a_new_client() {
    let addresses = [FIRST[0], "10.9.0.99:7001", "10.9.0.99:7002"];
    let Some(mut lab) = Lab::enter("", &addresses) else { return };
    // The order to found may have dialled it already.
    shell("ip neighbour replace 10.9.0.99 lladdr 02:00:00:00:00:09 dev near");
    lab.start_all(&addresses);
    eventually("two peers behind NAT", || {
        let Some(roster) = lab.ask("peers", FIRST[0]) else { return false };
        let peers = roster["peers"].as_array().unwrap().iter();
        peers.map(|peer| peer["behind_nat"].as_bool()).eq([false, true, true].map(Some))
    });
    assert_eq!(lab.ask("status", FIRST[0]).unwrap()["peers_behind_nat"], 2);
    // A write needs two of the three.
    eventually("a put", || lab.ask("put hosts", FIRST[0]).is_some());
}

#[test]
fn two_of_three_reboot_elsewhere_with_their_names_and_the_third_is_declared_lost() {
    let named = ["home.test:7000", "home.test:7001", "home.test:7002"];
    let Some(mut lab) = Lab::enter("10.9.0.1 home.test", &named) else { return };
    lab.start_all(&named);
    lab.serves_at(&FIRST);
    lab.stop_all(Signal::KILL);
    // With their boot records, the two would go on by themselves.
    for n in 0..2 {
        selvedge_live::erase_boot_record(&lab.dir.join(format!("f/hosts/p{n}/data/p{n}-0")));
    }
    lab.set_hosts("10.8.0.1 home.test");
    let elsewhere = [SECOND[0], SECOND[1]];
    lab.start_all(&named[..2]);
    eventually("a status that names the moves", || {
        let status = lab.ask("status", elsewhere[0]).unwrap_or_default();
        status["problems"].to_string().contains("new address of p0-0, p1-0")
    });
    assert!(lab.ask("declare-lost p2-0 --accept-data-loss", elsewhere[0]).is_some());
    lab.serves_at(&elsewhere);
}

#[test]
fn an_orderly_restart_beside_a_dead_peer_stops_nothing() {
    let Some(mut lab) = Lab::enter("", &FIRST) else { return };
    lab.start_all(&FIRST);
    lab.serves_at(&FIRST);
    lab.stop(2, Signal::KILL);
    lab.serves_at(&FIRST[..2]);
    lab.stop(1, Signal::TERM);
    lab.start(1, 7001, FIRST[1], FIRST[0]);
    lab.serves_at(&FIRST[..2]);
}
