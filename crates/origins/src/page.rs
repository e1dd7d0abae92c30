//! Reads a folder's page of links.

use html5gum::emitters::callback::{CallbackEmitter, CallbackEvent};
use html5gum::{Span, Tokenizer};
use percent_encoding::percent_decode_str;
use url::Url;

/// No longer link is followed.
pub const LINK_BYTES: usize = 32 << 10;

/// The words of a query that say where in a listing a page begins.
const PAGING: [&str; 14] = [
    "page",
    "p",
    "offset",
    "start",
    "skip",
    "from",
    "after",
    "marker",
    "cursor",
    "next",
    "pagetoken",
    "page_token",
    "continuation",
    "continuation-token",
];

/// How servers begin the titles of the pages that they make, and their links upwards.
const TITLES: [&str; 5] =
    ["index of", "directory listing", "listing of", "parent directory", "[to parent directory]"];

/// What a link to the next page says, beside arrows.
const ONWARD: [&str; 8] =
    ["next", "next page", "more", "load more", "show more", "older", "continue", "forward"];
const ARROWS: [char; 5] = ['>', '»', '›', '→', '▶'];

/// What a page has.
#[derive(Debug, PartialEq, Eq)]
pub enum Mark {
    /// A link, and whether it is marked as leading to the next page.
    Link(String, bool),
    /// The last link has words that may mean the next page.
    Onward,
    /// The next page, in a link that is not shown.
    Next(String),
    Base(String),
    /// The title of a listing.
    Title,
    /// Other text that is shown, or a script.
    Content,
}

/// It builds no tag whole, since one may have a million attributes.
pub fn marks(page: &[u8]) -> impl Iterator<Item = Mark> {
    let (mut tag, mut attribute, mut link, mut is_next) = (Vec::new(), Vec::new(), None, false);
    // The address of the link whose words are being read.
    let mut open = None::<String>;
    let emitter = CallbackEmitter::new(move |event: CallbackEvent<'_>, _: Span<()>| {
        let short = |it: &[u8]| it[..it.len().min(16)].to_vec();
        match event {
            CallbackEvent::OpenStartTag { name } => {
                (tag, link, is_next) = (short(name), None, false)
            }
            CallbackEvent::AttributeName { name } => attribute = short(name),
            CallbackEvent::AttributeValue { value } if value.len() <= LINK_BYTES => {
                match &*attribute {
                    b"href" if link.is_none() => link = Some(reference(value)),
                    b"rel" => is_next = names_next(&String::from_utf8_lossy(value)),
                    _ => {}
                }
            }
            CallbackEvent::CloseStartTag { .. } => {
                return match &*tag {
                    b"a" => {
                        open = link.take().filter(|it| !is_home(it));
                        Some(Mark::Link(open.clone()?, is_next))
                    }
                    b"link" if is_next => link.take().map(Mark::Next),
                    b"base" => link.take().map(Mark::Base),
                    b"script" => Some(Mark::Content),
                    _ => None,
                };
            }
            CallbackEvent::EndTag { name } => {
                open.take_if(|_| name == b"a");
                tag.clear();
            }
            CallbackEvent::String { value } if !value.trim_ascii().is_empty() => {
                let text = value.trim_ascii();
                let begins = |it: &str| {
                    text.get(..it.len()).is_some_and(|s| s.eq_ignore_ascii_case(it.as_bytes()))
                };
                return if TITLES.into_iter().any(begins) {
                    Some(Mark::Title)
                } else if open.take_if(|link| is_onward(text, link)).is_some() {
                    Some(Mark::Onward)
                } else {
                    (tag != b"title").then_some(Mark::Content)
                };
            }
            _ => {}
        }
        None
    });
    Tokenizer::new_with_emitter(page, emitter).flatten()
}

/// A file or a folder may be called `next` too.
fn is_onward(text: &[u8], link: &str) -> bool {
    let text = String::from_utf8_lossy(&text[..text.len().min(32)]).to_lowercase();
    let words =
        text.trim_matches(|it: char| it.is_whitespace() || it == '.' || ARROWS.contains(&it));
    let is_name = || link.to_lowercase().trim_end_matches('/').rsplit('/').next() == Some(words);
    words.is_empty() && text.contains(ARROWS) || ONWARD.contains(&words) && !is_name()
}

