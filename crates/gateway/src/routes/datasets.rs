//! Datasets under `/d/`, as plain folders and files.

pub mod downloads;
mod wget;
pub mod whole;

use super::conditions::{etag, unchanged, unchanged_since};
use super::listing::{self, Row};
use super::{Answer, chunks, files};
use crate::auth::Granted;
use crate::connections::Connection;
use crate::error::Error;
use crate::reply::{self, Reply};
use crate::sharing::Reads;
use crate::transfers::Transfer;
use crate::{Gateway, caching, public};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, StatusCode, http::request::Parts};
use percent_encoding::percent_decode_str;
use selvedge_dataset::{
    Address, Content, Dataset, Datasets, Entry, Fabric, File, Kind, Modified, Node, Version, escape,
};
use selvedge_live::PeerHandle;
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, Hash, PinId};
use selvedge_view::View;
use std::{sync::Arc, time::SystemTime, time::UNIX_EPOCH};

const VERSION: HeaderName = HeaderName::from_static("selvedge-version");

/// How many of a file's pieces are under way at once.
const WINDOW: usize = 24;

/// The same once readers would take an eighth of the replies' budget, so that a crowd fits in the rest.
const CROWDED_WINDOW: usize = 2;
const CROWDED_BYTES: u64 = 384 << 10;

/// The most names in one page.
pub const PAGE: usize = 1000;

/// The end of the year 9999, which no HTTP date passes.
const LAST_SECOND: i64 = 253_402_300_799;

#[derive(Clone)]
pub struct Peer {
    pub handle: PeerHandle,
    view: Arc<View>,
    /// The inner count is that of the requests.
    #[allow(clippy::redundant_allocation)]
    reads: Arc<Arc<Reads>>,
    read: chunks::Read,
    is_crowded: bool,
    transfer: Transfer,
    /// Whether the reader has shown no token.
    pub is_for_stranger: bool,
}

impl Fabric for Peer {
    async fn execute(&self, operation: Operation) -> Outcome {
        let operation =
            if let Operation::Get(hash) = operation { (self.read)(hash) } else { operation };
        match operation {
            Operation::Get(hash) if self.lists_takedown(&hash) == Some(false) => {
                self.reads.get(hash, || self.handle.execute(operation)).await
            }
            _ => self.handle.execute(operation).await,
        }
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }

    fn waits_for_line(&self) -> bool {
        self.transfer.waits_for_line()
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        Some(self.view.check_not_deleted(hash, PinId::PERMANENT).is_err())
    }
}

pub async fn answer(gateway: &Gateway, on: &Connection, head: &Parts) -> Reply {
    let mut reply = route(gateway, on, head).await.unwrap_or_else(Error::into_reply);
    confine(&mut reply);
    caching::keep_apart(&mut reply);
    reply
}

pub async fn of(gateway: &Gateway) -> Result<Datasets<Peer>, Error> {
    let (handle, view) = (gateway.caller(), gateway.view().await?);
    let budget = gateway.connections.reply_budget();
    let reads = gateway.sharing.join(budget / 4);
    let is_crowded = Arc::strong_count(&reads) * reply::STREAM_BYTES as usize > budget / 8;
    Ok(Datasets(Peer {
        handle,
        view,
        reads: Arc::new(reads),
        read: Operation::Get,
        is_crowded,
        transfer: gateway.transfers.begin(),
        is_for_stranger: false,
    }))
}

/// Lets any page read `reply`, and keeps a published one from doing harm.
pub fn confine(reply: &mut Reply) {
    let headers = reply.headers_mut();
    for (name, value) in [
        // A published page runs no script, and has no part in the origin of the operator's page.
        (header::CONTENT_SECURITY_POLICY, "sandbox allow-downloads"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        // With this value a browser shows no page an answer that its saved password has opened.
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, "*"),
    ] {
        headers.insert(name, HeaderValue::from_static(value));
    }
}

