//! A recording's file: its format, how many bytes of whole blocks follow, and those blocks.
//!
//! The count tells a file that was cut from one whose process was killed.

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use std::fs::File;
use std::io::{self, BufReader, Read, Take, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

pub const FORMAT: &str = "selvedge-recording 1\n";
pub const EXTENSION: &str = "recording";
const HEAD_BYTES: usize = FORMAT.len() + 8;

pub struct Writer {
    file: File,
    written: u64,
    blocks: Vec<u8>,
}

impl Writer {
    /// Makes the file of the peer's next start.
    pub fn create(folder: &Path, peer: &str) -> Result<Writer> {
        let create = || {
            std::fs::create_dir_all(folder)?;
            let name = |start| format!("{}.{start}.{EXTENSION}", peer.replace('/', "_"));
            let path = (1..).map(|start| folder.join(name(start))).find(|path| !path.exists());
            let mut options = File::options();
            let mut file =
                options.write(true).create_new(true).mode(0o600).open(path.unwrap_or_default())?;
            file.write_all(&[FORMAT.as_bytes(), &[0; 8]].concat())?;
            io::Result::Ok(Writer { file, written: 0, blocks: Vec::new() })
        };
        create().with_context(|| format!("can't record in {}", folder.display()))
    }

    /// A block has its value's length and checksum, and the value.
    pub fn add(&mut self, value: &impl Serialize) {
        self.blocks.extend([0; 12]);
        let (start, blocks) = (self.blocks.len(), std::mem::take(&mut self.blocks));
        self.blocks = postcard::to_extend(value, blocks).expect("an input is only bytes");
        let (head, value) = self.blocks[start - 12..].split_at_mut(12);
        head[..4].copy_from_slice(&(value.len() as u32).to_le_bytes());
        head[4..].copy_from_slice(&xxh3_64(value).to_le_bytes());
    }

    pub fn write(&mut self) -> io::Result<()> {
        self.file.write_all(&self.blocks)?;
        self.written += self.blocks.drain(..).len() as u64;
        self.file.write_all_at(&self.written.to_le_bytes(), FORMAT.len() as u64)
    }
}

pub struct Reader {
    blocks: Take<BufReader<File>>,
    value: Vec<u8>,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Reader> {
        let (file, mut head) = (File::open(path)?, Vec::new());
        (&file).take(HEAD_BYTES as u64).read_to_end(&mut head)?;
        let count = head.strip_prefix(FORMAT.as_bytes()).context("it is not a recording")?;
        let count = count.try_into().map_or(u64::MAX, u64::from_le_bytes);
        let has = file.metadata()?.len().saturating_sub(HEAD_BYTES as u64);
        ensure!(has >= count, "it is cut short");
        Ok(Reader { blocks: BufReader::new(file).take(count), value: Vec::new() })
    }

    pub fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        if self.blocks.limit() == 0 {
            return Ok(None);
        }
        let (mut length, mut checksum) = ([0; 4], [0; 8]);
        self.blocks.read_exact(&mut length).context("it is damaged")?;
        self.blocks.read_exact(&mut checksum).context("it is damaged")?;
        self.value.clear();
        (&mut self.blocks).take(u32::from_le_bytes(length).into()).read_to_end(&mut self.value)?;
        ensure!(xxh3_64(&self.value).to_le_bytes() == checksum, "it is damaged");
        let value = postcard::from_bytes(&self.value).ok();
        value.context("another release of Selvedge wrote it").map(Some)
    }
}
