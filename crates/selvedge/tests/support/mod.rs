//! A fabric started with `up` in a temporary folder, driven as a user drives it.
#![allow(dead_code)]

mod evidence;
pub mod sample;

use selvedge::client::{Client, ClientCredentials, Options};
use serde_json::Value;
use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The slots of a test's fabric, unless its flags name others. The default takes seconds of CPU to
/// start, and is left to `program`'s `live` tests and to `checks/users`.
const SLOTS: &str = "--slots=1024";

pub struct Fabric {
    /// What commands and restarts run.
    pub program: &'static str,
    manifest: Value,
    /// `up`, and then any peers that were started again.
    children: Vec<Child>,
    home: tempfile::TempDir,
    /// The logs of the peers that were started again.
    later_logs: tempfile::TempDir,
    kept_ports: Option<TcpListener>,
}

/// Listens on the last port of a running fabric's block, so that no other `up` chooses the block
/// while this one is stopped. A fabric of 16 peers or more needs that port itself.
pub fn keep_ports(manifest: &Value) -> TcpListener {
    let first: SocketAddr = manifest["peers"][0]["address"].as_str().unwrap().parse().unwrap();
    TcpListener::bind((first.ip(), first.port() + 31)).unwrap()
}

/// An address whose port, and the next three, stay free while no peer has them.
///
/// The kernel's choice would not: it may give that port to any client's UDP socket. So these are
/// below its range and below `up`'s. Other runs of the same test begin at other ports.
pub fn free_address(ip: [u8; 4]) -> SocketAddr {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let port = |_| 1024 + (std::process::id() + TRIED.fetch_add(1, Relaxed)) % 2304 * 4;
    let at = |port: u32| SocketAddr::from((ip, port as u16));
    let is_free = |&first: &u32| (first..first + 4).all(|port| TcpListener::bind(at(port)).is_ok());
    at((0..2304).map(port).find(is_free).unwrap())
}

/// Waits until `condition` holds. The limit only keeps a broken test from hanging.
#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(120), "{what} never came");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Runs a command that must exit as for bad input, and name `cause`.
#[track_caller]
pub fn assert_refused(command: &mut Command, cause: &str) {
    let output = command.output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && error.contains(cause), "{command:?}: {error}");
}

/// Whether a gateway answered with 200, and the body, if it is listening.
pub fn get(gateway: impl ToSocketAddrs, path: &str, token: &str) -> Option<(bool, String)> {
    let mut socket = TcpStream::connect(gateway).ok()?;
    write!(socket, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").ok()?;
    let answer = std::io::read_to_string(socket).ok()?;
    let (head, body) = answer.split_once("\r\n\r\n")?;
    Some((head.starts_with("HTTP/1.0 200"), body.into()))
}

/// Bytes that depend only on their number.
pub fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    selvedge::Rng::new(bytes as u64).fill(&mut noise);
    noise
}

impl Fabric {
    pub fn up(program: &'static str, flags: &[&str]) -> Fabric {
        Fabric::up_with(program, flags, &[])
    }

    pub fn up_with(program: &'static str, flags: &[&str], environment: &[(&str, &str)]) -> Fabric {
        let [home, later_logs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (manifest, children) = (Value::Null, Vec::new());
        let mut fabric = Fabric { program, manifest, children, home, later_logs, kept_ports: None };
        let has_slots = flags.iter().any(|flag| flag.starts_with("--slots"));
        fabric.start(&[flags, if has_slots { &[] } else { &[SLOTS] }].concat(), environment);
        fabric.kept_ports = Some(keep_ports(&fabric.manifest));
        fabric
    }

    /// Runs `up`, which must not be running.
    pub fn start(&mut self, flags: &[&str], environment: &[(&str, &str)]) {
        let manifest = self.path("fabric/fabric.json");
        let _ = std::fs::remove_file(&manifest);
        let up = self.command(&["up"]).args(flags).envs(environment.iter().copied()).spawn();
        self.children.push(up.unwrap());
        eventually("fabric.json", || {
            assert!(self.children[0].try_wait().unwrap().is_none(), "`up` has ended");
            manifest.exists()
        });
        self.manifest = serde_json::from_slice(&std::fs::read(manifest).unwrap()).unwrap();
    }

    /// Stops every peer in order.
    pub fn end(&mut self) {
        for name in ["TERM", "CONT"] {
            self.children.iter().for_each(|child| signal(child.id().into(), name));
        }
        self.children.drain(..).for_each(|mut child| drop(child.wait()));
    }

    /// A path in the folder that commands run in.
    pub fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(self.program);
        command.args(arguments).current_dir(&self.home).env_clear().env("SELVEDGE_DIR", "fabric");
        command
    }

    pub fn run(&self, arguments: &[&str]) -> Output {
        self.command(arguments).output().unwrap()
    }

