//! The programs that a host has been shipped, in `DIR/programs/`.

use super::warn;
use crate::commands::peer::agent::{Question, ask};
use anyhow::{Context, Result, ensure};
use selvedge_live::Credentials;
use selvedge_rollout::{Description, Installed, Program, Programs, Signed, Trouble};
use selvedge_types::Hash;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

const STATE: &str = "state.json";
/// How long a program may take to say what it is.
const DESCRIBE_WITHIN: Duration = Duration::from_secs(30);

/// Where a host keeps them.
#[derive(Clone)]
pub struct Folder {
    path: PathBuf,
    own: Description,
}

/// What `state.json` has. Every later release must read it.
#[derive(Serialize, Deserialize)]
struct State {
    /// The build of `host` itself.
    own_build: String,
    #[serde(flatten)]
    programs: Programs,
}

pub fn digest_of(path: &Path) -> std::io::Result<Hash> {
    Ok(Hash(*blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().as_bytes()))
}

impl Folder {
    pub fn open(host: &Path, own: Description) -> Result<(Folder, Programs)> {
        let folder = Folder { path: std::path::absolute(host.join("programs"))?, own };
        let (own, path) = (folder.own(), folder.path.join(STATE));
        let State { own_build, programs: mut it } = match fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                return Ok((folder, Programs { base: own, ..Programs::default() }));
            }
            read => (read.map_err(anyhow::Error::from))
                .and_then(|it| Ok(serde_json::from_slice(&it)?))
                .with_context(|| {
                    format!("can't read {}; delete it to start afresh", path.display())
                })?,
        };
        let has_switched = it.base.description.is_of_later_release(&own.description);
        // An operator who has put another program in place means that one to run, if it can.
        if own_build != folder.own.build && !has_switched {
            let base = Installed { serial: it.floor, ..own.clone() };
            it = Programs { base, floor: it.floor, ..Programs::default() };
        }
        ensure!(
            !has_switched || folder.is_intact(&it.base),
            "this host's data is of a later release of Selvedge, whose program it has lost: run \
             `host` with that release"
        );
        it.forget(|it| !folder.is_intact(it), own);
        Ok((folder, it))
    }

    /// The host's own program.
    pub fn own(&self) -> Installed {
        Installed { description: self.own.clone(), ..Installed::default() }
    }

    fn is_intact(&self, installed: &Installed) -> bool {
        let Some(path) = self.path(installed) else { return true };
        let is_intact = digest_of(&path).ok() == installed.digest;
        if !is_intact {
            warn(format!("{} is missing or altered", path.display()));
        }
        is_intact
    }

    /// `None` for the host's own program.
    pub fn path(&self, installed: &Installed) -> Option<PathBuf> {
        installed.file().map(|it| self.path.join(it.to_string()))
    }

    pub fn number_of(program: &Path) -> Option<u64> {
        program.file_name()?.to_str()?.parse().ok()
    }

    /// Deletes all other programs.
    pub fn keep(&self, files: &[u64]) {
        for file in self.path.read_dir().into_iter().flatten().flatten() {
            if Folder::number_of(&file.path()).is_some_and(|it| !files.contains(&it)) {
                let _ = fs::remove_file(file.path());
            }
        }
    }

    pub fn save(&self, programs: &Programs) -> Result<()> {
        let path = self.path.join(STATE);
        let state = State { own_build: self.own.build.clone(), programs: programs.clone() };
        let save = || {
            fs::create_dir_all(&self.path)?;
            let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
            file.write_all(&serde_json::to_vec_pretty(&state)?)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(&self.path)?.sync_all()
        };
        save().with_context(|| format!("can't write {}", path.display()))
    }

    /// Checks a release's signature with a peer's `credentials`, has the peer `pid` fetch it from the
    /// fabric or from `source`, and sees that it runs here.
    pub async fn install(
        self,
        (release, programs): (Signed, Programs),
        (credentials, arguments): (PathBuf, Vec<OsString>),
        (pid, source): (u32, Option<SocketAddr>),
    ) -> Result<Installed, Trouble> {
        let later = |error: anyhow::Error| Trouble::Fetching(format!("{error:#}"));
        let credentials = Credentials::load(credentials).map_err(later)?;
        let place = (credentials.fabric.0, own_machine().map_err(later)?);
        let is_signed = |text: &[u8], it: &[u8]| credentials.is_signed_release(text, it);
        let program = release.admit(is_signed, place, programs.floor).map_err(Trouble::Refuses)?;
        let (serial, digest) = (release.serial(), Some(program.digest));
        let path = self.path.join(serial.to_string());
        // After a switch that was cut off, the fabric may serve nothing until this host has it.
        let is_here = digest_of(&path).ok() == digest;
        if !is_here && !self.fetch(program, &path, pid, source).await.map_err(later)? {
            return Err(Trouble::Refuses("the program is not the one that was signed".into()));
        }
        let cannot_run = |error| Trouble::Refuses(format!("the program can't start: {error:#}"));
        let description = describe(&path).await.map_err(cannot_run)?;
        if description.is_of_later_release(&programs.current().description) {
            // It gets no canary, and no host can go back from it.
            let rehearsal = [&arguments[..], &["--rehearse".into()]].concat();
            output_of(&path, &rehearsal).await.map_err(cannot_run)?;
        }
        Ok(Installed { serial, release: Some(release), digest, description })
    }

    /// Says whether the bytes were right. Only then may the file be run.
    async fn fetch(
        &self,
        program: Program,
        path: &Path,
        pid: u32,
        source: Option<SocketAddr>,
    ) -> Result<bool> {
        fs::create_dir_all(&self.path)?;
        let (part, digest, path) = (self.path.join("part"), program.digest, path.to_owned());
        let fetched = ask::<()>(pid, &Question::Fetch(program, part.clone(), source)).await;
        fetched.inspect_err(|_| _ = fs::remove_file(&part))?;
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
    let output = output_of(path, &["rollout", "describe"].map(Into::into)).await?;
    serde_json::from_slice(&output).context("it is not built on Selvedge")
}

async fn output_of(path: &Path, arguments: &[OsString]) -> Result<Vec<u8>> {
    let mut command = tokio::process::Command::new(path);
    let output = command.args(arguments).stdin(Stdio::null()).kill_on_drop(true).output();
    let output = tokio::time::timeout(DESCRIBE_WITHIN, output).await.context("it hangs")??;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "it ended with {}: {:.300}", output.status, said.trim());
    Ok(output.stdout)
}
