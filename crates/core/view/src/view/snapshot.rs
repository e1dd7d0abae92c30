//! A whole view as bytes, and the digest that both ways of getting a view must agree on.

use super::{Body, Declared, Delta, Header, Row, View, slot_edits};
use crate::{MAX_SLOTS, Member, RULES, pages::Pages};
use alloc::{boxed::Box, format, string::String, sync::Arc, vec, vec::Vec};
use once_cell::race::OnceBox;
use selvedge_types::{Bytes, Hash, PeerId, SlotId, SmolStr};
use serde::{Deserialize, Serialize, Serializer};

/// The first byte of a snapshot.
const FORMAT: u8 = 1;

/// Why bytes are no view.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DecodeError {
    #[error("the view has format {0}, and this build reads {FORMAT}")]
    Format(u8),
    #[error("the view follows rules {0}, and this build knows only up to {RULES}")]
    Rules(u16),
    #[error("the view is damaged: {0}")]
    Damaged(String),
}

#[derive(Deserialize)]
struct Snapshot {
    digest: Hash,
    header: Header,
    sites: Vec<SmolStr>,
    declared: Vec<(SmolStr, u32)>,
    members: Vec<Member>,
    rows: Vec<Row>,
}

impl<T: Clone + Serialize, const PAGE: usize> Serialize for Pages<T, PAGE> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter().collect::<Vec<_>>())
    }
}

impl View {
    /// The whole view, for a disk or for a peer that is far behind. It is encoded only once.
    pub fn snapshot(&self) -> Bytes {
        let encode = || {
            let Body { header, sites, declared, members, rows, .. } = &self.body;
            let fields = (FORMAT, self.digest, header, sites, &declared.kinds, members, rows);
            Box::new(encode(&fields, Vec::new()).into_boxed_slice().into())
        };
        self.snapshot.get_or_init(encode).clone()
    }

    /// Reads a snapshot, and checks it against the digest that it carries.
    pub fn decode(bytes: Bytes) -> Result<View, DecodeError> {
        let snapshot: Snapshot = match bytes.split_first() {
            Some((&FORMAT, rest)) => postcard::from_bytes(rest)
                .map_err(|error| DecodeError::Damaged(format!("{error}")))?,
            Some((&format, _)) => return Err(DecodeError::Format(format)),
            None => return Err(DecodeError::Damaged("it is empty".into())),
        };
        let Snapshot { digest, header, sites, declared, members, rows } = snapshot;
        if header.rules > RULES {
            return Err(DecodeError::Rules(header.rules));
        }
        let body = Declared::new(declared)
            .and_then(|declared| Body::assemble(header, members, rows, sites.into(), declared));
        let view = body.map_err(DecodeError::Damaged)?.seal(None);
        if view.digest != digest {
            return Err(DecodeError::Damaged("it does not match its digest".into()));
        }
        Ok(view)
    }
}

pub(super) fn encode(value: &impl Serialize, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("views have only encodable fields")
}

/// One member's or slot's term in a view's sum.
pub(super) fn term(id: u32, record: &impl Serialize, scratch: &mut Vec<u8>) -> u128 {
    scratch.clear();
    *scratch = encode(&(id, record), core::mem::take(scratch));
    xxhash_rust::xxh3::xxh3_128(scratch)
}

impl Body {
    /// Checks the parts against each other, and builds the indexes.
    pub(super) fn assemble(
        header: Header,
        mut members: Vec<Member>,
        rows: Vec<Row>,
        sites: Arc<Vec<SmolStr>>,
        declared: Declared,
    ) -> Result<Body, String> {
        let known = |peer: &PeerId| (peer.0 as usize) < members.len();
        let sound = |row: &Row| {
            !row.holders.is_empty()
                && slot_edits::are_distinct(&row.holders)
                && row.next().is_none_or(|next| {
                    *next == row.holders || slot_edits::is_one_step(&row.holders, next)
                })
                && row.members().all(|peer| known(&peer))
                && row.missing().iter().all(known)
        };
        if !(1..=MAX_SLOTS as usize).contains(&rows.len())
            || !(1..1 << 53).contains(&header.version.0)
            || !rows.iter().all(sound)
            || !header.proposer.iter().all(known)
            || members.iter().any(|member| usize::from(member.site.0) >= sites.len())
        {
            return Err("its slots, members and sites don't fit together".into());
        }
        let name = |peer: &PeerId| &members[peer.0 as usize].name;
        let mut by_name: Vec<_> = (0..members.len() as u32).map(PeerId).collect();
        by_name.sort_unstable_by_key(name);
        if let Some(pair) = by_name.windows(2).find(|pair| name(&pair[0]) == name(&pair[1])) {
            return Err(format!("two peers are named {:?}", name(&pair[0])));
        }
        for index in 1..members.len() {
            if members[index].kinds == members[index - 1].kinds {
                members[index].kinds = members[index - 1].kinds.clone();
            }
        }
        let (mut sum, mut scratch) = (0u128, Vec::new());
        for (id, member) in (0..).zip(&members) {
            sum = sum.wrapping_add(term(id, member, &mut scratch));
        }
        let mut slots_of = vec![Vec::new(); members.len()];
        for (id, row) in (0..).zip(&rows) {
            sum = sum.wrapping_add(term(id, row, &mut scratch));
            row.members().for_each(|peer| slots_of[peer.0 as usize].push(SlotId(id)));
        }
        let unusual = (0..).map(SlotId).zip(&rows).filter(|(_, row)| row.is_unusual());
        Ok(Body {
            header,
            sites,
            declared: Arc::new(declared),
            by_name: Arc::new(by_name),
            slots_of: slots_of.into_iter().map(Arc::from).collect(),
            unusual: Arc::new(unusual.map(|(slot, _)| slot).collect()),
            layout: Arc::default(),
            roster_len: members.iter().filter(|member| member.is_listed()).count(),
            up_count: members.iter().filter(|member| member.is_up()).count(),
            short_slots: rows.iter().filter(|row| !row.holders.is_full()).count(),
            members: members.into_iter().collect(),
            rows: rows.into_iter().collect(),
            sum,
        })
    }

    pub(super) fn seal(self, delta: Option<Delta>) -> View {
        let covered = (&self.header, &self.sites, &self.declared.kinds, self.sum);
        View {
            digest: Hash::of(&encode(&covered, Vec::new())),
            body: self,
            delta,
            succession: OnceBox::new(),
            snapshot: OnceBox::new(),
        }
    }
}
