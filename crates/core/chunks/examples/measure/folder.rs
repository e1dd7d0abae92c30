//! A holder on real files, which runs each file operation at once.

use anyhow::{Result, ensure};
use selvedge_chunks::{Chunks, Notice, Tuning};
use selvedge_store::testing::Bench;
use selvedge_types::disk::{DiskDone, DiskError, DiskOp, DiskReply};
use selvedge_types::{Bytes, Hash, PinId, SmolStr};
use std::collections::{BTreeMap, btree_map::Entry};
use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub struct Folder {
    path: PathBuf,
    files: BTreeMap<SmolStr, File>,
    pub bench: Bench,
    pub chunks: Chunks,
}

impl Folder {
    pub fn open(path: &Path, slots: u32) -> Result<Folder> {
        fs::create_dir_all(path)?;
        let mut bench = Bench::new(1);
        let chunks = Chunks::open(&mut bench.cx(), slots, Tuning::default());
        let mut folder = Folder { path: path.into(), files: BTreeMap::new(), bench, chunks };
        ensure!(folder.settle().contains(&Notice::Opened { damaged: false }), "it is damaged");
        Ok(folder)
    }

    /// One group commit.
    pub fn put(&mut self, chunks: Vec<(Hash, Bytes)>) -> Result<()> {
        let count = chunks.len();
        for (name, body) in chunks {
            self.chunks.put(&mut self.bench.cx(), name, PinId::PERMANENT, body, 0)?;
        }
        ensure!(
            self.settle() == vec![Notice::Stored { ticket: 0, ok: true }; count],
            "a put failed"
        );
        Ok(())
    }

    pub fn read(&mut self, name: Hash) -> Option<Bytes> {
        self.chunks.read(&mut self.bench.cx(), name, 0);
        match self.settle().pop()? {
            Notice::Read { bytes, .. } => bytes,
            _ => None,
        }
    }

    pub fn settle(&mut self) -> Vec<Notice> {
        loop {
            self.chunks.flush(&mut self.bench.cx());
            if self.bench.out.disk.is_empty() {
                return std::iter::from_fn(|| self.chunks.poll()).collect();
            }
            for request in std::mem::take(&mut self.bench.out.disk) {
                let result =
                    self.run(request.op).map_err(|error| DiskError::Failed(error.to_string()));
                self.chunks.on_disk(&mut self.bench.cx(), DiskDone { tag: request.tag, result });
            }
        }
    }

    fn file(&mut self, name: SmolStr) -> io::Result<&File> {
        match self.files.entry(name) {
            Entry::Occupied(open) => Ok(open.into_mut()),
            Entry::Vacant(entry) => {
                let path = self.path.join(entry.key().as_str());
                Ok(entry.insert(File::options().read(true).append(true).create(true).open(path)?))
            }
        }
    }

    fn run(&mut self, op: DiskOp) -> io::Result<DiskReply> {
        match op {
            DiskOp::List { .. } => {
                let describe = |entry: io::Result<fs::DirEntry>| {
                    let entry = entry?;
                    Ok((entry.file_name().to_string_lossy().into(), entry.metadata()?.len()))
                };
                let files = fs::read_dir(&self.path)?.map(describe).collect::<io::Result<_>>()?;
                return Ok(DiskReply::Files(files));
            }
            DiskOp::Read { file, offset, len } | DiskOp::ReadUncached { file, offset, len } => {
                let mut bytes = vec![0; len as usize];
                let len = self.file(file)?.read_at(&mut bytes, offset)?;
                bytes.truncate(len);
                return Ok(DiskReply::Data(bytes.into()));
            }
            DiskOp::Append { file, parts, .. } => {
                let is_new = !self.files.contains_key(&file);
                let mut file = self.file(file)?;
                let mut slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
                let mut rest = &mut slices[..];
                while !rest.is_empty() {
                    let written = file.write_vectored(rest)?;
                    IoSlice::advance_slices(&mut rest, written);
                }
                file.sync_data()?;
                if !is_new {
                    return Ok(DiskReply::Done);
                }
            }
            DiskOp::Survey | DiskOp::Probe => return Err(io::ErrorKind::Unsupported.into()),
            DiskOp::Remove { file } => {
                self.files.remove(&file);
                match fs::remove_file(self.path.join(file.as_str())) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {
                        return Ok(DiskReply::Done);
                    }
                    result => result?,
                }
            }
        }
        File::open(&self.path)?.sync_all()?;
        Ok(DiskReply::Done)
    }
}