async fn route(gateway: &Gateway, on: &Connection, head: &Parts) -> Answer {
    match head.method {
        Method::GET | Method::HEAD => gateway.begin_transfer(on)?,
        Method::OPTIONS => return Ok(public::preflight()),
        _ => return Err(Error::wrong_method("GET")),
    }
    let stranger = match Granted::to(head, &gateway.tokens.borrow()) {
        Err(wrong) if head.headers.contains_key(header::AUTHORIZATION) => return Err(wrong),
        granted => granted.err(),
    };
    let mut datasets = of(gateway).await?;
    datasets.0.is_for_stranger = stranger.is_some();
    if stranger.is_none() {
        datasets.0.read = chunks::read_for(head);
    }
    let mut parts = head.uri.path().splitn(5, '/').skip(2);
    let [name, version, path] = [(); 3].map(|()| parts.next().unwrap_or_default());
    let name = &*super::decode(name)?;
    if name.is_empty() {
        return all(&datasets, head).await;
    }
    let asked = if version.is_empty() && path.is_empty() { "latest" } else { version };
    let address = Address::new(name, asked, &Vec::from_iter(percent_decode_str(path)))?;
    // A stranger can't tell a private dataset from none.
    let dataset = match (datasets.resolve_or_latest(name, address.version).await, stranger) {
        (Ok(Dataset { is_public: false, .. }), Some(refusal))
        | (Err(selvedge_dataset::Error::NotFound(_)), Some(refusal)) => return Err(refusal),
        (found, _) => at(found?, address.version),
    };
    let retired = || Error::not_found(format!("{name}@{asked} is retired, or was never published"));
    let dataset = dataset.ok_or_else(retired)?;
    if version.is_empty() {
        let mut all = datasets.versions(name).await?;
        // What came since may have come after the dataset was made private.
        let is_new = |it: &Version| it.number > dataset.version.number;
        if all.last().is_some_and(is_new) && !downloads::has_access(&datasets, name).await? {
            all.retain(|it| !is_new(it));
        }
        return Ok(listing::reply(head, "versions", all.iter().map(Row::version), None));
    }
    let found = datasets.follow(&dataset.version, &address.path).await?;
    let (real, mut entry) =
        found.ok_or_else(|| Error::not_found(format!("there is no {address}")))?;
    if real != address.path {
        // The link may have led to a newer file before.
        entry.modified = dataset.version.date();
    }
    let mark = match &entry.kind {
        Kind::File(it) if address.version.is_none() => wget::check(head, it)?,
        _ => None,
    };
    let mut reply = match &entry.kind {
        // `wget -np` goes nowhere but under the address where it began. No list gives a link with a
        // last `/`, so a crawl that meets one is still sent to the real folder, and does not loop.
        Kind::Folder(node) if real == address.path || path.ends_with('/') || wget::begins(head) => {
            folder(gateway, &datasets, head, name, *node).await?
        }
        Kind::Folder(_) => redirect(path, &Entry::key_of(&real, !real.is_empty())),
        _ if path.ends_with('/') => Err(Error::not_found(format!("{address} is not a folder")))?,
        Kind::File(it) if head.uri.query() == Some("parts") && !datasets.0.is_for_stranger => {
            parts_of(it)
        }
        // In place, since `wget -r` would not also save the file that a redirect led it to.
        Kind::File(it) => file(&datasets, head, &address, &dataset, &entry, it).await?,
        Kind::Link(_) => unreachable!("links have been followed"),
    };
    reply.headers_mut().extend(mark.into_iter().flatten());
    if reply.status() == StatusCode::FOUND && real != address.path {
        // Where it leads depends on who asks.
        let keeping = HeaderValue::from_static(caching::PRIVATE);
        reply.headers_mut().insert(header::CACHE_CONTROL, keeping);
    }
    label(&mut reply, &address, &dataset);
    name_charset(&mut reply);
    Ok(reply)
}

/// Marks the whole of a file whose first piece shows it to be UTF-8. ASCII shows nothing.
#[derive(Clone, Copy)]
struct Utf8;

fn shows_utf8(piece: &[u8]) -> bool {
    // A piece may end amid a character.
    match str::from_utf8(piece) {
        Ok(text) => !text.is_ascii(),
        Err(cut) => cut.error_len().is_none() && !piece[..cut.valid_up_to()].is_ascii(),
    }
}

/// Browsers take text for Latin-1 unless they are told. HTML and XML say it themselves.
fn name_charset(reply: &mut Reply) {
    if reply.extensions().get::<Utf8>().is_some()
        && let Some(value) = reply.headers_mut().get_mut(header::CONTENT_TYPE)
        && let Some(kind) = value.to_str().ok().and_then(|it| it.strip_prefix("text/"))
        && !kind.starts_with("html")
        && kind != "xml"
    {
        *value = reply::header(format!("text/{kind}; charset=utf-8"));
    }
}

/// What a reader needs to check a range. A file with no chunk list is one part.
fn parts_of(file: &File) -> Reply {
    let list = if let Content::Listed { list, .. } = file.content { Some(list.hash) } else { None };
    let parts = serde_json::json!({ "hash": file.hash(), "bytes": file.bytes(), "list": list });
    let mut reply = reply::json(&parts);
    reply.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    reply
}

/// `dataset`, if it is at the version that was asked for.
pub fn at(dataset: Dataset, version: Option<u64>) -> Option<Dataset> {
    version.is_none_or(|it| it == dataset.version.number).then_some(dataset)
}

/// Says which version `reply` is from, and who may keep it.
pub fn label(reply: &mut Reply, address: &Address, dataset: &Dataset) {
    let keeping = match (dataset.is_public, address.version) {
        (true, Some(_)) => caching::PUBLIC,
        (true, None) => caching::CHANGING,
        (false, _) => caching::PRIVATE,
    };
    let headers = reply.headers_mut();
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static(keeping));
    headers.insert(VERSION, dataset.version.number.into());
}

