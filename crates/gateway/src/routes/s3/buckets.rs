//! The list of buckets.
//!
//! Catalogs that are away are left for later pages, which fail until they are back. Only a reader
//! that has asked for pages is known to follow them, so any other gets all or an error.

use super::service::owner;
use super::{Peer, failed};
use crate::error::Error;
use crate::routes::datasets::file::date;
use s3s::dto::{Bucket, ListBucketsInput, ListBucketsOutput};
use s3s::{S3Result, s3_error};
use selvedge_dataset::Datasets;
use selvedge_types::Duration;

/// What is left to list of some catalogs, which have a bit each.
struct Rest<'a> {
    catalogs: u64,
    after: &'a str,
}

fn parse(token: &str) -> Option<Vec<Rest<'_>>> {
    let rests = token.split(',').map(|rest| {
        let (catalogs, after) = rest.split_once(':')?;
        Some(Rest { catalogs: catalogs.parse().ok()?, after })
    });
    rests.collect()
}

pub async fn list(
    datasets: &Datasets<Peer>,
    asked: ListBucketsInput,
) -> S3Result<ListBucketsOutput> {
    let ListBucketsInput { continuation_token, max_buckets, prefix, .. } = asked;
    let token = continuation_token.as_deref().filter(|it| !it.is_empty());
    let mut rests = (token.map_or(Some(vec![Rest { catalogs: u64::MAX, after: "" }]), parse))
        .ok_or_else(|| s3_error!(InvalidArgument, "continuation-token is not valid"))?;
    let Rest { catalogs, after } = rests.remove(0);
    let (mut all, away) =
        datasets.list_present(|catalog| catalogs >> catalog & 1 == 1).await.map_err(failed)?;
    let away = away.iter().fold(0, |bits, catalog| bits | 1 << catalog);
    if away != 0 && max_buckets.is_none() && token.is_none() {
        let cause = "some buckets' catalogs are away; max-buckets lists the others first";
        return Err(failed(Error::refused(cause, Duration::from_secs(1))));
    }
    rests.extend((away != 0).then_some(Rest { catalogs: away, after }));
    let start = prefix.as_deref().unwrap_or_default();
    all.retain(|it| datasets.0.may_see(it) && *it.name > *after && it.name.starts_with(start));
    let most = max_buckets.map_or(usize::MAX, |it| it.max(1) as usize);
    if all.len() > most {
        rests.insert(0, Rest { catalogs: catalogs & !away, after: &all[most - 1].name });
    }
    let rests = Vec::from_iter(rests.iter().map(|it| format!("{}:{}", it.catalogs, it.after)));
    let buckets = all.into_iter().take(most).map(|it| Bucket {
        creation_date: Some(date(it.version.entry().modified).into()),
        name: Some(it.name),
        bucket_region: None,
    });
    Ok(ListBucketsOutput {
        buckets: Some(buckets.collect()),
        continuation_token: (!rests.is_empty()).then(|| rests.join(",")),
        prefix,
        owner: Some(owner()),
    })
}
