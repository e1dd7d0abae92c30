//! Whole data folders of each released format still open, with their views, roles and chunks.

mod support;

use rustix::process::{Pid, Signal, kill_process};
use selvedge::Hash;
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use support::{eventually, noise};

/// The format that this build writes. Once it is released, its samples never change.
const PRESENT: &str = "format-1";

/// A sample's view lists this, and a peer can change its address only with others' votes.
const ADDRESS: &str = "127.78.0.1:17000";

const CHUNK_SIZES: [usize; 3] = [1, 100, 5000];

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

/// A fabric of one peer, which has nobody else to get its data from.
struct Lone {
    home: tempfile::TempDir,
    process: Option<Child>,
    /// Keeps the address from other runs of this test.
    _turn: fs::File,
}

impl Lone {
    const CREDENTIALS: &str = "f/hosts/a/credentials/a-0.toml";
    const DATA: &str = "f/hosts/a/data/a-0";

    fn found() -> Lone {
        let turn = fs::File::create(std::env::temp_dir().join("selvedge-formats.lock")).unwrap();
        turn.lock().unwrap();
        let lone = Lone { home: tempfile::tempdir().unwrap(), process: None, _turn: turn };
        let init = format!("init --dir f --slots 64 --roles 4 --host a,one,{ADDRESS}");
        assert!(lone.command(&init).output().unwrap().status.success());
        lone
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_selvedge"));
        command.current_dir(&self.home).args(line.split(' '));
        command.env("SELVEDGE_CLIENT", "f/admin.toml").env("SELVEDGE_SEEDS", ADDRESS);
        command
    }

    /// Swaps in a sample. It has no keys, so the new credentials are given its fabric's id.
    fn adopt(&self, sample: &Path) {
        fs::remove_dir_all(self.path(Lone::DATA)).unwrap();
        copy_files(sample, &self.path(Lone::DATA));
        let label = fs::read_to_string(sample.join("OWNER")).unwrap();
        let path = self.path(Lone::CREDENTIALS);
        let mut credentials: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        credentials["fabric"] = label.split(' ').nth(1).unwrap().into();
        fs::write(path, credentials.to_string()).unwrap();
    }

    fn start(&mut self) {
        let (credentials, data) = (Lone::CREDENTIALS, Lone::DATA);
        let line = format!(
            "peer --credentials {credentials} --dir {data} --site one --listen {ADDRESS} \
             --http 127.0.0.1:0 --log warn"
        );
        self.process = Some(self.command(&line).stdout(Stdio::null()).spawn().unwrap());
        eventually("an owner", || {
            assert!(self.process.as_mut().unwrap().try_wait().unwrap().is_none(), "it has ended");
            self.command("call list/3 read").output().unwrap().status.success()
        });
    }

    fn end(&mut self, signal: Signal) {
        if let Some(mut process) = self.process.take() {
            let _ = kill_process(Pid::from_child(&process), signal);
            process.wait().unwrap();
        }
    }

    #[track_caller]
    fn output(&self, line: &str) -> Vec<u8> {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    #[track_caller]
    fn json(&self, line: &str) -> Value {
        serde_json::from_slice(&self.output(&format!("{line} --json"))).unwrap()
    }
}

impl Drop for Lone {
    fn drop(&mut self) {
        self.end(Signal::KILL);
    }
}

const KEYED: &str = r#"call list/0 append {"value":"keyed"} --key once"#;

#[test]
#[ignore = "writes into the source tree"]
fn write_the_samples() {
    let (mut lone, folder) = (Lone::found(), fixtures().join(PRESENT));
    let _ = fs::remove_dir_all(&folder);
    lone.start();
    lone.json("declare list 6");
    lone.json(KEYED);
    lone.json(r#"call list/0 append {"value":[1,2]}"#);
    for size in CHUNK_SIZES {
        fs::write(lone.path("chunk"), noise(size)).unwrap();
        let file = lone.json("put chunk")["hash"].take();
        lone.json(&format!(r#"call list/files append {{"value":{file}}}"#));
    }
    lone.end(Signal::KILL);
    copy_files(&lone.path(Lone::DATA), &folder.join("killed"));
    lone.start();
    lone.end(Signal::TERM);
    copy_files(&lone.path(Lone::DATA), &folder.join("stopped"));
}

#[test]
fn every_sample_opens_whole_and_takes_new_writes() {
    let formats = fs::read_dir(fixtures()).unwrap().map(|format| format.unwrap().path());
    let samples: Vec<_> = formats.flat_map(|it| [it.join("killed"), it.join("stopped")]).collect();
    assert!(samples.iter().any(|sample| sample.starts_with(fixtures().join(PRESENT))));
    for sample in samples {
        println!("{}; docs/formats.md says when and how to remake it", sample.display());
        let mut lone = Lone::found();
        lone.adopt(&sample);
        lone.start();
        assert_eq!(lone.json("roles")["total"], 6);
        for bytes in CHUNK_SIZES.map(noise) {
            assert!(lone.output(&format!("get --raw {}", Hash::of(&bytes))) == bytes);
        }
        let file = lone.json("call list/files read")["result"]["values"][0].take();
        assert!(lone.output(&format!("get {}", file.as_str().unwrap())) == noise(5000));

        let repeated = lone.json(KEYED);
        let added = lone.json(r#"call list/0 append {"value":"new"}"#);
        assert!(added["generation"].as_u64() > repeated["generation"].as_u64());
        let read = lone.json(r#"call list/0 read {"from":0}"#);
        assert_eq!(read["result"]["values"], json!(["keyed", [1, 2], "new"]));
    }
}
