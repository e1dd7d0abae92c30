//! `selvedge found`, cut short, repeated, and given to hosts that were installed again.

use crate::support::{self, eventually};
use serde_json::Value;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

/// Hosts `h0`, `h1` and so on, with one peer each, of the fabric that is planned in `f`.
struct Hosts {
    home: tempfile::TempDir,
    addresses: Vec<SocketAddr>,
    peers: Vec<Option<Child>>,
}

impl Hosts {
    /// Each test has its own `subnet`.
    fn plan(subnet: u8, count: u8) -> Hosts {
        Hosts::plan_slots(subnet, count, 16)
    }

    fn plan_slots(subnet: u8, count: u8, slots: u32) -> Hosts {
        let addresses =
            Vec::from_iter((1..=count).map(|n| support::free_address([127, 79, subnet, n])));
        let each = addresses.iter().enumerate().map(|(n, at)| format!(" --host h{n},s{n},{at}"));
        let line = format!("init --dir f --slots {slots} --roles 1{}", String::from_iter(each));
        let peers = addresses.iter().map(|_| None).collect();
        let hosts = Hosts { home: tempfile::tempdir().unwrap(), addresses, peers };
        hosts.succeed(&line);
        assert!(!hosts.path("f/hosts/h0/data").exists());
        hosts
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_selvedge"));
        command.current_dir(&self.home).args(line.split_whitespace());
        command
    }

