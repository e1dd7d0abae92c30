//! Changes to datasets: publishing or merging a tar archive, retiring a version, tags and settings.

use super::consent::OnBehalf;
use super::{Answer, consent, datasets, given::Given, keys};
use crate::auth::Granted;
use crate::error::Error;
use crate::reply::Reply;
use crate::upload::Upload;
use crate::{Gateway, archive, reply};
use futures_util::{Stream, TryStreamExt, stream};
use hyper::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use hyper::{Method, StatusCode, http::request::Parts};
use percent_encoding::percent_decode_str;
use selvedge_dataset::Datasets;
use selvedge_dataset::catalog::{Catalog, Commit};
use selvedge_dataset::{
    Built, Change, Chunk, Described, Edit, Files, Options, Settings, Sink, Source, Store, Version,
};
use selvedge_types::{Bytes, Duration, SmolStr};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{io, pin::pin};
use tokio::sync::mpsc;

const BLOCK_BYTES: usize = 256 << 10;

/// About what a publication holds: its chunks under way, and the names that wait to be sorted.
const HELD_BYTES: usize = 15 << 20;

/// The most that the body of a commit may have.
const COMMIT_BYTES: usize = 256 << 10;

const DELETE: &str = "delete=";

type Step = selvedge_dataset::Result<Built>;

#[derive(Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Query {
    keep: Option<u64>,
    public: Option<bool>,
    quota: Option<u64>,
    #[serde(default)]
    allow_empty: bool,
    #[serde(default)]
    allow_shrink: bool,
    /// What the change is to rest on.
    revision: Option<u64>,
    /// Whether the archive is laid over the latest version. Only that takes the rest.
    #[serde(default)]
    merge: bool,
    base: Option<u64>,
    /// How long ago an earlier try began, from when conflicts count if there is no `base`.
    age_ms: Option<u64>,
    #[serde(skip)]
    delete: Vec<Vec<u8>>,
}

impl Query {
    fn of(head: &Parts) -> Result<Query, Error> {
        let pairs = head.uri.query().unwrap_or_default().split('&');
        // It may be repeated, and a path need not be UTF-8.
        let (delete, rest): (Vec<_>, Vec<_>) = pairs.partition(|it| it.starts_with(DELETE));
        let path = |it: &&str| percent_decode_str(&it[DELETE.len()..].replace('+', " ")).collect();
        let query: Query = serde_urlencoded::from_str(&rest.join("&")).map_err(Error::invalid)?;
        if !query.merge && (query.base.or(query.age_ms).is_some() || !delete.is_empty()) {
            return Err(Error::invalid("delete, base and age_ms need merge=true"));
        }
        Ok(Query { delete: delete.iter().map(path).collect(), ..query })
    }

    fn settings(&self) -> Settings {
        Settings { is_public: self.public, quota: self.quota }
    }
}

/// The body, as the thread that cuts it reads it.
struct Blocks(mpsc::Receiver<Bytes>, Bytes);

impl io::Read for Blocks {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.1.is_empty() {
            self.1 = self.0.blocking_recv().unwrap_or_default();
        }
        (&self.1.split_to(buffer.len().min(self.1.len()))[..]).read(buffer)
    }
}

struct Cut(mpsc::Sender<Step>);

impl Sink for Cut {
    fn chunk(&mut self, chunk: Chunk) -> selvedge_dataset::Result {
        let ended = |_| selvedge_dataset::Error::Invalid("the publication has ended".into());
        self.0.blocking_send(Ok(chunk.into())).map_err(ended)
    }
}

struct Archive(mpsc::Receiver<Step>);

impl Source for Archive {
    const IS_DATED: bool = true;
    const ASKED: usize = 16;
    const SENT: usize = 32;

    fn build(mut self) -> impl Stream<Item = Step> {
        stream::poll_fn(move |cx| self.0.poll_recv(cx))
    }
}

/// What is to be done with an archive.
struct Terms<'a> {
    name: &'a str,
    is_draft: bool,
    key: Option<SmolStr>,
    options: Options,
    query: &'a Query,
}

