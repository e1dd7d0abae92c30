//! Datasets under `/d/`, as plain folders and files.

use super::conditions::{etag, unchanged, unchanged_since};
use super::listing::{self, Row};
use super::{Answer, chunks, files};
use crate::auth::Granted;
use crate::connections::Connection;
use crate::error::Error;
use crate::reply::{self, Reply};
use crate::sharing::Reads;
use crate::{Gateway, public};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, StatusCode, http::request::Parts};
use percent_encoding::percent_decode_str;
use selvedge_dataset::{
    Address, Dataset, Datasets, Entry, Fabric, File, Kind, Modified, Node, escape,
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

/// The most names in one answer.
pub const PAGE: usize = 1000;

/// The end of the year 9999, which no HTTP date passes.
const LAST_SECOND: i64 = 253_402_300_799;

#[derive(Clone)]
pub struct Peer {
    handle: PeerHandle,
    view: Arc<View>,
    /// The inner count is that of the requests.
    #[allow(clippy::redundant_allocation)]
    reads: Arc<Arc<Reads>>,
    read: chunks::Read,
    is_crowded: bool,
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

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        Some(self.view.check_not_deleted(hash, PinId::PERMANENT).is_err())
    }
}

pub async fn answer(gateway: &Gateway, on: &Connection, head: &Parts) -> Reply {
    let mut reply = route(gateway, on, head).await.unwrap_or_else(Error::into_reply);
    confine(&mut reply);
    reply
}

pub async fn of(gateway: &Gateway) -> Result<Datasets<Peer>, Error> {
    let (handle, view) = (gateway.caller(), gateway.view().await?);
    let budget = gateway.connections.reply_budget();
    let reads = gateway.sharing.join(budget / 4);
    let is_crowded = Arc::strong_count(&reads) * reply::STREAM_BYTES as usize > budget / 8;
    Ok(Datasets(Peer { handle, view, reads: Arc::new(reads), read: Operation::Get, is_crowded }))
}

/// Lets any page read `reply`, and keeps a published one from doing harm.
pub fn confine(reply: &mut Reply) {
    let headers = reply.headers_mut();
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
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
    if stranger.is_none() {
        datasets.0.read = chunks::read_for(head);
    }
    let mut parts = head.uri.path().splitn(5, '/').skip(2);
    let [name, version, path] = [(); 3].map(|()| parts.next().unwrap_or_default());
    let name = &*super::decode(name)?;
    if name.is_empty() {
        let mut all = datasets.list().await?;
        all.retain(|it| it.is_public || stranger.is_none());
        return Ok(listing::reply(head, "datasets", all.iter().map(Row::dataset), None));
    }
    let asked = if version.is_empty() && path.is_empty() { "latest" } else { version };
    let address = Address::new(name, asked, &Vec::from_iter(percent_decode_str(path)))?;
    // A stranger can't tell a private dataset from none.
    let dataset = match (datasets.resolve(name, address.version).await, stranger) {
        (Ok(Dataset { is_public: false, .. }), Some(refusal)) => return Err(refusal),
        (Err(absent @ selvedge_dataset::Error::NotFound(_)), Some(refusal)) => {
            let is_public = datasets.resolve(name, None).await.is_ok_and(|it| it.is_public);
            return Err(if is_public { absent.into() } else { refusal });
        }
        (found, _) => found?,
    };
    if version.is_empty() {
        let all = datasets.versions(name).await?;
        return Ok(listing::reply(head, "versions", all.iter().map(Row::version), None));
    }
    let entry = datasets.find(&dataset.version, &address.path).await?;
    let entry = entry.ok_or_else(|| Error::not_found(format!("there is no {address}")))?;
    let mut reply = match &entry.kind {
        Kind::Folder(node) => folder(&datasets, head, *node).await?,
        _ if path.ends_with('/') => Err(Error::not_found(format!("{address} is not a folder")))?,
        Kind::File(it) => file(&datasets, head, &address, &entry, it).await?,
        Kind::Link(target) => follow(&address, target)?,
    };
    label(&mut reply, &address, &dataset);
    Ok(reply)
}

/// Says which version `reply` is from, and who may keep it for how long.
pub fn label(reply: &mut Reply, address: &Address, dataset: &Dataset) {
    let keeper = if dataset.is_public { "public" } else { "private" };
    let span = if address.version.is_some() { "max-age=31536000, immutable" } else { "no-cache" };
    reply.headers_mut().insert(header::CACHE_CONTROL, reply::header(format!("{keeper}, {span}")));
    reply.headers_mut().insert(VERSION, dataset.version.number.into());
}

async fn folder(datasets: &Datasets<Peer>, head: &Parts, node: Node) -> Answer {
    let (mut unread, mut entries) = (datasets.entries(node), Vec::new());
    let from =
        head.uri.query().unwrap_or_default().split('&').find_map(|it| it.strip_prefix("from="));
    unread.seek(&Vec::from_iter(percent_decode_str(from.unwrap_or_default())));
    while entries.len() <= PAGE
        && let Some(entry) = unread.next().await?
    {
        entries.push(entry);
    }
    let next = entries.get(PAGE).map(|entry| format!("?from={}", escape(&entry.key())));
    Ok(listing::reply(head, "entries", entries.iter().take(PAGE).map(Row::entry), next))
}

/// The nearest time that HTTP can state.
pub fn date(modified: Modified) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(modified.seconds.clamp(0, LAST_SECOND) as u64)
}

pub async fn file(
    datasets: &Datasets<Peer>,
    head: &Parts,
    address: &Address,
    entry: &Entry,
    file: &File,
) -> Answer {
    use headers::HeaderMapExt;
    datasets.check_not_banned(file).await?;
    let (hash, date) = (file.hash(), date(entry.modified));
    // A later version may have other bytes with the same date, or an older one.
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
            let pieces = futures_util::StreamExt::boxed(datasets.read(file, range, window).await?);
            files::stream(head, hash, reply, pieces).await?
        }
    };
    let kind =
        mime_guess::from_path(&*String::from_utf8_lossy(&entry.name)).first_or_octet_stream();
    reply.headers_mut().typed_insert(headers::ContentType::from(kind));
    reply.headers_mut().typed_insert(headers::LastModified::from(date));
    reply.headers_mut().insert(header::ETAG, reply::header(etag(hash)));
    Ok(reply)
}

/// Sends the reader to a link's target, unless that lies outside the version.
fn follow(link: &Address, target: &[u8]) -> Answer {
    let outside = || Error::not_found(format!("{link} is a link to something outside its version"));
    if target.starts_with(b"/") {
        return Err(outside());
    }
    let mut depth = link.path.iter().filter(|&&byte| byte == b'/').count();
    let names = target.split(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b"."));
    let mut location = String::from(".");
    for name in names {
        depth = if name == b".." { depth.checked_sub(1).ok_or_else(outside)? } else { depth + 1 };
        location += &format!("/{}", escape(name));
    }
    Ok(listing::redirect(StatusCode::FOUND, location))
}
