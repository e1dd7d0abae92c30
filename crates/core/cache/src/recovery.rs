//! Finding what an earlier process kept. Its segments are never written again.

use crate::format::{PREFIX, SegmentId, decode_index};
use crate::{Cache, Job, Segment};
use alloc::collections::BTreeMap;
use selvedge_types::disk::{DiskOp, DiskReply};
use selvedge_types::{Cx, MAX_CHUNK_BYTES};

/// No index is longer than its segment.
const LONGEST_INDEX: u64 = 32 << 20;

impl Cache {
    pub(crate) fn list(&mut self, cx: &mut Cx) {
        self.start(cx, Job::List, DiskOp::List { prefix: PREFIX.into() });
    }

    pub(crate) fn on_listed(&mut self, cx: &mut Cx, reply: Option<DiskReply>) {
        let Some(DiskReply::Files(files)) = reply else { return self.rest(cx) };
        let mut sizes = BTreeMap::<_, [u64; 2]>::new();
        for (file, bytes) in files {
            let Some(id) = SegmentId::of(&file) else { continue };
            sizes.entry(id).or_default()[usize::from(file == id.index())] = bytes;
            self.segments.entry(id).or_default().bytes += bytes;
            self.usage.bytes += bytes;
            self.last_number = self.last_number.max(id.number);
        }
        self.unloaded.extend(sizes);
        self.load_next(cx);
    }

    /// One at a time, so that the disk is free for the peer's own data.
    fn load_next(&mut self, cx: &mut Cx) {
        let Some((segment, [bodies, index])) = self.unloaded.pop() else {
            self.is_open = true;
            let hashes = core::mem::take(&mut self.to_erase);
            return self.erase(hashes);
        };
        let len = index.min(LONGEST_INDEX) as u32;
        let read = DiskOp::Read { file: segment.index(), offset: 0, len };
        self.start(cx, Job::Load { segment, bodies }, read);
    }

    pub(crate) fn on_loaded(
        &mut self,
        cx: &mut Cx,
        id: SegmentId,
        bodies: u64,
        reply: Option<DiskReply>,
    ) {
        let mut named = 0;
        if let (Some(DiskReply::Data(index)), Some(Segment { names, .. })) =
            (reply.filter(|_| !self.rejects_old_files), self.segments.get_mut(&id))
        {
            for (hash, place) in decode_index(id, &index) {
                let end = u64::from(place.offset) + u64::from(place.len);
                if end <= bodies && place.len as usize <= MAX_CHUNK_BYTES {
                    self.places.entry(hash).or_insert(place);
                    names.push(hash);
                    named += u64::from(place.len);
                }
            }
        }
        // Bytes with no name could never be erased.
        if named != bodies {
            self.eviction.condemned.insert(id);
        }
        self.load_next(cx);
    }
}