impl Terms<'_> {
    async fn store(
        self,
        datasets: &Datasets<OnBehalf>,
        tree: impl Source,
    ) -> selvedge_dataset::Result<Reply> {
        let Terms { name, is_draft, key, options, query } = self;
        let tree = tree.allow_empty(query.allow_empty).allow_shrink(query.allow_shrink);
        let age = Duration::from_millis(query.age_ms.unwrap_or(0));
        let edit = |key| Edit {
            delete: query.delete.clone(),
            base: query.base,
            age,
            key,
            ..Edit::default()
        };
        let version = match (query.merge, key) {
            (true, _) if is_draft => {
                let (commit, change) =
                    datasets.prepare_edit(name, tree, edit(None), options).await?;
                return Ok(prepared(commit, Some(change)));
            }
            _ if is_draft => {
                return Ok(prepared(datasets.prepare(name, tree, options).await?, None));
            }
            (true, key) => datasets.edit(name, tree, edit(key), options).await,
            (false, Some(key)) => datasets.publish_once(name, tree, options, key).await,
            (false, None) => datasets.publish(name, tree, options).await,
        };
        version.map(created(name))
    }
}

/// With `is_draft` it only stores the tree. An upload may take any time, in a proxy too, but
/// the [`commit`] that follows is short, and so can be dated.
pub async fn publish(
    gateway: &Gateway,
    granted: Granted,
    given: Given,
    head: &Parts,
    name: &str,
    is_draft: bool,
    mut body: Upload,
) -> Answer {
    let (query, key) = (Query::of(head)?, keys::of(head)?);
    let (options, revision) =
        (Options { keep: query.keep, settings: query.settings() }, query.revision);
    selvedge_dataset::check_name(name)?;
    let mut datasets = match (is_draft, revision) {
        (false, _) => consent::of(gateway, &granted, given, revision).await?,
        (true, None) => consent::for_draft(gateway, &granted, given).await?,
        (true, Some(_)) => Err(Error::invalid("a draft takes no revision; give it to its commit"))?,
    };
    (datasets.0.upload, datasets.0.is_whole) = (Some(body.connection().clone()), !query.merge);
    let terms = Terms { name, is_draft, key, options, query: &query };
    let length = head.headers.get(CONTENT_LENGTH);
    let is_bare =
        head.version < hyper::Version::HTTP_2 && !head.headers.contains_key(TRANSFER_ENCODING);
    if !query.delete.is_empty() && length.map_or(is_bare, |it| it == "0") {
        return Ok(Box::pin(terms.store(&datasets, Files::default())).await?);
    }
    let ((feed, blocks), (cut, chunks)) = (mpsc::channel(2), mpsc::channel(8));
    let (alarm, weak_alarm) = (cut.clone(), cut.downgrade());
    // It waits for its client, so it must not take a thread of a pool.
    let cutter = std::thread::Builder::new().spawn(move || {
        let root = archive::build(Blocks(blocks, Bytes::new()), &mut Cut(cut.clone()));
        let _unheard = cut.blocking_send(root.map(Built::Root));
    });
    cutter.map_err(|why| Error::refused(why, Duration::ZERO))?;
    let mut fault = None;
    let feeding = async {
        let mut parts = pin!(body.parts(BLOCK_BYTES, HELD_BYTES));
        while let Some(part) = parts.try_next().await.transpose() {
            match part {
                Ok(block) if feed.send(block.clone()).await.is_ok() => continue,
                Ok(_) => {}
                Err(error) => {
                    let stop = selvedge_dataset::Error::Invalid(error.cause().into());
                    fault = Some(error);
                    let _unheard = alarm.send(Err(stop)).await;
                }
            }
            break;
        }
        drop((feed, alarm));
        std::future::pending().await
    };
    // Equal chunks need no request, so nothing else may show that the token has ended.
    let mut refusal = None;
    let checking = async {
        let ended = gateway.keyring.until_refused(granted.access()).await;
        if let Some(alarm) = weak_alarm.upgrade() {
            let stop = selvedge_dataset::Error::Invalid(ended.cause().into());
            refusal = Some((ended, stop.clone()));
            let _unheard = alarm.send(Err(stop)).await;
        }
        std::future::pending().await
    };
    let published = tokio::select! {
        published = terms.store(&datasets, Archive(chunks)) => published,
        never = feeding => never,
        never = checking => never,
    };
    published.map_err(|error| {
        let refusal = refusal.filter(|it| it.1 == error).map(|it| it.0);
        refusal.or(fault).unwrap_or_else(|| error.into())
    })
}

