//! Reads what an origin has answered: a listing whole, and a file across broken connections.

use crate::budget::Charge;
use crate::requests::{Requests, Turns, fault, leaf, root_cause};
use futures_util::stream;
use reqwest::header::{
    ACCEPT_RANGES, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, DATE, ETAG,
    HeaderMap, HeaderName, IF_RANGE, LAST_MODIFIED, RANGE, RETRY_AFTER, TRANSFER_ENCODING,
};
use reqwest::{Method, Response, StatusCode, Version};
use selvedge_mirror::{Body, Fault, PageName, Validator, begins_as_page};
use selvedge_types::Bytes;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use url::Url;

/// A listing's page is read whole, and within this time.
const LISTING_BYTES: usize = 64 << 20;
const LISTING_SPAN: Duration = Duration::from_secs(600);
/// A body that states no length is taken for a live stream after this.
const UNSTATED_SPAN: Duration = Duration::from_secs(6 * 3600);
/// The seconds before each try to resume a body that has got no further.
const RESUMES: [u64; 4] = [0, 1, 2, 4];
/// After this a body makes way for requests that wait at its host, if it can resume.
const TURN: Duration = Duration::from_secs(5);
/// The longest pause that a body waits out.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Each coding, and the endings of the files that are made so.
const CODINGS: [(&str, &[&str]); 7] = [
    ("gzip", &["gz", "tgz", "svgz", "bgz"]),
    ("br", &["br"]),
    ("zstd", &["zst", "tzst"]),
    ("compress", &["z"]),
    ("bzip2", &["bz2", "tbz2"]),
    ("xz", &["xz", "txz"]),
    ("deflate", &[]),
];

/// An answer whose body has yet to be read.
pub struct Answer {
    pub response: Response,
    pub turns: Turns,
}

/// What follows the last dot of a name, in lower case.
pub fn ending(url: &Url) -> Option<String> {
    Some(String::from_utf8_lossy(&leaf(url)).rsplit_once('.')?.1.to_ascii_lowercase())
}

impl Answer {
    pub fn header(&self, name: HeaderName) -> Option<&str> {
        self.response.headers().get(name)?.to_str().ok()
    }

    /// The items of a header that is a list, in lower case.
    fn items(&self, name: HeaderName) -> impl Iterator<Item = String> {
        let lines = self.response.headers().get_all(name).into_iter().flat_map(|it| it.to_str());
        lines.flat_map(|it| it.split(',')).map(|it| it.trim().to_ascii_lowercase())
    }

    fn time(&self, name: HeaderName) -> Option<SystemTime> {
        httpdate::parse_http_date(self.header(name)?).ok()
    }

