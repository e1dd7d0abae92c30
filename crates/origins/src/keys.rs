//! Reads a page of a bucket's listing, in any maker's namespace.

use crate::answer::tag_of;
use percent_encoding::percent_decode_str;
use quick_xml::events::Event;
use quick_xml::{Reader, escape::resolve_predefined_entity};
use selvedge_mirror::Validator;
use std::error::Error;

/// No listing nests deeper.
const DEPTH: usize = 8;

/// What a page says beside its keys.
#[derive(Debug, Default, PartialEq)]
pub struct Page {
    pub is_escaped: bool,
    pub is_truncated: Option<bool>,
    pub token: Option<String>,
    /// What a server gives in place of that, if it knows only the first version of listings.
    pub marker: Option<String>,
}

/// A key or a prefix as the page has it, and a key's validator.
pub type Row = (String, Option<Validator>);

impl Page {
    /// Calls `take` with each row.
    pub fn read(
        xml: &[u8],
        mut take: impl FnMut(Row) -> Result<(), String>,
    ) -> Result<Page, Box<dyn Error>> {
        let (mut reader, mut page) = (Reader::from_reader(xml), Page::default());
        let (mut path, mut text, mut key, mut seen) =
            (Vec::new(), String::new(), None, Validator::default());
        reader.config_mut().expand_empty_elements = true;
        loop {
            match reader.read_event()? {
                Event::Start(tag) if path.len() < DEPTH => {
                    path.push(String::from_utf8_lossy(tag.local_name().as_ref()).into_owned());
                    text.clear();
                }
                Event::Start(_) => Err("it nests too deep")?,
                Event::Text(it) => text += &it.decode()?,
                Event::CData(it) => text += &it.decode()?,
                Event::GeneralRef(it) => match it.resolve_char_ref()? {
                    Some(character) => text.push(character),
                    None => {
                        text += resolve_predefined_entity(&it.decode()?)
                            .ok_or("it has an unknown entity")?
                    }
                },
                Event::End(_) => {
                    let text = std::mem::take(&mut text);
                    match Vec::from_iter(path.iter().map(String::as_str))[..] {
                        ["ListBucketResult"] => return Ok(page),
                        [_] => Err("it is no ListBucketResult")?,
                        [_, "Contents", "Key"] => key = Some(text),
                        [_, "Contents", "ETag"] => seen.tag = Some(tag_of(text.trim())),
                        [_, "Contents", "Size"] => seen.bytes = text.trim().parse().ok(),
                        [_, "Contents", "LastModified"] => {
                            seen.modified =
                                text.trim().parse().ok().map(jiff::Timestamp::as_second);
                        }
                        [_, "Contents"] => {
                            let seen =
                                Some(std::mem::take(&mut seen)).filter(|it| it.tag.is_some());
                            take((key.take().ok_or("an object has no key")?, seen))?;
                        }
                        [_, "CommonPrefixes", "Prefix"] => take((text, None))?,
                        [_, "EncodingType"] => page.is_escaped = text.trim() == "url",
                        [_, "IsTruncated"] => {
                            page.is_truncated = Some(text.trim().to_ascii_lowercase().parse()?)
                        }
                        [_, "NextContinuationToken"] if !text.is_empty() => page.token = Some(text),
                        [_, "NextMarker"] if !text.is_empty() => page.marker = Some(text),
                        _ => {}
                    }
                    path.pop();
                }
                Event::Eof => Err("it is cut short, or is not XML")?,
                _ => {}
            }
        }
    }

    /// Amazon and MinIO escape keys as forms do, and others every odd byte.
    pub fn unescaped(&self, key: String) -> String {
        let spaced = self.is_escaped.then(|| key.replace('+', " "));
        spaced
            .and_then(|it| Some(percent_decode_str(&it).decode_utf8().ok()?.into()))
            .unwrap_or(key)
    }
}

#[test]
fn only_a_whole_listing_is_read() {
    let xml = r#"<?xml version="1.0"?><s3:ListBucketResult xmlns:s3="other"><Contents><Key> a&amp;&#98; </Key>
        <ETag>&quot;1&quot;</ETag><Owner><Size>9</Size></Owner></Contents><NextMarker/></s3:ListBucketResult>"#;
    let mut rows = Vec::new();
    let page = Page::read(xml.as_bytes(), |it| {
        rows.push(it);
        Ok(())
    })
    .unwrap();
    let validator = Validator { tag: Some("1".into()), ..Validator::default() };
    assert_eq!((page, rows), (Page::default(), vec![(" a&b ".into(), Some(validator))]));
    for xml in [&xml[..xml.len() - 22], "<Error><Code>SlowDown</Code></Error>", "<html></html>", ""]
    {
        Page::read(xml.as_bytes(), |_| Ok(())).unwrap_err();
    }
}
