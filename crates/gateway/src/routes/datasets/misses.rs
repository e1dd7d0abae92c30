//! The files under `latest/` of a mirror that fetches on a miss.
//!
//! Its versions come and go with each miss. So `latest` leads to no number, but to the file's edition.

use super::{Peer, downloads, file, parameter, permit};
use crate::error::Error;
use crate::questions::Asker;
use crate::reply::{self, Reply};
use crate::routes::conditions::{etag, unchanged};
use crate::routes::ranges::{self, Rules};
use crate::routes::{files, listing};
use futures_util::{StreamExt, TryStreamExt};
use hyper::{StatusCode, header, http::request::Parts};
use selvedge_dataset::{Address, Catalog, Dataset, Datasets, Entry, Kind, Store, escape};
use selvedge_mirror::{Edition, Found, Reader, Until};
use selvedge_types::Duration;

/// On a refusal, it says that the fetch is moving, so that it is worth waiting for.
const FETCHED: header::HeaderName = header::HeaderName::from_static("selvedge-fetched");

/// Whether a version has only what such a mirror's readers have asked for.
pub async fn is_partial(datasets: &Datasets<Peer>, dataset: &Dataset) -> Result<bool, Error> {
    Ok(selvedge_mirror::is_partial(&datasets.0.asker, dataset).await?)
}

/// Whether `latest` is worth another try, since such a mirror may have had all versions retired.
pub async fn reopen(datasets: &Datasets<Peer>, name: &str) -> Result<bool, Error> {
    let asker = &datasets.0.asker;
    if datasets.0.is_for_stranger && !asker.call(Catalog::of(name).is_public(name.into())).await? {
        return Ok(false);
    }
    Ok(selvedge_mirror::reopen(datasets, asker, name).await?)
}

/// Refuses to call a path absent that the origin may have. Readers of arrays would fill it with zeros.
pub async fn check_absence(datasets: &Datasets<Peer>, dataset: &Dataset) -> Result<(), Error> {
    let name = &dataset.name;
    match is_partial(datasets, dataset).await? {
        true => Err(Error::invalid(format!(
            "that path has not been fetched, and this version of {name} has only what a mirror has fetched for readers of /d/{name}/latest/"
        ))),
        false => Ok(()),
    }
}

/// Gives `None` unless the dataset is such a mirror. `kept` is what it has at the address.
pub async fn reply(
    datasets: &Datasets<Peer>,
    head: &Parts,
    (address, dataset): (&Address, &Dataset),
    kept: Option<Entry>,
) -> Result<Option<Reply>, Error> {
    let (name, path) = (address.name.clone(), address.path.clone());
    let role = datasets.0.asker.clone();
    let reader = Reader { datasets: datasets.clone(), role, name, path };
    let asked = parameter(head, "latest=");
    let is_asked = |it: Edition| asked.as_deref() == Some(it.mark.to_string().as_bytes());
    let wants_parts = file::wants_parts(datasets, head);
    // Only the whole of a file shows whether it is one that has been taken down.
    let until = match datasets.0.view.takedowns() {
        _ if wants_parts => Until::Progress,
        0 => Until::Coming,
        _ => Until::Whole,
    };
    let found = match kept {
        Some(it) if Edition::of(&it).is_some_and(is_asked) => {
            Some(Found::Kept(dataset.clone(), it))
        }
        kept => reader.open(kept.map(|it| (dataset.clone(), it)), until).await?,
    };
    let changed = || {
        let cause = format!("{address} has changed at the origin; read it again from its start");
        Error::new(StatusCode::GONE, "retired", cause)
    };
    let (dataset, kept, edition) = match found {
        None | Some(Found::Absent | Found::Folder) if asked.is_some() => return Err(changed()),
        None => return Ok(None),
        Some(Found::Folder) => return Ok(listing::add_slash(head)),
        Some(Found::Absent) => {
            return Err(Error::not_found(format!("the origin has no {address}")));
        }
        Some(Found::Failed(fault)) => {
            let cause = format!("{address} could not be fetched: {}", fault.cause);
            return Err(match fault.retry_after_ms {
                0 => Error::new(StatusCode::BAD_GATEWAY, "origin_failed", cause),
                pause => Error::refused(cause, Duration::from_millis(pause)),
            });
        }
        Some(Found::Waiting(bytes)) => {
            let cause = format!("{address} is still being fetched");
            return Err(Error::refused(cause, Duration::ZERO).with(FETCHED, bytes));
        }
        Some(Found::Coming(edition)) => (dataset.clone(), None, edition),
        Some(Found::Kept(dataset, entry)) => {
            let edition = Edition::of(&entry).ok_or_else(changed)?;
            (dataset, Some(entry), edition)
        }
    };
    if !datasets.0.may_see(&dataset) {
        return Err(permit::closed(&dataset.name));
    }
    let leaf = address.path.rsplit(|&it| it == b'/').next().unwrap_or_default();
    let mut reply = match &kept {
        _ if asked.is_some() && !is_asked(edition) => return Err(changed()),
        Some(Entry { kind: Kind::File(it), .. }) if wants_parts => {
            file::parts_of(datasets, head, it, Some(edition.mark)).await?
        }
        _ if asked.is_none() => {
            super::latest::lead(&format!("./{}", escape(leaf)), &format!("={}", edition.mark))
        }
        _ => {
            let mut reply = send(reader, head, kept, edition, leaf).await?;
            reply.headers_mut().insert(header::ETAG, reply::header(etag(edition.mark)));
            file::name_as(&mut reply, leaf);
            reply
        }
    };
    super::label(&mut reply, &dataset, true);
    Ok(Some(reply))
}

async fn send(
    reader: Reader<Peer, Asker>,
    head: &Parts,
    kept: Option<Entry>,
    edition: Edition,
    leaf: &[u8],
) -> Result<Reply, Error> {
    let datasets = reader.datasets.clone();
    if let Some(Entry { kind: Kind::File(it), .. }) = &kept {
        datasets.check_not_banned(it).await?;
    }
    if let Some(reply) = unchanged(head, edition.mark)? {
        return Ok(reply);
    }
    let wanted = |rules| ranges::wanted(head, &[etag(edition.mark)], edition.bytes, rules);
    if let Some(entry @ Entry { kind: Kind::File(it), .. }) = &kept {
        return file::send(&datasets, head, entry, it, wanted(Rules::Web)?).await;
    }
    let (mut reply, range) = ranges::begin(wanted(Rules::Files)?.pop(), edition.bytes);
    reply
        .headers_mut()
        .insert(header::CONTENT_TYPE, reply::header(file::kind_of(leaf).to_string()));
    let pieces =
        reader.read(edition, range, file::window(&datasets, &mut reply)).err_into().boxed();
    let pieces = downloads::until(datasets.0.handle.clone(), |view| view.takedowns() > 0, pieces);
    files::stream(head, edition.mark, reply, pieces).await
}