/// Any page may link to its site's front page, so that link is no sign of a listing.
fn is_home(link: &str) -> bool {
    link == "/" || Url::parse(link).is_ok_and(|it| it.path() == "/" && it.query().is_none())
}

/// An address as text. Bytes that are not UTF-8 stay what they are.
pub fn reference(bytes: &[u8]) -> String {
    let escaped = |it: std::str::Utf8Chunk| {
        format!(
            "{}{}",
            it.valid(),
            percent_encoding::percent_encode(it.invalid(), percent_encoding::CONTROLS)
        )
    };
    bytes.utf8_chunks().map(escaped).collect()
}

fn names_next(relations: &str) -> bool {
    relations.split_ascii_whitespace().any(|it| it.eq_ignore_ascii_case("next"))
}

/// The next page that a `Link` header names.
pub fn next_in_header(header: &str) -> Option<&str> {
    header.split('<').filter_map(|it| it.split_once('>')).find_map(|(link, rest)| {
        let relation = rest.split([';', ',']).filter_map(|it| it.split_once('='));
        let mut relation = relation.filter(|it| it.0.trim().eq_ignore_ascii_case("rel"));
        names_next(relation.next()?.1.trim().trim_matches('"')).then_some(link)
    })
}

/// Whether a link leads to another stretch of the listing of `folder`, and not to another order of it.
pub fn is_paging(link: &Url, folder: &Url) -> bool {
    link.path() == folder.path()
        && link.query_pairs().any(|it| PAGING.contains(&&*it.0.to_ascii_lowercase()))
}

/// Whether a link may do so, since it gives `folder` a number. Apache's `F` and `V` choose a style.
pub fn has_number(link: &Url, folder: &Url) -> bool {
    let is_number = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
    link.path() == folder.path()
        && link.query_pairs().any(|it| is_number(&it.1) && !matches!(&*it.0, "F" | "V"))
}

/// The name that `link` has straight in `folder`, with a `/` after a folder's. Behind a proxy, a server
/// may not know its scheme or its port.
pub fn name_in(link: &Url, folder: &Url) -> Option<Vec<u8>> {
    let (above, name) = link.path().strip_suffix('/').unwrap_or(link.path()).rsplit_once('/')?;
    let (own, slash) = (folder.path().strip_suffix('/')?, link.path().ends_with('/'));
    let is_inside = link.host() == folder.host()
        && (above == own || percent_decode_str(above).eq(percent_decode_str(own)));
    let mut name = Vec::from_iter(percent_decode_str(name));
    // Some servers escape a folder's own `/`.
    let slash = name.pop_if(|it| !slash && *it == b'/').is_some() || slash;
    let is_name = is_inside && !name.is_empty() && !name.contains(&b'/');
    name.extend(slash.then_some(b'/'));
    is_name.then_some(name)
}

#[test]
fn only_links_straight_into_the_folder_are_its_names() {
    let page = br##"<A HREF="../">up</A> <a href="?C=N;O=D">sort</a> <a href="#top">top</a>
        <a href="b%20c%FF.csv">x</a> <a href='a&amp;b'>x</a> <a href=/pub/d/>x</a>
        <a href="./e:f">x</a> <a href="d/deep">x</a> <a href="%2e%2e/out">x</a> <a href="x%2Fy">x</a>
        <a href="http://other.example/pub/g">x</a> <a href="mailto:h">x</a> <!-- <a href="i"> -->"##;
    let folder: Url = "http://origin.example/pub/".parse().unwrap();
    let name = |it| match it {
        Mark::Link(link, _) => name_in(&folder.join(&link).ok()?, &folder),
        _ => None,
    };
    let names = Vec::from_iter(marks(page).filter_map(name));
    assert_eq!(names, [&b"b c\xff.csv"[..], b"a&b", b"d/", b"e:f"]);
}

#[test]
fn a_link_header_names_the_next_page() {
    assert_eq!(
        next_in_header(r#"<?a=1,2>; rel="prev", <?b>; title=x; REL="last next""#),
        Some("?b")
    );
    assert_eq!(next_in_header("<next>; rel=prev"), None);
}
