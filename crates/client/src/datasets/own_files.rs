//! Knows a fabric's own files, which no tree may have.

use super::folder::Folder;
use std::io::Read;

const FOLDER: &str = "it is in a peer's folder, which grows as it is published";
const SECRET: &str = "it has a fabric's credentials";

/// How the files begin that [`selvedge_links`] saves.
const SECRETS: [&[u8]; 3] = [
    b"format = 1\nkind = \"a fabric's authority\"",
    b"format = 1\nkind = \"a peer's credentials\"",
    b"format = 1\nkind = \"a client's credentials\"",
];

/// The same for the list that `up` writes, which has the admin's token.
const LIST: &[u8] = b"{\n  \"authority\": ";

const ADVICE: &str = "publish a folder that has only your data";

/// Why a file that has this `start` is not to be published, whatever its name.
pub fn secret_in(start: &[u8]) -> Option<String> {
    SECRETS.iter().any(|it| start.starts_with(it)).then(|| format!("{SECRET}; {ADVICE}"))
}

/// Why a file shows that its tree is not to be published, if it does.
pub fn objection(folder: &Folder, name: &[u8]) -> Option<String> {
    let (starts, why) = match name {
        b"OWNER" => (&[&b"selvedge-1 "[..]][..], FOLDER),
        b"fabric.json" => (&[LIST][..], SECRET),
        _ if name.ends_with(b".toml") => (&SECRETS[..], SECRET),
        _ => return None,
    };
    let mut start = Vec::new();
    folder.read_regular(name)?.take(64).read_to_end(&mut start).ok()?;
    let is_own = starts.iter().any(|it| start.starts_with(it));
    is_own.then(|| format!("{why}; {ADVICE}"))
}
