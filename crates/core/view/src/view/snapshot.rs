//! A whole view as bytes, and the digest that both ways of getting a view must agree on.

use super::lost_chunks::LostChunks;
use super::{Body, Declared, Deletions, Delta, Header, Members, Row, Rows, Versions, View};
use crate::{Disk, MAX_SLOTS, Member, RULES, Ration, Strain, Uplink};
use alloc::{boxed::Box, format, string::String, sync::Arc, vec, vec::Vec};
use once_cell::race::OnceBox;
use selvedge_types::net::Card;
use selvedge_types::{Bytes, Hash, Holders, Incarnation, PeerId, SlotId, SmolStr, ViewVersion};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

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
    members: Members,
    rows: Rows,
}

/// Follows the snapshot if any member has said something of its disk, which takes rules 2.
/// The pins and takedowns follow it in turn, once there have been any, and under rules 3 what lasts of them.
/// From rules 4 on, all three are always there, so that more can follow.
type Disks = Vec<(PeerId, Disk)>;

/// Follows those from rules 4 on, after the starts of a peer that was alone.
type SoleRefills = Vec<(SlotId, ViewVersion)>;

/// Follows those.
type Rations = Vec<(PeerId, Ration)>;

/// Follows the lost chunks, which follow those.
type Listed = Vec<(PeerId, Arc<Versions>)>;

/// Follows those.
type Cards = Vec<(PeerId, Arc<Card>)>;

/// Follows those.
type Debts = Vec<(PeerId, ViewVersion)>;

/// Follows those. From rules 5 on, the partings and the accepted losses follow it.
type Uplinks = Vec<(PeerId, Uplink)>;

/// Follows those from rules 6 on: the anchors and the first disks. The cold starts and the revoked hosts follow it.
type Places = Vec<(PeerId, Option<SmolStr>, Option<Incarnation>, crate::Successions)>;

/// Follows those.
type Strains = Vec<(PeerId, Strain)>;

/// Follows those, unless it and the next are empty.
type MayBeDead = Vec<PeerId>;

/// Follows those. The last skip and the old addresses follow it, and then the regions,
/// as far as there are any.
type Heard = Vec<(SlotId, Holders)>;

/// Follows the regions, if any member has been declared lost. What take-overs have left follows it, if anything.
type GivenUp = Vec<(PeerId, ViewVersion)>;

