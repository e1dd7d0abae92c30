//! Answers pulls: with records where the logs still share a recent place, or else with an image.

use super::{ReplicationMessage, Step};
use crate::shelf::{Outline, Pair, Pos, Record, Shelf, page_len};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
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
        (have, resume): (Outline, Option<(Pos, u64)>),
    ) {
        let step = self.answer(cx, shelf, (from, role.clone()), &have, resume);
        // Records share the lane of appends, so that the next append follows on from them.
        let lane = if matches!(step, Step::Page { .. }) { Lane::Bulk } else { Lane::Data };
        shelf.send(cx, from, lane, &ReplicationMessage { role, epoch: ViewVersion(0), step });
    }

    fn answer(
        &mut self,
        cx: &mut Cx,
        shelf: &Shelf,
        key: (PeerId, RoleId),
        have: &Outline,
        resume: Option<(Pos, u64)>,
    ) -> Step {
        let theirs = have.ends.first().copied().unwrap_or_default();
        let resumed = self.images.remove(&key).zip(resume).filter(|(image, (pos, offset))| {
            image.pos == *pos && *offset <= image.pairs.len() as u64
        });
        let (mut image, offset) = match resumed {
            Some((image, (_, offset))) => (image, offset as usize),
            None => {
                let log = shelf.replicas.get(&key.1).map(|replica| &replica.log);
                let Some(log) = log.filter(|log| log.last() > theirs) else {
                    return Step::Patch { after: theirs, records: Vec::new() };
                };
                if let Some(after) = log.shared_with(have).filter(|_| !cx.rare("export-image")) {
                    let records = log.records_after(after.index, shelf.tuning.page_bytes, theirs);
                    if records.iter().map(Record::size).sum::<u64>()
                        < MAX_FRAME_BYTES as u64 * 3 / 4
                    {
                        return Step::Patch { after, records };
                    }
                }
                (Image { pos: log.last(), pairs: log.image(), expires: cx.now }, 0)
            }
        };
        let rest = &image.pairs[offset..];
        let pairs = rest[..page_len(rest, shelf.tuning.page_bytes)].to_vec();
        let (pos, last) = (image.pos, pairs.len() == rest.len());
        if !last {
            cx.mark("replica-pages-image");
            image.expires = cx.now + 2 * shelf.tuning.pull_timeout;
            self.images.insert(key, image);
        }
        Step::Page { pos, offset: offset as u64, last, pairs }
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        self.images.retain(|_, image| image.expires > cx.now);
    }
}
