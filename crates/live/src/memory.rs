//! How much memory the process may use.

use rustix::process::{Resource, getrlimit};
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
use std::path::Path;

/// The least of the machine's memory, the process's limits, and those of its control groups.
pub fn available_memory() -> u64 {
    let machine = rustix::system::sysinfo();
    let machine = (machine.totalram as u64).saturating_mul(machine.mem_unit.into());
    // Code, stacks and the threads' heaps take addresses that hold no data.
    let addresses = getrlimit(Resource::As).current.map(|bytes| bytes / 4 * 3);
    let limits = [getrlimit(Resource::Data).current, addresses];
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = group_limit(Path::new("/sys/fs/cgroup"), &groups);
    limits.into_iter().chain([group]).flatten().fold(machine, u64::min)
}

/// glibc sets 64 MiB of addresses aside for each thread's heap. This keeps them to an eighth of a limit.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "no library wraps this setting")]
pub(crate) fn bound_heaps() {
    if let Some(bytes) = getrlimit(Resource::As).current {
        // SAFETY: it takes two numbers, and locks what it changes.
        unsafe { nix::libc::mallopt(nix::libc::M_ARENA_MAX, (bytes >> 29).clamp(1, 256) as i32) };
    }
}

fn group_limit(root: &Path, groups: &str) -> Option<u64> {
    let limits = groups.lines().filter_map(|line| {
        let (root, files, group): (_, &[_], _) = match line.split_once(':')?.1.split_once(":/")? {
            // Past `memory.high` a process is not killed, but hardly runs.
            ("", group) => (root.into(), &["memory.max", "memory.high"], group),
            ("memory", group) => (root.join("memory"), &["memory.limit_in_bytes"], group),
            _ => return None,
        };
        let groups = Path::new(group).ancestors().map(|group| root.join(group));
        let paths = groups.flat_map(|group| files.iter().map(move |file| group.join(file)));
        paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
    });
    limits.min()
}

/// A peer's process turns huge pages off to keep its heap small. One that `touch` maps stays.
pub fn with_huge_pages(touch: impl FnOnce()) {
    let lifted = transparent_huge_pages_are_disabled() == Ok(true)
        && disable_transparent_huge_pages(false).is_ok();
    touch();
    if lifted {
        let _ = disable_transparent_huge_pages(true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_a_group_and_those_above_it_counts() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("a/b/c")).unwrap();
        for (group, limit) in [("a", "700\n"), ("a/b", "900\n"), ("a/b/c", "max\n")] {
            std::fs::write(root.path().join(group).join("memory.max"), limit).unwrap();
        }
        assert_eq!(group_limit(root.path(), "1:cpu:/x\n0::/a/b/c\n"), Some(700));
        assert_eq!(group_limit(root.path(), "0::/\n"), None);
        std::fs::write(root.path().join("a/b/memory.high"), "600\n").unwrap();
        assert_eq!(group_limit(root.path(), "0::/a/b/c\n"), Some(600));
    }
}
