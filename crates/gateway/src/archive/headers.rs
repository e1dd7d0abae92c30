//! What an entry's headers say. The `tar` crate takes every line break for the end of a pax record,
//! though names and attributes may have some, and knows no sparse files in that format.

use selvedge_dataset::Modified;
use std::io::{Error, Read, Result};
use std::str::FromStr;
use tar::{EntryType, Header};

const BLOCK: usize = 512;

pub struct Headers {
    pub path: Vec<u8>,
    pub target: Vec<u8>,
    pub modified: Modified,
    /// How many bytes follow them.
    size: u64,
    /// The size of a sparse file, whose bytes begin with a map.
    sparse_size: Option<u64>,
}

fn number<T: FromStr>(digits: &[u8]) -> Option<T> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn split(bytes: &[u8], at: u8) -> Option<(&[u8], &[u8])> {
    bytes.iter().position(|&byte| byte == at).map(|it| (&bytes[..it], &bytes[it + 1..]))
}

/// Takes `LENGTH KEY=VALUE\n` off `records`.
fn record<'a>(records: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let whole = records.split_off(..number(split(records, b' ')?.0)?)?;
    split(split(whole.strip_suffix(b"\n")?, b' ')?.1, b'=')
}

/// Refuses a global header that says something of the entries after it, on which readers of tar differ.
pub fn check_global(mut records: &[u8]) -> Result<()> {
    while !records.is_empty() {
        let (key, _) = record(&mut records).ok_or(Error::other("a pax record is malformed"))?;
        if matches!(key, b"path" | b"linkpath" | b"mtime" | b"size" | b"SUN.holesdata")
            || key.starts_with(b"GNU.sparse")
        {
            let key = String::from_utf8_lossy(key);
            return Err(Error::other(format!(
                "a global pax header sets {key:.40}; set it for each entry, as with {key:.40}:=VALUE"
            )));
        }
    }
    Ok(())
}

impl Headers {
    /// `raw` is the last entry's padding, any extensions, and then the entry's `own` header.
    pub fn parse(raw: &[u8], own: &Header, size: u64) -> Result<Headers> {
        let mut headers = Headers {
            path: own.path_bytes().into(),
            target: own.link_name_bytes().unwrap_or_default().into(),
            modified: Modified { seconds: own.mtime()?.cast_signed(), nanos: 0 },
            size,
            sparse_size: None,
        };
        let (mut rest, mut records) = (&raw[raw.len() % BLOCK..], &[][..]);
        while let Some(header) = rest.split_off(..BLOCK).map(Header::from_byte_slice) {
            let length = usize::try_from(header.entry_size()?).unwrap_or(usize::MAX);
            let Some(data) = rest.get(..length) else { break };
            let name = || split(data, 0).map_or(data, |it| it.0).into();
            match header.entry_type() {
                EntryType::GNULongName => headers.path = name(),
                EntryType::GNULongLink => headers.target = name(),
                EntryType::XHeader => records = data,
                _ => break,
            }
            rest = rest.get(length.next_multiple_of(BLOCK)..).unwrap_or_default();
        }
        headers.apply(records)?;
        Ok(headers)
    }

    fn apply(&mut self, mut records: &[u8]) -> Result<()> {
        let (malformed, mut sparse_path) = (|| Error::other("a pax record is malformed"), None);
        let mut has_map = false;
        while !records.is_empty() {
            match record(&mut records).ok_or_else(malformed)? {
                (b"path", path) => self.path = path.into(),
                (b"linkpath", target) => self.target = target.into(),
                (b"mtime", time) => self.modified = parse_time(time).ok_or_else(malformed)?,
                (b"size", size) if number(size) != Some(self.size) => {
                    return Err(Error::other("a size is unclear; give tar --format=gnu"));
                }
                (b"GNU.sparse.major", b"1") | (b"GNU.sparse.minor", b"0") => has_map = true,
                (b"GNU.sparse.name", path) => sparse_path = Some(path),
                (b"GNU.sparse.realsize", size) => {
                    self.sparse_size = Some(number(size).ok_or_else(malformed)?)
                }
                (key, _) if key.starts_with(b"GNU.sparse") || key == b"SUN.holesdata" => {
                    return Err(Error::other("it has a sparse file in an old pax format"));
                }
                _ => {}
            }
        }
        if has_map && self.sparse_size.is_none() {
            return Err(Error::other("a sparse file has no size"));
        }
        sparse_path.into_iter().for_each(|path| self.path = path.into());
        Ok(())
    }

    /// About how many bytes the file has that the archive has not. `own` is the entry's header.
    pub fn holes(&self, own: &Header) -> Result<u64> {
        let stored = if own.entry_type().is_gnu_sparse() { own.entry_size()? } else { self.size };
        Ok(self.sparse_size.unwrap_or(0).max(self.size).saturating_sub(stored))
    }

    /// The file, as the lengths of holes and of the data after each. Reads a sparse file's map.
    pub fn stretches(&self, data: &mut impl Read) -> Result<Vec<(u64, u64)>> {
        let Some(whole) = self.sparse_size else { return Ok(vec![(0, self.size)]) };
        let (mut map, mut lines, mut block) = (Vec::new(), 0, [0; BLOCK]);
        let wanted = |map: &[u8]| number::<u32>(split(map, b'\n')?.0).map(|it| 2 * it as usize + 1);
        while wanted(&map).is_none_or(|wanted| lines < wanted) {
            if map.len() >= super::HEADER_BYTES {
                return Err(Error::other("a sparse file's map is over 1 MiB"));
            }
            data.read_exact(&mut block)?;
            lines += block.iter().filter(|&&byte| byte == b'\n').count();
            map.extend(block);
        }
        let stored = self.size - map.len() as u64;
        parse_map(&map, stored, whole).ok_or_else(|| Error::other("a sparse file is malformed"))
    }
}

/// Reads lines with a count, and then each stretch's offset and length.
fn parse_map(map: &[u8], mut stored: u64, whole: u64) -> Option<Vec<(u64, u64)>> {
    let mut numbers = map.split(|&byte| byte == b'\n').map(number::<u64>);
    let (mut stretches, mut end) = (Vec::new(), 0);
    for _ in 0..numbers.next()?? {
        let (offset, length) = (numbers.next()??, numbers.next()??);
        stretches.push((offset.checked_sub(end)?, length));
        (end, stored) = (offset.checked_add(length)?, stored.checked_sub(length)?);
    }
    stretches.push((whole.checked_sub(end)?, 0));
    (stored == 0).then_some(stretches)
}

/// Reads a decimal number of seconds.
fn parse_time(text: &[u8]) -> Option<Modified> {
    let text = str::from_utf8(text).ok()?;
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanos: i128 = format!("{whole}{fraction:0<9.9}").parse().ok()?;
    let seconds = nanos.div_euclid(1_000_000_000).try_into().ok()?;
    Some(Modified { seconds, nanos: nanos.rem_euclid(1_000_000_000) as u32 })
}
