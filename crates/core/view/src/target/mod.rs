//! Where each slot belongs: a pure function of the roster, in integers only.
//!
//! Keeping a slot's copies apart comes before the peers' shares, and yields only to their rations.

mod table;
mod walker;

pub(crate) use walker::mix;

use crate::shares::{CAP_PERCENT_BY_SIZE, Shares};
use alloc::vec::Vec;
use selvedge_types::{Holders, PeerId, SiteId};
use table::{Spread, Table};

/// A peer that may be given slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// Who.
    pub peer: PeerId,
    /// Where.
    pub site: SiteId,
    /// The region of that site. It is `None` for all candidates if the fabric has named none.
    pub region: Option<Region>,
    /// The first member on its machine.
    pub host: PeerId,
    /// Its share, relative to the others.
    pub weight: u16,
    /// Its size in bytes, which then sets its share.
    pub size: Option<u64>,
    /// The most slots that it takes, if that is more than its share.
    pub ration: Option<u32>,
    /// Whether its ration holds below its share too.
    pub is_firm: bool,
}

/// The sites that may fail together. A site that is in no named region is one by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Region {
    /// The first of its sites.
    pub first: SiteId,
    /// Whether it has half of the roster or more. Its loss then stops every slot, so a second copy
    /// there costs less than one elsewhere.
    pub is_large: bool,
}

/// The most copies in a region and in a large one, from the best to the worst.
const PER_REGION: [[usize; 2]; 4] = [[1, 1], [1, 2], [2, 2], [3, 3]];

const ANYWHERE: Spread = Spread { per_site: 3, per_host: 3, per_region: [3, 3] };

/// From the best to the worst. A slot gets a copy under one only if it can't under those before.
fn spreads(candidates: &[Candidate]) -> Vec<Spread> {
    let is_one_host = candidates.iter().all(|it| it.host == candidates[0].host);
    let has_regions = candidates.iter().any(|it| it.region.is_some());
    let mut all = Vec::new();
    for &per_host in &[1, 3][usize::from(is_one_host)..] {
        for &per_region in &PER_REGION[if has_regions { 0 } else { 3 }..] {
            all.extend((1..=per_region[1]).map(|per_site| Spread {
                per_site,
                per_host,
                per_region,
            }));
        }
    }
    all
}

/// The holders of each of `slots` slots. The order of `candidates` makes no difference.
///
/// A slot's copies are on different hosts, and in different regions and sites, as far as the rations allow.
/// Within that, no peer gets over 1.1 times its share. Peers with sizes are kept nearer to their
/// shares, since the fullest decides when the fabric is full.
pub fn target(candidates: &[Candidate], slots: u32) -> Vec<Holders> {
    let shares = Shares::among(candidates);
    let mut table = Table::new(candidates, shares, slots);
    let room = |(it, due): (&Candidate, u64)| {
        u64::from(it.ration.unwrap_or(slots)).max(if it.is_firm { 0 } else { due })
    };
    let room: Vec<u64> = candidates.iter().zip(shares.dues(candidates, slots)).map(room).collect();
    let caps = |percent| -> Vec<u64> {
        let caps = shares.caps(candidates, slots, percent);
        caps.into_iter().zip(&room).map(|(cap, &room)| cap.min(room)).collect()
    };
    let spreads = spreads(candidates);
    if shares.are_by_size() {
        table.walk(spreads[0], &caps(CAP_PERCENT_BY_SIZE));
        table.walk(spreads[0], &caps(105));
    }
    let by_share = caps(110);
    for spread in spreads {
        table.fill(spread, &by_share);
        table.fill(spread, &room);
        table.share_out(spread, &room);
    }
    // What is left can go only to peers that have no room for it.
    table.walk(ANYWHERE, &alloc::vec![u64::MAX; candidates.len()]);
    table.break_monopolies(&room);
    table.into_holders()
}
