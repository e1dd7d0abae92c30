//! Knows a fabric's own files, which no tree may have, whatever it is made from.

use crate::{Error, Result};
use alloc::{format, string::String};

const FOLDER: &str = "it is in a peer's folder, which grows as it is published";
const SECRET: &str = "it has a fabric's credentials";
const ADVICE: &str = "publish a folder that has only your data";

/// How the files of credentials begin.
const SECRETS: [&[u8]; 3] = [
    b"format = 1\nkind = \"a fabric's authority\"",
    b"format = 1\nkind = \"a peer's credentials\"",
    b"format = 1\nkind = \"a client's credentials\"",
];

/// The same for the list that `up` writes, which has the admin's token.
const LIST: &[u8] = b"{\n  \"authority\": ";

/// So much of a file tells.
pub const START_BYTES: usize = 64;

/// Whether a file has a name that the fabric gives, so that it is worth a look before anything is stored.
pub fn is_likely(name: &[u8]) -> bool {
    matches!(name, b"OWNER" | b"fabric.json") || name.ends_with(b".toml")
}

/// Why a file with this `start` shows that its tree is not to be published, if it does.
pub fn objection(name: &[u8], start: &[u8]) -> Option<String> {
    let why = match name {
        b"OWNER" if start.starts_with(b"selvedge-1 ") => FOLDER,
        b"fabric.json" if start.starts_with(LIST) => SECRET,
        _ if SECRETS.iter().any(|it| start.starts_with(it)) => SECRET,
        _ => return None,
    };
    Some(format!("{why}; {ADVICE}"))
}

/// Refuses the file at `path`, if there is an [`objection`].
pub fn check(path: &[u8], start: &[u8]) -> Result {
    let name = path.rsplit(|&it| it == b'/').next().unwrap_or_default();
    objection(name, start).map_or(Ok(()), |why| {
        Err(Error::Invalid(format!("can't publish {:?}: {why}", String::from_utf8_lossy(path))))
    })
}
