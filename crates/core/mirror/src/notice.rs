//! Tells a web page that an origin stores under another name from a notice in a file's place.
//!
//! **No page takes the place of other data unasked.** The origin says what else it knows.

use crate::fetch::Stop;
use crate::slice::shown;
use crate::{Fault, Validator};
use alloc::{format, string::String};
use futures_util::TryStreamExt;
use selvedge_dataset::{Datasets, Entry, Error, Fabric, Kind};

/// So much of a file shows whether it is a page.
const START_BYTES: usize = 1024;

/// What speaks for a body that is called HTML, though its name is not a page's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageName {
    /// Pages are often stored under such a name.
    Likely,
    /// It is a name of data.
    Unlikely,
}

/// What is known of a path before its fetch.
#[derive(Clone, Copy)]
pub(crate) enum Before<'a> {
    /// What the tree has there.
    Tree(Option<&'a Entry>),
    /// The dataset whose latest version tells.
    Latest(&'a str),
    /// An operator has looked at the origin, and takes it as it is.
    Allowed,
}

/// Whether a body that starts so is a web page.
pub fn begins_as_page(bytes: &[u8]) -> bool {
    let start =
        String::from_utf8_lossy(&bytes[..bytes.len().min(START_BYTES)]).to_ascii_lowercase();
    let start = start.trim_start_matches('\u{feff}').trim_start();
    let tags = ["<!doctype html", "<html", "<head>", "<body", "<h1"];
    start.starts_with('<') && tags.iter().any(|it| start.contains(it))
}

/// Refuses a page that has come for `path`, unless it is likely to be the file.
pub(crate) async fn check<S: Fabric>(
    datasets: &Datasets<S>,
    path: &[u8],
    before: Before<'_>,
    validator: &Validator,
) -> Result<(), Stop> {
    let (kept, remedy) = match before {
        Before::Allowed => return Ok(()),
        Before::Tree(kept) => {
            (kept.cloned(), "; if it is the file, give `selvedge mirror sync` with --allow-shrink")
        }
        Before::Latest(name) => match datasets.resolve(name, None).await {
            Err(Error::Retired(_) | Error::NotFound(_)) => (None, ""),
            latest => (datasets.find(&latest?.version, path).await?, ""),
        },
    };
    // A stored file has a validator, and a notice is mostly made for its request.
    let is_stored = validator.modified.is_some() || validator.tag.is_some();
    let is_file = match kept {
        Some(Entry { kind: Kind::File(file), modified, .. }) => {
            let first =
                async { datasets.read(&file, 0..START_BYTES as u64, 1).await?.try_next().await };
            let was_page = match first.await {
                Err(error) if error.is_takedown() => false,
                start => start?.is_some_and(|it| begins_as_page(&it)),
            };
            was_page && (is_stored || modified.nanos == 0)
        }
        _ => is_stored && validator.page == Some(PageName::Likely),
    };
    let cause = || format!("{}: a web page comes in its place{remedy}", shown(path));
    if is_file { Ok(()) } else { Err(Fault::new(cause()).into()) }
}
