//! An origin whose folders are pages of links, as nginx and Apache make them.

use crate::answer::{Answer, is_data};
use crate::budget::{Account, Charge};
use crate::page::{self, Mark, name_in};
use crate::requests::{Requests, fault, leaf};
use crate::walk::{Detail, Folder, Reading, Server};
use reqwest::Method;
use reqwest::header::{ETAG, LINK};
use selvedge_dataset::escape;
use selvedge_mirror::Fault;
use selvedge_types::Hash;
use std::collections::{BTreeSet, VecDeque};
use url::Url;

/// About what a link takes in memory, beside its text.
const LINK_COST: usize = 192;

pub struct Folders {
    pub requests: Requests,
    /// It ends with a `/`.
    pub root: Url,
}

/// The address of `path` under that of a folder.
pub fn beneath(folder: &Url, path: &[u8]) -> Url {
    let mut url = folder.clone();
    url.set_path(&format!("{}{}", folder.path(), escape(path)));
    url.set_query(None);
    url
}

/// A listing whose pages are being read.
struct Pages {
    folder: Folder,
    /// Where the first has been found.
    at: Url,
    /// Each with whether it is only guessed to be a page of this listing.
    due: VecDeque<(Url, bool)>,
    seen: BTreeSet<Hash>,
    /// Whether the one that is being read is such a guess.
    is_guess: bool,
    is_titled: bool,
    has_parent: bool,
    has_content: bool,
}

/// Stands for the words of a link's query, without their values.
fn form(link: &Url) -> Hash {
    Hash::of(Vec::from_iter(link.query_pairs().map(|it| it.0)).join("&").as_bytes())
}

/// Whether `link` hands on all of its page's query.
fn repeats_query(link: &Url, page: &Url) -> bool {
    page.query().is_some() && page.query_pairs().all(|it| link.query_pairs().any(|own| own == it))
}

impl Pages {
    fn follow(&mut self, next: Url) -> Result<(), Fault> {
        self.add_due(next, false)
    }

    fn add_due(&mut self, mut next: Url, is_guess: bool) -> Result<(), Fault> {
        next.set_fragment(None);
        // The next chapter or the next year is no page of this folder.
        let is_own = next.host() == self.at.host()
            && (next.query().is_some()
                || next.path().starts_with(self.at.path()) && !is_data(&next));
        if is_own && self.seen.insert(Hash::of(next.as_str().as_bytes())) {
            self.folder.add_page(next.as_str().len())?;
            self.due.push_back((next, is_guess));
        }
        Ok(())
    }

    /// Takes the links of the page that was found at `url`. `charge` lasts as long as that page.
    async fn read(&mut self, page: &[u8], url: &Url, charge: &mut Charge) -> Result<(), Fault> {
        // What is marked as the next page is a folder if it has names of its own.
        let mut own = name_in(url, &self.at).filter(|it| it.ends_with(b"/"));
        let (mut forms, mut doubtful) = (BTreeSet::new(), Vec::new());
        let (at, parent) = (self.at.clone(), self.at.join("..").ok());
        let (mut base, mut elsewhere) = (None, None);
        let (had, mut last, mut guesses) = (self.folder.len(), None, Vec::new());
        let (was_due, mut viewed) = (self.due.len(), BTreeSet::new());
        for (number, mark) in page::marks(page).enumerate() {
            if number % 256 == 255 {
                tokio::task::yield_now().await;
            }
            let resolve = |it: &str| base.as_ref().unwrap_or(url).join(it).ok();
            match mark {
                Mark::Title => self.is_titled = true,
                Mark::Content => self.has_content = true,
                Mark::Base(link) if base.is_none() => {
                    base = resolve(&link);
                    // The names in a folder above are the site's other pages.
                    let folder = base.as_ref().and_then(|it| it.join(".").ok());
                    elsewhere = folder.filter(|it| !at.as_str().starts_with(it.as_str()));
                }
                Mark::Base(_) => {}
                Mark::Onward => {
                    self.has_content = true;
                    charge
                        .add(LINK_COST + last.as_ref().map_or(0, |it: &Url| it.as_str().len()))?;
                    guesses.extend(last.take());
                }
                Mark::Next(link) => resolve(&link).map_or(Ok(()), |it| self.follow(it))?,
                Mark::Link(link, is_next) => {
                    last = resolve(&link);
                    let Some(mut link) = last.clone() else { continue };
                    link.set_fragment(None);
                    self.has_parent |= parent.as_ref().is_some_and(|it| it.path() == link.path());
                    if is_next || page::is_paging(&link, &at) {
                        self.follow(link.clone())?;
                    } else if page::has_number(&link, &at) {
                        charge.add(LINK_COST + link.as_str().len())?;
                        guesses.push(link.clone());
                    }
                    if let Some(name) = own.take_if(|_| name_in(&link, url).is_some()) {
                        self.folder.add(name, None)?;
                    }
                    let inside = name_in(&link, &at).map(|it| (it, link.query().is_some()));
                    let outside = || Some((name_in(&link, elsewhere.as_ref()?)?, true));
                    let Some((name, has_address)) = inside.or_else(outside) else { continue };
                    let (is_folder, has_query) = (name.ends_with(b"/"), link.query().is_some());
                    if is_next && is_folder {
                        continue;
                    } else if at.scheme() == "https" && link.scheme() == "http" {
                        _ = link.set_scheme("https");
                    }
                    if self.is_guess && repeats_query(&link, url) {
                        charge.add(LINK_COST + name.len())?;
                        viewed.insert(name.clone());
                    }
                    // A folder's query only orders its page.
                    if is_folder {
                        link.set_query(None);
                    } else if has_query {
                        charge.add(LINK_COST + name.len() + link.as_str().len())?;
                        if !is_data(&link) {
                            doubtful.push((name, link));
                            continue;
                        }
                        forms.insert(form(&link));
                    }
                    self.folder.add(name, has_address.then_some(Detail::Address(link)))?;
                }
            }
        }
        // Any other link with a query may be a search, unless the page's files of data have its like.
        for (name, link) in doubtful.into_iter().filter(|it| forms.contains(&form(&it.1))) {
            self.folder.add(name, Some(Detail::Address(link)))?;
        }
        // With its own addresses for the same names, it shows the folder as it was, or another branch.
        if self.folder.had_any(had, &viewed) {
            self.folder.truncate(had);
            self.due.truncate(was_due);
        }
        // A calendar or an order of the same names goes on for ever.
        if !guesses.is_empty() && (self.seen.len() == 1 || self.folder.has_grown_from(had)) {
            guesses.into_iter().try_for_each(|it| self.add_due(it, true))?;
        }
        Ok(())
    }
}

