//! Secrets on disk: versioned TOML that only the owner can read.

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::os::unix::fs::{MetadataExt, fchown};
use std::{fs, io::Write, path::Path};

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format: u32,
    kind: String,
    #[serde(flatten)]
    content: T,
}

/// Durably replaces the file at `path`.
pub fn save(path: &Path, kind: &str, content: &impl Serialize) -> Result<()> {
    save_like(path, kind, content, None)
}

/// The same, with the owner and the mode of an `old` one.
pub fn save_like(
    path: &Path,
    kind: &str,
    content: &impl Serialize,
    old: Option<fs::Metadata>,
) -> Result<()> {
    let text = toml::to_string(&Versioned { format: FORMAT, kind: kind.into(), content })?;
    let write = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().context("the path has no folder")?;
        fs::create_dir_all(folder)?;
        // A temporary file is created with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        if let Some(old) = old {
            fchown(file.as_file(), Some(old.uid()), Some(old.gid()))?;
            file.as_file().set_permissions(old.permissions())?;
        }
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(fs::File::open(folder)?.sync_all()?)
    };
    write().with_context(|| format!("can't write {}", path.display()))
}

/// Reads a file that [`save`] wrote.
pub fn load<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T> {
    let read = || -> Result<T> {
        let file: Versioned<toml::Table> = parse_secret(&fs::read_to_string(path)?)?;
        ensure!(
            file.format == FORMAT,
            "it has format {}, and this build reads {FORMAT}",
            file.format
        );
        ensure!(file.kind == kind, "its `kind` is {:?}", file.kind);
        file.content.try_into().map_err(|error| anyhow!(unquoted(error.message())))
    };
    read().with_context(|| format!("can't read {kind} from {}", path.display()))
}

/// Parses TOML that may hold secrets. The parser's own error would quote them.
pub fn parse_secret<T: DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line = 1 + before.filter(|&byte| byte == b'\n').count();
        anyhow!("line {line}: {}", unquoted(error.message()))
    })
}

/// A parser's message without the values that it quotes, but for its own examples.
fn unquoted(message: &str) -> String {
    let (mut shown, mut rest) = (String::new(), message);
    while let Some((before, quoted)) = rest.split_once('"') {
        let mut is_escaped = false;
        let end = quoted.find(|it| {
            let ends = it == '"' && !is_escaped;
            is_escaped = it == '\\' && !is_escaped;
            ends
        });
        let (value, after) = end.map_or((quoted, ""), |it| (&quoted[..it], &quoted[it + 1..]));
        let value = if before.ends_with(" such as ") { value } else { "…" };
        shown.extend([before, "\"", value, "\""]);
        rest = after;
    }
    shown + rest
}

/// A fabric's id as text, because TOML has no unsigned 64-bit integers.
pub mod fabric_id {
    use selvedge_types::FabricId;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(id: &FabricId, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(id)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<FabricId, D::Error> {
        String::deserialize(from)?.parse().map(FabricId).map_err(D::Error::custom)
    }
}

/// A token's digest in hexadecimal.
pub mod digest {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(digest: &blake3::Hash, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(digest)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<blake3::Hash, D::Error> {
        String::deserialize(from)?.parse().map_err(D::Error::custom)
    }
}
