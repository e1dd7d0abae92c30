//! Notes which bytes a fetch has put in a file, so that a later one can tell them from an edit.
//!
//! A note is an extended attribute of its file. Those that the disk refuses go into one list.

use super::copy::{Origin, Scope};
use super::folder::{Folder, unfinished_name};
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use selvedge_types::Hash;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Result, Write};
use std::os::fd::AsFd;
use std::sync::Mutex;

/// Has the file's hash in hex, and then its path's mark, since `cp -a` and `mv` take it along. The
/// Python client sets it too. Earlier releases left the mark out.
const ATTRIBUTE: &str = "user.selvedge.fetched";

/// The list's name, in the folder that is fetched into.
pub const LIST: &[u8] = b".selvedge-fetched";

/// So many leftovers are told apart, which fit in one attribute on ext4. The rest count as the user's.
const MOST_LEFT: usize = 200;
const MARK_BYTES: usize = 12;
const LEFT_BYTES: usize = MOST_LEFT * (MARK_BYTES + 1);

pub struct Notes {
    /// `None` if no list may be kept.
    list: Option<Mutex<List>>,
    /// Names the root's note, which says that all files of this dataset in it have theirs.
    dataset: String,
}

/// It is written whole, since some mounts can't append.
struct List {
    /// The lines that no file has been found to have, which a whole folder's fetch drops.
    unmatched: BTreeSet<String>,
    lines: BTreeSet<String>,
    is_saved: bool,
}

/// The files and folders of a copy that may be from a fetch, though they have no notes.
pub struct Unnoted(BTreeSet<String>);

impl Unnoted {
    pub fn covers(&self, path: &[u8]) -> bool {
        let folders = (0..path.len()).filter(|&at| path[at] == b'/').map(|at| &path[..=at]);
        !self.0.is_empty() && folders.chain([path]).any(|it| self.0.contains(&mark(it)))
    }
}

fn mark(path: &[u8]) -> String {
    Hash::of(path).to_string()[..MARK_BYTES].into()
}

fn line(path: &[u8], content: Hash) -> String {
    Hash::of(&[path, &content.0].concat()).to_string()
}

fn attribute(on: impl AsFd, name: &str) -> Option<String> {
    let mut found = [0; 64 + MARK_BYTES];
    let bytes = fgetxattr(on, name, &mut found).ok()?;
    String::from_utf8(found[..bytes].into()).ok()
}

fn set_attribute(on: impl AsFd, name: &str, value: &str) -> bool {
    fsetxattr(on, name, value.as_bytes(), XattrFlags::empty()).is_ok()
}

fn write(root: &Folder, lines: impl Iterator<Item = impl AsRef<str>>) -> Result<()> {
    let draft = unfinished_name(LIST);
    let mut file = root.create(&draft, 0o666)?;
    file.write_all(lines.fold(String::new(), |all, it| all + it.as_ref() + "\n").as_bytes())?;
    file.sync_all()?;
    drop(file);
    root.rename(&draft, LIST)
}

impl Notes {
    pub fn read(root: &Folder, scope: &Scope) -> Notes {
        let list = scope.may_list.then(|| {
            let lines =
                root.read_regular(LIST).into_iter().flat_map(|it| BufReader::new(it).lines());
            let stays = |line: &String| scope.only.is_some() || line.starts_with(ATTRIBUTE);
            let (lines, unmatched) = lines.map_while(Result::ok).partition(stays);
            Mutex::new(List { unmatched, lines, is_saved: true })
        });
        Notes { list, dataset: format!("{ATTRIBUTE}.{}", scope.dataset) }
    }

    pub fn may_list(&self) -> bool {
        self.list.is_some()
    }

    fn with_list<T: Default>(&self, work: impl FnOnce(&mut List) -> T) -> T {
        self.list.as_ref().map(|list| work(&mut list.lock().unwrap())).unwrap_or_default()
    }

    /// Who has put a file at `path`, or `None` if no note has its content.
    pub fn origin(&self, file: &File, path: &[u8], content: Hash) -> Option<Origin> {
        let note = attribute(file, ATTRIBUTE).unwrap_or_default();
        let place = note.strip_prefix(&content.to_string());
        let is_fetched = place.is_some_and(|it| it == mark(path))
            || self.with_list(|list| {
                let line = line(path, content);
                list.lines.extend(list.unmatched.take(&line));
                list.lines.contains(&line)
            });
        // The others may be from an earlier release, or a fetch into a folder above or below.
        if is_fetched { Some(Origin::Fetch) } else { place.map(|_| Origin::Unknown) }
    }

    /// If it fails, a later fetch only can't tell that the file is not the user's.
    pub fn add(&self, root: &Folder, file: &File, path: &[u8], content: Hash) {
        if set_attribute(file, ATTRIBUTE, &format!("{content}{}", mark(path))) {
            return;
        }
        self.with_list(|list| {
            // A crash would leave files without notes, so the list no longer claims to have all.
            if std::mem::take(&mut list.is_saved) && list.lines.contains(&self.dataset) {
                drop(write(root, list.lines.iter().filter(|it| **it != self.dataset)));
            }
            list.lines.insert(line(path, content));
        })
    }

    /// What lacks notes, once a fetch has gone through the whole folder and noted all that it could.
    pub fn exceptions(&self, root: &Folder) -> Option<Unnoted> {
        let is_complete = attribute(root, &self.dataset).is_some_and(|it| it == "all")
            || self.with_list(|list| list.lines.contains(&self.dataset));
        is_complete.then(|| {
            let (name, mut value) = (self.left(), [0; LEFT_BYTES]);
            let listed = || {
                let value = |line: &String| Some(line.strip_prefix(&name)?.to_owned());
                self.with_list(|list| list.lines.iter().find_map(value))
            };
            let found = fgetxattr(root, &name, &mut value).ok();
            let text = found.map(|bytes| String::from_utf8_lossy(&value[..bytes]).into());
            let text = text.or_else(listed).unwrap_or_default();
            Unnoted(text.split_whitespace().map(String::from).collect())
        })
    }

    /// Names the root's note of what the first whole fetch has left.
    fn left(&self) -> String {
        format!("{} left ", self.dataset)
    }

    /// The paths that are `left` may be from a fetch that made no notes.
    pub fn complete(&self, root: &Folder, left: &[Vec<u8>]) {
        if self.exceptions(root).is_some() {
            return;
        }
        let marks = Vec::from_iter(left.iter().take(MOST_LEFT).map(|it| mark(it))).join(" ");
        if !left.is_empty() {
            set_attribute(root, &self.left(), &marks);
        }
        if !set_attribute(root, &self.dataset, "all") {
            self.with_list(|list| {
                if !list.lines.is_empty() {
                    list.lines.insert(self.dataset.clone());
                    list.lines.retain(|it| !it.starts_with(&self.left()));
                    list.lines.extend((!left.is_empty()).then(|| self.left() + &marks));
                    list.is_saved = false;
                }
            })
        }
    }

    pub fn save(&self, root: &Folder) {
        self.with_list(|list| {
            list.is_saved = list.is_saved || write(root, list.lines.iter()).is_ok();
        })
    }
}
