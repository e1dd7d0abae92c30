//! How people name a dataset, a version, or a path in one.

use crate::{Error, Result};
use alloc::{format, string::String, vec::Vec};
use core::{fmt, str::FromStr};

const MAX_NAME_BYTES: usize = 63;

/// Says why `name` can't be a dataset's, if it can't. A name needs no escaping in a URL.
pub fn check_name(name: &str) -> Result {
    let is_legal = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_legal.then_some(()).ok_or_else(|| {
        Error::Invalid(format!(
            "a dataset's name has up to {MAX_NAME_BYTES} letters, digits and -_. and begins with \
             a letter or digit; {:?} won't do",
            &name[..name.floor_char_boundary(2 * MAX_NAME_BYTES)]
        ))
    })
}

/// Says why `tag` can't name a version, if it can't.
pub(crate) fn check_tag(tag: &str) -> Result {
    let is_legal =
        check_name(tag).is_ok() && tag != "latest" && !tag.bytes().all(|it| it.is_ascii_digit());
    is_legal.then_some(()).ok_or_else(|| {
        Error::Invalid(format!(
            "a tag is like a dataset's name, but neither a number nor `latest`; {:?} won't do",
            &tag[..tag.floor_char_boundary(2 * MAX_NAME_BYTES)]
        ))
    })
}

/// An address whose version may be a tag. [`Datasets::locate`](crate::Datasets::locate) finds its number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reference {
    pub(crate) address: Address,
    pub(crate) tag: Option<String>,
}

impl Reference {
    /// `version` is a number, a tag or `latest`.
    pub fn new(name: &str, version: &str, path: &[u8]) -> Result<Reference> {
        let tag = check_tag(version).is_ok().then(|| version.into());
        Ok(Reference {
            address: Address::new(name, if tag.is_some() { "latest" } else { version }, path)?,
            tag,
        })
    }

    /// Reads `NAME[@VERSION][/PATH]`.
    pub fn parse(text: &[u8]) -> Result<Reference> {
        split(text, Reference::new)
    }

    /// Whether its version is a tag.
    pub fn has_tag(&self) -> bool {
        self.tag.is_some()
    }

    /// Its dataset and its tag, if it has one and no path.
    pub fn as_tag(&self) -> Option<(&str, &str)> {
        Some((&self.address.name, self.tag.as_deref().filter(|_| self.address.path.is_empty())?))
    }
}

fn split<T>(text: &[u8], new: impl FnOnce(&str, &str, &[u8]) -> T) -> T {
    let (head, path) = text.split_at(text.iter().take_while(|&&byte| byte != b'/').count());
    let head = String::from_utf8_lossy(head);
    let (name, version) = head.split_once('@').unwrap_or((&head, "latest"));
    new(name, version, path)
}

/// `NAME[@VERSION][/PATH]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// The dataset.
    pub name: String,
    /// `None` is the latest.
    pub version: Option<u64>,
    /// Names with one `/` between them. The root's is empty.
    pub path: Vec<u8>,
}

impl Address {
    /// `version` is a number or `latest`.
    pub fn new(name: &str, version: &str, path: &[u8]) -> Result<Address> {
        check_name(name)?;
        let version = match version.parse() {
            _ if version == "latest" => None,
            Ok(number) if !version.starts_with('+') => Some(number),
            _ => {
                Err(Error::Invalid(format!("a version is a number or `latest`, not {version:?}")))?
            }
        };
        let names: Vec<_> = crate::page::names(path).collect();
        Ok(Address { name: name.into(), version, path: names.join(&b'/') })
    }

    /// Reads one whose path need not be UTF-8.
    pub fn parse(text: &[u8]) -> Result<Address> {
        split(text, Address::new)
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Address> {
        Address::parse(text.as_bytes())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)?;
        self.version.iter().try_for_each(|number| write!(f, "@{number}"))?;
        crate::page::names(&self.path)
            .try_for_each(|it| write!(f, "/{}", String::from_utf8_lossy(it)))
    }
}
