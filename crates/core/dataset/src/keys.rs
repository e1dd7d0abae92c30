//! A dataset as an object store shows it: each file has the key `VERSION/PATH`, in one sorted list.

use crate::{Datasets, Error, File, Kind, Modified, Result, Store, Version};
use alloc::{format, string::String, vec::Vec};

/// Which keys to list.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyQuery<'a> {
    /// Only those that begin with this.
    pub prefix: &'a str,
    /// Unless it is empty, keys are cut after the first of these past the prefix.
    pub delimiter: &'a str,
    /// Only those that sort after this, once they are cut.
    pub after: &'a str,
    /// The most to give.
    pub most: usize,
}

/// A file's key, or the beginning that some keys share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    /// Its text.
    pub text: String,
    /// The file and its date, unless the key was cut.
    pub file: Option<(File, Modified)>,
}

/// The numbered version that a key lies in.
fn number_in(key: &str) -> Option<u64> {
    key.split_once('/')?.0.parse().ok()
}

impl KeyQuery<'_> {
    /// The one numbered version that it keeps to, if it does.
    pub fn version(&self) -> Option<u64> {
        number_in(self.prefix)
    }

    /// Adds what `text` comes to. If it is cut, gives the lowest key that does not begin so.
    fn offer(
        &self,
        text: &str,
        file: Option<(File, Modified)>,
        to: &mut Vec<Key>,
    ) -> Option<Vec<u8>> {
        let found = text.strip_prefix(self.prefix)?.find(self.delimiter);
        let end = found.map(|at| self.prefix.len() + at + self.delimiter.len());
        let cut = end.filter(|_| !self.delimiter.is_empty()).map(|end| &text[..end]);
        let key = match cut {
            Some(cut) => Key { text: cut.into(), file: None },
            None => Key { text: text.into(), file: Some(file?) },
        };
        if *key.text > *to.last().map_or(self.after, |last| &last.text) {
            to.push(key);
        }
        let mut next = Vec::from(cut?);
        *next.last_mut()? += 1;
        Some(next)
    }
}

impl<S: Store> Datasets<S> {
    /// The keys of the kept versions up to `newest`. For a query of one [version](KeyQuery::version),
    /// `newest` may be that. Links have no keys, nor have names that are not UTF-8.
    ///
    /// A listing in a version that is not kept is an error. Were it empty, it would pass for whole.
    pub async fn keys(&self, name: &str, newest: Version, query: KeyQuery<'_>) -> Result<Vec<Key>> {
        let mut numbered = match query.version() {
            Some(number) if number == newest.number => [newest].into(),
            Some(number) => [self.resolve(name, Some(number)).await?.version].into(),
            None if query.prefix.contains('/') => Vec::new(),
            None => self.versions(name).await?,
        };
        // Later ones may have come after the dataset was made private.
        numbered.retain(|it| it.number <= newest.number);
        let is_resumed = !query.prefix.contains('/') && query.delimiter != "/";
        if let Some(number) = query.version().or(number_in(query.after).filter(|_| is_resumed))
            && numbered.iter().all(|it| it.number != number)
        {
            return Err(Error::NotFound(format!("{name}@{number} is not kept")));
        }
        let mut tops =
            Vec::from_iter(numbered.into_iter().map(|it| (format!("{}/", it.number), it)));
        tops.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let (mut keys, mut from) = (Vec::new(), Vec::from(query.prefix.max(query.after)));
        for (top, version) in tops {
            let is_wanted = top.starts_with(query.prefix) || query.prefix.starts_with(&top);
            if is_wanted && keys.len() < query.most {
                from = from.max(query.offer(&top, None, &mut keys).unwrap_or(top.clone().into()));
                self.keys_under(&top, version, query, &mut from, &mut keys).await?;
            }
        }
        Ok(keys)
    }

    async fn keys_under(
        &self,
        top: &str,
        version: Version,
        query: KeyQuery<'_>,
        from: &mut Vec<u8>,
        keys: &mut Vec<Key>,
    ) -> Result {
        let mut walk = self.walk(version.root);
        while let Some(path) = from.strip_prefix(top.as_bytes()) {
            walk.seek(path);
            *from = loop {
                let next = if keys.len() < query.most { walk.next().await? } else { None };
                let Some((path, entry)) = next else { return Ok(()) };
                let (end, file) = match entry.kind {
                    Kind::File(file) => ("", Some((file, version.date_of(entry.modified)))),
                    Kind::Folder(node) if node.totals.files > 0 => ("/", None),
                    _ => continue,
                };
                let key = [top.as_bytes(), &path, end.as_bytes()].concat();
                if !key.starts_with(query.prefix.as_bytes()) {
                    return Ok(());
                }
                if let Some(next) =
                    str::from_utf8(&key).ok().and_then(|it| query.offer(it, file, keys))
                {
                    break next;
                }
            };
        }
        Ok(())
    }
}