impl View {
    /// The whole view, for a disk or for a peer that is far behind. It is encoded only once.
    pub fn snapshot(&self) -> Bytes {
        let encode = || {
            let Body { header, sites, declared, members, rows, .. } = &self.body;
            let fields = (FORMAT, self.digest, header, sites, &declared.kinds, members, rows);
            let mut bytes = encode(&fields, Vec::new());
            let disks = (0..).map(PeerId).zip(members.iter().map(|member| member.disk));
            let disks: Disks = disks.filter(|(_, disk)| *disk != Disk::default()).collect();
            if header.rules >= 4 || self.body.deletions.digest(header.rules).is_some() {
                bytes = encode(&(disks, &self.body.deletions), bytes);
                if header.rules >= 3 {
                    bytes = encode(&self.body.deletions.lasting, bytes);
                }
            } else if !disks.is_empty() {
                bytes = encode(&disks, bytes);
            }
            if header.rules >= 4 {
                let refills = self.rows().filter_map(|(slot, it)| Some((slot, it.sole_refill()?)));
                bytes = encode(&(&self.body.lone_starts, refills.collect::<SoleRefills>()), bytes);
                let all = (0..).map(PeerId).zip(members.iter());
                let rations =
                    all.map(|(peer, it)| (peer, it.ration)).filter(|it| it.1 != Ration::default());
                bytes = encode(&rations.collect::<Rations>(), bytes);
                bytes = encode(&self.body.lost_chunks, bytes);
                let all = (0..).map(PeerId).zip(members.iter());
                let versions = all.filter_map(|(peer, it)| Some((peer, it.versions.clone()?)));
                bytes = encode(&versions.collect::<Listed>(), bytes);
                let all = (0..).map(PeerId).zip(members.iter());
                let cards = all.filter_map(|(peer, it)| Some((peer, it.card.clone()?)));
                bytes = encode(&cards.collect::<Cards>(), bytes);
                let all = (0..).map(PeerId).zip(members.iter());
                let debts = all.filter_map(|(peer, it)| Some((peer, it.owes?)));
                bytes = encode(&debts.collect::<Debts>(), bytes);
                let all = (0..).map(PeerId).zip(members.iter());
                let uplinks = all.filter_map(|(peer, it)| Some((peer, it.uplink.limits()?)));
                bytes = encode(&uplinks.collect::<Uplinks>(), bytes);
            }
            if header.rules >= 5 {
                bytes = encode(&(&self.body.partings, &self.body.lost_chunks.accepted), bytes);
                if header.rules >= 6 {
                    let all = (0..).map(PeerId).zip(members.iter());
                    let all = all.map(|(peer, it)| {
                        (peer, it.anchor.clone(), it.first_disk, it.successions.clone())
                    });
                    let places =
                        all.filter(|it| it.1.is_some() || it.2.is_some() || !it.3.is_empty());
                    bytes = encode(&(places.collect::<Places>(), &self.body.beginnings), bytes);
                    bytes = encode(&self.body.revoked, bytes);
                    let all = (0..).map(PeerId).zip(members.iter().map(|it| it.uplink.strain));
                    let strains = all.filter(|it| it.1 != Strain::None);
                    bytes = encode(&strains.collect::<Strains>(), bytes);
                }
                let all = (0..).map(PeerId).zip(members.iter());
                let dead = all.filter_map(|(peer, it)| it.may_be_dead.then_some(peer));
                let heard = self.unusual_slots().map(|slot| (slot, self.slot(slot).heard));
                let last: (MayBeDead, Heard) =
                    (dead.collect(), heard.filter(|it| !it.1.is_empty()).collect());
                let Body { skip, old_addresses, regions, replaced, .. } = &self.body;
                let all = (0..).map(PeerId).zip(members.iter());
                let given_up: GivenUp =
                    all.filter_map(|(peer, it)| Some((peer, it.given_up?))).collect();
                if !replaced.is_empty() {
                    bytes =
                        encode(&(last, skip, old_addresses, regions, given_up, replaced), bytes);
                } else if !given_up.is_empty() {
                    bytes = encode(&(last, skip, old_addresses, regions, given_up), bytes);
                } else if !regions.is_empty() {
                    bytes = encode(&(last, skip, old_addresses, regions), bytes);
                } else if let Some(past) = self.body.past() {
                    bytes = encode(&(last, past), bytes);
                } else if last != Default::default() {
                    bytes = encode(&last, bytes);
                }
            }
            Box::new(bytes.into_boxed_slice().into())
        };
        self.snapshot.get_or_init(encode).clone()
    }

