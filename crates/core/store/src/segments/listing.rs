//! The names of a segment's bodies in the disk's order, for a holder that will fetch many.

use super::counts::Finalising;
use super::format::Listed;
use super::scan::{Scan, Visitor};
use super::{SegmentNotice, Segments};
use selvedge_types::Cx;

fn notice<T>(segment: u32, listed: &[Listed]) -> SegmentNotice<T> {
    let names = listed.iter().filter(|it| it.real_body().is_some()).map(|it| it.name).collect();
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

    pub(super) fn on_listing_read(&mut self, scan: Scan) {
        self.notices.push_back(notice(scan.segment, &scan.proven));
    }
}
