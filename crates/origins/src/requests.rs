//! Asks an origin politely: over a few connections, and not while it wants to be left alone.

use crate::addresses::{self, PublicNames};
use crate::answer::{Answer, ending};
use crate::budget::Budget;
use crate::silence::{Owed, Silence};
use futures_util::FutureExt;
use percent_encoding::percent_decode_str;
use reqwest::header::{ACCEPT_ENCODING, HeaderMap, LOCATION};
use reqwest::{Client, Method, StatusCode, redirect::Policy};
use selvedge_mirror::{Fault, Validator};
use std::collections::HashMap;
use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use url::Url;

/// The most requests that a peer has under way at one host, for all its mirrors.
const REQUESTS: usize = 8;
/// A kept file's next edition of up to this size takes about as long as a look, and waits for no more.
const SMALL: u64 = 256 << 10;
const REDIRECTS: usize = 8;
const SILENCE: Duration = Duration::from_secs(30);
const LONGEST_QUIET: Duration = Duration::from_secs(24 * 3600);
/// Apache closes an idle connection after 5 s.
const IDLE: Duration = Duration::from_secs(4);
/// Beyond so many hosts, those that are not in use are forgotten.
const HOSTS: usize = 1024;

/// What a peer knows of the hosts that its mirrors name.
#[derive(Default)]
pub struct Hosts(Mutex<HashMap<url::Origin, Arc<Host>>>);

pub struct Host {
    turns: Arc<Semaphore>,
    /// One fewer, so that a look at a file never waits for whole downloads.
    bodies: Arc<Semaphore>,
    /// Each request that waits for one of those holds a clone.
    queue: Arc<()>,
    may_resume: AtomicBool,
    quiet_until: Mutex<Instant>,
    silence: Silence,
}

/// One fetch's requests.
pub struct Watch {
    silence: Silence,
    /// That of the last.
    host: Mutex<Option<Arc<Host>>>,
    is_of_kept_file: bool,
    /// Whether a look has found such a file [`SMALL`].
    is_urgent: AtomicBool,
}

impl Watch {
    /// How long the origin has owed it an answer, or has owed one to those that it waits behind.
    pub fn silence(&self) -> Duration {
        let host = self.host.lock().expect("nothing panics with it");
        self.silence.span().or_else(|| host.as_ref()?.silence.span()).unwrap_or_default()
    }
}

impl Hosts {
    fn of(&self, url: &Url) -> Arc<Host> {
        let new = || {
            let [turns, bodies] = [REQUESTS, REQUESTS - 1].map(|it| Semaphore::new(it).into());
            let (queue, may_resume) = (Arc::default(), true.into());
            let (quiet_until, silence) = (Instant::now().into(), Silence::new());
            Host { turns, bodies, queue, may_resume, quiet_until, silence }.into()
        };
        let mut all = self.0.lock().expect("nothing panics with it");
        if all.len() > HOSTS {
            all.retain(|_, it| Arc::strong_count(it) > 1 || it.quiet_ms(Duration::ZERO) > 0);
        }
        all.entry(url.origin()).or_insert_with(new).clone()
    }
}

impl Host {
    /// Has no other body make way, since it might never arrive.
    pub fn note_no_resume(&self) {
        self.may_resume.store(false, Relaxed);
    }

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
    /// Why no server's certificate can be checked.
    untrusting: Option<Arc<str>>,
    /// The bodies that one mirror may have under way.
    share: Option<Arc<Semaphore>>,
    watch: Option<Arc<Watch>>,
    pub budget: Arc<Budget>,
}

/// What a request holds until its answer has been read.
pub struct Turns {
    pub host: Arc<Host>,
    since: Instant,
    _permits: Vec<OwnedSemaphorePermit>,
}

impl Turns {
    /// Whether it has lasted `span`, and another request waits.
    pub fn is_wanted_after(&self, span: Duration) -> bool {
        let Host { queue, may_resume, .. } = &*self.host;
        Arc::strong_count(queue) > 1 && may_resume.load(Relaxed) && self.since.elapsed() > span
    }
}

/// Names `url` without its query, which may have a signature.
pub fn fault(url: &Url, why: impl std::fmt::Display) -> Fault {
    Fault::new(format!("{}: {why}", &url[..url::Position::AfterPath]))
}

