//! S3's reading operations, but for an object's bytes. Tools ask for many settings that they then
//! ignore, so each gets what a bucket at Amazon gives by default.

use super::{Peer, buckets, failed, objects, open};
use crate::routes::datasets::file::date;
use crate::routes::ranges::Rules;
use s3s::dto::*;
use s3s::service::S3ServiceBuilder;
use s3s::validation::NameValidation;
use s3s::{Body, HttpResponse, S3, S3Request, S3Response, S3Result, s3_error};
use selvedge_dataset::{Dataset, Datasets, File, Modified, check_name};
use tracing::instrument::WithSubscriber;

type Answer<T> = S3Result<S3Response<T>>;

pub struct Service {
    pub datasets: Datasets<Peer>,
    pub is_for_rclone: bool,
}

/// Datasets may have names that Amazon's buckets may not.
struct Names;

impl NameValidation for Names {
    fn validate_bucket_name(&self, name: &str) -> bool {
        check_name(name).is_ok()
    }
}

/// Has `s3s` answer a request. It would log each of a stranger's mistakes as an error.
pub async fn quietly(
    mut service: S3ServiceBuilder,
    request: hyper::Request<Body>,
) -> S3Result<HttpResponse> {
    service.set_validation(Names);
    let answer = Box::pin(async { service.build().call(request).await });
    answer.with_subscriber(tracing::Dispatch::none()).await.map_err(|_| s3_error!(InternalError))
}

pub fn owner() -> Owner {
    Owner { display_name: Some("selvedge".into()), id: Some("selvedge".into()) }
}

/// Whether anyone may read.
fn grants(dataset: &Dataset) -> Option<Grants> {
    let grantee = Grantee {
        type_: Type::from_static(Type::GROUP),
        uri: Some("http://acs.amazonaws.com/groups/global/AllUsers".into()),
        display_name: None,
        email_address: None,
        id: None,
    };
    let permission = Some(Permission::from_static(Permission::READ));
    Some(Vec::from_iter(dataset.is_public.then_some(Grant { grantee: Some(grantee), permission })))
}

impl Service {
    /// Gives an answer that is the same for all buckets, if this is one.
    async fn of_bucket<T>(&self, bucket: &str, answer: S3Result<T>) -> Answer<T> {
        open(&self.datasets, bucket, None).await.and(answer).map(S3Response::new)
    }

    /// An object, with its dataset and its date.
    async fn file(
        &self,
        bucket: &str,
        key: &str,
        version: Option<String>,
    ) -> S3Result<(Dataset, File, Modified)> {
        if version.is_some() {
            return Err(s3_error!(InvalidArgument, "an object's only version is null"));
        }
        let (dataset, entry, file) = objects::find(&self.datasets, bucket, key.as_bytes()).await?;
        self.datasets.check_not_banned(&file).await.map_err(failed)?;
        let date = dataset.version.date_of(entry.modified);
        Ok((dataset, file, date))
    }
}

/// Answers one of the two older listings, which differ from the newest in little but their fields' names.
macro_rules! older_listing {
    ($me:expr, $input:expr, $output:ident, $marker:ident, $next:ident, |$objects:pat_param, $last:pat_param| { $($own:tt)* }) => {{
        let asked = ListObjectsV2Input {
            bucket: $input.bucket,
            delimiter: $input.delimiter,
            encoding_type: $input.encoding_type,
            start_after: $input.$marker,
            max_keys: $input.max_keys,
            prefix: $input.prefix,
            fetch_owner: Some(true),
            ..Default::default()
        };
        let (listing, next) = $me.list(asked).await?;
        let ($objects, $last) = (listing.contents, next.as_ref());
        Ok(S3Response::new($output {
            $($own)*,
            name: listing.name,
            prefix: listing.prefix,
            delimiter: listing.delimiter,
            $marker: Some(listing.start_after.unwrap_or_default()),
            $next: next,
            max_keys: listing.max_keys,
            is_truncated: listing.is_truncated,
            common_prefixes: listing.common_prefixes,
            encoding_type: listing.encoding_type,
            ..Default::default()
        }))
    }};
}

fn only_version(object: Object) -> ObjectVersion {
    ObjectVersion {
        key: object.key,
        size: object.size,
        e_tag: object.e_tag,
        last_modified: object.last_modified,
        storage_class: Some(ObjectVersionStorageClass::from_static(
            ObjectVersionStorageClass::STANDARD,
        )),
        owner: object.owner,
        version_id: Some("null".into()),
        is_latest: Some(true),
        ..Default::default()
    }
}

