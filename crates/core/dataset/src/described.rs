//! How datasets are shown to people and to other programs, by every interface alike.

use crate::{Dataset, Entry, Kind, Modified, Version};
use alloc::string::{String, ToString};
use core::fmt;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use serde::ser::{Serialize, SerializeMap, Serializer};

const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');

/// A name or a path as it is written in a URL. Unlike text, that keeps every byte.
pub fn escape(path: &[u8]) -> String {
    percent_encode(path, ESCAPED).to_string()
}

/// Serialises an entry, a version or a dataset as the command line and HTTP give it.
pub struct Described<'a, T>(pub &'a T);

impl Serialize for Described<'_, Entry> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Entry { name, modified, kind }, mut map) = (self.0, serializer.serialize_map(None)?);
        map.serialize_entry("name", &String::from_utf8_lossy(name))?;
        map.serialize_entry("href", &escape(&self.0.key()))?;
        map.serialize_entry("bytes", &kind.totals().bytes)?;
        map.serialize_entry("modified", &modified.seconds)?;
        map.serialize_entry("nanos", &modified.nanos)?;
        match kind {
            Kind::File(file) => {
                map.serialize_entry("type", "file")?;
                map.serialize_entry("hash", &file.hash())?;
                map.serialize_entry("executable", &file.is_executable)?;
            }
            Kind::Folder(node) => {
                map.serialize_entry("type", "folder")?;
                map.serialize_entry("files", &node.totals.files)?;
            }
            Kind::Link(target) => {
                map.serialize_entry("type", "link")?;
                map.serialize_entry("target", &escape(target))?;
            }
        }
        map.end()
    }
}

/// The root's hash is left out: where chunks are public it would open a taken-down file's pieces.
fn describe<M: SerializeMap>(version: &Version, mut map: M) -> Result<M::Ok, M::Error> {
    map.serialize_entry("version", &version.number)?;
    map.serialize_entry("published_ms", &version.published_ms)?;
    map.serialize_entry("publisher", &version.publisher.as_ref().map(|it| it.name()))?;
    map.serialize_entry("files", &version.root.totals.files)?;
    map.serialize_entry("bytes", &version.root.totals.bytes)?;
    map.serialize_entry("added_bytes", &version.counted())?;
    map.end()
}

impl Serialize for Described<'_, Version> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        describe(self.0, serializer.serialize_map(None)?)
    }
}

impl Serialize for Described<'_, Dataset> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (dataset, mut map) = (self.0, serializer.serialize_map(None)?);
        map.serialize_entry("name", &dataset.name)?;
        map.serialize_entry("public", &dataset.is_public)?;
        if dataset.is_suspended {
            map.serialize_entry("suspended", &true)?;
        }
        map.serialize_entry("kept_versions", &dataset.versions)?;
        map.serialize_entry("used_bytes", &dataset.used)?;
        map.serialize_entry("quota_bytes", &Some(dataset.quota).filter(|&it| it > 0))?;
        describe(&dataset.version, map)
    }
}

/// In UTC, such as `2026-01-08T15:36:25Z`. A time outside the calendar is shown as `@SECONDS`.
impl fmt::Display for Modified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match time::OffsetDateTime::from_unix_timestamp(self.seconds) {
            Ok(it) => {
                write!(f, "{}T{:02}:{:02}:{:02}Z", it.date(), it.hour(), it.minute(), it.second())
            }
            Err(_) => write!(f, "@{}", self.seconds),
        }
    }
}
