//! The stored format of a tree: a line of magic, then postcard. Append variants, and change no field.

use crate::{Error, Result};
use alloc::{format, string::String, vec::Vec};
use core::cmp::Ordering;
use selvedge_role::stored;
use selvedge_types::file::ChunkList;
use selvedge_types::{Bytes, Hash};
use serde::{Deserialize, Serialize};

/// Begins every page. The number is the format's version.
const MAGIC: &[u8] = b"selvedge tree 1\n";

/// No page or list of a tree is larger, which bounds an audit's memory.
const MAX_PAGE_BYTES: usize = 256 << 10;

/// Linux's limits on a name, and on a link's target.
pub(crate) const MAX_NAME_BYTES: usize = 255;
const MAX_TARGET_BYTES: usize = 4095;

/// How deep folders may nest.
pub const MAX_DEPTH: usize = 256;

/// What lies in and under a page. Whatever occurs twice counts twice.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Regular files.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// Pages, lists and pieces.
    pub chunks: u64,
    /// Their size.
    pub stored: u64,
}

impl Totals {
    pub(crate) fn of_chunk(bytes: u64) -> Totals {
        Totals { chunks: 1, stored: bytes, ..Totals::default() }
    }

    pub(crate) fn plus(self, other: Totals) -> Totals {
        Totals {
            files: self.files.saturating_add(other.files),
            bytes: self.bytes.saturating_add(other.bytes),
            chunks: self.chunks.saturating_add(other.chunks),
            stored: self.stored.saturating_add(other.stored),
        }
    }
}

/// A page or a list, with all that is under it.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    /// Its chunk.
    pub hash: Hash,
    /// What it covers.
    pub totals: Totals,
}

/// When something was last changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Modified {
    /// Since 1970.
    pub seconds: i64,
    /// Below a billion.
    pub nanos: u32,
}

impl Modified {
    /// From milliseconds since 1970.
    pub fn from_ms(ms: u64) -> Modified {
        Modified { seconds: (ms / 1000) as i64, nanos: (ms % 1000) as u32 * 1_000_000 }
    }
}

/// One name in a folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Any name that Linux allows. A version's root has none.
    pub name: Bytes,
    /// Its time.
    pub modified: Modified,
    /// What it is.
    pub kind: Kind,
}

/// What a name stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A regular file.
    File(File),
    /// A folder, by its top page.
    Folder(Node),
    /// A symbolic link, with its target.
    Link(Bytes),
}

/// A regular file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Whether its owner may run it.
    pub is_executable: bool,
    /// Where its bytes are.
    pub content: Content,
}

/// Where a file's bytes are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Content {
    /// In its folder's page.
    Inline(Bytes),
    /// In one chunk.
    Piece { hash: Hash, bytes: u64 },
    /// In the pieces that a [`ChunkList`] names. `hash` is that of all the bytes.
    Listed { hash: Hash, list: Node },
}

impl File {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.totals().bytes
    }

    /// The BLAKE3 hash of its bytes.
    pub fn hash(&self) -> Hash {
        match &self.content {
            Content::Inline(bytes) => Hash::of(bytes),
            Content::Piece { hash, .. } | Content::Listed { hash, .. } => *hash,
        }
    }

    /// The name whose takedown bans these bytes as a file of any dataset. No chunk can have it.
    pub fn ban(&self) -> Hash {
        File::ban_of(self.hash())
    }

    /// The same for the file that has this [hash](File::hash).
    pub fn ban_of(hash: Hash) -> Hash {
        Hash(blake3::derive_key("selvedge dataset ban 1", &hash.0))
    }

    fn totals(&self) -> Totals {
        let totals = match &self.content {
            Content::Inline(bytes) => Totals { bytes: bytes.len() as u64, ..Totals::default() },
            &Content::Piece { bytes, .. } => Totals { bytes, ..Totals::of_chunk(bytes) },
            Content::Listed { list, .. } => list.totals,
        };
        Totals { files: 1, ..totals }
    }
}

/// A chunk that another names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Child {
    pub hash: Hash,
    /// Whether it is a file's bytes, which name nothing whatever they look like.
    pub is_piece: bool,
    /// Its size, if it is said to name no other chunk.
    pub leaf_bytes: Option<u64>,
}

impl From<&Node> for Child {
    fn from(&Node { hash, totals }: &Node) -> Child {
        Child { hash, is_piece: false, leaf_bytes: (totals.chunks == 1).then_some(totals.stored) }
    }
}