    /// Reads a snapshot, and checks it against the digest that it carries.
    pub fn decode(bytes: Bytes) -> Result<View, DecodeError> {
        let damaged = |error| DecodeError::Damaged(format!("{error}"));
        let (snapshot, rest): (Snapshot, _) = match bytes.split_first() {
            Some((&FORMAT, rest)) => postcard::take_from_bytes(rest).map_err(damaged)?,
            Some((&format, _)) => return Err(DecodeError::Format(format)),
            None => return Err(DecodeError::Damaged("it is empty".into())),
        };
        let Snapshot { digest, header, sites, declared, mut members, mut rows } = snapshot;
        if header.rules > RULES {
            return Err(DecodeError::Rules(header.rules));
        }
        let (disks, rest) = take_addition::<Disks>(rest, &header).map_err(damaged)?;
        for (peer, disk) in disks {
            if members.get(peer.0).is_none() {
                return Err(DecodeError::Damaged("it lists the disk of no member".into()));
            }
            members.get_mut(peer.0).disk = disk;
        }
        let (mut deletions, mut rest) =
            take_addition::<Deletions>(rest, &header).map_err(damaged)?;
        if header.rules >= 3 {
            (deletions.lasting, rest) = take_addition(rest, &header).map_err(damaged)?;
        }
        let mut lone_starts = Arc::default();
        if header.rules >= 4 {
            let refills: SoleRefills;
            ((lone_starts, refills), rest) = take_addition(rest, &header).map_err(damaged)?;
            for (slot, at) in refills {
                let Some(mut fields) = rows.get(slot.0).map(Row::fields) else {
                    return Err(DecodeError::Damaged("it lists the refill of no slot".into()));
                };
                fields.rare.get_or_insert_default().sole_refill = Some(at);
                *rows.get_mut(slot.0) = fields.into();
            }
            let rations: Rations;
            (rations, rest) = take_addition(rest, &header).map_err(damaged)?;
            for (peer, ration) in rations {
                if members.get(peer.0).is_none() {
                    return Err(DecodeError::Damaged("it lists the ration of no member".into()));
                }
                members.get_mut(peer.0).ration = ration;
            }
        }
        let (mut lost_chunks, rest) =
            take_addition::<LostChunks>(rest, &header).map_err(damaged)?;
        let (listed, rest) = take_addition::<Listed>(rest, &header).map_err(damaged)?;
        let (cards, rest) = take_addition::<Cards>(rest, &header).map_err(damaged)?;
        let (debts, rest) = take_addition::<Debts>(rest, &header).map_err(damaged)?;
        let (uplinks, mut rest) = take_addition::<Uplinks>(rest, &header).map_err(damaged)?;
        let (mut partings, mut skip, mut old_addresses, mut beginnings) = Default::default();
        let (mut revoked, mut regions, mut replaced) = Default::default();
        if header.rules >= 5 {
            ((partings, lost_chunks.accepted), rest) =
                take_addition(rest, &header).map_err(damaged)?;
        }
        if header.rules >= 6 {
            let places: Places;
            ((places, beginnings, revoked), rest) =
                take_addition(rest, &header).map_err(damaged)?;
            for (peer, anchor, first_disk, successions) in places {
                if members.get(peer.0).is_none() {
                    return Err(DecodeError::Damaged("it lists the place of no member".into()));
                }
                let member = members.get_mut(peer.0);
                (member.anchor, member.first_disk) = (anchor, first_disk);
                member.successions = successions;
            }
            let strains: Strains;
            (strains, rest) = take_addition(rest, &header).map_err(damaged)?;
            for (peer, strain) in strains {
                if members.get(peer.0).is_none() {
                    return Err(DecodeError::Damaged("it lists the strain of no member".into()));
                }
                members.get_mut(peer.0).uplink.strain = strain;
            }
        }
        if header.rules >= 5 && !rest.is_empty() {
            let (dead, heard): (MayBeDead, Heard);
            ((dead, heard), rest) = take_addition(rest, &header).map_err(damaged)?;
            if !rest.is_empty() {
                ((skip, old_addresses), rest) = take_addition(rest, &header).map_err(damaged)?;
            }
            if header.rules >= 6 && !rest.is_empty() {
                (regions, rest) = take_addition(rest, &header).map_err(damaged)?;
            }
            if header.rules >= 6 && !rest.is_empty() {
                let given_up: GivenUp;
                (given_up, rest) = take_addition(rest, &header).map_err(damaged)?;
                if !rest.is_empty() {
                    replaced = take_addition(rest, &header).map_err(damaged)?.0;
                }
                for (peer, at) in given_up {
                    if members.get(peer.0).is_none() {
                        return Err(DecodeError::Damaged("it gives up no member".into()));
                    }
                    members.get_mut(peer.0).given_up = Some(at);
                }
            }
            for (slot, heard) in heard {
                let Some(mut fields) = rows.get(slot.0).map(Row::fields) else {
                    return Err(DecodeError::Damaged("it lists the holders of no slot".into()));
                };
                fields.rare.get_or_insert_default().heard = heard;
                *rows.get_mut(slot.0) = fields.into();
            }
            for peer in dead {
                if members.get(peer.0).is_none() {
                    return Err(DecodeError::Damaged("it lists the loss of no member".into()));
                }
                members.get_mut(peer.0).may_be_dead = true;
            }
        }
        for (peer, uplink) in uplinks {
            if members.get(peer.0).is_none() {
                return Err(DecodeError::Damaged("it lists the uplink of no member".into()));
            }
            let own = &mut members.get_mut(peer.0).uplink;
            *own = Uplink { strain: own.strain, ..uplink };
        }
        for (peer, since) in debts {
            if members.get(peer.0).is_none() {
                return Err(DecodeError::Damaged("it lists the debt of no member".into()));
            }
            members.get_mut(peer.0).owes = Some(since);
        }
        for (peer, card) in cards {
            if members.get(peer.0).is_none() {
                return Err(DecodeError::Damaged("it lists the card of no member".into()));
            }
            members.get_mut(peer.0).card = Some(card);
        }
        for (peer, versions) in listed {
            if members.get(peer.0).is_none() {
                return Err(DecodeError::Damaged("it lists the versions of no member".into()));
            }
            members.get_mut(peer.0).versions = Some(versions);
        }
        if !deletions.is_sound() {
            return Err(DecodeError::Damaged("its pins and takedowns don't fit together".into()));
        }
        let body = Declared::new(declared)
            .and_then(|declared| Body::assemble(header, members, rows, sites.into(), declared));
        let body = Body {
            lone_starts,
            deletions: deletions.into(),
            lost_chunks: lost_chunks.into(),
            partings,
            skip,
            beginnings,
            old_addresses,
            revoked,
            regions,
            replaced,
            ..body.map_err(DecodeError::Damaged)?
        };
        let view = body.seal(None);
        if view.digest != digest {
            return Err(DecodeError::Damaged("it does not match its digest".into()));
        }
        Ok(view)
    }
}

