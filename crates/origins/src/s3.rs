//! An origin that is the keys under a prefix of a bucket.

use crate::requests::{Answer, Requests, fault, tag_of};
use crate::walk::Server;
use reqwest::Method;
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Credentials, S3Action, UrlStyle};
use selvedge_mirror::{Fault, Listed, Source, Validator};
use std::time::Duration;

/// How long a signature is good for. A request may wait for its turn behind large files.
const SIGNED_FOR: Duration = Duration::from_secs(24 * 3600);

/// A folder is listed whole.
const MOST_NAMES: usize = 1_000_000;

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
        let keys = source.keys.as_ref().map(|it| Credentials::new(&it.id, &it.secret));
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

impl Server for Bucket {
    async fn folder(&self, folder: &[u8]) -> Result<Vec<Listed>, Fault> {
        let (Place { bucket, prefix, keys }, above) = (&self.place, self.place.key(folder));
        let (mut all, mut token) = (Vec::new(), None::<String>);
        loop {
            let mut list = bucket.list_objects_v2(keys.as_ref());
            list.with_prefix(&above);
            list.with_delimiter("/");
            token.iter().for_each(|it| list.with_continuation_token(it.clone()));
            let url = list.sign(SIGNED_FOR);
            let answer = self.requests.send(Method::GET, &url).await?;
            let text =
                answer.ok_or_else(|| fault(&url, "there is no such bucket"))?.listing().await?;
            let page = ListObjectsV2::parse_response(&String::from_utf8_lossy(&text));
            let page =
                page.map_err(|why| fault(&url, format_args!("its listing can't be read: {why}")))?;
            // A key that ends with a `/` only marks its folder.
            let files = page.contents.into_iter().filter(|it| it.key != above).map(|it| {
                let (modified, tag) =
                    (it.last_modified.map(|it| it.as_second()), it.etag.as_deref().map(tag_of));
                (
                    it.key,
                    tag.is_some().then_some(Validator {
                        modified,
                        tag,
                        bytes: it.size,
                        is_fresh: false,
                    }),
                )
            });
            for (key, validator) in
                files.chain(page.common_prefixes.into_iter().map(|it| (it.prefix, None)))
            {
                let name = key.strip_prefix(&above).map(|it| it.strip_suffix('/').unwrap_or(it));
                if name.is_none_or(|it| matches!(it, "" | "." | "..") || it.contains('/')) {
                    return Err(fault(
                        &url,
                        format_args!("no folder can have the key {key:.300?}"),
                    ));
                }
                all.push(Listed { path: key[prefix.len()..].into(), validator });
            }
            match page.next_continuation_token {
                None => return Ok(all),
                next if next == token || all.len() > MOST_NAMES => {
                    return Err(fault(
                        &url,
                        format_args!("{above:.300?} has over {MOST_NAMES} names straight in it"),
                    ));
                }
                next => token = next,
            }
        }
    }

    async fn file(
        &self,
        method: Method,
        path: &[u8],
    ) -> Result<Option<(Validator, Answer)>, Fault> {
        let (Place { bucket, keys, .. }, key) = (&self.place, self.place.key(path));
        let url = match method {
            Method::HEAD => bucket.head_object(keys.as_ref(), &key).sign(SIGNED_FOR),
            _ => bucket.get_object(keys.as_ref(), &key).sign(SIGNED_FOR),
        };
        // S3 makes an object's tag from its bytes, so even a fresh one is to be trusted.
        let trusted = |it: Validator| Validator { is_fresh: it.is_fresh && it.tag.is_none(), ..it };
        Ok(self.requests.send(method, &url).await?.map(|it| (trusted(it.validator()), it)))
    }
}