    #[track_caller]
    fn succeed(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        assert!(status.success(), "{line}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    #[track_caller]
    fn fail(&self, line: &str, cause: &str) {
        let Output { status, stderr, .. } = self.command(line).output().unwrap();
        let said = String::from_utf8_lossy(&stderr);
        assert!(status.code() == Some(1) && said.contains(cause), "{line}: {said}");
    }

    fn start(&mut self, n: usize) {
        let seeds = Vec::from_iter(self.addresses.iter().map(ToString::to_string)).join(",");
        let (address, host) = (self.addresses[n], format!("f/hosts/h{n}"));
        let line = format!(
            "peer --credentials {host}/credentials/h{n}-0.toml --dir data{n} --site s{n} \
             --listen {address} --http {}:0 --seed {seeds}",
            address.ip()
        );
        let log = File::create(self.path(&format!("log{n}"))).unwrap();
        self.peers[n] = Some(self.command(&line).stderr(log).spawn().unwrap());
    }

    fn kill(&mut self, n: usize) {
        if let Some(mut peer) = self.peers[n].take() {
            peer.kill().unwrap();
            peer.wait().unwrap();
        }
    }

    /// Starts these hosts on empty folders, once all of them have ended.
    fn install(&mut self, hosts: std::ops::Range<usize>) {
        for n in hosts.clone() {
            self.kill(n);
            selvedge_live::erase_boot_record(&self.path(&format!("data{n}")));
            let _ = fs::remove_dir_all(self.path(&format!("data{n}")));
        }
        hosts.for_each(|n| self.start(n));
    }

    fn await_log(&self, n: usize, text: &str) {
        let log = self.path(&format!("log{n}"));
        eventually(text, || fs::read_to_string(&log).unwrap().contains(text));
    }

    fn via(&self, n: usize, line: &str) -> String {
        format!("{line} --client f/admin.toml --seed {}", self.addresses[n])
    }

    fn append(&self, n: usize, value: u32) {
        self.succeed(&self.via(n, &format!(r#"call list/0 append {{"value":{value}}}"#)));
    }

    fn values(&self, n: usize) -> Value {
        let said = self.succeed(&self.via(n, r#"call list/0 read {"from":0} --json"#));
        serde_json::from_str::<Value>(&said).unwrap()["result"]["values"].take()
    }

    fn copy_papers(&self, to: &str) {
        let copied = Command::new("cp").current_dir(&self.home).args(["-r", "f", to]).status();
        assert!(copied.unwrap().success());
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        for n in 0..self.peers.len() {
            self.kill(n);
            selvedge_live::erase_boot_record(&self.path(&format!("data{n}")));
        }
    }
}

#[test]
fn hosts_say_that_they_wait_for_the_order_and_take_no_repeat_once_they_are_installed_again() {
    let mut hosts = Hosts::plan(1, 3);
    hosts.install(0..2);
    hosts.await_log(0, "`selvedge found`");
    hosts.fail(&hosts.via(0, "status"), "`selvedge found`");
    hosts.fail("found --dir f --wait 1s", "h2-0, and give the order again");
    hosts.start(2);
    for value in [1, 2] {
        hosts.succeed("found --dir f");
        hosts.append(0, value);
    }
    assert_eq!(hosts.values(1), serde_json::json!([1, 2]));
    hosts.install(0..3);
    hosts.fail("found --dir f", "founded on other data folders");
    hosts.fail(&hosts.via(0, "call list/0 read"), "no view yet");
}

#[test]
fn an_order_that_is_killed_at_any_moment_is_finished_by_its_repeat() {
    let mut hosts = Hosts::plan(2, 3);
    for ms in [0, 5, 10, 15, 20, 30, 45, 70, 100, 150] {
        let _ = fs::remove_file(hosts.path("f/founding.order"));
        hosts.install(0..3);
        (0..3).for_each(|n| hosts.await_log(n, "`selvedge found`"));
        let mut order = hosts.command("found --dir f").stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(ms));
        order.kill().unwrap();
        order.wait().unwrap();
        let recorded = fs::read(hosts.path("f/founding.order")).ok();
        hosts.kill(ms as usize % 3);
        hosts.start(ms as usize % 3);
        hosts.succeed("found --dir f");
        hosts.append(0, 1);
        assert_eq!(hosts.values(2), serde_json::json!([1]));
        let after = fs::read(hosts.path("f/founding.order")).unwrap();
        assert!(recorded.is_none_or(|it| it == after), "the repeat is another order");
    }
}

#[test]
fn a_second_order_from_an_old_copy_of_the_plan_never_mixes_with_the_first() {
    let mut hosts = Hosts::plan(3, 4);
    hosts.copy_papers("old");
    hosts.install(0..4);
    hosts.succeed("found --dir f");
    hosts.append(0, 1);
    hosts.fail("found --dir old", "there is nothing to found");

    // The last host is down, and keeps its folder. Until it had data, it would rightly join either.
    eventually("the last host's catching up", || {
        let status = hosts.command(&hosts.via(3, "status h3-0 --json")).output().unwrap();
        serde_json::from_slice::<Value>(&status.stdout).is_ok_and(|it| it["ready"] == true)
    });
    hosts.kill(3);
    hosts.install(0..3);
    hosts.succeed("found --dir old");
    hosts.append(0, 2);
    hosts.fail("found --dir f", "and not to the fabric of founding");
    hosts.start(3);
    hosts.await_log(3, "the fabric of founding");
    assert_eq!(hosts.values(0), serde_json::json!([2]));
    let roster: Value =
        serde_json::from_str(&hosts.succeed(&hosts.via(0, "peers --json"))).unwrap();
    assert_eq!(roster["peers"][3]["up"], false);
}

#[test]
fn a_folder_without_a_plan_says_what_to_do() {
    let hosts = Hosts::plan(4, 1);
    fs::remove_file(hosts.path("f/founding.plan")).unwrap();
    support::assert_refused(&mut hosts.command("found --dir f"), "run `selvedge init` again");
}

/// That of 4,000 peers is as large.
#[test]
fn a_first_view_may_be_larger_than_an_argument() {
    let mut hosts = Hosts::plan_slots(40, 3, 180_000);
    assert!(fs::metadata(hosts.path("f/founding.plan")).unwrap().len() > (1 << 20) + (8 << 10));
    hosts.install(0..3);
    hosts.succeed("found --dir f --wait 120s");
}

#[test]
#[should_panic(expected = "a first view has at most")]
fn known_issue_init_refuses_the_most_slots() {
    let line = "init --dir most --slots 1048576 --host h,s,127.79.47.1:7000";
    let hosts = Hosts::plan(47, 1);
    let output = hosts.command(line).output();
    let said = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(said.is_empty(), "{said}");
}

#[test]
fn init_refuses_a_plan_that_could_not_be_given() {
    let hosts = Hosts::plan(41, 1);
    let each = (1..4).map(|n| format!(" --host h{n},s{n},127.79.41.{n}:7000"));
    let line = format!("init --dir large --slots 750000{}", String::from_iter(each));
    support::assert_refused(&mut hosts.command(&line), "Give `init` fewer slots");
    assert!(!hosts.path("large/founding.plan").exists());
}
