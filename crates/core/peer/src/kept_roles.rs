//! Copies of the role files of a folder that an order had given up, made before that folder joins.
//!
//! Its roles give way to those that have gone on, and it may have had acknowledged calls that they lack.
//! Only an operator removes the copies, and health names them until then.

use alloc::{format, vec, vec::Vec};
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskReply, DiskTag};
use selvedge_types::{Cx, Duration, SmolStr, Time, ViewVersion};

const PREFIX: &str = "kept-";
/// The files of the role journal and of the shelves.
const COPIED: [&str; 2] = ["roles-", "shelves-"];
const PIECE_BYTES: u64 = 1 << 20;
/// How often a failed copy begins again, and how often the copies are looked for while there are any.
const AGAIN: Duration = Duration::from_secs(5);

/// No store's operation has these tags.
const COPY: DiskTag = DiskTag { area: Area::Roles, id: u64::MAX - 16 };
const LOOK: DiskTag = DiskTag { area: Area::Roles, id: u64::MAX - 17 };

#[derive(Default)]
enum Stage {
    #[default]
    Unneeded,
    /// It lists this one of [`COPIED`].
    Listing(usize),
    /// It has asked for so many bytes of the last of the files.
    Copying(u64),
    /// It begins again at this time.
    Failed(Time),
    Done,
}

#[derive(Default)]
pub struct KeptRoles {
    stage: Stage,
    replaced_in: ViewVersion,
    /// Those that have yet to be copied whole, with their lengths.
    files: Vec<(SmolStr, u64)>,
    /// When the copies are next looked for.
    look_at: Option<Time>,
    /// Whether the folder has any.
    pub are_any: bool,
}

impl KeptRoles {
    /// Copies the files of a folder that was replaced in this view, and says whether that is done.
    pub fn keep(&mut self, cx: &mut Cx, replaced_in: ViewVersion) -> bool {
        if matches!(self.stage, Stage::Unneeded) {
            self.replaced_in = replaced_in;
            self.list(cx, 0);
        }
        matches!(self.stage, Stage::Done)
    }

    /// Finds out whether an earlier start has left copies.
    pub fn look(&mut self, cx: &mut Cx) {
        self.look_at = None;
        cx.disk(LOOK, DiskOp::List { prefix: PREFIX.into() });
    }

    pub fn deadline(&self) -> Time {
        let retry_at = if let Stage::Failed(at) = self.stage { at } else { Time::NEVER };
        retry_at.min(self.look_at.unwrap_or(Time::NEVER))
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        if matches!(self.stage, Stage::Failed(at) if at <= cx.now) {
            self.list(cx, 0);
        }
        if self.look_at.is_some_and(|at| at <= cx.now) {
            self.look(cx);
        }
    }

    pub fn owns(tag: DiskTag) -> bool {
        tag == COPY || tag == LOOK
    }

    pub fn on_disk(&mut self, cx: &mut Cx, DiskDone { tag, result }: DiskDone) {
        if tag == LOOK {
            if let Ok(DiskReply::Files(files)) = &result {
                self.are_any = !files.is_empty();
            }
            self.look_at = (self.are_any || result.is_err()).then_some(cx.now + AGAIN);
            return;
        }
        match (&self.stage, result) {
            (&Stage::Listing(which), Ok(DiskReply::Files(files))) => {
                self.files.extend(files);
                if which + 1 < COPIED.len() {
                    self.list(cx, which + 1)
                } else {
                    self.begin_file(cx)
                }
            }
            (&Stage::Copying(asked), Ok(DiskReply::Data(bytes))) => {
                let (name, length) = self.files.last().expect("a file is being copied");
                let (file, sync) = (self.copy_of(name), asked > *length);
                cx.disk(COPY, DiskOp::Append { file, parts: vec![bytes], sync });
            }
            (&Stage::Copying(asked), Ok(_)) => match self.files.last() {
                Some((file, length)) if asked <= *length => {
                    let len = (length - asked).min(PIECE_BYTES) as u32;
                    cx.disk(COPY, DiskOp::Read { file: file.clone(), offset: asked, len });
                    self.stage = Stage::Copying(asked + PIECE_BYTES);
                }
                _ => {
                    self.files.pop();
                    self.begin_file(cx);
                }
            },
            (Stage::Listing(_) | Stage::Copying(_), Err(error)) => self.fail(cx, &error),
            _ => {}
        }
    }

    fn copy_of(&self, file: &str) -> SmolStr {
        format!("{PREFIX}{}-{file}", self.replaced_in.0).into()
    }

    fn list(&mut self, cx: &mut Cx, which: usize) {
        self.stage = Stage::Listing(which);
        cx.disk(COPY, DiskOp::List { prefix: COPIED[which].into() });
    }

    /// An earlier try may have left a part of the copy.
    fn begin_file(&mut self, cx: &mut Cx) {
        if let Some((file, _)) = self.files.last() {
            cx.disk(COPY, DiskOp::Remove { file: self.copy_of(file) });
            self.stage = Stage::Copying(0);
            return;
        }
        cx.mark("peer-keeps-roles");
        cx.warn(format!(
            "`declare-lost` gave this folder up, and it is back. Its chunks return, but its roles give \
             way to those that have gone on. Their files are kept as {PREFIX}{}-*",
            self.replaced_in.0
        ));
        self.stage = Stage::Done;
    }

    fn fail(&mut self, cx: &mut Cx, error: &DiskError) {
        cx.warn(format!(
            "this peer joins once it has copied its roles' files, since `declare-lost` gave this \
             folder up: {error}; trying again"
        ));
        self.files.clear();
        self.stage = Stage::Failed(cx.now + AGAIN);
    }
}