impl Folders {
    /// Asks for a page of a listing.
    async fn page(&self, url: &Url) -> Result<Answer, Fault> {
        let answer = self.requests.send(Method::GET, url).await?;
        let answer = answer.ok_or_else(|| fault(url, "there is no such folder"))?;
        if !answer.is_html() || answer.url().as_str().len() > page::LINK_BYTES + url.as_str().len()
        {
            return Err(fault(url, "it is not a folder's page in HTML"));
        }
        Ok(answer)
    }

    /// Asks for the next page that is due. A guess may lead to an archive of the folder, a login or nothing.
    async fn next_page(&self, pages: &mut Pages) -> Result<Option<Answer>, Fault> {
        while let Some((next, is_guess)) = pages.due.pop_front() {
            let doubt = |it: Fault| Fault {
                cause: format!("{}, at a link that may lead to a further page", it.cause),
                ..it
            };
            pages.is_guess = is_guess;
            let answer = match is_guess {
                true => self.requests.guess(&next).await.map_err(doubt)?.filter(Answer::is_html),
                false => Some(self.page(&next).await?),
            };
            let Some(answer) = answer else { continue };
            if answer.url().path() != next.path() && leaf(answer.url()) != leaf(&next) {
                return Err(fault(&next, "its next page redirects elsewhere"));
            }
            return Ok(Some(answer));
        }
        Ok(None)
    }
}

impl Server for Folders {
    fn lists_all(&self) -> bool {
        false
    }

    async fn folder(
        &self,
        path: &[u8],
        at: Option<Url>,
        account: &Account,
    ) -> Result<Folder, Fault> {
        let url = at.unwrap_or_else(|| beneath(&self.root, path));
        let mut answer = self.page(&url).await?;
        let (mut at, is_static) = (answer.url().clone(), answer.header(ETAG).is_some());
        let seen = BTreeSet::from([Hash::of(at.as_str().as_bytes())]);
        if !at.path().ends_with('/') {
            return Err(fault(&url, "it is not a folder's page in HTML"));
        }
        at.set_query(None);
        let (folder, (due, is_guess, is_titled, has_parent, has_content)) =
            (Folder::new(account), Default::default());
        let mut pages =
            Pages { folder, at, due, seen, is_guess, is_titled, has_parent, has_content };
        let named = |it: Fault| fault(&url, it.cause);
        loop {
            let (found, may_be_cut, mut charge) =
                (answer.url().clone(), answer.may_be_cut(), account.open());
            let headers =
                answer.response.headers().get_all(LINK).into_iter().flat_map(|it| it.to_str());
            let next = headers.filter_map(page::next_in_header).find_map(|it| found.join(it).ok());
            next.map_or(Ok(()), |it| pages.follow(it)).map_err(named)?;
            let page = answer.listing(&mut charge).await?;
            let is_end = |it: &[u8]| it.eq_ignore_ascii_case(b"</html");
            if may_be_cut && !page.windows(6).rev().take(4096).any(is_end) {
                return Err(fault(&url, "its page may be cut short"));
            }
            pages.read(&page, &found, &mut charge).await.map_err(named)?;
            drop((page, charge));
            let Some(next) = self.next_page(&mut pages).await? else { break };
            answer = next;
        }
        let Pages { mut folder, at, is_titled, has_parent, has_content, .. } = pages;
        // A server makes a listing for each request, so a page with a tag is somebody's `index.html`.
        let is_listing = is_titled || has_parent && !(is_static && folder.is_empty());
        if leaf(&at) != leaf(&url) && (folder.is_empty() || !is_listing) {
            return Err(fault(
                &url,
                format_args!("it redirects to {:.300}, which is no listing", at.path()),
            ));
        } else if folder.is_empty() && (has_content || is_static) && !is_listing {
            return Err(fault(
                &url,
                "its page lists no file, and is no listing; the origin must list each folder, with no index page in the way",
            ));
        }
        folder.moved = (at != url).then_some(at);
        folder.drop_stems();
        Ok(folder)
    }

    async fn file(
        &self,
        method: Method,
        path: &[u8],
        at: Option<Url>,
        first: u64,
    ) -> Result<Option<Reading>, Fault> {
        let own = beneath(&self.root, path);
        let mut url = at.unwrap_or_else(|| own.clone());
        let mut answer = self.requests.send(method.clone(), &url).await?;
        // A redirect may have led to another folder, whose word says nothing of this file.
        if answer.is_none() && url.path() != own.path() {
            (answer, url) = (self.requests.send(method, &own).await?, own);
        }
        match answer {
            Some(it) => Ok(Some((it.validator_of(&url), it.body(&self.requests, url, first)?))),
            None => Ok(None),
        }
    }
}
