//! The names of a segment's bodies in the disk's order, for a holder that will fetch many.

use super::counts::Finalising;
use super::format::{Listed, Place};
use super::reading::Purpose;
use super::scan::{Scan, Visitor};
use super::{SegmentNotice, Segments};
use selvedge_types::{Cx, Hash};

fn notice<T>(segment: u32, listed: &[Listed]) -> SegmentNotice<T> {
    let places = listed.iter().map(|it| (it.name, Place { segment, body: it.real_body() }));
    let names = places.filter(|(_, place)| place.body.is_some()).collect();
    SegmentNotice::Listed { segment, names }
}

impl<T> Segments<T> {
    /// Gives the newest segment up to `last` that holds anything, and then says `Listed` of it.
    pub fn list(&mut self, cx: &mut Cx, last: u32) -> Option<u32> {
        let mut segments = self.holdings.counts.segments.range(..=last);
        let (&number, segment) = segments.rfind(|it| it.1.names > 0).filter(|_| self.is_open())?;
        match &segment.finalising {
            Finalising::Due(listed) | Finalising::Writing(listed) => {
                self.notices.push_back(notice(number, listed));
            }
            _ if segment.index_size == 0 => self.notices.push_back(notice(number, &[])),
            _ => segment.scan(Visitor::Listing, number, &self.tuning).read(cx, &mut self.jobs),
        }
        Some(number)
    }

    /// The length of the body that a list had at `place`, if reading it there would spare a seek in
    /// the index. The place may be wrong or out of date.
    pub fn size_at(&self, name: &Hash, place: Place) -> Option<u32> {
        let body = place.body.filter(|it| it.is_legal() && !self.is_taken_down(name))?;
        let size = self.holdings.counts.segments.get(&place.segment)?.size;
        (u64::from(place.range().end) <= size && !self.is_loaded(name)).then_some(body.len)
    }

    /// Reads a body in the disk's spare time. If it is not at the `listed` place, it is looked up.
    pub fn read_for_repair(&mut self, cx: &mut Cx, name: Hash, listed: Option<Place>, ticket: T) {
        match listed.filter(|&place| self.size_at(&name, place).is_some()) {
            Some(place) => self.read_at(cx, name, place, Purpose::Repair(ticket)),
            None => self.read_for(cx, name, Purpose::Repair(ticket)),
        }
    }

    pub(super) fn on_listing_read(&mut self, scan: Scan) {
        self.notices.push_back(notice(scan.segment, &scan.proven));
    }
}
