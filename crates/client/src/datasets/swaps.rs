//! Replaces and removes a copy's files. No rename or removal can depend on a file's bytes, so each
//! is first taken out from under its name, where no save can reach it any more.
//!
//! **What was taken out is removed only if it is as it was found, and has no writer.** If no
//! lease tells of writers, it is kept, unless the copy is to be exact.

use super::copy::{Copy, content_at, content_of};
use super::files::pass_on_access;
use super::folder::{Folder, TAKEN_OUT, name_in, split, stem};
use super::writers::Writers;
use selvedge_dataset::{Kind, join};
use selvedge_types::Hash;
use std::collections::{BTreeSet, VecDeque};
use std::fs::Permissions;
use std::io::{ErrorKind, Result};
use std::os::unix::fs::PermissionsExt;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A program that has just looked a name up is not yet a writer, so the judging waits this long.
const GRACE: Duration = Duration::from_millis(50);

/// A larger file is judged before its job ends, so that the next finds its room.
const WAITING_BYTES: i64 = 1 << 20;

/// The folder, in the copy's root, for files that were [`Fate::Shelved`], or may have a writer.
pub const SHELF: &[u8] = b".selvedge-replaced";

/// What becomes of a replaced file that is as it was found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Removed,
    /// It is probably from an earlier fetch, but nothing proves that.
    Shelved,
}

/// A file or a link that has been taken out.
struct Aside {
    /// Where it was.
    path: Vec<u8>,
    /// Its name now, in the same folder. That names the contents which may go or be shelved, so
    /// that a later fetch can judge it.
    name: Vec<u8>,
    since: Instant,
}

impl Aside {
    fn new(path: &[u8], doomed: [Option<Hash>; 2], shelved: Option<Hash>) -> Aside {
        let [a, b] = doomed.map(|it| it.map_or("0".repeat(DIGITS), digits));
        let (stem, unique) = (stem(TAKEN_OUT, split(path).1), selvedge_links::random() >> 40);
        let shelved = shelved.map_or(String::new(), |it| format!("-s{}", digits(it)));
        let name = format!("{stem}{unique:06x}-{a}-{b}{shelved}").into();
        Aside { path: path.into(), name, since: Instant::now() }
    }

    fn dooms(&self, content: Hash) -> bool {
        self.name.split(|&byte| byte == b'-').any(|it| it == digits(content).as_bytes())
    }

    fn shelves(&self, content: Hash) -> bool {
        self.name.ends_with(format!("-s{}", digits(content)).as_bytes())
    }
}

const DIGITS: usize = 20;

fn digits(content: Hash) -> String {
    content.to_string()[..DIGITS].into()
}

/// What the judging has spared.
#[derive(Default)]
pub struct Spared {
    /// What was changed or in use, where it now is.
    pub saved: BTreeSet<Vec<u8>>,
    pub has_shelved: bool,
}

#[derive(Default)]
pub struct Swaps {
    waiting: Mutex<VecDeque<Aside>>,
    spared: Mutex<Spared>,
    /// Held from finding a name free until it is taken, since the disk may take two names for one.
    naming: Mutex<()>,
}

impl Copy {
    /// Makes a folder at `path` in `folder`, unless something is there. Says whether it did.
    pub fn add_folder(&self, folder: &Folder, path: &[u8]) -> Result<bool> {
        let (name, _naming) = (split(path).1, self.swaps.naming.lock());
        Ok(folder.find(name)?.is_none() && folder.create_folder(name, 0o777).map(|()| true)?)
    }

    fn name_anew(&self, folder: &Folder, old: &[u8], new: &[u8]) -> Result<bool> {
        // A plain disk finds the name free and takes it in one step.
        let _naming = (!folder.is_plain()).then(|| self.swaps.naming.lock());
        folder.move_to_free(old, folder, new, !self.is_sparing)
    }