    pub fn pause(&self) -> Duration {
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

    pub fn is_html(&self) -> bool {
        self.items(CONTENT_TYPE).any(|it| it.starts_with("text/html") || it.contains("/xhtml"))
    }

    /// Drops the type of a bucket's object, which is whatever it was stored with. A proxy's notice keeps its own.
    pub fn untype_object(&mut self) {
        let headers = self.response.headers_mut();
        if headers.contains_key(ETAG) && headers.keys().any(|it| it.as_str().starts_with("x-amz-"))
        {
            headers.remove(CONTENT_TYPE);
        }
    }

    fn length(&self) -> Option<u64> {
        let is_valid = self.header(TRANSFER_ENCODING).is_none();
        self.header(CONTENT_LENGTH).filter(|_| is_valid)?.parse().ok()
    }

    /// Whether its body ends only with its connection.
    pub fn may_be_cut(&self) -> bool {
        self.length().is_none()
            && self.items(TRANSFER_ENCODING).last().is_none_or(|it| it != "chunked")
            && self.response.version() < Version::HTTP_2
    }

    /// Many servers make their tags from a file's size and its time in seconds.
    pub fn validator(&self) -> Validator {
        let seconds =
            |name| Some(self.time(name)?.duration_since(UNIX_EPOCH).ok()?.as_secs() as i64);
        let modified = seconds(LAST_MODIFIED);
        Validator {
            modified,
            tag: self.header(ETAG).map(tag_of),
            bytes: self.length(),
            is_fresh: modified.zip(seconds(DATE)).is_some_and(|(it, now)| it.abs_diff(now) <= 1),
            may_be_cut: self.may_be_cut(),
            may_resume: self.length().is_some()
                && self.items(ACCEPT_RANGES).any(|it| it == "bytes")
                && (modified.is_some()
                    || self.header(ETAG).is_some_and(|it| !it.starts_with("W/"))),
            page: None,
        }
    }

    /// The same, as that of the file that was `asked` for.
    pub fn validator_of(&self, asked: &Url) -> Validator {
        let page = (self.is_html() && !is_page(asked)).then(|| page_name(asked));
        Validator { page, ..self.validator() }
    }

    /// Refuses a body that is compressed, unless the name that was `asked` for says so too.
    fn check_coding(&self, asked: &Url) -> Result<(), Fault> {
        // Apache goes by each of a name's endings, as in `a.gz.md5`.
        let leaf = String::from_utf8_lossy(&leaf(asked)).to_ascii_lowercase();
        let is_own = |it: &&str| CODINGS.iter().any(|coding| coding.1.contains(it));
        let mut own = leaf.split('.').skip(1).filter(is_own).last();
        let content = self.items(CONTENT_ENCODING).map(|it| (it, true));
        for (name, is_content) in content.chain(self.items(TRANSFER_ENCODING).map(|it| (it, false)))
        {
            if let Some((_, endings)) =
                CODINGS.iter().find(|it| it.0 == name.trim_start_matches("x-"))
                && own.take_if(|it| is_content && endings.contains(it)).is_none()
            {
                return Err(fault(
                    asked,
                    format_args!("it comes compressed with {name}, which was not asked for"),
                ));
            }
        }
        Ok(())
    }

    /// The bytes of the file that was `asked` for, but for the `first`. They end with a fault if they are known to be cut short.
    pub fn body(self, requests: &Requests, asked: Url, first: u64) -> Result<Body, Fault> {
        self.check_coding(&asked)?;
        let validator = self.validator_of(&asked);
        // A weak tag may not be given, and a date is strong only once its second is over.
        let tag = self.header(ETAG).filter(|it| !it.starts_with("W/"));
        let proof = tag.or(self.header(LAST_MODIFIED).filter(|_| !validator.is_fresh));
        let download = Download {
            requests: requests.clone(),
            proof: proof.map(String::from),
            takes_ranges: proof.is_some() && validator.may_resume,
            answer: (first == 0).then_some(self),
            is_begun: first == 0,
            began: Instant::now(),
            asked,
            validator,
            read: first,
        };
        Ok(Box::pin(stream::try_unfold(download, async |mut it| {
            Ok(it.next().await?.map(|bytes| (bytes, it)))
        })))
    }

    /// The whole body of a listing. Its parser may copy it, so `charge` has it twice.
    pub async fn listing(mut self, charge: &mut Charge) -> Result<Vec<u8>, Fault> {
        let (url, began, mut all) = (self.url().clone(), Instant::now(), Vec::new());
        self.check_coding(&url)?;
        while let Some(bytes) =
            self.response.chunk().await.map_err(|it| fault(&url, root_cause(it)))?
        {
            if all.len() + bytes.len() > LISTING_BYTES {
                return Err(fault(&url, "its listing is over 64 MiB"));
            } else if began.elapsed() > LISTING_SPAN {
                return Err(fault(&url, "its listing has not ended in ten minutes"));
            }
            charge.add(2 * bytes.len()).map_err(|it| fault(&url, it.cause))?;
            all.extend_from_slice(&bytes);
        }
        Ok(all)
    }
}

/// Whether a name is a web page's, or that of a program that makes one.
fn is_page(url: &Url) -> bool {
    const PAGES: [&str; 11] =
        ["xht", "php", "asp", "aspx", "ashx", "jsp", "do", "action", "pl", "cgi", "cfm"];
    String::from_utf8_lossy(&leaf(url)).to_ascii_lowercase().contains("htm")
        || ending(url).is_some_and(|it| PAGES.contains(&&*it))
}

/// Whether a name has an ending, and is no page's.
pub fn is_data(url: &Url) -> bool {
    !is_page(url) && ending(url).is_some()
}

/// Pages are also stored as templates, under their sites' names, and under plain words.
fn page_name(url: &Url) -> PageName {
    const ENDINGS: &str = "jinja jinja2 j2 tmpl tpl template hbs handlebars mustache ejs erb twig \
        liquid njk vm ftl com org net edu gov";
    let is_likely = match ending(url) {
        Some(ending) => ENDINGS.split(' ').any(|it| it == ending),
        // A number or a hash names a part of something.
        None => !leaf(url).iter().all(u8::is_ascii_hexdigit),
    };
    if is_likely { PageName::Likely } else { PageName::Unlikely }
}

struct Download {
    requests: Requests,
    asked: Url,
    answer: Option<Answer>,
    validator: Validator,
    /// What `If-Range` is given.
    proof: Option<String>,
    takes_ranges: bool,
    /// Unset until the rest of another owner's download has been asked for.
    is_begun: bool,
    began: Instant,
    read: u64,
}

impl Download {
    async fn next(&mut self) -> Result<Option<Bytes>, Fault> {
        let mut pauses = RESUMES.into_iter().map(Duration::from_secs);
        self.requests.budget.room().await;
        if !std::mem::replace(&mut self.is_begun, true) {
            let resumed = self.resume(&mut pauses.clone()).await;
            resumed.ok_or_else(|| fault(&self.asked, "it did not resume after a failover"))?;
        }
        let may_pause =
            self.takes_ranges && self.read > 0 && Some(self.read) < self.validator.bytes;
        if let Some(answer) = self.answer.take_if(|it| may_pause && it.turns.is_wanted_after(TURN))
        {
            let host = answer.turns.host.clone();
            drop(answer);
            if self.resume(&mut pauses.clone()).await.is_none() {
                host.note_no_resume();
                return Err(fault(
                    &self.asked,
                    "it made way for another request, and did not resume",
                ));
            }
        }
        while let Some(answer) = &mut self.answer {
            let broken = match answer.response.chunk().await {
                Ok(Some(bytes)) => return self.admit(bytes).await.map(Some),
                Ok(None) if self.validator.bytes.is_none_or(|it| it <= self.read) => break,
                // An origin may give less of a range than was asked for.
                Ok(None) => fault(&self.asked, "it is cut short"),
                Err(error) => fault(&self.asked, root_cause(error)),
            };
            self.answer = None;
            self.resume(&mut pauses).await.ok_or(broken)?;
        }
        Ok(None)
    }

