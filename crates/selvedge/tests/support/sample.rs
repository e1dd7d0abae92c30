//! A fabric started on the data folders that an earlier release has left.

use super::eventually;
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// A host's name, site and address. A sample's view lists them.
pub type Host = [&'static str; 3];

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

/// Peers that have only a sample's data folders to get their data from.
pub struct Sample {
    program: &'static str,
    hosts: &'static [Host],
    pub home: tempfile::TempDir,
    processes: Vec<Child>,
    /// Keeps the addresses from other runs of this test.
    _turn: fs::File,
}

impl Sample {
    /// Starts a peer on a copy of each folder. They have no keys, so new credentials are given
    /// their fabric's id.
    pub fn start(
        program: &'static str,
        hosts: &'static [Host],
        folders: &[PathBuf],
        environment: &[(&str, &Path)],
    ) -> Sample {
        let turn = fs::File::create(std::env::temp_dir().join("selvedge-formats.lock")).unwrap();
        turn.lock().unwrap();
        let home = tempfile::tempdir().unwrap();
        let mut sample = Sample { program, hosts, home, processes: Vec::new(), _turn: turn };
        let founders: Vec<_> = hosts.iter().map(|host| host.join(",")).collect();
        sample.output(&format!("init --dir f --slots 64 --host {}", founders.join(" --host ")));
        for ([host, site, address], folder) in hosts.iter().zip(folders) {
            let credentials = format!("f/hosts/{host}/credentials/{host}-0.toml");
            let path = sample.home.path().join(&credentials);
            let label = fs::read_to_string(folder.join("OWNER")).unwrap();
            let issued = fs::read_to_string(&path).unwrap();
            let own = issued.lines().find(|line| line.starts_with("fabric = ")).unwrap();
            let theirs = format!("fabric = {:?}", label.split(' ').nth(1).unwrap());
            fs::write(path, issued.replace(own, &theirs)).unwrap();
            copy_files(folder, &sample.home.path().join(host));
            let line = format!(
                "peer --credentials {credentials} --dir {host} --site {site} --listen {address} \
                 --http 127.0.0.1:0 --log warn"
            );
            sample.processes.push(
                sample
                    .command(&line)
                    .envs(environment.iter().copied())
                    .stdout(Stdio::null())
                    .spawn()
                    .unwrap(),
            );
        }
        eventually("an owner", || {
            for process in &mut sample.processes {
                assert!(process.try_wait().unwrap().is_none(), "a peer has ended");
            }
            sample.command("call list/3 read").output().unwrap().status.success()
        });
        sample
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(self.program);
        command.current_dir(&self.home).args(line.split(' '));
        command.env("SELVEDGE_CLIENT", "f/admin.toml").env("SELVEDGE_SEEDS", self.hosts[0][2]);
        command
    }

    pub fn values(&self, role: &str) -> Value {
        self.json(&format!(r#"call {role} read {{"from":0}}"#))["result"]["values"].take()
    }

    #[track_caller]
    pub fn output(&self, line: &str) -> Vec<u8> {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_slice(&self.output(&format!("{line} --json"))).unwrap()
    }
}

impl Drop for Sample {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill();
            process.wait().unwrap();
        }
    }
}