/// The last name of an address, without a folder's `/`.
pub fn leaf(url: &Url) -> Vec<u8> {
    let path = url.path().strip_suffix('/').unwrap_or(url.path());
    percent_decode_str(path.rsplit('/').next().unwrap_or_default()).collect()
}

/// Refuses an answer for a file if its redirects have led to something else, such as a notice of an
/// outage or a page for logging in. A store may well have the file under another name.
fn check_redirected(asked: &Url, answer: &Answer) -> Result<(), Fault> {
    let (led, is_found) = (answer.url(), answer.response.status() == StatusCode::OK);
    let (name, other) = (leaf(asked), leaf(led));
    if asked.path().ends_with('/') || asked.path() == led.path() {
        return Ok(());
    } else if name == other && led.path().ends_with('/') {
        let cause = "it is listed as a file, and leads to a folder";
        return Err(Fault { is_folder: true, ..fault(asked, cause) });
    }
    // A store has a validator for each file, or signs its address.
    let Validator { modified, tag, .. } = answer.validator();
    let is_made = modified.is_none() && tag.is_none() && led.query().is_none();
    let is_text = matches!(ending(led).as_deref(), Some("txt" | "json"));
    let is_notice = ending(led) != ending(asked) && (is_made || is_text);
    let is_renamed = name != other && name.strip_suffix(b".html") != Some(&other);
    if is_found && is_renamed && (answer.is_html() || is_notice || led.path().ends_with('/')) {
        return Err(fault(asked, format_args!("it redirects to the page {:.300}", led.path())));
    }
    Ok(())
}

pub fn root_cause(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |&it| it.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}

impl Requests {
    pub fn new(
        hosts: Arc<Hosts>,
        budget: Arc<Budget>,
        allows_private: bool,
    ) -> Result<Requests, Fault> {
        let builder = || {
            // A proxy would look names up itself.
            let builder = Client::builder().no_proxy().redirect(Policy::none());
            let builder =
                builder.connect_timeout(SILENCE).read_timeout(SILENCE).pool_idle_timeout(IDLE);
            let builder = builder.user_agent(concat!("selvedge/", env!("CARGO_PKG_VERSION")));
            if allows_private { builder } else { builder.dns_resolver(PublicNames) }
        };
        let (client, untrusting) = match builder().build() {
            Ok(client) => (Ok(client), None),
            Err(error) => (builder().tls_certs_only([]).build(), Some(root_cause(error).into())),
        };
        let client = client.map_err(|it| Fault::new(root_cause(it)))?;
        Ok(Requests { client, hosts, allows_private, untrusting, share: None, watch: None, budget })
    }

    /// Whether it has the system's certificates.
    pub fn speaks_https(&self) -> bool {
        self.untrusting.is_none()
    }

    /// These leave one of a host's bodies to other mirrors.
    pub fn for_one_mirror(self) -> Requests {
        Requests { share: Some(Semaphore::new(REQUESTS - 2).into()), ..self }
    }

    /// These tell the watch when they are sent and answered.
    pub fn watched(self, is_of_kept_file: bool) -> (Requests, Arc<Watch>) {
        let (silence, (host, is_urgent)) = (Silence::new(), Default::default());
        let watch = Arc::new(Watch { silence, host, is_of_kept_file, is_urgent });
        (Requests { watch: Some(watch.clone()), ..self }, watch)
    }

    /// Gives `None` if the origin says that there is nothing at `url`.
    pub async fn send(&self, method: Method, url: &Url) -> Result<Option<Answer>, Fault> {
        self.send_with(method, url, &HeaderMap::new()).await
    }

    /// The same for an address that may lead to anything, so that a refusal shows only a wrong guess.
    pub async fn guess(&self, url: &Url) -> Result<Option<Answer>, Fault> {
        self.follow(Method::GET, url, &HeaderMap::new(), true).await
    }

    /// The same as `send`, where `range` may ask for a part.
    pub async fn send_with(
        &self,
        method: Method,
        url: &Url,
        range: &HeaderMap,
    ) -> Result<Option<Answer>, Fault> {
        self.follow(method, url, range, false).await
    }

