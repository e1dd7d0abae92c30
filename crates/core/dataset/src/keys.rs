//! A dataset as an object store shows it: each file has the key `VERSION/PATH`, in one sorted list.

use crate::{Datasets, File, Kind, Modified, Result, Store, Version};
use alloc::string::{String, ToString};
use alloc::{format, vec::Vec};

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
    /// The file and its time, unless the key was cut.
    pub file: Option<(File, Modified)>,
}

impl KeyQuery<'_> {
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
    /// The keys of all the kept versions, with `latest` also under that word. Links have no keys,
    /// nor have names that are not UTF-8.
    pub async fn keys(&self, name: &str, latest: Version, query: KeyQuery<'_>) -> Result<Vec<Key>> {
        let numbered = match query.prefix.split_once('/').map(|(top, _)| top.parse()) {
            None => self.versions(name).await?,
            Some(Err(_)) => Vec::new(),
            Some(Ok(number)) => match self.resolve(name, Some(number)).await {
                Err(crate::Error::NotFound(_)) => Vec::new(),
                found => [found?.version].into(),
            },
        };
        let numbered = numbered.into_iter().map(|it| (format!("{}/", it.number), it));
        let mut tops = Vec::from_iter(numbered.chain([("latest/".to_string(), latest)]));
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
                    Kind::File(file) => ("", Some((file, entry.modified))),
                    Kind::Folder(_) => ("/", None),
                    Kind::Link(_) => continue,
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