    /// Runs a command that must succeed, with `--json`.
    #[track_caller]
    pub fn json(&self, arguments: &[&str]) -> Value {
        let output = self.command(arguments).arg("--json").output().unwrap();
        assert!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// A peer's entry in `fabric.json`.
    pub fn peer(&self, peer: usize) -> &Value {
        &self.manifest["peers"][peer]
    }

    pub fn find(&self, id: &Value) -> usize {
        self.manifest["peers"]
            .as_array()
            .unwrap()
            .iter()
            .position(|peer| peer["id"] == *id)
            .unwrap()
    }

    fn log_path(&self, peer: usize) -> PathBuf {
        PathBuf::from(self.peer(peer)["dir"].as_str().unwrap()).with_file_name("log")
    }

    pub fn log(&self, peer: usize) -> String {
        std::fs::read_to_string(self.log_path(peer)).unwrap()
    }

    pub fn signal(&self, peer: usize, name: &str) {
        signal(self.peer(peer)["pid"].as_u64().unwrap(), name);
    }

    /// Pauses a peer. On a busy machine a thread may run on after the signal, so it waits for all.
    pub fn pause(&self, peer: usize) {
        self.signal(peer, "STOP");
        let threads = format!("/proc/{}/task", self.peer(peer)["pid"]);
        eventually("the pause", || {
            std::fs::read_dir(&threads).unwrap().all(|thread| {
                let status = std::fs::read_to_string(thread.unwrap().path().join("status"));
                status.is_ok_and(|status| status.contains("T (stopped)"))
            })
        });
    }

    /// Stops a peer in order, and waits for its end.
    pub fn stop(&self, peer: usize) {
        self.signal(peer, "TERM");
        self.await_end(peer);
    }

    /// Waits until a peer's process has let go of its folder.
    pub fn await_end(&self, peer: usize) {
        let folder = std::fs::File::open(self.peer(peer)["dir"].as_str().unwrap()).unwrap();
        eventually("the peer's end", || folder.try_lock().is_ok());
        // Closing would not do, since a child that another test is starting has a copy of the handle.
        folder.unlock().unwrap();
    }

    /// Restarts the last of three peers while the others are paused, so that it keeps its old view.
    pub fn restart_behind(&mut self) {
        (0..2).for_each(|peer| self.pause(peer));
        self.restart(2);
        eventually("the old view", || self.get(2, "/v1/peers").is_some_and(|it| it.contains("up")));
    }

    /// Starts commands through the peer that is behind, and only then lets it catch up.
    pub fn run_behind<const N: usize>(&self, commands: [&[&str]; N]) -> [Output; N] {
        let seed = ["--seed", self.peer(2)["address"].as_str().unwrap()];
        let children = commands.map(|arguments| {
            let mut command = self.command(arguments);
            command.args(seed).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
        });
        // Without this, the seed might catch up before it is asked.
        std::thread::sleep(Duration::from_millis(1500));
        (0..2).for_each(|peer| self.signal(peer, "CONT"));
        children.map(|child| child.wait_with_output().unwrap())
    }

    /// A peer's own `/v1/status`, if it is listening.
    pub fn status(&self, peer: usize) -> Option<Value> {
        serde_json::from_str(&self.get(peer, "/v1/status")?).ok()
    }

    /// The body that a peer's gateway gives for `path`, if it is listening.
    pub fn get(&self, peer: usize, path: &str) -> Option<String> {
        let (http, token) = (self.peer(peer)["http"].as_str()?, self.manifest["token"].as_str()?);
        Some(get(http, path, token)?.1)
    }

    pub async fn client(&self) -> Client {
        let credentials = ClientCredentials::load(self.path("fabric/fabric/write.toml")).unwrap();
        let seed = self.peer(0)["address"].as_str().unwrap().parse().unwrap();
        Client::connect(Options::new(credentials, vec![seed])).await.unwrap()
    }

    /// Changes the text of what it knows of the peers, such as their addresses and commands.
    pub fn reword(&mut self, change: impl FnOnce(String) -> String) {
        self.manifest = change(self.manifest.to_string()).parse().unwrap();
    }

    /// Runs processes that must all end by themselves, and gives their logs.
    pub fn run_to_their_ends<const N: usize>(&mut self, commands: [Command; N]) -> Vec<String> {
        let first = self.children.len();
        self.children.extend(commands.map(|mut it| it.stderr(Stdio::piped()).spawn().unwrap()));
        eventually("their end", || {
            self.children[first..].iter_mut().all(|child| child.try_wait().unwrap().is_some())
        });
        let log = |child: Child| std::io::read_to_string(child.stderr.unwrap()).unwrap();
        self.children.drain(first..).map(log).collect()
    }

    pub fn restart(&mut self, peer: usize) {
        let path = self.later_logs.path().join(format!("peer-{peer}-again"));
        let log = std::fs::File::options().create(true).append(true).open(path);
        self.restart_into(peer, log.unwrap().into());
    }

    /// The new process's log replaces the old one.
    pub fn restart_with_log(&mut self, peer: usize) {
        self.restart_into(peer, std::fs::File::create(self.log_path(peer)).unwrap().into());
    }

    fn restart_into(&mut self, peer: usize, log: Stdio) {
        let words = self.peer(peer)["command"].as_array().unwrap();
        let words: Vec<_> = words.iter().map(|word| word.as_str().unwrap()).collect();
        let child = self.command(&words[1..]).stderr(log).spawn().unwrap();
        self.manifest["peers"][peer]["pid"] = child.id().into();
        self.children.push(child);
    }
}

impl Drop for Fabric {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.keep_evidence();
        }
        self.end();
    }
}

pub fn signal(pid: u64, name: &str) {
    Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status().unwrap();
}