    async fn follow(
        &self,
        method: Method,
        url: &Url,
        range: &HeaderMap,
        is_guess: bool,
    ) -> Result<Option<Answer>, Fault> {
        let mut at = url.clone();
        for _ in 0..=REDIRECTS {
            let named =
                |it: Fault| Fault { retry_after_ms: it.retry_after_ms, ..fault(url, it.cause) };
            let answer = self.hop(method.clone(), &at, range).await.map_err(named)?;
            let status = answer.response.status();
            match status.as_u16() {
                301..=303 | 307 | 308 if let Some(to) = answer.response.headers().get(LOCATION) => {
                    let next = at.join(&crate::page::reference(to.as_bytes())).ok();
                    let next = next.filter(|it| matches!(it.scheme(), "http" | "https"));
                    let next = next.ok_or_else(|| fault(url, "it redirects to no web address"))?;
                    if is_guess && leaf(&next) != leaf(url) {
                        return Ok(None);
                    } else if at.scheme() == "https" && next.scheme() == "http" {
                        return Err(fault(url, "it redirects from HTTPS to plain HTTP"));
                    }
                    at = next;
                    continue;
                }
                404 | 410 => return Ok(None),
                // These two pass.
                400..500 if is_guess && !matches!(status.as_u16(), 408 | 429) => return Ok(None),
                200 => return check_redirected(url, &answer).map(|()| Some(answer)),
                206 if !range.is_empty() => return Ok(Some(answer)),
                // A server that lists no folders forbids them.
                403 => check_redirected(url, &answer)?,
                _ => {}
            }
            return Err(Fault {
                retry_after_ms: answer.turns.host.quiet_ms(answer.pause()),
                ..fault(url, status)
            });
        }
        Err(fault(url, "it redirects in a circle"))
    }

    /// Makes one request, in its own host's turn.
    async fn hop(&self, method: Method, url: &Url, headers: &HeaderMap) -> Result<Answer, Fault> {
        if !self.allows_private {
            addresses::check(url).map_err(Fault::new)?;
        }
        if let Some(cause) = self.untrusting.as_ref().filter(|_| url.scheme() == "https") {
            return Err(Fault::new(format!("HTTPS takes the system's CA certificates: {cause}")));
        }
        let take = |it: &Arc<Semaphore>| {
            it.clone().acquire_owned().map(|it| it.expect("it is never closed"))
        };
        let (host, mut permits) = (self.hosts.of(url), Vec::new());
        if let Some(watch) = &self.watch {
            *watch.host.lock().expect("nothing panics with it") = Some(host.clone());
        }
        let is_urgent = self.watch.as_ref().is_some_and(|it| it.is_urgent.load(Relaxed));
        if method == Method::GET && !is_urgent {
            if let Some(share) = &self.share {
                permits.push(take(share).await);
            }
            let _queued = host.queue.clone();
            permits.push(take(&host.bodies).await);
        }
        permits.push(take(&host.turns).await);
        if let retry_after_ms @ 1.. = host.quiet_ms(Duration::ZERO) {
            return Err(Fault { retry_after_ms, ..Fault::new("the origin has asked for a pause") });
        }
        let request = || self.client.request(method.clone(), url.clone()).headers(headers.clone());
        let send = || request().header(ACCEPT_ENCODING, "identity").send();
        let silences = self.watch.iter().map(|it| &it.silence).chain([&host.silence]);
        let owed = Vec::from_iter(silences.map(Silence::on_sent));
        let response = match send().await {
            // A server may close an idle connection just as it is used again.
            Err(error) if !error.is_connect() && !error.is_timeout() => send().await,
            response => response,
        };
        let response = response.map_err(|it| Fault::new(root_cause(it)))?;
        owed.into_iter().for_each(Owed::on_answered);
        let answer =
            Answer { response, turns: Turns { host, since: Instant::now(), _permits: permits } };
        if let Some(watch) = self.watch.as_ref().filter(|_| method == Method::HEAD) {
            let is_small = answer.validator().bytes.is_some_and(|it| it <= SMALL);
            let is_found = answer.response.status() == StatusCode::OK;
            watch.is_urgent.store(watch.is_of_kept_file && is_found && is_small, Relaxed);
        }
        Ok(answer)
    }
}