#[async_trait::async_trait]
impl S3 for Service {
    async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> Answer<ListBucketsOutput> {
        Ok(S3Response::new(buckets::list(&self.datasets, request.input).await?))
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
        older_listing!(self, request.input, ListObjectsOutput, marker, next_marker, |objects, _| {
            contents: objects
        })
    }

    async fn list_object_versions(
        &self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> Answer<ListObjectVersionsOutput> {
        older_listing!(self, request.input, ListObjectVersionsOutput, key_marker, next_key_marker, |objects, next| {
            versions: Some(objects.into_iter().flatten().map(only_version).collect()),
            next_version_id_marker: next.map(|_| "null".into())
        })
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        let bucket_region = Some("us-east-1".into());
        self.of_bucket(
            &request.input.bucket,
            Ok(HeadBucketOutput { bucket_region, ..Default::default() }),
        )
        .await
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Answer<GetBucketLocationOutput> {
        self.of_bucket(&request.input.bucket, Ok(Default::default())).await
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Answer<GetBucketVersioningOutput> {
        self.of_bucket(&request.input.bucket, Ok(Default::default())).await
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        self.of_bucket(&request.input.bucket, Ok(Default::default())).await
    }

    async fn get_bucket_acl(
        &self,
        request: S3Request<GetBucketAclInput>,
    ) -> Answer<GetBucketAclOutput> {
        let dataset = open(&self.datasets, &request.input.bucket, None).await?;
        let grants = dataset.as_ref().and_then(grants);
        Ok(S3Response::new(GetBucketAclOutput { grants, owner: Some(owner()) }))
    }

    async fn get_bucket_request_payment(
        &self,
        request: S3Request<GetBucketRequestPaymentInput>,
    ) -> Answer<GetBucketRequestPaymentOutput> {
        let payer = Some(Payer::from_static(Payer::BUCKET_OWNER));
        self.of_bucket(&request.input.bucket, Ok(GetBucketRequestPaymentOutput { payer })).await
    }

    async fn get_bucket_policy(
        &self,
        request: S3Request<GetBucketPolicyInput>,
    ) -> Answer<GetBucketPolicyOutput> {
        self.of_bucket(&request.input.bucket, Err(s3_error!(NoSuchBucketPolicy))).await
    }

    async fn get_bucket_cors(
        &self,
        request: S3Request<GetBucketCorsInput>,
    ) -> Answer<GetBucketCorsOutput> {
        self.of_bucket(&request.input.bucket, Err(s3_error!(NoSuchCORSConfiguration))).await
    }

    async fn get_bucket_lifecycle_configuration(
        &self,
        request: S3Request<GetBucketLifecycleConfigurationInput>,
    ) -> Answer<GetBucketLifecycleConfigurationOutput> {
        self.of_bucket(&request.input.bucket, Err(s3_error!(NoSuchLifecycleConfiguration))).await
    }

    async fn get_bucket_tagging(
        &self,
        request: S3Request<GetBucketTaggingInput>,
    ) -> Answer<GetBucketTaggingOutput> {
        self.of_bucket(&request.input.bucket, Err(s3_error!(NoSuchTagSet))).await
    }

    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Answer<GetObjectTaggingOutput> {
        let GetObjectTaggingInput { bucket, key, version_id, .. } = request.input;
        self.file(&bucket, &key, version_id).await?;
        Ok(S3Response::new(GetObjectTaggingOutput::default()))
    }

    async fn get_object_acl(
        &self,
        request: S3Request<GetObjectAclInput>,
    ) -> Answer<GetObjectAclOutput> {
        let GetObjectAclInput { bucket, key, version_id, .. } = request.input;
        let (dataset, ..) = self.file(&bucket, &key, version_id).await?;
        Ok(S3Response::new(GetObjectAclOutput {
            grants: grants(&dataset),
            owner: Some(owner()),
            request_charged: None,
        }))
    }

    async fn get_object_attributes(
        &self,
        request: S3Request<GetObjectAttributesInput>,
    ) -> Answer<GetObjectAttributesOutput> {
        let GetObjectAttributesInput { bucket, key, version_id, .. } = request.input;
        let (_, file, modified) = self.file(&bucket, &key, version_id).await?;
        Ok(S3Response::new(GetObjectAttributesOutput {
            e_tag: Some(ETag::Strong(Rules::S3.tag(file.hash()))),
            last_modified: Some(date(modified).into()),
            object_size: file.bytes().try_into().ok(),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            ..Default::default()
        }))
    }
}
