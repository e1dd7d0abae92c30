//! Datasets under `/d/`, as plain folders and files.

mod bundle;
pub mod dots;
pub mod downloads;
pub mod file;
mod folder;
mod latest;
mod mirrors;
pub mod misses;
pub mod permit;
pub mod whole;

use super::listing::{self, Row};
use super::ranges::Rules;
use super::{Answer, chunks};
use crate::auth::Granted;
use crate::catalogs::Catalogs;
use crate::connections::{Asked, Connection, lock};
use crate::error::Error;
use crate::questions::Asker;
use crate::reply::{self, Reply};
use crate::sharing::{Pages, Reads};
use crate::transfers::Transfer;
use crate::{Gateway, caching, public};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, http::request::Parts};
use percent_encoding::percent_decode_str;
use selvedge_dataset::{
    Address, Dataset, Datasets, Decoded, Entry, Fabric, Kind, Reference, Version, escape,
};
use selvedge_live::PeerHandle;
use selvedge_types::net::Access;
use selvedge_types::op_id::Patron;
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, Hash, PinId};
use selvedge_view::View;
use std::sync::{Arc, Mutex};
use std::time::{SystemTime, UNIX_EPOCH};
use tokio::time::Instant;

const VERSION: HeaderName = HeaderName::from_static("selvedge-version");

/// The most names in one page.
pub const PAGE: usize = 1000;

#[derive(Clone)]
pub struct Peer {
    pub handle: PeerHandle,
    /// The same, for what holders and owners are to judge by the client's token.
    on_behalf: PeerHandle,
    access: Access,
    view: Arc<View>,
    /// The inner count is that of the requests.
    #[allow(clippy::redundant_allocation)]
    reads: Arc<Arc<Reads>>,
    pages: Arc<Pages>,
    catalogs: Arc<Catalogs>,
    /// As the peer itself.
    asker: Asker,
    patron: Patron,
    read: chunks::Read,
    is_crowded: bool,
    transfer: Transfer,
    /// Whether the reader has proved nothing.
    is_for_stranger: bool,
    /// Set if it has proved itself by keys for S3.
    pub signature: Option<crate::salt::Signature>,
    notes: Arc<Mutex<Notes>>,
    /// Whether it may go by dates. Whoever asks for JSON has the hashes.
    may_be_mirror: bool,
}

/// What a request has met that binds its reply.
#[derive(Default)]
struct Notes {
    permit: Option<permit::Permit>,
    /// Until when its versions' dates lie in the future.
    undated_until: Option<Instant>,
}

impl Peer {
    /// Whether the reader may know of a dataset that a catalog has described for it.
    pub fn may_see(&self, dataset: &Dataset) -> bool {
        dataset.is_public || !self.is_for_stranger
    }
}

/// Every reply about datasets leaves through this. One that may state a date waits for it, but not a
/// redirect, whose version could be retired meanwhile.
pub async fn release(datasets: &Datasets<Peer>, reply: Reply) -> Answer {
    let [leads_on, has_tag, has_date] = [header::LOCATION, header::ETAG, header::LAST_MODIFIED]
        .map(|it| reply.headers().contains_key(it));
    let is_undated = leads_on || has_tag && !has_date;
    let due = lock(&datasets.0.notes).undated_until.filter(|_| !is_undated);
    if let Some(due) = due {
        Box::pin(tokio::time::sleep_until(due)).await;
    }
    permit::release(datasets, reply).await
}

impl Fabric for Peer {
    async fn execute(&self, operation: Operation) -> Outcome {
        // What another reader has just read comes with no wait.
        tokio::task::coop::consume_budget().await;
        let operation =
            if let Operation::Get(hash) = operation { (self.read)(hash) } else { operation };
        // Readers share reads, so a download's token is checked here, and not by the holders.
        if let (Operation::Get(_), Access::Named(token)) = (&operation, self.access) {
            self.handle.execute(Operation::Identify(token)).await?;
        }
        match operation {
            Operation::Get(hash) if self.lists_takedown(&hash) == Some(false) => {
                self.reads.get(hash, || self.handle.execute(operation)).await
            }
            _ => self.on_behalf.execute(operation).await,
        }
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }

