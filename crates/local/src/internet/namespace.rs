//! Linux's network namespaces, with no need for root where user namespaces are allowed.

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use rustix::process::{getegid, geteuid};
use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};

/// Leaves the machine's network, and gains the right to make more. The process must have one thread.
pub fn isolate() -> Result<()> {
    let (user, group) = (geteuid(), getegid());
    let isolate = || {
        if user.is_root() && unshare(CloneFlags::CLONE_NEWNET).is_ok() {
            return anyhow::Ok(());
        }
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        Ok(fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))?)
    };
    isolate().context(
        "a scenario with a [network] needs network namespaces, and this user may not make them; \
         allow unprivileged user namespaces, run it as root, or use the `sim` command",
    )
}

/// A network namespace, which lasts as long as this or any process in it.
pub struct Namespace(File);

impl Namespace {
    fn current() -> Result<Namespace> {
        Ok(Namespace(File::open("/proc/thread-self/ns/net").context("can't open a namespace")?))
    }

    /// Moves this thread into a new one.
    pub(super) fn create() -> Result<Namespace> {
        unshare(CloneFlags::CLONE_NEWNET).context("can't make a network namespace")?;
        Namespace::current()
    }

    /// Moves this thread here.
    pub(super) fn join(&self) -> Result<()> {
        setns(&self.0, CloneFlags::CLONE_NEWNET).context("can't enter a network namespace")
    }

    /// The sockets and processes that `act` makes belong here.
    pub fn within<T>(&self, act: impl FnOnce() -> T) -> Result<T> {
        let home = Namespace::current()?;
        self.join()?;
        let result = act();
        home.join()?;
        Ok(result)
    }
}

/// Runs lines of `ip` in this thread's namespace.
pub(super) fn configure(lines: &str) -> Result<()> {
    let mut command = Command::new("ip");
    command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    // Many systems keep it where only root's PATH looks.
    command.env("PATH", std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin");
    let mut ip =
        command.spawn().context("a scenario with a [network] needs `ip`, from iproute2")?;
    ip.stdin.take().context("no pipe")?.write_all(lines.as_bytes())?;
    let output = ip.wait_with_output()?;
    let cause = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip` could not set up a host: {}", cause.trim());
    Ok(())
}