impl Kind {
    pub(crate) fn child(&self) -> Option<Child> {
        match self {
            Kind::File(File { content: Content::Inline(_), .. }) | Kind::Link(_) => None,
            &Kind::File(File { content: Content::Piece { hash, bytes }, .. }) => {
                Some(Child { hash, is_piece: true, leaf_bytes: Some(bytes) })
            }
            Kind::File(File { content: Content::Listed { list: node, .. }, .. })
            | Kind::Folder(node) => Some(node.into()),
        }
    }

    /// What it covers.
    pub fn totals(&self) -> Totals {
        match self {
            Kind::File(file) => file.totals(),
            Kind::Folder(node) => node.totals,
            Kind::Link(_) => Totals::default(),
        }
    }
}

impl Entry {
    /// What a folder is sorted by: the name, with a `/` after a folder's. So a walk meets whole
    /// paths in the order of their bytes.
    pub fn key(&self) -> Vec<u8> {
        Entry::key_of(&self.name, matches!(self.kind, Kind::Folder(_)))
    }

    /// How its [key](Entry::key) compares with `key`.
    pub(crate) fn cmp_key(&self, key: &[u8]) -> Ordering {
        let (start, rest) = key.split_at(key.len().min(self.name.len()));
        let end: &[u8] = if matches!(self.kind, Kind::Folder(_)) { b"/" } else { b"" };
        self.name[..].cmp(start).then_with(|| end.cmp(rest))
    }

    /// The [key](Entry::key) that an entry would have.
    pub fn key_of(name: &[u8], is_folder: bool) -> Vec<u8> {
        [name, if is_folder { b"/" } else { b"" }].concat()
    }

    /// Says why no folder can have it, if none can.
    pub fn check(&self) -> Result {
        let is_text = |text: &[u8], most| (1..=most).contains(&text.len()) && !text.contains(&0);
        let name = &self.name[..];
        let fault = match &self.kind {
            _ if !is_text(name, MAX_NAME_BYTES) || name.contains(&b'/') => "name",
            _ if matches!(name, b"." | b"..") => "name",
            _ if self.modified.nanos >= 1_000_000_000 => "time",
            Kind::Link(target) if !is_text(target, MAX_TARGET_BYTES) => "target",
            _ => return Ok(()),
        };
        let name = String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_BYTES)]);
        Err(Error::Invalid(format!("{name:?} has a {fault} that no file system allows")))
    }
}

/// A stretch of a large folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Its lowest [key](Entry::key).
    pub first: Bytes,
    /// Its highest.
    pub last: Bytes,
    /// Its page.
    pub node: Node,
}

/// One chunk of a folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Page {
    Entries(Vec<Entry>),
    /// At `depth` 0 the branches' pages have entries.
    Branches {
        depth: u8,
        branches: Vec<Branch>,
    },
}

impl Page {
    pub fn encode(&self) -> Bytes {
        let page = postcard::to_extend(self, MAGIC.to_vec()).expect("a page is encodable");
        assert!(page.len() <= MAX_PAGE_BYTES, "every page that is written can be read");
        page.into()
    }

    /// Anyone who may write can make a page, so this checks its names and their order.
    pub fn decode(chunk: &[u8]) -> Option<Page> {
        let body = chunk.strip_prefix(MAGIC).filter(|_| chunk.len() <= MAX_PAGE_BYTES)?;
        let (page, rest) = postcard::take_from_bytes(body).ok()?;
        let is_sound = match &page {
            Page::Entries(entries) => {
                entries.iter().all(|entry| entry.check().is_ok())
                    && entries.iter().map(Entry::key).is_sorted_by(|a, b| a < b)
            }
            Page::Branches { branches, .. } => {
                branches.iter().all(|it| it.first <= it.last)
                    && branches.is_sorted_by(|a, b| a.last < b.first)
            }
        };
        (is_sound && rest.is_empty()).then_some(page)
    }

    /// Its lowest and highest keys, unless it is empty.
    pub fn span(&self) -> Option<(Bytes, Bytes)> {
        Some(match self {
            Page::Entries(all) => (all.first()?.key().into(), all.last()?.key().into()),
            Page::Branches { branches: all, .. } => {
                (all.first()?.first.clone(), all.last()?.last.clone())
            }
        })
    }

    /// Whether its lowest and highest keys are what `branch` says.
    pub fn spans(&self, Branch { first, last, .. }: &Branch) -> bool {
        match self {
            Page::Entries(all) => (all.first().zip(all.last()))
                .is_some_and(|(a, z)| a.cmp_key(first).is_eq() && z.cmp_key(last).is_eq()),
            Page::Branches { branches: all, .. } => {
                all.first().zip(all.last()).is_some_and(|(a, z)| a.first == first && z.last == last)
            }
        }
    }

    /// How many entries or branches it has.
    pub fn len(&self) -> usize {
        match self {
            Page::Entries(all) => all.len(),
            Page::Branches { branches, .. } => branches.len(),
        }
    }

