//! Answers pulls: with records where the logs still share a recent place, or else with an image.

use super::{MOST_PAGES, ReplicationMessage, Step};
use crate::shelf::{Log, Outline, Pair, Pos, Record, Shelf, page_len};
use alloc::collections::BTreeMap;
use alloc::{vec, vec::Vec};
use selvedge_types::net::{Lane, MAX_FRAME_BYTES};
use selvedge_types::{Cx, PeerId, RoleId, Time, ViewVersion};

/// A role's state as it was at one place. It shares its bytes with the live state.
struct Image {
    pos: Pos,
    pairs: Vec<Pair>,
    expires: Time,
}

#[derive(Default)]
pub struct Exports {
    images: BTreeMap<(PeerId, RoleId), Image>,
}

impl Exports {
    pub fn on_pull(
        &mut self,
        cx: &mut Cx,
        shelf: &Shelf,
        (from, role): (PeerId, RoleId),
        (have, resume, pages): (Outline, Option<(Pos, u64)>, u8),
    ) {
        let pages = pages.clamp(1, MOST_PAGES).into();
        for step in self.answer(cx, shelf, (from, role.clone()), (&have, resume), pages) {
            // Records share the lane of appends, so that the next append follows on from them.
            let lane = if matches!(step, Step::Page { .. }) { Lane::Bulk } else { Lane::Data };
            let message = ReplicationMessage { role: role.clone(), epoch: ViewVersion(0), step };
            shelf.send(cx, from, lane, &message);
        }
    }

    fn answer(
        &mut self,
        cx: &mut Cx,
        shelf: &Shelf,
        key: (PeerId, RoleId),
        (have, resume): (&Outline, Option<(Pos, u64)>),
        pages: usize,
    ) -> Vec<Step> {
        let (theirs, bytes) =
            (have.ends.first().copied().unwrap_or_default(), shelf.tuning.page_bytes);
        let resumed = self.images.remove(&key).zip(resume).filter(|(image, (pos, offset))| {
            image.pos == *pos && *offset <= image.pairs.len() as u64
        });
        let (mut image, mut offset) = match resumed {
            Some((image, (_, offset))) => (image, offset as usize),
            None => {
                let log = shelf.replicas.get(&key.1).map(|replica| &replica.log);
                let Some(log) = log.filter(|log| log.last() > theirs) else {
                    return vec![Step::Patch { after: theirs, records: Vec::new(), more: false }];
                };
                if let Some(after) = log.shared_with(have).filter(|_| !cx.rare("export-image")) {
                    let patches = patches(log, (after, theirs), bytes, pages);
                    if !patches.is_empty() {
                        return patches;
                    }
                }
                (Image { pos: log.last(), pairs: log.image(), expires: cx.now }, 0)
            }
        };
        let mut burst = Vec::new();
        for count in 1..=pages {
            let rest = &image.pairs[offset..];
            let pairs = rest[..page_len(rest, bytes)].to_vec();
            let (start, last) = (offset as u64, pairs.len() == rest.len());
            offset += pairs.len();
            let more = !last && count < pages;
            burst.push(Step::Page { pos: image.pos, offset: start, last, pairs, more });
            if last {
                return burst;
            }
        }
        cx.mark("replica-pages-image");
        image.expires = cx.now + (pages as u32 + 1) * shelf.tuning.pull_timeout;
        self.images.insert(key, image);
        burst
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        self.images.retain(|_, image| image.expires > cx.now);
    }
}

/// At most `pages` patches of the records that follow `after`, as far as each fits in a frame.
fn patches(log: &Log, (mut after, theirs): (Pos, Pos), bytes: u64, pages: usize) -> Vec<Step> {
    let mut burst = Vec::new();
    while burst.len() < pages {
        let records = log.records_after(after.index, bytes, theirs);
        let fits = records.iter().map(Record::size).sum::<u64>() < MAX_FRAME_BYTES as u64 * 3 / 4;
        let Some(end) = records.last().map(|record| record.pos).filter(|_| fits) else { break };
        burst.push(Step::Patch { after, records, more: true });
        after = end;
    }
    if let Some(Step::Patch { more, .. }) = burst.last_mut() {
        *more = false;
    }
    burst
}