    /// Puts `draft`, which has `kind`, at `path`, unless that is seen to have changed. Both lie in
    /// `folder`. Says whether it did.
    pub fn replace(
        &self,
        folder: &Folder,
        (draft, kind): (&[u8], &Kind),
        path: &[u8],
        fate: Fate,
    ) -> Result<bool> {
        let name = split(path).1;
        let Some(stat) = folder.find(name)? else { return self.name_anew(folder, draft, name) };
        let Some(found) = self.unchanged(path, &stat) else { return Ok(false) };
        let old = |wanted| (fate == wanted).then_some(found.content);
        let doomed = [old(Fate::Removed), Some(content_of(kind))];
        let [new, mut out] = [(); 2].map(|()| Aside::new(path, doomed, old(Fate::Shelved)));
        // If the disk has no safe way to do this, that shows before the old file has left.
        if !folder.move_to_free(draft, folder, &new.name, !self.is_sparing)? {
            return Ok(false);
        }
        let mut open = None;
        if let Kind::File(file) = kind {
            let (old, own) = (folder.read_regular(name), folder.read(&new.name)?);
            open = Some((pass_on_access(old.as_ref(), &stat, &own, file.is_executable), own));
        }
        // Watchers hear of two moves, and in this order the last leads to `name`.
        let exchanged = folder.exchange(name, &new.name);
        if let Some((mode, own)) = open {
            if exchanged.is_ok() {
                // Closing it tells them of its new bytes.
                drop(folder.reopen(name));
            }
            if mode & 0o200 == 0 {
                _ = own.set_permissions(Permissions::from_mode(mode));
            }
        }
        let mut is_placed = true;
        match exchanged {
            Ok(()) => out = new,
            // Most network and FUSE disks can't exchange.
            Err(_) => {
                self.take_out(folder, &out)?;
                is_placed = self.name_anew(folder, &new.name, name)?;
            }
        }
        self.judge_later(out, stat.st_size).map(|()| is_placed)
    }

    /// Takes out the file or link at `path` in `folder`, if it seems to be as it was found, or
    /// else to have `fetched`. It `is_urgent` if its folder is to go. Says whether its name is free.
    pub fn remove(
        &self,
        folder: &Folder,
        path: &[u8],
        fetched: Option<Hash>,
        is_urgent: bool,
    ) -> Result<bool> {
        let name = split(path).1;
        let Some(stat) = folder.find(name)? else { return Ok(true) };
        let found = self.unchanged(path, &stat).map(|it| it.content);
        if found.or(fetched).is_none() || Writers::of(folder, name) == Writers::Some {
            return Ok(false);
        }
        let out = Aside::new(path, [found, fetched], None);
        self.take_out(folder, &out)?;
        if is_urgent {
            self.judge(&out, true)
        } else {
            self.judge_later(out, stat.st_size).map(|()| true)
        }
    }

    fn take_out(&self, folder: &Folder, out: &Aside) -> Result<()> {
        let name = split(&out.path).1;
        match folder.rename(name, &out.name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            // A full disk may have no room for another name, and a union may not move a file.
            Err(error) => twice(|| {
                let is_doomed = self.may_destroy(Writers::of(folder, name))
                    && out.dooms(content_at(folder, name));
                is_doomed.then(|| folder.remove(name)).transpose()
            })?
            .ok_or(error),
            moved => moved,
        }
    }

    /// Judges what an earlier fetch has left as `name` in the folder at `above`.
    pub fn recover(&self, above: &[u8], name: &[u8], is_urgent: bool) -> Result<()> {
        let (folder, name) = (self.root.at(above)?, name_in(name).to_vec());
        let mut out = Aside { name, ..Aside::new(&join(above, b"file"), [None; 2], None) };
        let (writers, content) = examine(&folder, &out);
        if content.is_some_and(|it| out.dooms(it)) {
            return self.discard(&folder, &out, writers, is_urgent).map(drop);
        }
        let is_its = |key: &Vec<u8>| out.name.starts_with(stem(TAKEN_OUT, key).as_bytes());
        let own = folder.keys()?.into_iter().find(is_its);
        out.path = own.map_or(out.path, |name| join(above, &name));
        if content.is_some_and(|it| out.shelves(it)) && self.shelve(&folder, &out).unwrap_or(false)
        {
            return Ok(());
        }
        self.save_beside(&folder, &out)
    }

    fn may_destroy(&self, writers: Writers) -> bool {
        writers == Writers::None || writers != Writers::Some && !self.is_sparing
    }

    /// Removes what is as it was found, unless it may have a writer. Another user's file then stays,
    /// for a fetch that can tell. Says whether it has left its folder.
    fn discard(
        &self,
        folder: &Folder,
        out: &Aside,
        writers: Writers,
        is_urgent: bool,
    ) -> Result<bool> {
        if self.may_destroy(writers) {
            return ignore_absence(folder.remove(&out.name)).map(|()| true);
        }
        Ok((is_urgent || writers == Writers::Unseen) && self.shelve(folder, out).unwrap_or(false))
    }

