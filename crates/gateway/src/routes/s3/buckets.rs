//! The list of buckets, and both listings of a bucket's keys.

use super::{Peer, denied, failed, number_of, open, use_number};
use crate::routes::datasets::{PAGE, file::date};
use crate::routes::ranges::Rules;
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use s3s::dto::{
    Bucket, CommonPrefix, ETag, EncodingType, GetBucketLocationInput, GetBucketLocationOutput,
    GetBucketVersioningInput, GetBucketVersioningOutput, HeadBucketInput, HeadBucketOutput,
    ListBucketsInput, ListBucketsOutput, ListObjectsInput, ListObjectsOutput, ListObjectsV2Input,
    ListObjectsV2Output, Object, ObjectStorageClass,
};
use s3s::validation::NameValidation;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};
use selvedge_dataset::{Datasets, Key, KeyQuery, Version, check_name, escape};

/// With whether the client is rclone.
pub struct Buckets(pub Datasets<Peer>, pub bool);

/// Datasets may have names that Amazon's buckets may not.
pub struct Names;

impl NameValidation for Names {
    fn validate_bucket_name(&self, name: &str) -> bool {
        check_name(name).is_ok()
    }
}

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

impl Buckets {
    async fn list(
        &self,
        asked: ListObjectsV2Input,
    ) -> S3Result<(ListObjectsV2Output, Option<Place>)> {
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
        let listed = place.as_ref().map(|it| it.latest);
        let after = place.map(|it| it.after).or(asked.start_after.clone());
        let [prefix, delimiter, after] =
            [&asked.prefix, &asked.delimiter, &after].map(|it| it.as_deref().unwrap_or_default());
        let query = KeyQuery { prefix, delimiter, after, most: most + 1 };
        // Not 404, which some clients take for an empty folder.
        let unknown = || s3_error!(InvalidArgument, "no such version was ever published");
        if let Some(number) = number_of(prefix) {
            // With no `/`, a retired version would list as empty.
            open(&self.0, &asked.bucket, Some(number)).await?;
        }
        let dataset = open(&self.0, &asked.bucket, query.version().or(listed)).await?;
        let dataset = dataset.ok_or_else(unknown)?;
        if prefix.starts_with("latest") {
            return Err(use_number(&dataset));
        }
        let latest = dataset.version;
        if prefix.split_once('/').is_some_and(|(top, _)| top != latest.number.to_string()) {
            return Err(unknown());
        }
        let mut keys = match self.0.keys(&asked.bucket, latest, query).await {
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
        Ok((listing, next))
    }

    /// Refuses to list a link that leads nowhere as an empty folder, which would empty a mirror. Nor a
    /// file for rclone, which lists one after any error in reading it. s3fs needs that empty list to find a file.
    async fn check_folder(&self, version: Version, prefix: &str) -> S3Result<()> {
        let mut links = self.0.links(version);
        let mut here = links.root();
        for name in prefix.rsplit_once('/').unwrap_or_default().0.split('/').skip(1) {
            let Some(entry) = links.stored(&here, name.as_bytes()).await.map_err(failed)? else {
                break;
            };
            let nowhere = || s3_error!(InvalidArgument, "{name:?} is a link that leads nowhere");
            here = links.enter(&here, entry).await.map_err(failed)?.ok_or_else(nowhere)?;
            if self.1 && !here.is_folder() {
                Err(s3_error!(InvalidArgument, "{name:?} is a file, which may be unreadable"))?
            }
        }
        Ok(())
    }

    /// The answer to a question about a setting that no bucket has.
    async fn plain<T: Default>(&self, bucket: &str) -> Answer<T> {
        open(&self.0, bucket, None).await.map(|_| S3Response::new(T::default()))
    }
}

type Answer<T> = S3Result<S3Response<T>>;

#[async_trait::async_trait]
impl S3 for Buckets {
    async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> Answer<ListBucketsOutput> {
        let ListBucketsInput { continuation_token, max_buckets, prefix, .. } = request.input;
        let after = continuation_token.unwrap_or_default();
        let mut all = self.0.list_after(&after, usize::MAX).await.map_err(failed)?;
        all.retain(|it| it.is_public && it.name.starts_with(prefix.as_deref().unwrap_or_default()));
        let most = max_buckets.map_or(usize::MAX, |it| it.max(1) as usize);
        let continuation_token = (all.len() > most).then(|| all[most - 1].name.clone());
        let buckets = all.into_iter().take(most).map(|it| Bucket {
            creation_date: Some(date(it.version.entry().modified).into()),
            name: Some(it.name),
            bucket_region: None,
        });
        let buckets = Some(buckets.collect());
        Ok(S3Response::new(ListBucketsOutput { buckets, continuation_token, prefix, owner: None }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        Ok(S3Response::new(self.list(request.input).await?.0))
    }

    async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> Answer<ListObjectsOutput> {
        let ListObjectsInput {
            bucket,
            delimiter,
            encoding_type,
            marker: start_after,
            max_keys,
            prefix,
            ..
        } = request.input;
        let asked = ListObjectsV2Input {
            bucket,
            delimiter,
            encoding_type,
            start_after,
            max_keys,
            prefix,
            ..Default::default()
        };
        let (listing, next) = self.list(asked).await?;
        Ok(S3Response::new(ListObjectsOutput {
            name: listing.name,
            prefix: listing.prefix,
            delimiter: listing.delimiter,
            marker: Some(listing.start_after.unwrap_or_default()),
            next_marker: next.map(|it| encoded(listing.encoding_type.as_ref(), it.after)),
            max_keys: listing.max_keys,
            is_truncated: listing.is_truncated,
            contents: listing.contents,
            common_prefixes: listing.common_prefixes,
            encoding_type: listing.encoding_type,
            request_charged: None,
        }))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        self.plain(&request.input.bucket).await
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Answer<GetBucketLocationOutput> {
        self.plain(&request.input.bucket).await
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Answer<GetBucketVersioningOutput> {
        self.plain(&request.input.bucket).await
    }
}
