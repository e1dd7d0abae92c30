//! The values that a scenario file writes as text.

use selvedge_types::Duration;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_with::{DeserializeAs, DeserializeFromStr, SerializeAs, SerializeDisplay};
use std::{fmt, str::FromStr};

const LONGEST: Duration = Duration::from_secs(100 * 365 * 86_400);

fn duration(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(span) if span <= LONGEST => Ok(span),
        Ok(_) => Err(format!("{text:?} is longer than 100 years")),
        Err(cause) => Err(format!("{text:?} is not a time such as \"250ms\" or \"10s\": {cause}")),
    }
}

/// Reads "10%" as parts per million.
fn percentage(text: &str) -> Option<Result<u32, String>> {
    Some(match text.strip_suffix('%')?.trim().parse::<f64>() {
        Ok(percent) if (0.0..=100.0).contains(&percent) => Ok((percent * 1e4).round() as u32),
        _ => Err(format!("{text:?} is not a share from \"0%\" to \"100%\"")),
    })
}

/// Writes a [`Duration`] as "1s 500ms".
pub(super) struct Text;

impl SerializeAs<Duration> for Text {
    fn serialize_as<S: Serializer>(span: &Duration, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&humantime::format_duration(*span))
    }
}

impl<'de> DeserializeAs<'de, Duration> for Text {
    fn deserialize_as<D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
        match Span::deserialize(from)? {
            Span { low, high } if low == high => Ok(low),
            _ => Err(D::Error::custom("this key takes one time, not a range")),
        }
    }
}

/// A time, or a range to draw one from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    /// The shortest.
    pub low: Duration,
    /// The longest.
    pub high: Duration,
}

impl From<Duration> for Span {
    fn from(span: Duration) -> Span {
        Span { low: span, high: span }
    }
}

impl Serialize for Span {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let ends = [self.low, self.high].map(|end| humantime::format_duration(end).to_string());
        if self.low == self.high { ends[0].serialize(to) } else { ends.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Span {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Span, D::Error> {
        struct Ends;
        impl<'de> Visitor<'de> for Ends {
            type Value = Span;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a time with its unit, in quotes, such as \"10s\"")
            }
            fn visit_str<E: Error>(self, text: &str) -> Result<Span, E> {
                duration(text).map(Span::from).map_err(E::custom)
            }
            fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Span, A::Error> {
                let mut ends = Vec::new();
                while let Some(text) = items.next_element::<String>()? {
                    ends.push(duration(&text).map_err(A::Error::custom)?);
                }
                match ends[..] {
                    [low, high] if low <= high => Ok(Span { low, high }),
                    _ => Err(A::Error::custom("a range is two times, the shorter first")),
                }
            }
        }
        from.deserialize_any(Ends)
    }
}

/// A chunk's size in bytes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, SerializeDisplay, DeserializeFromStr,
)]
pub struct Size(pub u32);

impl FromStr for Size {
    type Err = String;
    fn from_str(text: &str) -> Result<Size, String> {
        let size = text.parse::<bytesize::ByteSize>();
        let size = size.map_err(|_| format!("{text:?} is not a size such as \"64KiB\""))?;
        Ok(Size(u32::try_from(size.0).unwrap_or(u32::MAX)))
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            bytes if bytes % 1024 == 0 => write!(f, "{}KiB", bytes / 1024),
            bytes => write!(f, "{bytes}B"),
        }
    }
}

/// A peer's size in bytes, written "500GB" or "2TiB".
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Capacity(pub u64);

impl FromStr for Capacity {
    type Err = String;
    fn from_str(text: &str) -> Result<Capacity, String> {
        let size = text.parse::<bytesize::ByteSize>();
        size.map(|it| Capacity(it.0))
            .map_err(|_| format!("{text:?} is not a size such as \"500GB\""))
    }
}

impl fmt::Display for Capacity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let units = [(1 << 30, "GiB"), (1_000_000_000, "GB"), (1 << 20, "MiB"), (1_000_000, "MB")];
        let whole = units.into_iter().find(|&(unit, _)| self.0.is_multiple_of(unit));
        let (unit, name) = whole.unwrap_or((1, "B"));
        write!(f, "{}{name}", self.0 / unit)
    }
}

/// Parts per million, written "0.5%".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Share(pub u32);

impl FromStr for Share {
    type Err = String;
    fn from_str(text: &str) -> Result<Share, String> {
        let not_one = || Err(format!("{text:?} is not a share such as \"0.5%\""));
        percentage(text).unwrap_or_else(not_one).map(Share)
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Amount::Share(self.0).fmt(f)
    }
}

/// A line's speed in bits a second, written "100Mbit/s".
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Rate(pub u64);

impl Rate {
    /// This many Mbit/s.
    pub const fn mbit(count: u64) -> Rate {
        Rate(count * 1_000_000)
    }
}

