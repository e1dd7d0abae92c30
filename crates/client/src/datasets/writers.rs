//! Asks whether a program has a file open for writing. Only a lease tells.

use super::folder::Folder;
use rustix::fs::{fstat, fstatfs, major};
use std::fs::File;
use std::io::{Error, ErrorKind};
use std::os::fd::AsRawFd;

/// NFS and SMB refuse a lease whenever their server has given none, so that says nothing.
const SERVED: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// Btrfs, bcachefs, ZFS, tmpfs, ramfs and overlayfs are this machine's, but show no device.
const LOCAL: [u32; 6] =
    [0x9123_683e, 0xca45_1a4e, 0x2fc1_2fc1, 0x0102_1994, 0x8584_58f6, 0x794c_7630];

/// Several machines share its device.
const OCFS2: u32 = 0x7461_636f;

/// Linux's number, which `libc` lacks.
const F_SETSIG: libc::c_int = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writers {
    None,
    Some,
    /// Only the file's owner or root can tell.
    Private,
    /// Nobody can tell: the disk has no leases, or can be written past this machine's kernel.
    Unseen,
}

impl Writers {
    pub fn of(folder: &Folder, name: &[u8]) -> Writers {
        let Some(file) = folder.read_regular(name) else { return Writers::None };
        let (Ok(stat), Ok(disk)) = (fstat(&file), fstatfs(&file)) else { return Writers::Unseen };
        let disk = disk.f_type as u32;
        let is_local = LOCAL.contains(&disk) || major(stat.st_dev) != 0 && disk != OCFS2;
        match try_lease(&file, stat.st_uid) {
            Err(ErrorKind::WouldBlock) if !SERVED.contains(&disk) => Writers::Some,
            Ok(()) if is_local => Writers::None,
            Err(ErrorKind::PermissionDenied) if is_local => Writers::Private,
            _ => Writers::Unseen,
        }
    }
}

#[expect(unsafe_code, reason = "no library wraps leases")]
fn try_lease(file: &File, owner: u32) -> Result<(), ErrorKind> {
    // SAFETY: these commands take a number, and touch no memory.
    let control = |command, value: libc::c_int| match unsafe {
        libc::fcntl(file.as_raw_fd(), command, value)
    } {
        0 => Ok(()),
        _ => Err(Error::last_os_error().kind()),
    };
    // A writer that comes during the lease sends a signal, and the usual one would be fatal.
    control(F_SETSIG, libc::SIGURG)?;
    let lease = || {
        control(libc::F_SETLEASE, libc::F_RDLCK)?;
        control(libc::F_SETLEASE, libc::F_UNLCK)
    };
    match lease() {
        // A container's root has no right to others' leases, but may act as their owner.
        Err(ErrorKind::PermissionDenied) => {
            // SAFETY: it takes a number, and changes this thread alone.
            let act_as = |user| unsafe { libc::setfsuid(user) }.cast_unsigned();
            let (own, leased) = (act_as(owner), lease());
            act_as(own);
            leased
        }
        leased => leased,
    }
}
