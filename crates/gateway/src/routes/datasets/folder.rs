//! A folder's list, or its own `index.html`.
//!
//! JSON has the entries in pages, as they are stored unless the query asks to follow links. HTML
//! follows them, and is whole unless the query asks for a part.

use super::{PAGE, Peer, file, parameter, whole};
use crate::Gateway;
use crate::error::Error;
use crate::routes::listing::{self, Row};
use crate::routes::{Answer, files};
use futures_util::{StreamExt, stream};
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use selvedge_dataset::{Address, Dataset, Datasets, Entry, File, Kind, Links, Reached};
use selvedge_dataset::{Unlisted, escape};

/// The query for the list of a folder that has an index.
const LIST: &str = "list";

/// The query that has a list in JSON follow links.
const FOLLOW: &str = "follow";

/// Follows an index, so that a crawler finds the files that this does not name. It is no anchor,
/// since pip would take what those lead to for packages.
const TO_LIST: &str = "\n<link rel=\"contents\" href=\"?list\">\n";

pub async fn reply(
    gateway: &Gateway,
    datasets: &Datasets<Peer>,
    head: &Parts,
    address: &Address,
    dataset: &Dataset,
    folder: Reached,
) -> Answer {
    let [from, to] = ["from=", "to="].map(|name| parameter(head, name));
    let is_whole = from.is_none() && to.is_none() && !listing::is_json(head);
    let (from, mut links) = (from.unwrap_or_default(), datasets.links(dataset.version));
    if is_whole
        && listing::wants_page(head)
        && head.uri.query() != Some(LIST)
        && let Some(found) = links.reach(&folder, b"index.html").await?
        && let Kind::File(file) = &found.entry.kind
    {
        return index(datasets, head, file).await;
    }
    let (mut entries, follows) = (Vec::new(), parameter(head, FOLLOW).is_some());
    if let (true, Kind::Folder(node)) = (listing::is_json(head) && !follows, &folder.entry.kind) {
        let mut unread = datasets.entries(*node);
        unread.seek(&from);
        while entries.len() <= PAGE
            && let Some(entry) = unread.next().await?
        {
            entries.push(entry);
        }
    } else {
        let mut list = links.list(folder.clone(), &from).await?;
        entries = followed(&mut links, &mut list, PAGE + 1).await?;
    }
    if is_whole && entries.len() > PAGE {
        drop((links, entries));
        return whole::reply(&gateway.lengths, datasets, head, dataset, &address.path, folder)
            .await;
    }
    entries.retain(|entry| to.as_ref().is_none_or(|to| entry.key() < *to));
    let next = entries.get(PAGE).map(|next| {
        let mut query = format!("?from={}", escape(&next.key()));
        query.extend(to.map(|to| format!("&to={}", escape(&to))));
        query.extend(follows.then(|| format!("&{FOLLOW}")));
        query.extend(
            address.version.is_none().then(|| format!("&version={}", dataset.version.number)),
        );
        query
    });
    Ok(listing::reply(head, "entries", entries.iter().take(PAGE).map(Row::entry), next))
}

/// Up to `most` more entries of a list.
pub async fn followed(
    links: &mut Links<Peer>,
    list: &mut Unlisted<Peer>,
    most: usize,
) -> Result<Vec<Entry>, Error> {
    let mut entries = Vec::new();
    links.begin_page();
    while entries.len() < most
        && let Some(found) = links.next(list).await?
    {
        entries.extend((!found.is_loop()).then_some(found.entry));
    }
    Ok(entries)
}

async fn index(datasets: &Datasets<Peer>, head: &Parts, file: &File) -> Answer {
    datasets.check_not_banned(file).await?;
    let mut reply = listing::reply(head, "", std::iter::empty(), None);
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/html"));
    reply.headers_mut().insert(CONTENT_LENGTH, (file.bytes() + TO_LIST.len() as u64).into());
    let page = file::read(datasets, file, vec![(String::new(), 0..file.bytes())], &mut reply);
    files::stream(head, file.hash(), reply, page.chain(stream::iter([Ok(TO_LIST.into())])).boxed())
        .await
}
