//! The programs that a host has been shipped, in `DIR/programs/`.

use super::warn;
use crate::commands::peer::agent::{Question, ask};
use anyhow::{Context, Result, ensure};
use selvedge_live::Credentials;
use selvedge_rollout::{Description, Program, Signed, Trouble};
use selvedge_types::Hash;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

const STATE: &str = "state.json";
/// How long a program may take to say what it is.
const DESCRIBE_WITHIN: Duration = Duration::from_secs(30);

/// A release that has been fetched and checked, or else the host's own program.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Installed {
    pub serial: u64,
    /// The hash of its file. The host's own program has none.
    digest: Option<Hash>,
    pub description: Description,
}

/// Which programs the host runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Programs {
    #[serde(skip)]
    folder: PathBuf,
    /// The build of `host` itself.
    own_build: String,
    /// That of the last finished rollout that it has taken.
    pub base: Installed,
    /// The one that it runs in place of that.
    pub trial: Option<Installed>,
    /// It runs no release before this finished one.
    floor: u64,
}

fn digest_of(path: &Path) -> std::io::Result<Hash> {
    Ok(Hash(*blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().as_bytes()))
}

impl Programs {
    pub fn open(host: &Path, own: Description) -> Result<Programs> {
        let (folder, own_build) = (std::path::absolute(host.join("programs"))?, own.build.clone());
        let own = Installed { description: own, ..Installed::default() };
        let new = Programs { folder, own_build, base: own.clone(), trial: None, floor: 0 };
        let path = new.folder.join(STATE);
        let mut it = match fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(new),
            read => (read.map_err(anyhow::Error::from))
                .and_then(|it| Ok(serde_json::from_slice::<Programs>(&it)?))
                .with_context(|| {
                    format!("can't read {}; delete it to start afresh", path.display())
                })?,
        };
        it.folder.clone_from(&new.folder);
        // An operator who has put another program in place means that one to run.
        if it.own_build != new.own_build {
            return Ok(Programs {
                base: Installed { serial: it.floor, ..own },
                floor: it.floor,
                ..new
            });
        }
        it.trial = it.trial.clone().filter(|trial| it.is_intact(trial));
        if !it.is_intact(&it.base) {
            it.base = own;
        }
        Ok(it)
    }

    fn is_intact(&self, installed: &Installed) -> bool {
        let Some(path) = self.path(installed) else { return true };
        let is_intact = digest_of(&path).ok() == installed.digest;
        if !is_intact {
            warn(format!("{} is missing or altered, and is fetched again", path.display()));
        }
        is_intact
    }

    pub fn current(&self) -> &Installed {
        self.trial.as_ref().unwrap_or(&self.base)
    }

    /// `None` for the host's own program.
    pub fn path(&self, installed: &Installed) -> Option<PathBuf> {
        installed.digest.map(|_| self.folder.join(installed.serial.to_string()))
    }

    /// Notes what it runs from now on, in place of its base.
    pub fn set_trial(&mut self, trial: Option<Installed>) {
        self.trial = trial;
        self.save();
    }

    /// Makes its trial the program to go back to, and removes the older ones.
    pub fn finish(&mut self) {
        let Some(trial) = self.trial.take() else { return };
        (self.floor, self.base) = (trial.serial, trial);
        self.save();
        self.remove(|serial| serial < self.floor);
    }

    fn remove(&self, is_needless: impl Fn(u64) -> bool) {
        for file in self.folder.read_dir().into_iter().flatten().flatten() {
            if file.file_name().to_str().and_then(|it| it.parse().ok()).is_some_and(&is_needless) {
                let _ = fs::remove_file(file.path());
            }
        }
    }

    /// If this fails, a restart runs what ran before, and the host takes its turn again.
    fn save(&self) {
        let path = self.folder.join(STATE);
        let saved = tempfile::NamedTempFile::new_in(&self.folder).and_then(|mut file| {
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(&self.folder)?.sync_all()
        });
        saved.err().inspect(|error| warn(format!("can't write {}: {error}", path.display())));
    }

    /// Checks a release's signature, has the peer `pid` fetch it, and sees that it runs here.
    pub async fn install(
        self,
        release: Signed,
        credentials: PathBuf,
        pid: u32,
    ) -> Result<Installed, Trouble> {
        let later = |error: anyhow::Error| Trouble::Fetching(format!("{error:#}"));
        let credentials = Credentials::load(credentials).map_err(later)?;
        let place = (credentials.fabric.0, own_machine().map_err(later)?);
        let is_signed = |text: &[u8], it: &[u8]| credentials.is_signed_release(text, it);
        let program = release.admit(is_signed, place, self.floor).map_err(Trouble::Refuses)?;
        let (serial, digest) = (release.serial(), Some(program.digest));
        let path = self.folder.join(serial.to_string());
        self.remove(|it| ![serial, self.base.serial, self.current().serial].contains(&it));
        if !self.fetch(program, &path, pid).await.map_err(later)? {
            return Err(Trouble::Refuses("the program is not the one that was signed".into()));
        }
        let cannot_run = |error| Trouble::Refuses(format!("the program can't start: {error:#}"));
        Ok(Installed { serial, digest, description: describe(&path).await.map_err(cannot_run)? })
    }

    /// Says whether the bytes were right. Only then may the file be run.
    async fn fetch(&self, program: Program, path: &Path, pid: u32) -> Result<bool> {
        fs::create_dir_all(&self.folder)?;
        let (part, digest, path) = (self.folder.join("part"), program.digest, path.to_owned());
        ask::<()>(pid, &Question::Fetch(program, part.clone())).await?;
        let keep = move || {
            if digest_of(&part)? != digest {
                return fs::remove_file(part).map(|()| false);
            }
            fs::set_permissions(&part, fs::Permissions::from_mode(0o500))?;
            File::open(&part)?.sync_all()?;
            fs::rename(part, path).map(|()| true)
        };
        Ok(tokio::task::spawn_blocking(keep).await??)
    }
}

fn own_machine() -> Result<Option<u16>> {
    let mut head = [0; 20];
    File::open("/proc/self/exe")?.read_exact(&mut head)?;
    Program::machine_of(&head).map_err(anyhow::Error::msg)
}

async fn describe(path: &Path) -> Result<Description> {
    let mut command = tokio::process::Command::new(path);
    let output =
        command.args(["rollout", "describe"]).stdin(Stdio::null()).kill_on_drop(true).output();
    let output = tokio::time::timeout(DESCRIBE_WITHIN, output).await.context("it hangs")??;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "it ended with {}: {:.300}", output.status, said.trim());
    serde_json::from_slice(&output.stdout).context("it is not built on Selvedge")
}
