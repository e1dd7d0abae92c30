//! Named tokens, and who makes a request.

use crate::net::Access;
use crate::{Hash, RoleId, SmolStr};
use alloc::{format, string::String, sync::Arc, vec::Vec};
use arrayvec::ArrayString;
use core::fmt;
use serde::{Deserialize, Serialize};

/// The most patterns that one token has.
const MAX_PATTERNS: usize = 64;
const MAX_PATTERN_BYTES: usize = 321;
const MAX_NAME_BYTES: usize = 63;
const AUTHOR_BYTES: usize = 80;

/// Stands for a named token. It is a hash of the token's public key, and so no secret.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenId(pub [u8; 16]);

impl TokenId {
    /// The id of the token with this public key.
    pub fn of(public_key: &[u8]) -> TokenId {
        TokenId(*Hash::of(public_key).0.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl fmt::Debug for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// What is to be done to a dataset or a role. Whoever may write may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Right {
    Read,
    Write,
}

/// What a named token allows.
///
/// A pattern with a `/` is for roles' addresses, and any other for datasets' names. In both, `*`
/// stands for any text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    /// The token's name.
    pub name: SmolStr,
    /// What it may read.
    pub read: Vec<SmolStr>,
    /// What it may read and write.
    pub write: Vec<SmolStr>,
    /// The most bytes that it may have stored, counting one copy.
    pub quota: Option<u64>,
}

fn matches(pattern: &str, name: &str) -> bool {
    let Some((first, rest)) = pattern.split_once('*') else { return pattern == name };
    let (middle, last) = rest.rsplit_once('*').unwrap_or(("", rest));
    let inside = name.strip_prefix(first).and_then(|it| it.strip_suffix(last));
    inside.is_some_and(|inside| {
        middle.split('*').try_fold(inside, |rest, part| Some(rest.split_once(part)?.1)).is_some()
    })
}

impl Grant {
    /// Says why no token can have this grant, if none can.
    pub fn check(&self) -> Result<(), String> {
        let is_plain = |text: &str, signs: &str| {
            !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || signs.contains(c))
        };
        let name = &self.name;
        if name.len() > MAX_NAME_BYTES || !is_plain(name, "-_.") || name.starts_with(['-', '.']) {
            return Err(format!(
                "a token's name has up to {MAX_NAME_BYTES} letters, digits and -_. and begins with \
                 neither - nor .; {:?} won't do",
                &name[..name.floor_char_boundary(2 * MAX_NAME_BYTES)]
            ));
        }
        if !(1..=MAX_PATTERNS).contains(&self.patterns(Right::Read).count()) {
            return Err(format!("a token has 1 to {MAX_PATTERNS} patterns to read or write"));
        }
        let is_legal = |pattern: &str| match pattern.split_once('/') {
            _ if pattern.len() > MAX_PATTERN_BYTES => false,
            Some((kind, name)) => is_plain(kind, "-_*") && RoleId::new("kind", name).is_ok(),
            None => is_plain(pattern, "-_.*"),
        };
        self.patterns(Right::Read).find(|it| !is_legal(it)).map_or(Ok(()), |bad| {
            Err(format!(
                "a pattern is a dataset's name or a role's KIND/NAME, with * for any text; {:?} won't do",
                &bad[..bad.floor_char_boundary(MAX_PATTERN_BYTES)]
            ))
        })
    }

    fn patterns(&self, right: Right) -> impl Iterator<Item = &SmolStr> {
        self.write.iter().chain(self.read.iter().filter(move |_| right == Right::Read))
    }

    /// Whether it has `right` to a dataset, or to a role if `subject` is an address.
    pub fn allows(&self, right: Right, subject: &str) -> bool {
        let is_role = subject.contains('/');
        self.patterns(right).any(|it| it.contains('/') == is_role && matches(it, subject))
    }

    /// The same, with the cause of a refusal.
    pub fn require(&self, right: Right, subject: &str) -> Result<(), String> {
        if self.allows(right, subject) {
            return Ok(());
        }
        let verb = if right == Right::Read { "read" } else { "write" };
        let noun = if subject.contains('/') { "role" } else { "dataset" };
        Err(self.may_not(format_args!("{verb} the {noun} {subject:.400}")))
    }

    /// Whether it has `right` to some dataset.
    pub fn has_datasets(&self, right: Right) -> bool {
        self.patterns(right).any(|it| !it.contains('/'))
    }

