//! Each time constant is one more thing to tune, and most were added for one bad run.

extern crate std;

use std::{fs, path::Path};

/// A new rule deletes what it replaces, so lower this and never raise it.
const MOST: usize = 144;

/// The lengths of time that are written out in or below `path`, but for those of tests.
fn count(path: &Path) -> usize {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|name| name == "tests") => 0,
        Ok(entries) => entries.map(|entry| count(&entry.unwrap().path())).sum(),
        Err(_) => {
            let text = fs::read_to_string(path).unwrap();
            text.split("#[cfg(test)]\nmod tests {")
                .next()
                .unwrap()
                .matches("Duration::from_")
                .count()
        }
    }
}

#[test]
fn the_time_constants_of_paths_and_flow_control_only_get_fewer() {
    let core = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let crates = [
        "net/src",
        "datagram/src",
        "flow/src",
        "load/src",
        "router/src/health",
        "types/src/spans.rs",
    ];
    let found: usize = crates.into_iter().map(|it| count(&core.join(it))).sum();
    assert!(found <= MOST, "{found} time constants, where there were {MOST}");
}
