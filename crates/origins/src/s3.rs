//! An origin that is the keys under a prefix of a bucket.

use crate::budget::Account;
use crate::keys::{Page, Row};
use crate::requests::{Requests, fault};
use crate::walk::{Detail, Folder, Reading, Server};
use reqwest::{Method, StatusCode};
use rusty_s3::{Credentials, S3Action, UrlStyle};
use selvedge_mirror::{Fault, Keys, Source, Validator};
use std::time::Duration;
use url::Url;

/// How long a signature is good for. A request may wait for its turn behind large files.
const SIGNED_FOR: Duration = Duration::from_secs(24 * 3600);

/// About what a row of a page takes in memory, beside its text.
const ROW_BYTES: usize = 192;

const NO_BUCKET: &str = "there is no such bucket";

pub struct Place {
    bucket: rusty_s3::Bucket,
    /// It is empty, or ends with a `/`.
    prefix: String,
    keys: Option<Credentials>,
}

impl Place {
    /// `path` is `BUCKET[/PREFIX]`.
    pub fn of(path: &str, source: &Source) -> Result<Place, String> {
        let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
        let region = source.region.clone().unwrap_or("us-east-1".into());
        let is_plain = |it: &str| {
            !it.is_empty() && it.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
        };
        if !is_plain(name) || !is_plain(&region) {
            return Err("a bucket's name and a region have only letters, digits and -_.".into());
        }
        let endpoint =
            source.endpoint.clone().unwrap_or(format!("https://s3.{region}.amazonaws.com"));
        let bucket = rusty_s3::Bucket::new(
            crate::web_address(&endpoint)?,
            UrlStyle::Path,
            name.to_owned(),
            region,
        );
        let prefix = if prefix.is_empty() || prefix.ends_with('/') {
            prefix.into()
        } else {
            format!("{prefix}/")
        };
        let keys =
            source.keys.as_ref().map(|Keys { id, secret, session_token }| match session_token {
                Some(token) => Credentials::new_with_token(id, secret, token),
                None => Credentials::new(id, secret),
            });
        Ok(Place { bucket: bucket.map_err(|it| it.to_string())?, prefix, keys })
    }

    fn key(&self, path: &[u8]) -> String {
        format!("{}{}", self.prefix, String::from_utf8_lossy(path))
    }
}

pub struct Bucket {
    pub requests: Requests,
    pub place: Place,
}

impl Bucket {
    /// The address of a page of the keys under `above`. `query` says which.
    fn list(&self, above: &str, query: Option<(&'static str, String)>) -> Url {
        let mut list = self.place.bucket.list_objects_v2(self.place.keys.as_ref());
        list.with_prefix(above);
        list.with_delimiter("/");
        query.into_iter().for_each(|(name, value)| list.query_mut().insert(name, value));
        list.sign(SIGNED_FOR)
    }

    /// Gives that page and its rows, unless there is no such bucket.
    async fn page(&self, url: &Url, account: &Account) -> Result<Option<(Page, Vec<Row>)>, Fault> {
        let Some(answer) = self.requests.send(Method::GET, url).await? else { return Ok(None) };
        let (mut charge, mut rows) = (account.open(), Vec::new());
        let xml = answer.listing(&mut charge).await?;
        let page = Page::read(&xml, |row| {
            rows.push(row);
            charge.add(ROW_BYTES).map_err(|it| it.cause)
        });
        let page =
            page.map_err(|why| fault(url, format_args!("its listing can't be read: {why}")))?;
        Ok(Some((page, rows)))
    }

    /// Says why the key of `path` may not be called absent, though the server has none.
    async fn check_absent(&self, path: &[u8]) -> Result<(), Fault> {
        let above = format!("{}/", self.place.key(path));
        let url = self.list(&above, Some(("max-keys", "1".into())));
        match self.page(&url, &Account::new(&self.requests.budget)).await {
            Ok(None) => Err(fault(&url, NO_BUCKET)),
            Ok(Some((_, rows))) if !rows.is_empty() => Err(Fault {
                is_folder: true,
                ..fault(&url, format_args!("{above:.300?} is a folder"))
            }),
            // Keys may allow reading and no listing.
            Err(fault) if !fault.cause.ends_with(&StatusCode::FORBIDDEN.to_string()) => Err(fault),
            _ => Ok(()),
        }
    }
}

impl Server for Bucket {
    fn lists_all(&self) -> bool {
        true
    }

    async fn folder(
        &self,
        path: &[u8],
        _: Option<Url>,
        account: &Account,
    ) -> Result<Folder, Fault> {
        let (above, mut folder, mut from) = (self.place.key(path), Folder::new(account), None);
        loop {
            let url = self.list(&above, from.clone());
            let named = |it: Fault| fault(&url, format_args!("{above:.300?}: {}", it.cause));
            let (page, rows) =
                self.page(&url, account).await?.ok_or_else(|| fault(&url, NO_BUCKET))?;
            for (key, validator) in rows {
                let key = page.unescaped(key);
                let is_name = |it: &&str| {
                    let name = it.strip_suffix('/').unwrap_or(it);
                    !matches!(name, "" | "." | "..") && !name.contains('/')
                };
                match key.strip_prefix(&above).filter(is_name) {
                    Some(name) => {
                        folder.add(name.into(), validator.map(Detail::Validator)).map_err(named)?
                    }
                    // A key that ends with a `/` only marks its folder.
                    None if key == above => {}
                    None => {
                        return Err(fault(
                            &url,
                            format_args!("no folder can have the key {key:.300?}"),
                        ));
                    }
                }
            }
            let marker = page.marker.clone().map(|it| ("marker", page.unescaped(it)));
            let next = page.token.map(|it| ("continuation-token", it)).or(marker);
            match (page.is_truncated, next) {
                (Some(false), _) | (None, None) => return Ok(folder),
                (_, Some(next)) if from.as_ref() != Some(&next) => from = Some(next),
                _ => {
                    return Err(fault(&url, "its listing is truncated, and names no further page"));
                }
            }
            folder.add_page(0).map_err(named)?;
        }
    }

    async fn file(
        &self,
        method: Method,
        path: &[u8],
        _: Option<Url>,
        first: u64,
    ) -> Result<Option<Reading>, Fault> {
        let (Place { bucket, keys, .. }, key) = (&self.place, self.place.key(path));
        let url = match method {
            Method::HEAD => bucket.head_object(keys.as_ref(), &key).sign(SIGNED_FOR),
            _ => bucket.get_object(keys.as_ref(), &key).sign(SIGNED_FOR),
        };
        // S3 makes an object's tag from its bytes, so even a fresh one is to be trusted.
        let trusted = |it: Validator| Validator { is_fresh: it.is_fresh && it.tag.is_none(), ..it };
        match self.requests.send(method.clone(), &url).await? {
            Some(mut it) => {
                it.untype_object();
                Ok(Some((trusted(it.validator_of(&url)), it.body(&self.requests, url, first)?)))
            }
            None if method == Method::HEAD => Ok(None),
            None => self.check_absent(path).await.map(|()| None),
        }
    }
}