    fn give_way(&self) -> impl Future<Output = ()> + Send {
        tokio::task::yield_now()
    }

    fn waits_for_line(&self) -> bool {
        self.transfer.waits_for_line()
    }

    async fn date(&self, version: Version) -> Version {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let (version, wait) = version.as_of(now.as_millis() as u64, self.may_be_mirror);
        if !wait.is_zero() {
            lock(&self.notes).undated_until = Some(Instant::now() + wait);
        }
        version
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        Some(self.view.check_not_deleted(hash, PinId::PERMANENT).is_err())
    }

    async fn look_up(
        &self,
        name: &str,
        version: Option<u64>,
    ) -> Option<selvedge_dataset::Result<Option<Dataset>>> {
        Some(self.catalogs.ask((self.patron, self.access), name, version).await)
    }

    fn recall(&self, hash: &Hash) -> Option<Decoded> {
        self.pages.get(hash).filter(|_| (self.read)(*hash) == Operation::Get(*hash))
    }

    fn remember(&self, hash: Hash, decoded: Decoded) {
        self.pages.offer(hash, decoded);
    }
}

pub async fn answer(
    gateway: &Gateway,
    on: &Arc<Connection>,
    head: &Parts,
    asked: &mut Asked,
) -> Reply {
    let mut reply = route(gateway, on, head, asked).await.unwrap_or_else(Error::into_reply);
    confine(&mut reply);
    reply
}