    /// Whether it has `right` to some role.
    pub fn has_roles(&self, right: Right) -> bool {
        self.patterns(right).any(|it| it.contains('/'))
    }

    /// The cause of a refusal.
    pub fn may_not(&self, deed: impl fmt::Display) -> String {
        format!("the token {} may not {deed}", self.name)
    }
}

/// The token that a client has proved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Principal {
    Reader,
    Writer,
    Admin,
    Named(TokenId, Arc<Grant>),
}

impl Principal {
    /// What it has proved.
    pub fn access(&self) -> Access {
        match self {
            Principal::Reader => Access::Read,
            Principal::Writer => Access::Write,
            Principal::Admin => Access::Admin,
            Principal::Named(id, _) => Access::Named(*id),
        }
    }

    /// Whoever has proved `access`. A peer that asks for itself counts as the admin.
    pub fn new(access: Access, grant: impl FnOnce(TokenId) -> Option<Arc<Grant>>) -> Principal {
        match access {
            Access::Named(id) => Principal::Named(id, grant(id).unwrap_or_default()),
            Access::Read => Principal::Reader,
            Access::Write => Principal::Writer,
            Access::Admin | Access::Peer => Principal::Admin,
        }
    }
}

/// Who has called a role's method. The peers work this out, so no client can choose it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Caller {
    /// One of the role's own timers, its start or its migration.
    Itself,
    /// A role. It acts in its own name, whoever has called it.
    Role(RoleId),
    /// A client with the read token.
    Reader,
    /// A client with the write token.
    Writer,
    /// A client with the admin token.
    Admin,
    /// A client with the token of this name.
    Token(SmolStr),
}

impl Caller {
    /// The name of its token, if it has a named one.
    pub fn token(&self) -> Option<&str> {
        if let Caller::Token(name) = self { Some(name) } else { None }
    }
}

impl From<&Principal> for Caller {
    fn from(client: &Principal) -> Caller {
        match client {
            Principal::Reader => Caller::Reader,
            Principal::Writer => Caller::Writer,
            Principal::Admin => Caller::Admin,
            Principal::Named(_, grant) => Caller::Token(grant.name.clone()),
        }
    }
}

impl fmt::Display for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Caller::Itself => f.write_str("the role itself"),
            Caller::Role(role) => write!(f, "the role {role}"),
            Caller::Reader => f.write_str("the read token"),
            Caller::Writer => f.write_str("the write token"),
            Caller::Admin => f.write_str("the admin token"),
            Caller::Token(name) => write!(f, "the token {name}"),
        }
    }
}

/// Who has made something, in a form that is small enough to keep with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    name: ArrayString<AUTHOR_BYTES>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    token: Option<TokenId>,
}

impl Author {
    /// `token` is the id of the caller's named token.
    #[doc(hidden)]
    pub fn new(caller: &Caller, token: Option<TokenId>) -> Author {
        let name = match caller {
            Caller::Token(name) => format!("token:{name}"),
            Caller::Role(role) => format!("role:{role}"),
            Caller::Itself => "itself".into(),
            Caller::Reader => "read".into(),
            Caller::Writer => "write".into(),
            Caller::Admin => "admin".into(),
        };
        let name = ArrayString::from(&name[..name.floor_char_boundary(AUTHOR_BYTES)]);
        Author { name: name.expect("it has been cut to fit"), token }
    }

    /// `token:NAME`, `role:KIND/NAME`, or `write` or `admin` for the fabric's own tokens.
    /// A role's address is cut after 75 bytes.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its named token, whose quota it is charged to.
    #[doc(hidden)]
    pub fn token(&self) -> Option<TokenId> {
        self.token
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_covers_only_its_own_sort_and_right() {
        for (pattern, yes, no) in [
            ("*", "a", "list/a"),
            ("*/*", "list/a", "a"),
            ("w-*", "w-", "w"),
            ("w", "w", "w2"),
            ("a*a", "aa", "a"),
            ("a*b*c*d", "a.b.c.d", "a.c.b.d"),
            ("index/w-*", "index/w-1", "index2/w-1"),
        ] {
            let grant =
                Grant { name: "t".into(), read: [pattern.into()].into(), ..Grant::default() };
            assert_eq!(grant.check(), Ok(()));
            assert!(
                grant.allows(Right::Read, yes) && !grant.allows(Right::Write, yes),
                "{pattern}"
            );
            assert!(!grant.allows(Right::Read, no), "{pattern}");
        }
    }
}