    fn judge_later(&self, out: Aside, bytes: i64) -> Result<()> {
        if bytes > WAITING_BYTES {
            std::thread::sleep(GRACE);
            return self.judge(&out, false).map(drop);
        }
        self.swaps.waiting.lock().unwrap().push_back(Aside { since: Instant::now(), ..out });
        while let Some(out) = self.next_waiting(GRACE) {
            self.judge(&out, false)?;
        }
        Ok(())
    }

    fn next_waiting(&self, age: Duration) -> Option<Aside> {
        self.swaps.waiting.lock().unwrap().pop_front_if(|it| it.since.elapsed() >= age)
    }

    /// Judges all that waits.
    pub fn settle(&self) -> Result<()> {
        while let Some(out) = self.next_waiting(Duration::ZERO) {
            std::thread::sleep(GRACE.saturating_sub(out.since.elapsed()));
            self.judge(&out, false)?;
        }
        Ok(())
    }

    pub fn take_spared(&self) -> Spared {
        std::mem::take(&mut self.swaps.spared.lock().unwrap())
    }

    /// Reports `path` as changed or in use.
    pub fn spare(&self, path: Vec<u8>) {
        self.swaps.spared.lock().unwrap().saved.insert(path);
    }

    /// Says whether it has left its folder.
    fn judge(&self, out: &Aside, is_urgent: bool) -> Result<bool> {
        let (above, name) = split(&out.path);
        let folder = self.root.at(above)?;
        if folder.find(&out.name)?.is_none() {
            return Ok(true);
        }
        let (writers, content) = examine(&folder, out);
        if content.is_some_and(|it| out.dooms(it)) {
            return self.discard(&folder, out, writers, is_urgent);
        }
        if content.is_some_and(|it| out.shelves(it)) && self.shelve(&folder, out).unwrap_or(false) {
            return Ok(true);
        }
        match self.name_anew(&folder, &out.name, name).unwrap_or(false) {
            true => self.spare(out.path.clone()),
            false => self.save_beside(&folder, out)?,
        }
        Ok(false)
    }

    fn save_beside(&self, folder: &Folder, out: &Aside) -> Result<()> {
        let (above, name) = split(&out.path);
        let saved = saved_name(name);
        match folder.rename(&out.name, &saved) {
            Ok(()) => self.spare(join(above, &saved)),
            failed => ignore_absence(failed)?,
        }
        Ok(())
    }

    /// The shelf is private, as the file's own folder may have been.
    fn shelve(&self, folder: &Folder, out: &Aside) -> Result<bool> {
        let ((above, name), mut shelf) = (split(&out.path), self.root.at(b"")?);
        for inner in join(SHELF, above).split(|&byte| byte == b'/').filter(|it| !it.is_empty()) {
            _ = shelf.create_folder(inner, 0o700);
            shelf = shelf.at(inner)?;
        }
        let move_to = |name: &[u8]| folder.move_to_free(&out.name, &shelf, name, true);
        let is_moved = move_to(name)? || move_to(&saved_name(name))?;
        self.swaps.spared.lock().unwrap().has_shelved |= is_moved;
        Ok(is_moved)
    }
}

/// Gives its content unless it has a writer. With no writer first, the bytes are final.
fn examine(folder: &Folder, out: &Aside) -> (Writers, Option<Hash>) {
    let writers = Writers::of(folder, &out.name);
    (writers, (writers != Writers::Some).then(|| content_at(folder, &out.name)))
}

/// FUSE hears late that a file was closed. Until then it only hides one that is removed, or fails.
pub fn twice<T>(remove: impl Fn() -> Result<T>) -> Result<T> {
    remove().or_else(|_| {
        std::thread::sleep(GRACE);
        remove()
    })
}

fn saved_name(name: &[u8]) -> Vec<u8> {
    // It must fit in a name, and some disks take only whole characters.
    let cut = name.utf8_chunks().next().map_or(0, |it| it.valid().floor_char_boundary(240));
    let start = if name.len() <= 240 { name } else { &name[..cut] };
    [start, format!(".saved-{:06x}", selvedge_links::random() >> 40).as_bytes()].concat()
}

fn ignore_absence(result: Result<()>) -> Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