/// Reads a part that a snapshot may end without, before rules 4.
fn take_addition<'a, T: Default + DeserializeOwned>(
    bytes: &'a [u8],
    header: &Header,
) -> postcard::Result<(T, &'a [u8])> {
    if bytes.is_empty() && header.rules < 4 {
        Ok((T::default(), bytes))
    } else {
        postcard::take_from_bytes(bytes)
    }
}

pub(super) fn encode(value: &impl Serialize, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("views have only encodable fields")
}

/// One member's or slot's term in a view's sum.
fn term(id: u32, record: &impl Serialize, scratch: &mut Vec<u8>) -> u128 {
    scratch.clear();
    *scratch = encode(&(id, record), core::mem::take(scratch));
    xxhash_rust::xxh3::xxh3_128(scratch)
}

/// A slot's term.
pub(super) fn row_term(id: u32, row: &Row, scratch: &mut Vec<u8>) -> u128 {
    if let Row::Usual { .. } = row {
        let mut room = [0; 32];
        let bytes = postcard::to_slice(&(id, row), &mut room).expect("it has at most 26 bytes");
        return xxhash_rust::xxh3::xxh3_128(bytes);
    }
    term(id, row, scratch)
        ^ row.sole_refill().map_or(0, |it| term(id, &("sole", it), scratch))
        ^ if row.heard().is_empty() { 0 } else { term(id, &("heard", row.heard()), scratch) }
}

/// A member's term. A disk with nothing to report adds nothing, as under rules 1.
pub(super) fn member_term(id: u32, member: &Member, scratch: &mut Vec<u8>) -> u128 {
    let disk = (member.disk != Disk::default()).then_some(member.disk);
    let own = match (disk, Some(member.ration).filter(|it| *it != Ration::default())) {
        (_, Some(ration)) => term(id, &(member, member.disk, ration), scratch),
        (Some(disk), None) => term(id, &(member, disk), scratch),
        (None, None) => term(id, member, scratch),
    };
    let strain = Some(member.uplink.strain).filter(|it| *it != Strain::None);
    own ^ member.uplink.limits().map_or(0, |it| term(id, &("uplink", it), scratch))
        ^ strain.map_or(0, |it| term(id, &("strain", it), scratch))
        ^ member.versions.as_ref().map_or(0, |it| term(id, it, scratch))
        ^ member.card.as_ref().map_or(0, |it| term(id, &("card", it), scratch))
        ^ member.owes.map_or(0, |it| term(id, &("owes", it), scratch))
        ^ member.anchor.as_ref().map_or(0, |it| term(id, &("dns", it), scratch))
        ^ member.first_disk.map_or(0, |it| term(id, &("disk", it), scratch))
        ^ member.successions.iter().fold(0, |sum, it| sum ^ term(id, &("after", it), scratch))
        ^ member.given_up.map_or(0, |it| term(id, &("given up", it), scratch))
        ^ if member.may_be_dead { term(id, &"dead", scratch) } else { 0 }
}

/// Each member's slots. They are counted first, so that no list is grown or copied.
fn slots_by_member(members: usize, rows: &Rows) -> impl Iterator<Item = Arc<[SlotId]>> {
    let mut counts = vec![0; members];
    rows.iter().flat_map(Row::members).for_each(|peer| counts[peer.0 as usize] += 1);
    let blank = |count| core::iter::repeat_n(SlotId(0), count).collect();
    let mut lists: Vec<Arc<[SlotId]>> = counts.into_iter().map(blank).collect();
    let mut places: Vec<_> = lists.iter_mut().map(|list| Arc::make_mut(list).iter_mut()).collect();
    for (id, row) in (0..).zip(rows.iter()) {
        for peer in row.members() {
            places[peer.0 as usize].next().into_iter().for_each(|place| *place = SlotId(id));
        }
    }
    lists.into_iter()
}