/// The value in the query that follows `start`.
pub fn parameter(head: &Parts, start: &str) -> Option<Vec<u8>> {
    let mut pairs = head.uri.query().unwrap_or_default().split('&');
    pairs.find_map(|it| it.strip_prefix(start)).map(|it| Vec::from_iter(percent_decode_str(it)))
}

/// Catalogs that are away are left for the next page, which names each by a letter. A reader that
/// would not follow it gets an error.
async fn all(datasets: &Datasets<Peer>, head: &Parts) -> Answer {
    let (from, letter) = (parameter(head, "from="), |catalog| b'a' + catalog as u8);
    let is_wanted =
        |catalog| from.as_ref().is_none_or(|it| it.is_empty() || it.contains(&letter(catalog)));
    let (mut found, away) = datasets.list_present(is_wanted).await?;
    if !away.is_empty() && from.is_none() && whole::is_needed(head) {
        let cause = "some datasets' catalogs are away; ?from= lists the others";
        return Err(Error::refused(cause, Duration::from_secs(1)));
    }
    found.retain(|it| it.is_public || !datasets.0.is_for_stranger);
    let away = Vec::from_iter(away.into_iter().map(letter));
    let rest = (!away.is_empty()).then(|| listing::Rest { starts: vec![away], end: None });
    Ok(listing::reply(head, "datasets", found.iter().map(Row::dataset), rest))
}

async fn folder(
    gateway: &Gateway,
    datasets: &Datasets<Peer>,
    head: &Parts,
    name: &str,
    node: Node,
) -> Answer {
    let (mut unread, mut entries) = (datasets.entries(node), Vec::new());
    let [from, to] = ["from=", "to="].map(|name| parameter(head, name));
    let is_wanted = |key: &[u8]| to.as_deref().is_none_or(|to| key < to);
    let wants_all = from.is_none() && to.is_none() && whole::is_needed(head);
    unread.seek(&from.unwrap_or_default());
    while entries.len() <= PAGE
        && let Some(entry) = unread.next().await?.filter(|it| is_wanted(&it.key()))
    {
        entries.push(entry);
    }
    if wants_all && entries.len() > PAGE {
        drop((unread, entries));
        return whole::reply(&gateway.lengths, datasets, head, name, node).await;
    }
    let rest = entries.get(PAGE).map(|next| {
        let later = unread.landmarks().take_while(|it| is_wanted(it)).map(Vec::from);
        listing::Rest { starts: [next.key()].into_iter().chain(later).collect(), end: to.clone() }
    });
    Ok(listing::reply(head, "entries", entries.iter().take(PAGE).map(Row::entry), rest))
}

/// The nearest time that HTTP can state.
pub fn date(modified: Modified) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(modified.seconds.clamp(0, LAST_SECOND) as u64)
}

pub async fn file(
    datasets: &Datasets<Peer>,
    head: &Parts,
    address: &Address,
    dataset: &Dataset,
    entry: &Entry,
    file: &File,
) -> Answer {
    use headers::HeaderMapExt;
    datasets.check_not_banned(file).await?;
    let (hash, date) = (file.hash(), date(dataset.version.date_of(entry.modified)));
    // Once the latest version is retired, `latest` has other bytes with an older date.
    let by_date = unchanged_since(head, date)?.filter(|_| address.version.is_some());
    let mut reply = match unchanged(head, hash)?.or(by_date) {
        Some(reply) => reply,
        None => {
            let (mut reply, range) = files::begin(head, hash, file.bytes())?;
            let mut window = WINDOW;
            if datasets.0.is_crowded {
                window = CROWDED_WINDOW;
                reply.extensions_mut().insert(reply::Holds(CROWDED_BYTES));
            }
            let pieces = datasets.read(file, range, window).await?;
            let mut pieces = downloads::of_dataset(datasets, &dataset.name, file, pieces).fuse();
            let is_whole = head.method == Method::GET && reply.status() == StatusCode::OK;
            let first = if is_whole { pieces.try_next().await? } else { None };
            if first.as_deref().is_some_and(shows_utf8) {
                reply.extensions_mut().insert(Utf8);
            }
            files::stream(head, hash, reply, stream::iter(first.map(Ok)).chain(pieces).boxed())
                .await?
        }
    };
    let kind =
        mime_guess::from_path(&*String::from_utf8_lossy(&entry.name)).first_or_octet_stream();
    // A cache would take it in place of the type that it has, with its charset.
    if reply.status() != StatusCode::NOT_MODIFIED {
        reply.headers_mut().typed_insert(headers::ContentType::from(kind));
    }
    reply.headers_mut().typed_insert(headers::LastModified::from(date));
    reply.headers_mut().insert(header::ETAG, reply::header(etag(hash)));
    Ok(reply)
}

/// Sends a reader from the path that its URL has to another of the same version.
fn redirect(from: &str, to: &[u8]) -> Reply {
    let up = "../".repeat(from.matches('/').count());
    listing::redirect(StatusCode::FOUND, format!("./{up}{}", escape(to)))
}