pub async fn commit(
    gateway: &Gateway,
    granted: Granted,
    given: Given,
    head: &Parts,
    name: &str,
    mut body: Upload,
) -> Answer {
    let query @ Query { revision, .. } = Query::of(head)?;
    if query != (Query { revision, ..Query::default() }) {
        return Err(Error::invalid("a commit takes only a revision; give the rest to its draft"));
    }
    let mut datasets = consent::of(gateway, &granted, given, revision).await?;
    let prepared = serde_json::from_slice(&body.read("a commit", COMMIT_BYTES).await?);
    let prepared = prepared.ok().filter(|it: &Prepared| it.commit.draft.name == name);
    let no_draft = || Error::invalid(format!("the body is not the answer to a draft of {name}"));
    datasets.0.is_whole = prepared.as_ref().is_some_and(|it| it.commit.edited.is_none());
    let made = match prepared.ok_or_else(no_draft)? {
        Prepared { commit, change: Some(change), .. } => {
            datasets.commit_edit(commit, &change).await
        }
        Prepared { commit, .. } => datasets.commit(commit).await,
    };
    Ok(made.map(created(name))?)
}

/// The answer to a draft, and the body of its commit.
#[derive(Serialize, Deserialize)]
struct Prepared {
    files: u64,
    bytes: u64,
    commit: Commit,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    change: Option<Change>,
}

fn prepared(mut commit: Commit, change: Option<Change>) -> Reply {
    // JavaScript would round a larger number.
    for time in [&mut commit.oldest_change, &mut commit.newest_time].into_iter().flatten() {
        *time = (*time).clamp(-1 << 52, 1 << 52);
    }
    let totals = change.as_ref().map_or(commit.root, Change::puts).totals;
    reply::json(&Prepared { files: totals.files, bytes: totals.bytes, commit, change })
}

fn created(name: &str) -> impl Fn(Version) -> Reply {
    move |version| {
        let mut report = json!(Described(&version));
        report["name"] = name.into();
        let mut reply = reply::json(&report);
        *reply.status_mut() = StatusCode::CREATED;
        reply
    }
}

pub async fn revision(gateway: &Gateway, granted: Granted, name: &str) -> Answer {
    selvedge_dataset::check_name(name)?;
    let revision = datasets::of(gateway, &granted)
        .await?
        .0
        .call(Catalog::of(name).revision(name.into()))
        .await?;
    let mut reply = reply::json(&json!({ "name": name, "revision": revision }));
    datasets::confine(&mut reply);
    Ok(reply)
}

pub async fn set(
    gateway: &Gateway,
    granted: Granted,
    given: Given,
    head: &Parts,
    name: &str,
) -> Answer {
    let query @ Query {
        keep: None,
        allow_empty: false,
        allow_shrink: false,
        merge: false,
        revision,
        ..
    } = Query::of(head)?
    else {
        return Err(Error::invalid(
            "only a publication takes keep, merge, allow_empty or allow_shrink",
        ));
    };
    let settings = query.settings();
    if settings.is_public.is_none() && settings.quota.is_none() {
        return Err(Error::invalid("give public or quota in the query, such as ?public=false"));
    }
    consent::of(gateway, &granted, given, revision).await?.set(name, settings).await?;
    let report = json!({ "name": name });
    match settings.is_public {
        Some(false) => Ok(super::deletion::closed(gateway, report).await),
        _ => Ok(reply::json(&report)),
    }
}

pub async fn retire(
    gateway: &Gateway,
    granted: Granted,
    given: Given,
    head: &Parts,
    name: &str,
    version: &str,
) -> Answer {
    let number: u64 = version.parse().map_err(|_| Error::invalid("give the version's number"))?;
    consent::of(gateway, &granted, given, Query::of(head)?.revision)
        .await?
        .retire(name, number)
        .await?;
    Ok(super::deletion::closed(gateway, json!({ "name": name, "retired": number })).await)
}

pub async fn tags(gateway: &Gateway, granted: Granted, name: &str) -> Answer {
    let tags = datasets::of(gateway, &granted).await?.tags(name).await?;
    Ok(reply::json(&json!({ "name": name, "tags": std::collections::BTreeMap::from_iter(tags) })))
}

/// Gives a tag to a version, or deletes it.
pub async fn tag(
    gateway: &Gateway,
    granted: Granted,
    given: Given,
    head: &Parts,
    name: &str,
    tag: &str,
) -> Answer {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Query {
        version: Option<u64>,
        revision: Option<u64>,
    }
    let Query { version, revision } =
        serde_urlencoded::from_str(head.uri.query().unwrap_or_default()).map_err(Error::invalid)?;
    if version.is_some() != (head.method == Method::PUT) {
        return Err(Error::invalid("PUT takes ?version=NUMBER, and DELETE takes none"));
    }
    let datasets = consent::of(gateway, &granted, given, revision).await?;
    match version {
        Some(number) => datasets.tag(name, number, tag).await?,
        None => datasets.untag(name, tag).await?,
    }
    Ok(reply::json(&json!({ "name": name, "tag": tag, "version": version })))
}
