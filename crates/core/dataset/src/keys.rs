//! A dataset as an object store shows it: each file has the key `VERSION/PATH`, in one sorted list.

use crate::{Datasets, Error, File, Kind, Modified, Result, Store, Version, escape};
use alloc::{format, string::String, vec, vec::Vec};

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

    /// Adds what `key` comes to. If it is cut, gives the lowest key that does not begin so.
    fn offer(
        &self,
        key: &[u8],
        file: Option<(File, Modified)>,
        to: &mut Vec<Key>,
    ) -> Result<Option<Vec<u8>>> {
        let Some(rest) = key.strip_prefix(self.prefix.as_bytes()) else { return Ok(None) };
        let ends = self.delimiter.len()..=rest.len();
        let end = (ends.filter(|_| !self.delimiter.is_empty()))
            .find(|&end| rest[..end].ends_with(self.delimiter.as_bytes()));
        let cut = end.map(|end| &key[..self.prefix.len() + end]);
        let (given, file) = cut.map_or((key, file), |cut| (cut, None));
        let last = to.last().map_or(self.after, |last| &last.text);
        if (cut.is_some() || file.is_some()) && given > last.as_bytes() {
            let text = str::from_utf8(given).map_err(|_| {
                let name = escape(given);
                Error::Invalid(format!("{name} is not UTF-8, as S3 needs; read it under /d/"))
            })?;
            to.push(Key { text: text.into(), file });
        }
        Ok(cut.and_then(<[u8]>::split_last).map(|(last, start)| [start, &[last + 1]].concat()))
    }
}

/// The first name of what `from` has after `folder`, with its `/` if it has one.
fn name_in<'a>(folder: &[u8], from: &'a [u8]) -> Option<&'a [u8]> {
    let mut names = from.strip_prefix(folder)?.split_inclusive(|&byte| byte == b'/');
    Some(names.next().unwrap_or_default())
}

impl<S: Store> Datasets<S> {
    /// The keys of the kept versions up to `newest`. For a query of one [version](KeyQuery::version),
    /// `newest` may be that. It follows [links](crate::Links).
    ///
    /// A version that is not kept is an error, as is a key that is not UTF-8. Without them, the
    /// listing would pass for whole.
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
            return Err(Error::retired(name, Some(number)));
        }
        let mut tops =
            Vec::from_iter(numbered.into_iter().map(|it| (format!("{}/", it.number), it)));
        tops.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let (mut keys, mut from) = (Vec::new(), Vec::from(query.prefix.max(query.after)));
        for (top, version) in tops {
            let is_wanted = top.starts_with(query.prefix) || query.prefix.starts_with(&top);
            if is_wanted && keys.len() < query.most {
                from = from.max(
                    query.offer(top.as_bytes(), None, &mut keys)?.unwrap_or(top.clone().into()),
                );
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
        let (mut links, prefix) = (self.links(version), query.prefix.as_bytes());
        let Some(first) = name_in(top.as_bytes(), from) else { return Ok(()) };
        let mut open = vec![(Vec::from(top), links.list(links.root(), first).await?)];
        while keys.len() < query.most
            && let Some((folder, list)) = open.last_mut()
        {
            let Some(found) = links.next(list).await? else {
                open.pop();
                continue;
            };
            let key = [&folder[..], &found.entry.key()].concat();
            let is_asked_for = found.is_folder() && prefix.starts_with(&key);
            if !is_asked_for && !key.starts_with(prefix) {
                break;
            }
            let next = match &found.entry.kind {
                Kind::File(file) => {
                    let date = version.date_of(found.entry.modified);
                    query.offer(&key, Some((file.clone(), date)), keys)?
                }
                _ if found.is_loop() && !is_asked_for => continue,
                // Otherwise only a look inside tells whether any key begins so.
                kind if kind.totals().files > 0 && !found.is_linked => {
                    query.offer(&key, None, keys)?
                }
                _ => None,
            };
            if let Some(next) = next {
                *from = next;
                open.retain(|(folder, _)| from.starts_with(folder));
                if let Some((folder, list)) = open.last_mut() {
                    links.seek(list, name_in(folder, from).unwrap_or_default()).await?;
                }
            } else if found.is_folder() {
                let list = links.list(found, name_in(&key, from).unwrap_or_default()).await?;
                open.push((key, list));
            }
        }
        Ok(())
    }
}
