//! Cleaning up after this process, even when it is killed.

use anyhow::{Context, Result};
use std::ffi::OsStr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A shell that waits on a pipe from this process, and acts when the pipe closes: when the guard
/// is dropped, or when this process ends in any way at all.
pub struct Guard(Child);

impl Guard {
    /// Kills the process group [`Guard::group`], which the guard itself leads.
    pub fn of_group() -> Result<Guard> {
        Guard::spawn("kill -s KILL 0", "".as_ref())
    }

    /// Removes a folder. A second try catches what dying peers were still writing.
    pub fn of_folder(path: &Path) -> Result<Guard> {
        Guard::spawn(r#"rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; }"#, path.as_os_str())
    }

    pub fn group(&self) -> i32 {
        self.0.id() as i32
    }

    fn spawn(action: &str, argument: &OsStr) -> Result<Guard> {
        let mut command = Command::new("/bin/sh");
        command.arg("-c").arg(format!("trap '' HUP INT TERM; read _; {action}"));
        command.arg("selvedge-guard").arg(argument).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Guard(command.spawn().context("can't start /bin/sh")?))
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        drop(self.0.wait());
    }
}