    /// Its files, with their names.
    pub fn files(&self) -> impl Iterator<Item = (&[u8], &File)> {
        let entries = if let Page::Entries(entries) = self { &entries[..] } else { &[] };
        entries.iter().filter_map(|entry| match &entry.kind {
            Kind::File(file) => Some((&entry.name[..], file)),
            _ => None,
        })
    }

    /// How many levels of pages lie under it in its folder.
    pub fn height(&self) -> u16 {
        if let Page::Branches { depth, .. } = self { u16::from(*depth) + 1 } else { 0 }
    }
}

/// The chunks that a page or a list names, or `None` if it is neither.
pub(crate) fn children(chunk: &[u8]) -> Option<Vec<Child>> {
    Some(match Page::decode(chunk) {
        Some(Page::Entries(entries)) => entries.iter().filter_map(|it| it.kind.child()).collect(),
        Some(Page::Branches { branches, .. }) => {
            branches.iter().map(|it| Child::from(&it.node)).collect()
        }
        None => {
            let list = ChunkList::decode(chunk).ok().filter(|_| chunk.len() <= MAX_PAGE_BYTES)?;
            let is_piece = list.depth == 0;
            let child =
                |hash, bytes| Child { hash, is_piece, leaf_bytes: is_piece.then_some(bytes) };
            list.parts.iter().map(|it| child(it.hash, it.bytes)).collect()
        }
    })
}

/// The names in a path.
pub(crate) fn names(path: &[u8]) -> alloc::vec::IntoIter<&[u8]> {
    Vec::from_iter(path.split(|&byte| byte == b'/').filter(|name| !name.is_empty())).into_iter()
}

/// The path of `name` in the folder at `path`.
pub fn join(path: &[u8], name: &[u8]) -> Vec<u8> {
    if path.is_empty() { name.into() } else { [path, name].join(&b'/') }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::Rng;

    /// Pages of format 1, with every variant. They never change.
    fn frozen() -> [Vec<u8>; 2] {
        let (magic, hash) = (&b"selvedge tree 1\n"[..], &[7; 32][..]);
        let node = &[hash, &[1, 2, 3, 4]].concat()[..];
        let entries = [
            magic,
            b"\0\x05\x01a\x02\x03\0\x01\0\x02hi",
            b"\x01b\0\0\0\0\x01",
            hash,
            b"\x09\x01c\0\0\0\0\x02",
            hash,
            node,
            b"\x01d\0\0\x01",
            node,
            b"\x01e\0\0\x02\x01a",
        ];
        [entries.concat(), [magic, b"\x01\0\x01\x01a\x01e", node].concat()]
    }

    #[test]
    fn pages_of_format_1_keep_their_meaning() {
        let hash = Hash([7; 32]);
        let node = Node { hash, totals: Totals { files: 1, bytes: 2, chunks: 3, stored: 4 } };
        let file = |is_executable, content| Kind::File(File { is_executable, content });
        let mut entries = [
            ("a", file(true, Content::Inline("hi".into()))),
            ("b", file(false, Content::Piece { hash, bytes: 9 })),
            ("c", file(false, Content::Listed { hash, list: node })),
            ("d", Kind::Folder(node)),
            ("e", Kind::Link("a".into())),
        ]
        .map(|(name, kind)| Entry {
            name: name.into(),
            modified: Modified::default(),
            kind,
        });
        entries[0].modified = Modified { seconds: 1, nanos: 3 };
        let branches = [Branch { first: "a".into(), last: "e".into(), node }].into();
        let pages = [Page::Entries(entries.into()), Page::Branches { depth: 0, branches }];
        for (page, bytes) in pages.into_iter().zip(frozen()) {
            assert_eq!((page.encode(), Some(page)), (bytes.clone().into(), Page::decode(&bytes)));
        }
    }

    #[test]
    fn no_damaged_page_gives_a_name_that_leaves_its_folder() {
        let (mut rng, mut decoded) = (Rng::new(1), 0);
        for _ in 0..50_000 {
            let [mut bytes, _] = frozen();
            for _ in 0..=rng.below(3) {
                let at = rng.below(bytes.len() as u64) as usize;
                bytes[at] = rng.pick(&[0, 1, 2, b'.', b'/', 0xff]);
            }
            if let Some(Page::Entries(entries)) = Page::decode(&bytes) {
                let leaves = |name: &[u8]| name.contains(&b'/') || b"..".starts_with(name);
                assert!(!entries.iter().any(|it| leaves(&it.name)), "{entries:?}");
                decoded += 1;
            }
        }
        assert!(decoded > 1000);
    }
}
