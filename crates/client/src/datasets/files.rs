//! Passes on who may use a file that is replaced.

use rustix::fs::{Stat, XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use std::fs::{File, Permissions};
use std::os::unix::fs::{PermissionsExt, fchown};

const ACL: &str = "system.posix_acl_access";
const ACL_BYTES: usize = 64 << 10;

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