impl FromStr for Rate {
    type Err = String;
    fn from_str(text: &str) -> Result<Rate, String> {
        let in_unit = |(unit, bits): (&str, f64)| {
            Some(text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * bits)
        };
        let units = [("kbit/s", 1e3), ("Mbit/s", 1e6), ("Gbit/s", 1e9)];
        match units.into_iter().find_map(in_unit) {
            Some(bits) if (1e5..=1e12).contains(&bits) => Ok(Rate(bits.round() as u64)),
            _ => Err(format!("{text:?} is not a speed from \"100kbit/s\" to \"1000Gbit/s\"")),
        }
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}Mbit/s", self.0 as f64 / 1e6)
    }
}

/// How much of a fault there is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay)]
pub enum Amount {
    /// Parts per million, written "10%".
    Share(u32),
    /// A number of things.
    Count(u64),
    /// Microseconds, either way, written "200ms" or "-1h".
    Micros(i64),
}

impl FromStr for Amount {
    type Err = String;
    fn from_str(text: &str) -> Result<Amount, String> {
        if let Some(share) = percentage(text) {
            return share.map(Amount::Share);
        }
        if let Ok(count) = text.parse() {
            return Ok(Amount::Count(count));
        }
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let span = duration(text.strip_prefix(['-', '+']).unwrap_or(text))?;
        Ok(Amount::Micros(sign * span.as_micros() as i64))
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Amount, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "an amount is a count, or text such as \"10%\" or \"200ms\"")]
        enum Written {
            Count(u64),
            Text(String),
        }
        match Written::deserialize(from)? {
            Written::Count(count) => Ok(Amount::Count(count)),
            Written::Text(text) => text.parse().map_err(D::Error::custom),
        }
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Amount::Share(ppm) => write!(f, "{}%", f64::from(ppm) / 1e4),
            Amount::Count(count) => write!(f, "{count}"),
            Amount::Micros(micros) => {
                let span = humantime::format_duration(Duration::from_micros(micros.unsigned_abs()));
                write!(f, "{}{span}", if micros < 0 { "-" } else { "" })
            }
        }
    }
}

/// Whom a fault strikes. It is resolved each time the fault fires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub enum Who {
    /// This region.
    Region(usize),
    /// This site.
    Site(usize),
    /// This many random sites.
    Sites(usize),
    /// This peer.
    Peer(usize),
    /// This many random peers.
    Peers(usize),
    /// This many parts per million of the peers, at random.
    Share(u32),
    /// This many peers, going on from where the fault last fired.
    Next(usize),
    /// The owner of the most popular role.
    HottestOwner,
    /// This many holders of the most popular role, its owner first.
    Holders(usize),
    /// The peer that would propose the next view.
    Proposer,
    /// The peer that reached the fault's `on_mark`.
    Marked,
}

impl FromStr for Who {
    type Err = String;
    fn from_str(text: &str) -> Result<Who, String> {
        let (what, which) = text.split_once(':').unwrap_or((text, ""));
        match (what, which, which.trim().parse(), percentage(which)) {
            ("region", _, Ok(region), _) => Ok(Who::Region(region)),
            ("site", _, Ok(site), _) => Ok(Who::Site(site)),
            ("sites", _, Ok(count), _) => Ok(Who::Sites(count)),
            ("peer", _, Ok(peer), _) => Ok(Who::Peer(peer)),
            ("peers", _, Ok(count), _) => Ok(Who::Peers(count)),
            ("peers", _, _, Some(share)) => share.map(Who::Share),
            ("next", _, Ok(count), _) => Ok(Who::Next(count)),
            ("holders", _, Ok(count), _) => Ok(Who::Holders(count)),
            ("owner", "hottest", ..) => Ok(Who::HottestOwner),
            ("marked", "", ..) => Ok(Who::Marked),
            ("proposer", "", ..) => Ok(Who::Proposer),
            _ => Err(format!(
                "{text:?} names nobody: write region:N, site:N, sites:N, peer:N, peers:N, peers:N%, next:N, \
                 owner:hottest, holders:N or proposer"
            )),
        }
    }
}

impl fmt::Display for Who {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Who::Region(region) => write!(f, "region:{region}"),
            Who::Site(site) => write!(f, "site:{site}"),
            Who::Sites(count) => write!(f, "sites:{count}"),
            Who::Peer(peer) => write!(f, "peer:{peer}"),
            Who::Peers(count) => write!(f, "peers:{count}"),
            Who::Share(ppm) => write!(f, "peers:{}", Amount::Share(ppm)),
            Who::Next(count) => write!(f, "next:{count}"),
            Who::HottestOwner => f.write_str("owner:hottest"),
            Who::Holders(count) => write!(f, "holders:{count}"),
            Who::Marked => f.write_str("marked"),
            Who::Proposer => f.write_str("proposer"),
        }
    }
}
