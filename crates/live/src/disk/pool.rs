//! The disks beneath a data folder that lies on mergerfs.
//!
//! A pool reports the sum of what its disks have free. But a file grows on only one, and the pool's
//! policy may never give the folder a file on another.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A write that meets the end of a disk is made again on the next, which can waste this much.
const TORN_BYTES: u64 = 8 << 20;

/// What the folder can use of its pool.
pub struct Pool {
    pub free: u64,
    /// The folder's part on the disk that has most free.
    pub roomiest: PathBuf,
}

impl Pool {
    /// `None` unless the folder lies on a pool whose disks this process can see.
    pub fn of(folder: &Path) -> Option<Pool> {
        let within = PathBuf::from(attribute(folder, "relpath")?.trim_start_matches('/'));
        let folder = folder.canonicalize().ok()?;
        let settings = folder.ancestors().nth(within.iter().count())?.join(".mergerfs");
        let least: u64 = attribute(&settings, "minfreespace")?.parse().ok()?;
        // The second says where a file moves to when its disk is full.
        let policies = ["func.create", "moveonenospc"].map(|it| attribute(&settings, it));
        let stays = |it: &String| it.starts_with("ep") || it == "newest" || it == "false";
        let spreads = !policies.iter().flatten().all(stays);
        let (mut disks, mut roomiest) = (BTreeMap::new(), None);
        for branch in attribute(&settings, "branches")?.split(':') {
            let Some((root, own_least)) = branch.rsplit_once("=RW") else { continue };
            let Some((device, free)) = measure(root) else { continue };
            let least = own_least.trim_start_matches(',').parse().unwrap_or(least);
            let part = Some(Path::new(root).join(&within)).filter(|it| it.is_dir());
            disks.extend((part.is_some() || spreads && free >= least).then_some((device, free)));
            roomiest = roomiest.max(part.map(|it| (free, it)));
        }
        let (most, roomiest) = roomiest?;
        let whole: u64 = disks.values().map(|free| free.saturating_sub(TORN_BYTES)).sum();
        Some(Pool { free: whole + most.min(TORN_BYTES), roomiest })
    }
}

fn attribute(path: &Path, name: &str) -> Option<String> {
    let mut value = [0; 16 << 10];
    let length = rustix::fs::getxattr(path, format!("user.mergerfs.{name}"), &mut value).ok()?;
    str::from_utf8(&value[..length]).ok().map(String::from)
}

/// The device of a disk that can be written, and its free bytes.
fn measure(root: &str) -> Option<(u64, u64)> {
    let (device, space) = (std::fs::metadata(root).ok()?.dev(), rustix::fs::statvfs(root).ok()?);
    let is_writable = !space.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY);
    is_writable.then_some((device, space.f_bavail * space.f_frsize))
}
