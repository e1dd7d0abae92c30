//! Tells one build of the program from another.

use selvedge_types::{Hash, SmolStr};
use std::fs::File;
use std::io::{self, Read};

/// The head of a program has the linker's hash of all of it, and the sizes of its parts.
const HEAD_BYTES: u64 = 64 << 10;

/// The release, and a fingerprint of the running program that is the same on every host.
pub fn build() -> SmolStr {
    let fingerprint = fingerprint().map_or("unknown".into(), |hash| format!("{hash:.8}"));
    format!("{}+{fingerprint}", env!("CARGO_PKG_VERSION")).into()
}

fn fingerprint() -> io::Result<Hash> {
    // This is the running program, even if an upgrade has replaced its file.
    let program = File::open("/proc/self/exe")?;
    let mut bytes = program.metadata()?.len().to_le_bytes().to_vec();
    program.take(HEAD_BYTES).read_to_end(&mut bytes)?;
    Ok(Hash::of(&bytes))
}