    /// Whether the origin gives this same page for a name beside it that it can't have.
    async fn is_for_any_name(&mut self) -> bool {
        let (mut other, own) = (self.asked.clone(), &self.validator);
        let (above, name) = self.asked.path().rsplit_once('/').unwrap_or_default();
        other.set_path(&format!("{above}/no-such-file-{name}"));
        let answer = self.requests.send(Method::HEAD, &other).await.ok().flatten();
        answer.filter(Answer::is_html).map(|it| it.validator()).is_some_and(|it| {
            (it.tag == own.tag || it.modified.is_some() && it.modified == own.modified)
                && it.bytes.zip(own.bytes).is_none_or(|(a, b)| a == b)
        })
    }

    async fn admit(&mut self, bytes: Bytes) -> Result<Bytes, Fault> {
        let is_page = self.read == 0 && self.validator.page.is_some() && begins_as_page(&bytes);
        if is_page && self.is_for_any_name().await {
            return Err(fault(&self.asked, "a web page comes in its place"));
        } else if self.validator.bytes.is_none() && self.began.elapsed() > UNSTATED_SPAN {
            return Err(fault(&self.asked, "it states no length, and has not ended in six hours"));
        }
        self.read += bytes.len() as u64;
        Ok(bytes)
    }

    /// Asks for the rest. It goes by way of the first address, since a redirect's may have expired.
    async fn resume(&mut self, pauses: &mut impl Iterator<Item = Duration>) -> Option<()> {
        let (first, total) = (self.read, self.validator.bytes.filter(|_| self.read > 0)?);
        let range = format!("bytes={first}-").try_into().ok()?;
        let headers = HeaderMap::from_iter([
            (RANGE, range),
            (IF_RANGE, self.proof.as_ref()?.try_into().ok()?),
        ]);
        let mut quiet = Duration::ZERO;
        loop {
            tokio::time::sleep(pauses.next()?.max(quiet)).await;
            let answer = match self.requests.send_with(Method::GET, &self.asked, &headers).await {
                Ok(answer) => answer?,
                Err(fault) => {
                    let wanted = Duration::from_millis(fault.retry_after_ms);
                    quiet = Some(wanted).filter(|&it| it <= LONGEST_PAUSE)?;
                    continue;
                }
            };
            // Not every server heeds `If-Range`, and another of several may have begun the file.
            let now = answer.validator();
            let is_same = now.tag == self.validator.tag
                && now.modified.map_or(now.tag.is_some(), |it| Some(it) == self.validator.modified);
            if !is_same {
                continue;
            }
            let range = answer.header(CONTENT_RANGE)?;
            let is_rest = answer.response.status() == StatusCode::PARTIAL_CONTENT
                && range.starts_with(&format!("bytes {first}-"))
                && range.ends_with(&format!("/{total}"))
                && answer.check_coding(&self.asked).is_ok();
            return is_rest.then(|| self.answer = Some(answer));
        }
    }
}

/// An entity tag, without what a proxy or a listing may add.
pub fn tag_of(text: &str) -> String {
    text.trim_start_matches("W/").trim_matches('"').into()
}