pub async fn of(gateway: &Gateway, granted: &Granted) -> Result<Datasets<Peer>, Error> {
    let (handle, view) = (gateway.caller(), gateway.view().await?);
    let budget = gateway.connections.reply_budget();
    let reads = gateway.sharing.join(budget / 4);
    let is_crowded = Arc::strong_count(&reads) * reply::STREAM_BYTES as usize > budget / 8;
    Ok(Datasets(Peer {
        handle,
        on_behalf: granted.caller(gateway),
        access: granted.access(),
        view,
        reads: Arc::new(reads),
        pages: gateway.sharing.pages(budget / 2),
        catalogs: gateway.catalogs.clone(),
        asker: gateway.asker(None),
        patron: crate::patron::current(),
        read: Operation::Get,
        is_crowded,
        transfer: gateway.transfers.begin(),
        is_for_stranger: granted.is_stranger,
        signature: None,
        notes: Arc::default(),
        may_be_mirror: true,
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

async fn route(gateway: &Gateway, on: &Arc<Connection>, head: &Parts, asked: &mut Asked) -> Answer {
    match head.method {
        Method::GET | Method::HEAD => gateway.begin_transfer(on)?,
        Method::OPTIONS => return Ok(public::preflight()),
        _ => return Err(Error::wrong_method(public::METHODS)),
    }
    let (granted, mut refusal) = Granted::or_stranger(head, gateway).await;
    let mut parts = head.uri.path().splitn(5, '/').skip(2);
    let [name, version, path] = [(); 3].map(|()| parts.next().unwrap_or_default());
    // A stranger's answer to these is another, which a token's holder would take for its own.
    let differs =
        || name.is_empty() || file::names_parts(head) || parameter(head, "bundle=").is_some();
    refusal.take_if(|_| crate::auth::is_meant(head) && differs()).map_or(Ok(()), Err)?;
    *asked = if granted.is_stranger { Asked::Anonymously } else { Asked::ToRead };
    on.seat.ask_to_move();
    let mut datasets = of(gateway, &granted).await?;
    datasets.0.may_be_mirror = head.headers.get(header::ACCEPT).is_none_or(|it| it != reply::JSON);
    if !granted.is_stranger {
        datasets.0.read = chunks::read_for(head);
    }
    let name = &*super::decode(name)?;
    if name.is_empty() {
        return match mirrors::refuse_list(head, None) {
            Some(refusal) => Ok(refusal),
            None => Box::pin(all(&datasets, head)).await,
        };
    }
    let named = if version.is_empty() && path.is_empty() { "latest" } else { version };
    let reference =
        Reference::new(name, &super::decode(named)?, &Vec::from_iter(percent_decode_str(path)))?;
    let closed = || refusal.unwrap_or_else(|| permit::closed(name));
    let is_tagged = reference.has_tag();
    // A stranger learns nothing of a private dataset's tags.
    if is_tagged && permit::open(&datasets, name, None).await?.is_none() {
        return Err(closed());
    }
    let mut address = datasets.locate(reference).await.map_err(|error| match error {
        // A tag is absent while it is moved, and 404 would pass for a file that the version lacks.
        selvedge_dataset::Error::NotFound(cause) => Error::invalid(cause),
        error => error.into(),
    })?;
    if let Some(refusal) = mirrors::refuse_list(head, Some(&address)) {
        return Ok(refusal);
    }
    let tagged = address.version.take_if(|_| is_tagged);
    let number = address.version.or(latest::number_in_query(head)?).or(tagged);
    let mut opened = permit::open(&datasets, name, number).await;
    if matches!(opened, Ok(None) | Err(selvedge_dataset::Error::Retired(_)))
        && number.is_none()
        && Box::pin(misses::reopen(&datasets, name)).await?
    {
        opened = permit::open(&datasets, name, number).await;
    }
    let mut dataset = opened?.ok_or_else(closed)?;
    if super::watches::is_asked(head) {
        // It asks again for each event.
        return match version.is_empty() {
            true => Box::pin(super::watches::dataset(gateway, on, head, &granted, name)).await,
            false => {
                Err(Error::invalid(format!("only a whole dataset is watched: /d/{name}/?watch")))
            }
        };
    }
    if version.is_empty() {
        return release(&datasets, Box::pin(versions(&datasets, head, &dataset)).await?).await;
    }
    let is_changing = address.version.is_none() || latest::has_led_here(head);
    let mut reply = loop {
        match in_version(gateway, &datasets, head, (&address, is_tagged), &dataset, path).await {
            // Its chunks may have been freed for a later version.
            Err(error) if error.is_broken() && number.is_none() => {
                let latest = Box::pin(permit::open(&datasets, name, None)).await?;
                let is_other = |it: &Dataset| it.version.number != dataset.version.number;
                dataset = latest.filter(is_other).ok_or(error)?;
            }
            answer => break answer?,
        }
    };
    if number.is_none()
        && head.uri.path().ends_with('/')
        && Box::pin(misses::is_partial(&datasets, &dataset)).await?
    {
        reply.headers_mut().insert("selvedge-on-miss", HeaderValue::from_static("true"));
    }
    latest::pass_on_range(head, &mut reply);
    label(&mut reply, &dataset, is_changing);
    file::name_charset(&mut reply);
    release(&datasets, reply).await
}

/// `path` is as the request has it. A tag can move as `latest` does, so its `address` has no number.
async fn in_version(
    gateway: &Gateway,
    datasets: &Datasets<Peer>,
    head: &Parts,
    (address, is_tagged): (&Address, bool),
    dataset: &Dataset,
    path: &str,
) -> Answer {
    let (is_latest, is_list) = (address.version.is_none(), head.uri.path().ends_with('/'));
    if is_latest && is_list && !listing::is_json(head) {
        return Ok(latest::refuse_list(head, address, dataset, path));
    }
    let mut links = datasets.links(dataset.version);
    let found = links.reach(&links.root(), &address.path).await?;
    let kept = found.as_ref().map(|it| &it.entry);
    let may_be_stale = |it: &Entry| match it.kind {
        Kind::File(_) => true,
        Kind::Folder(_) => !address.path.is_empty() && parameter(head, "bundle=").is_none(),
        _ => false,
    };
    if is_latest
        && !is_tagged
        && !is_list
        && kept.is_none_or(|it| dataset.is_mirrored && may_be_stale(it))
        && let Some(reply) =
            Box::pin(misses::reply(datasets, head, (address, dataset), kept.cloned())).await?
    {
        return Ok(reply);
    }
    let is_file = kept.map(|it| matches!(it.kind, Kind::File(_)));
    if is_file.is_none_or(|is_file| is_file && is_list) {
        Box::pin(misses::check_absence(datasets, dataset)).await?;
    }
    let found = found.ok_or_else(|| Error::not_found(format!("there is no {address}")))?;
    match &found.entry.kind {
        Kind::File(_) if is_list => Err(Error::not_found(format!("{address} is not a folder"))),
        Kind::File(it) if file::wants_parts(datasets, head) => {
            Box::pin(file::parts_of(datasets, head, it, None)).await
        }
        Kind::File(_) if is_latest => Ok(latest::redirect(address, dataset, path)),
        // In place, since `wget -r` would not also save the file that a redirect led it to.
        Kind::File(it) => file::reply(datasets, head, dataset, &found.entry, it, Rules::Web).await,
        Kind::Folder(node)
            if !datasets.0.is_for_stranger
                && let Some(from) = parameter(head, "bundle=") =>
        {
            Box::pin(bundle::reply(datasets, *node, &from)).await
        }
        _ => match listing::add_slash(head) {
            Some(redirect) => Ok(redirect),
            None => Box::pin(folder::reply(gateway, datasets, head, address, dataset, found)).await,
        },
    }
}

/// Says which version `reply` is from, and who may keep it.
pub fn label(reply: &mut Reply, dataset: &Dataset, is_changing: bool) {
    let keeping = match (dataset.is_public, is_changing) {
        (true, false) => caching::PUBLIC,
        (true, true) => caching::CHANGING,
        (false, _) => caching::PRIVATE,
    };
    let headers = reply.headers_mut();
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static(keeping));
    headers.entry(VERSION).or_insert(dataset.version.number.into());
}

/// The value in the query that follows `start`.
pub fn parameter(head: &Parts, start: &str) -> Option<Vec<u8>> {
    let mut pairs = head.uri.query().unwrap_or_default().split('&');
    pairs.find_map(|it| it.strip_prefix(start)).map(|it| Vec::from_iter(percent_decode_str(it)))
}

/// Catalogs that are away are left for the next page, which names each by a letter. A reader that
/// has not asked for pages gets an error.
async fn all(datasets: &Datasets<Peer>, head: &Parts) -> Answer {
    if let Some(redirect) = listing::add_slash(head) {
        return Ok(redirect);
    }
    let (from, letter) = (parameter(head, "from="), |catalog| b'a' + catalog as u8);
    let is_wanted =
        |catalog| from.as_ref().is_none_or(|it| it.is_empty() || it.contains(&letter(catalog)));
    let (mut found, away) = datasets.list_present(is_wanted).await?;
    if !away.is_empty() && from.is_none() && !listing::is_json(head) {
        let cause = "some datasets' catalogs are away; ?from= lists the others";
        return Err(Error::refused(cause, Duration::from_secs(1)));
    }
    found.retain(|it| datasets.0.may_see(it));
    let away = Vec::from_iter(away.into_iter().map(letter));
    let next = (!away.is_empty()).then(|| format!("?from={}", escape(&away)));
    let mut reply = listing::reply(head, "datasets", found.iter().map(Row::dataset), next);
    reply.headers_mut().insert("selvedge-fabric", datasets.0.view.fabric().0.into());
    Ok(reply)
}

async fn versions(datasets: &Datasets<Peer>, head: &Parts, dataset: &Dataset) -> Answer {
    if let Some(redirect) = listing::add_slash(head) {
        return Ok(redirect);
    }
    let mut all = datasets.versions(&dataset.name).await?;
    // What came since may have come after the dataset was made private.
    let is_new = |it: &Version| it.number > dataset.version.number;
    if all.last().is_some_and(is_new)
        && permit::open(datasets, &dataset.name, None).await?.is_none()
    {
        all.retain(|it| !is_new(it));
    }
    Ok(listing::reply(head, "versions", all.iter().map(Row::version), None))
}
