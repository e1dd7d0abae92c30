//! Lists all of a large folder in one answer, for tools that would take a page for the whole.

use super::{PAGE, Peer, downloads};
use crate::error::Error;
use crate::reply;
use crate::routes::{Answer, files, listing};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use hyper::{header::CONTENT_LENGTH, http::request::Parts};
use selvedge_dataset::{Datasets, Listing, Node};
use selvedge_types::Bytes;

/// Whether the reader is neither a browser, whose user sees the links to the rest, nor one of JSON.
pub fn is_needed(head: &Parts) -> bool {
    let knows_pages = listing::accepts(head, reply::JSON) || listing::accepts(head, "text/html");
    !knows_pages && head.uri.path().ends_with('/')
}

/// It reads the folder twice. Without a stated length, a reader or proxy that speaks HTTP/1.0 would
/// take a list that was cut short for a whole one.
pub async fn reply(datasets: &Datasets<Peer>, head: &Parts, name: &str, node: Node) -> Answer {
    let add = |sum, part: Bytes| std::future::ready(Ok(sum + part.len() as u64));
    let length = html(datasets.entries(node)).try_fold(0, add).await?;
    let mut reply = listing::reply(head, "entries", std::iter::empty(), None);
    reply.headers_mut().insert(CONTENT_LENGTH, length.into());
    let parts = downloads::while_allowed(datasets, name, html(datasets.entries(node)));
    files::stream(head, node.hash, reply, parts).await
}

fn html(unread: Listing<Peer>) -> BoxStream<'static, Result<Bytes, Error>> {
    let lines = stream::try_unfold(unread, |mut unread| async move {
        let mut lines = String::new();
        for _ in 0..PAGE {
            let Some(entry) = unread.next().await? else { break };
            lines += &listing::line(&entry);
        }
        Ok((!lines.is_empty()).then(|| (lines.into(), unread)))
    });
    let [top, bottom] = [listing::TOP, listing::BOTTOM].map(|it| stream::iter([Ok(it.into())]));
    top.chain(lines).chain(bottom).boxed()
}
