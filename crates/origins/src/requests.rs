//! Asks an origin politely: over a few connections, and not while it wants to be left alone.

use crate::addresses::{self, PublicNames};
use futures_util::{TryStreamExt, stream};
use percent_encoding::percent_decode_str;
use reqwest::header::{
    CONTENT_ENCODING, CONTENT_LENGTH, DATE, ETAG, HeaderName, LAST_MODIFIED, RETRY_AFTER,
};
use reqwest::{Client, Method, Response, StatusCode, redirect::Policy};
use selvedge_mirror::{Body, Fault, Validator};
use std::collections::HashMap;
use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use url::Url;

/// The most requests that a peer has under way at one host, for all its mirrors.
const REQUESTS: usize = 8;
const REDIRECTS: usize = 8;
const SILENCE: Duration = Duration::from_secs(30);
const LONGEST_QUIET: Duration = Duration::from_secs(24 * 3600);
/// A listing is read whole.
const LISTING_BYTES: usize = 64 << 20;
pub const LEADS_TO_FOLDER: &str = "it is listed as a file, and leads to a folder";

/// What a peer knows of the hosts that its mirrors name.
#[derive(Default)]
pub struct Hosts(Mutex<HashMap<url::Origin, Arc<Host>>>);

struct Host {
    turns: Arc<Semaphore>,
    /// One fewer, so that a look at a file never waits for whole downloads.
    bodies: Arc<Semaphore>,
    quiet_until: Mutex<Instant>,
}

impl Hosts {
    fn of(&self, url: &Url) -> Arc<Host> {
        let new = || {
            let [turns, bodies] = [REQUESTS, REQUESTS - 1].map(|it| Semaphore::new(it).into());
            Host { turns, bodies, quiet_until: Instant::now().into() }.into()
        };
        self.0
            .lock()
            .expect("nothing panics with it")
            .entry(url.origin())
            .or_insert_with(new)
            .clone()
    }
}

impl Host {
    /// How long it is to be left alone, now that it has asked for `more`.
    fn quiet_ms(&self, more: Duration) -> u64 {
        let (mut until, now) =
            (self.quiet_until.lock().expect("nothing panics with it"), Instant::now());
        *until = (*until).max(now + more.min(LONGEST_QUIET));
        (*until - now).as_micros().div_ceil(1000) as u64
    }
}

#[derive(Clone)]
pub struct Requests {
    client: Client,
    hosts: Arc<Hosts>,
    allows_private: bool,
}

/// A success, whose body has yet to be read.
pub struct Answer {
    response: Response,
    _turns: (Option<OwnedSemaphorePermit>, OwnedSemaphorePermit),
}

/// Names `url` without its query, which may have a signature.
pub fn fault(url: &Url, why: impl std::fmt::Display) -> Fault {
    Fault::new(format!("{}: {why}", &url[..url::Position::AfterPath]))
}

/// Whether redirects have led to a folder of the same name, and not to a page for logging in.
fn has_added_slash(asked: &Url, led: &Url) -> bool {
    let leaf =
        |path: &str| path.rsplit('/').next().map(|it| Vec::from_iter(percent_decode_str(it)));
    !asked.path().ends_with('/')
        && led.path().strip_suffix('/').and_then(leaf) == leaf(asked.path())
}

fn root_cause(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |&it| it.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}

impl Requests {
    pub fn new(hosts: Arc<Hosts>, allows_private: bool) -> Result<Requests, Fault> {
        let redirects = Policy::custom(move |attempt| {
            let is_downgrade =
                attempt.url().scheme() == "http" && attempt.previous()[0].scheme() == "https";
            match addresses::check(attempt.url()) {
                Err(cause) if !allows_private => attempt.error(cause),
                _ if is_downgrade => attempt.error("it redirects from HTTPS to plain HTTP"),
                _ if attempt.previous().len() > REDIRECTS => {
                    attempt.error("it redirects in a circle")
                }
                _ => attempt.follow(),
            }
        });
        // A proxy would look names up itself.
        let builder = Client::builder().no_proxy().redirect(redirects).referer(false);
        let builder = builder.connect_timeout(SILENCE).read_timeout(SILENCE);
        let builder = builder.user_agent(concat!("selvedge/", env!("CARGO_PKG_VERSION")));
        let builder = if allows_private { builder } else { builder.dns_resolver(PublicNames) };
        let client = builder.build().map_err(|it| Fault::new(root_cause(it)))?;
        Ok(Requests { client, hosts, allows_private })
    }

