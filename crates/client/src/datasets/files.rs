//! What a fetch must know of an open file that it replaces.

use rustix::fs::{Stat, XattrFlags, fgetxattr, fremovexattr, fsetxattr, fstatfs};
use std::fs::{File, Permissions};
use std::io::{Error, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, fchown};

const ACL: &str = "system.posix_acl_access";
const ACL_BYTES: usize = 64 << 10;

/// NFS and SMB refuse a lease whenever their server has given none, so that says nothing.
const SHARED_DISKS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// Linux's number, which `libc` lacks.
const F_SETSIG: libc::c_int = 10;

/// Whether a program has `file` open for writing. Only a lease tells, which its owner may ask for.
#[expect(unsafe_code, reason = "no library wraps leases")]
pub fn has_writer(file: &File) -> bool {
    // SAFETY: these commands take a number, and touch no memory.
    let control = |command, value: libc::c_int| match unsafe {
        libc::fcntl(file.as_raw_fd(), command, value)
    } {
        0 => Ok(()),
        _ => Err(Error::last_os_error().kind()),
    };
    // A writer that comes during the lease sends a signal, and the usual one would be fatal.
    let leased = control(F_SETSIG, libc::SIGURG)
        .and_then(|()| control(libc::F_SETLEASE, libc::F_RDLCK))
        .and_then(|()| control(libc::F_SETLEASE, libc::F_UNLCK));
    leased == Err(ErrorKind::WouldBlock)
        && !fstatfs(file).is_ok_and(|it| SHARED_DISKS.contains(&(it.f_type as u32)))
}

/// Opens `new` to those whom the old file was open to. What fails leaves it narrower. Its owner
/// may write until it is given the mode that this returns.
pub fn pass_on_access(old: Option<&File>, stat: &Stat, new: &File, is_executable: bool) -> u32 {
    let mut mode = match (stat.st_mode & 0o777, is_executable) {
        (mode, _) if (mode & 0o100 != 0) == is_executable => mode,
        (mode, true) => mode | 0o100 | (mode & 0o044) >> 2,
        (mode, false) => mode & 0o666,
    };
    let mut acl = vec![0; ACL_BYTES];
    let is_listed = match old.and_then(|old| fgetxattr(old, ACL, &mut acl).ok()) {
        Some(bytes) => fsetxattr(new, ACL, &acl[..bytes], XattrFlags::empty()).is_ok(),
        // It may have one from its folder.
        None => {
            _ = fremovexattr(new, ACL);
            true
        }
    };
    // Only root may give a file away, but a group's member may keep it in the group.
    if fchown(new, None, Some(stat.st_gid)).is_err() || !is_listed {
        mode &= 0o707 | (mode & 0o007) << 3;
    }
    _ = new.set_permissions(Permissions::from_mode(mode | 0o200));
    _ = fchown(new, Some(stat.st_uid), None);
    mode
}
