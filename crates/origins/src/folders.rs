//! An origin whose folders are pages of links, as nginx and Apache make them.

use crate::requests::{Answer, Requests, fault};
use crate::walk::Server;
use html5gum::{Token, Tokenizer};
use percent_encoding::percent_decode_str;
use reqwest::Method;
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE, TRANSFER_ENCODING};
use selvedge_dataset::escape;
use selvedge_mirror::{Fault, Listed, Validator};
use url::Url;

pub struct Folders {
    pub requests: Requests,
    /// It ends with a `/`.
    pub root: Url,
}

/// The names that a folder's page links to, in order, with a `/` after each folder's.
fn names_in(page: &[u8], folder: &Url) -> Vec<Vec<u8>> {
    let decoded = |url: &Url| Vec::from_iter(percent_decode_str(url.path()));
    let (above, mut names) = (decoded(folder), Vec::new());
    for Ok(token) in Tokenizer::new(page) {
        if let Token::StartTag(tag) = token
            && *tag.name == b"a"
            && let Some(link) = tag.attributes.get(&b"href"[..])
            && let Ok(url) = folder.join(&String::from_utf8_lossy(link))
            && url.origin() == folder.origin()
            && url.query().is_none()
            && let Some(name @ [_, ..]) = decoded(&url).strip_prefix(&above[..])
            && !name[..name.len() - 1].contains(&b'/')
            && name != b"/"
        {
            names.push(name.to_vec());
        }
    }
    names.sort_unstable();
    names.dedup();
    // A page may link to a folder both with its `/` and without.
    let is_stem = |name: &Vec<u8>| names.binary_search(&[name, &b"/"[..]].concat()).is_ok();
    names.iter().filter(|it| !is_stem(it)).cloned().collect()
}

impl Folders {
    fn url(&self, path: &[u8]) -> Url {
        let mut url = self.root.clone();
        url.set_path(&format!("{}{}", self.root.path(), escape(path)));
        url
    }
}

impl Server for Folders {
    /// One that has gone since it was listed has nothing.
    async fn folder(&self, folder: &[u8]) -> Result<Vec<Listed>, Fault> {
        let url = self.url(folder);
        let answer = match self.requests.send(Method::GET, &url).await? {
            None if folder.is_empty() => return Err(fault(&url, "there is no such folder")),
            None => return Ok(Vec::new()),
            Some(answer) => answer,
        };
        let at = answer.url().clone();
        if !at.path().ends_with('/')
            || !answer.header(CONTENT_TYPE).is_some_and(|it| it.contains("html"))
        {
            return Err(fault(&url, "it is not a folder's page in HTML"));
        }
        // Nothing else shows whether a body that ends with its connection is whole.
        let is_framed =
            answer.header(CONTENT_LENGTH).or(answer.header(TRANSFER_ENCODING)).is_some();
        let page = answer.listing().await?;
        if !is_framed
            && !page.windows(6).rev().take(4096).any(|it| it.eq_ignore_ascii_case(b"</html"))
        {
            return Err(fault(&url, "its page may be cut short"));
        }
        Ok(names_in(&page, &at)
            .iter()
            .map(|name| Listed { path: [folder, name].concat(), validator: None })
            .collect())
    }

    async fn file(
        &self,
        method: Method,
        path: &[u8],
    ) -> Result<Option<(Validator, Answer)>, Fault> {
        let url = self.url(path);
        match self.requests.send(method, &url).await? {
            Some(it) if it.url().path().ends_with('/') => {
                Err(fault(&url, crate::requests::LEADS_TO_FOLDER))
            }
            answer => Ok(answer.map(|it| (it.validator(), it))),
        }
    }
}

#[test]
fn only_links_straight_into_the_folder_are_its_names() {
    let page = br##"<A HREF="../">up</A> <a href="?C=N;O=D">sort</a> <a href="#top">top</a>
        <a href="b%20c%FF.csv">x</a> <a href='a&amp;b'>x</a> <a href=/pub/d/>x</a> <a href="d">x</a>
        <a href="./e:f">x</a> <a href="d/deep">x</a> <a href="%2e%2e/out">x</a> <a href="x%2Fy">x</a>
        <a href="http://other.example/pub/g">x</a> <a href="mailto:h">x</a> <!-- <a href="i"> -->"##;
    let names = names_in(page, &"http://origin.example/pub/".parse().unwrap());
    assert_eq!(names, [&b"a&b"[..], b"b c\xff.csv", b"d/", b"e:f"]);
}