    /// Gives `None` if the origin says that there is nothing at `url`.
    pub async fn send(&self, method: Method, url: &Url) -> Result<Option<Answer>, Fault> {
        if !self.allows_private {
            addresses::check(url).map_err(Fault::new)?;
        }
        let host = self.hosts.of(url);
        let take = async |it: &Arc<Semaphore>| {
            it.clone().acquire_owned().await.expect("it is never closed")
        };
        let body = if method == Method::GET { Some(take(&host.bodies).await) } else { None };
        let turns = (body, take(&host.turns).await);
        if let retry_after_ms @ 1.. = host.quiet_ms(Duration::ZERO) {
            return Err(Fault { retry_after_ms, ..fault(url, "the origin has asked for a pause") });
        }
        let request =
            self.client.request(method, url.clone()).header("accept-encoding", "identity");
        let response = request.send().await.map_err(|it| fault(url, root_cause(it)))?;
        let answer = Answer { response, _turns: turns };
        match answer.response.status() {
            StatusCode::NOT_FOUND | StatusCode::GONE => Ok(None),
            // A server that lists no folders forbids them.
            StatusCode::OK | StatusCode::FORBIDDEN if has_added_slash(url, answer.url()) => {
                Err(Fault { is_folder: true, ..fault(url, LEADS_TO_FOLDER) })
            }
            StatusCode::OK => Ok(Some(answer)),
            status => {
                Err(Fault { retry_after_ms: host.quiet_ms(answer.pause()), ..fault(url, status) })
            }
        }
    }
}

impl Answer {
    pub fn header(&self, name: HeaderName) -> Option<&str> {
        self.response.headers().get(name)?.to_str().ok()
    }

    fn time(&self, name: HeaderName) -> Option<SystemTime> {
        httpdate::parse_http_date(self.header(name)?).ok()
    }

    fn pause(&self) -> Duration {
        let seconds = self.header(RETRY_AFTER).and_then(|it| it.parse().ok());
        let until = || {
            self.time(RETRY_AFTER)?
                .duration_since(self.time(DATE).unwrap_or_else(SystemTime::now))
                .ok()
        };
        seconds.map(Duration::from_secs).or_else(until).unwrap_or_default()
    }

    /// Where its redirects have led.
    pub fn url(&self) -> &Url {
        self.response.url()
    }

    /// Many servers make their tags from a file's size and its time in seconds.
    pub fn validator(&self) -> Validator {
        let seconds =
            |name| Some(self.time(name)?.duration_since(UNIX_EPOCH).ok()?.as_secs() as i64);
        let modified = seconds(LAST_MODIFIED);
        Validator {
            modified,
            tag: self.header(ETAG).map(tag_of),
            bytes: self.header(CONTENT_LENGTH).and_then(|it| it.parse().ok()),
            is_fresh: modified.zip(seconds(DATE)).is_some_and(|(it, now)| it.abs_diff(now) <= 1),
        }
    }

    /// It ends with a fault if the body is cut short.
    pub fn body(self) -> Body {
        Box::pin(stream::try_unfold(self, async |mut answer| match answer.response.chunk().await {
            Ok(bytes) => Ok(bytes.map(|it| (it, answer))),
            Err(error) => Err(fault(answer.url(), root_cause(error))),
        }))
    }

    /// The whole body of a listing.
    pub async fn listing(self) -> Result<Vec<u8>, Fault> {
        let (url, mut all) = (self.url().clone(), Vec::new());
        if self.header(CONTENT_ENCODING).is_some_and(|it| it != "identity") {
            return Err(fault(&url, "its listing is compressed, though that was not asked for"));
        }
        let mut body = self.body();
        while let Some(bytes) = body.try_next().await? {
            if all.len() + bytes.len() > LISTING_BYTES {
                return Err(fault(&url, "its listing is over 64 MiB"));
            }
            all.extend_from_slice(&bytes);
        }
        Ok(all)
    }
}

/// An entity tag, without what a proxy or a listing may add.
pub fn tag_of(text: &str) -> String {
    text.trim_start_matches("W/").trim_matches('"').into()
}