impl Body {
    /// Checks the parts against each other, and builds the indexes.
    pub(super) fn assemble(
        header: Header,
        mut members: Members,
        rows: Rows,
        sites: Arc<Vec<SmolStr>>,
        declared: Declared,
    ) -> Result<Body, String> {
        let known = |peer: &PeerId| (peer.0 as usize) < members.len();
        let sound = |row: &Row| {
            row.is_well_formed()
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
        let name = |peer: &PeerId| members.get(peer.0).map_or("", |member| &member.name);
        let mut by_name: Vec<_> = (0..members.len() as u32).map(PeerId).collect();
        by_name.sort_unstable_by_key(name);
        if let Some(pair) = by_name.windows(2).find(|pair| name(&pair[0]) == name(&pair[1])) {
            return Err(format!("two peers are named {:?}", name(&pair[0])));
        }
        let mut kinds = Arc::default();
        for id in 0..members.len() as u32 {
            let member = members.get_mut(id);
            if member.kinds.is_empty() {
                continue;
            }
            if member.kinds != kinds {
                kinds = member.kinds.clone();
            }
            member.kinds = kinds.clone();
        }
        let (mut sum, mut scratch) = (0u128, Vec::new());
        for (id, member) in (0..).zip(members.iter()) {
            sum = sum.wrapping_add(member_term(id, member, &mut scratch));
        }
        for (id, row) in (0..).zip(rows.iter()) {
            sum = sum.wrapping_add(row_term(id, row, &mut scratch));
        }
        let unusual = (0..).map(SlotId).zip(rows.iter()).filter(|(_, row)| row.is_unusual());
        Ok(Body {
            header,
            sites,
            declared: Arc::new(declared),
            deletions: Arc::default(),
            lost_chunks: Arc::default(),
            revoked: Arc::default(),
            regions: Arc::default(),
            replaced: Arc::default(),
            lone_starts: Arc::default(),
            partings: Arc::default(),
            skip: None,
            beginnings: Arc::default(),
            old_addresses: Arc::default(),
            by_name: Arc::new(by_name),
            slots_of: slots_by_member(members.len(), &rows).collect(),
            unusual: Arc::new(unusual.map(|(slot, _)| slot).collect()),
            layout: Arc::default(),
            roster_len: members.iter().filter(|member| member.is_listed()).count(),
            up_count: members.iter().filter(|member| member.is_up()).count(),
            short_slots: rows.iter().filter(|row| !row.holders().is_full()).count(),
            members,
            rows,
            sum,
        })
    }

    /// What only a fabric that was restored or has moved has.
    fn past(&self) -> Option<impl Serialize> {
        let is_any = self.skip.is_some() || !self.old_addresses.is_empty();
        is_any.then_some((&self.skip, &self.old_addresses))
    }

    pub(super) fn seal(self, delta: Option<Delta>) -> View {
        let covered = (&self.header, &self.sites, &self.declared.kinds, self.sum);
        let mut covered = encode(&covered, Vec::new());
        covered.extend(self.deletions.digest(self.header.rules).iter().flat_map(|digest| digest.0));
        covered.extend(self.lost_chunks.digest().iter().flat_map(|digest| digest.0));
        covered.extend(self.lone_starts.iter().flat_map(|start| start.0.to_le_bytes()));
        let covered = self.partings.iter().fold(covered, |covered, it| encode(&it, covered));
        let covered = self.past().iter().fold(covered, |covered, it| encode(it, covered));
        let covered =
            if self.header.rules >= 6 { encode(&self.beginnings, covered) } else { covered };
        let covered = self.revoked.iter().fold(covered, |covered, it| encode(it, covered));
        let covered = self.regions.iter().fold(covered, |covered, it| encode(&it, covered));
        let covered = self.replaced.iter().fold(covered, |covered, it| encode(it, covered));
        View {
            digest: Hash::of(&covered),
            body: self,
            delta,
            succession: OnceBox::new(),
            snapshot: OnceBox::new(),
            exposure: OnceBox::new(),
        }
    }
}
