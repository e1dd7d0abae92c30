//! One page of a bucket's keys, which all three kinds of listing are made from.

use super::service::{Service, owner};
use super::{denied, failed, number_of, open, use_number};
use crate::routes::datasets::{PAGE, file::date};
use crate::routes::ranges::Rules;
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use hyper::StatusCode;
use s3s::dto::{
    CommonPrefix, ETag, EncodingType, ListObjectsV2Input, ListObjectsV2Output, Object,
    ObjectStorageClass,
};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use selvedge_dataset::{Key, KeyQuery, Version, escape};

/// Where a listing goes on. It has the latest number, so that no later page adds a version.
struct Place {
    latest: u64,
    after: String,
}

impl Place {
    fn token(&self) -> String {
        URL_SAFE_NO_PAD.encode(format!("{} {}", self.latest, self.after))
    }

    fn parse(token: &str) -> Option<Place> {
        let text = String::from_utf8(URL_SAFE_NO_PAD.decode(token).ok()?).ok()?;
        let (latest, after) = text.split_once(' ')?;
        Some(Place { latest: latest.parse().ok()?, after: after.into() })
    }
}

fn encoded(encoding: Option<&EncodingType>, text: String) -> String {
    if encoding.is_some() { escape(text.as_bytes()) } else { text }
}

/// Keeps a refusal's status and cause. But `s5cmd sync --delete` takes one with any other code for an
/// empty list, and empties its mirror.
fn as_denial(mut error: S3Error) -> S3Error {
    if let Some(status) = error.status_code().filter(StatusCode::is_client_error) {
        error.set_code(S3ErrorCode::AccessDenied);
        error.set_status_code(status);
    }
    error
}

impl Service {
    /// Also gives the marker at which the older listings go on.
    pub async fn list(
        &self,
        asked: ListObjectsV2Input,
    ) -> S3Result<(ListObjectsV2Output, Option<String>)> {
        let invalid = |what| s3_error!(InvalidArgument, "{what} is not valid");
        let token = asked.continuation_token.as_deref().filter(|it| !it.is_empty());
        let place = token
            .map(|it| Place::parse(it).ok_or_else(|| invalid("continuation-token")))
            .transpose()?;
        let most = asked
            .max_keys
            .map_or(Ok(PAGE), usize::try_from)
            .map_err(|_| invalid("max-keys"))?
            .min(PAGE);
        let encoding = asked.encoding_type.as_ref();
        if encoding.is_some_and(|it| it.as_str() != EncodingType::URL) {
            return Err(invalid("encoding-type"));
        }
        self.page(asked, place, most).await.map_err(as_denial)
    }

    async fn page(
        &self,
        asked: ListObjectsV2Input,
        place: Option<Place>,
        most: usize,
    ) -> S3Result<(ListObjectsV2Output, Option<String>)> {
        let encoding = asked.encoding_type.as_ref();
        let listed = place.as_ref().map(|it| it.latest);
        let after = place.map(|it| it.after).or(asked.start_after.clone());
        let [prefix, delimiter, after] =
            [&asked.prefix, &asked.delimiter, &after].map(|it| it.as_deref().unwrap_or_default());
        let query = KeyQuery { prefix, delimiter, after, most: most + 1 };
        // Not 404, which some clients take for an empty folder.
        let unknown = || s3_error!(InvalidArgument, "no such version was ever published");
        if let Some(number) = number_of(prefix) {
            // With no `/`, a retired version would list as empty.
            open(&self.datasets, &asked.bucket, Some(number)).await?;
        }
        let dataset = open(&self.datasets, &asked.bucket, query.version().or(listed)).await?;
        let dataset = dataset.ok_or_else(unknown)?;
        if prefix.starts_with("latest") {
            return Err(use_number(&dataset));
        }
        let latest = dataset.version;
        if prefix.split_once('/').is_some_and(|(top, _)| top != latest.number.to_string()) {
            return Err(unknown());
        }
        let mut keys = match self.datasets.keys(&asked.bucket, latest, query).await {
            Err(selvedge_dataset::Error::NotFound(_)) => return Err(denied()),
            keys => keys.map_err(failed)?,
        };
        if keys.is_empty() {
            self.check_folder(latest, prefix).await?;
        }
        let has_more = keys.len() > most;
        keys.truncate(most);
        let next = keys
            .last()
            .filter(|_| has_more)
            .map(|it| Place { latest: latest.number, after: it.text.clone() });

        let encode = |text| encoded(encoding, text);
        let (count, mut objects, mut prefixes) = (keys.len(), Vec::new(), Vec::new());
        for Key { text, file } in keys {
            match file {
                None => prefixes.push(CommonPrefix { prefix: Some(encode(text)) }),
                Some((file, modified)) => objects.push(Object {
                    key: Some(encode(text)),
                    size: file.bytes().try_into().ok(),
                    e_tag: Some(ETag::Strong(Rules::S3.tag(file.hash()))),
                    last_modified: Some(date(modified).into()),
                    storage_class: Some(ObjectStorageClass::from_static(
                        ObjectStorageClass::STANDARD,
                    )),
                    owner: asked.fetch_owner.filter(|&it| it).map(|_| owner()),
                    ..Object::default()
                }),
            }
        }
        let listing = ListObjectsV2Output {
            name: Some(asked.bucket),
            prefix: Some(encode(asked.prefix.unwrap_or_default())),
            delimiter: asked.delimiter.map(encode),
            start_after: asked.start_after.map(encode),
            max_keys: Some(most as i32),
            key_count: Some(count as i32),
            is_truncated: Some(next.is_some()),
            continuation_token: asked.continuation_token,
            next_continuation_token: next.as_ref().map(Place::token),
            contents: Some(objects),
            common_prefixes: Some(prefixes),
            encoding_type: asked.encoding_type,
            request_charged: None,
        };
        let marker = next.map(|it| encoded(listing.encoding_type.as_ref(), it.after));
        Ok((listing, marker))
    }

    /// Refuses to list a link that leads nowhere as an empty folder, which would empty a mirror. Nor a
    /// file for rclone, which lists one after any error in reading it. s3fs needs that empty list to find a file.
    async fn check_folder(&self, version: Version, prefix: &str) -> S3Result<()> {
        let mut links = self.datasets.links(version);
        let mut here = links.root();
        for name in prefix.rsplit_once('/').unwrap_or_default().0.split('/').skip(1) {
            let Some(entry) = links.stored(&here, name.as_bytes()).await.map_err(failed)? else {
                break;
            };
            let nowhere = || s3_error!(InvalidArgument, "{name:?} is a link that leads nowhere");
            here = links.enter(&here, entry).await.map_err(failed)?.ok_or_else(nowhere)?;
            if self.is_for_rclone && !here.is_folder() {
                Err(s3_error!(InvalidArgument, "{name:?} is a file, which may be unreadable"))?
            }
        }
        Ok(())
    }
}
