//! Listing how fast members can send.

use super::View;
use super::draft::{Applied, Draft, require};
use crate::{Speed, Uplink, UplinkReport};
use selvedge_types::{Incarnation, PeerId, SiteId};

impl View {
    /// The [speed](Uplink::speed) of the uplink of `peer`.
    pub fn speed(&self, peer: PeerId) -> Speed {
        self.member(peer).map(|member| member.uplink).unwrap_or_default().speed()
    }

    /// The best among `peers`.
    pub fn best_speed(&self, peers: &[PeerId]) -> Option<Speed> {
        peers.iter().map(|&peer| self.speed(peer)).max()
    }

    /// The uplink of a process in `site` which is no member.
    pub fn uplink_of_site(&self, site: SiteId) -> Uplink {
        let first = self.site_members(site).first().and_then(|&peer| self.member(peer));
        Uplink { line: first.and_then(|member| member.uplink.line), cap: None }
    }

    /// Whether `peer` has a low cap, and leaves its site's duties to a fellow that is up.
    pub fn is_spared_in_site(&self, peer: PeerId) -> bool {
        self.member(peer).filter(|it| it.uplink.speed_in_site().is_thin()).is_some_and(|member| {
            let mut fellows =
                self.site_members(member.site).iter().filter_map(|&it| self.member(it));
            fellows.any(|it| it.is_up() && !it.uplink.speed_in_site().is_thin())
        })
    }

    /// The members of which a report by `peer` would say something new.
    pub(super) fn outdated_by(
        &self,
        peer: PeerId,
        report: UplinkReport,
    ) -> impl Iterator<Item = PeerId> {
        let site = self.member(peer).map_or(&[][..], |member| self.site_members(member.site));
        site.iter().copied().filter(move |&other| {
            (other == peer || matches!(report, UplinkReport::Line(_)))
                && self.member(other).is_some_and(|it| it.uplink != it.uplink.with(report))
        })
    }
}

impl Draft<'_> {
    pub fn report_uplink(
        &mut self,
        peer: PeerId,
        incarnation: Incarnation,
        report: UplinkReport,
    ) -> Applied {
        require(self.body.header.rules >= 4, "the fabric's rules are too old for this edit")?;
        let site = self.listed(peer, incarnation)?.site;
        let mut has_changed = false;
        for other in self.base.outdated_by(peer, report) {
            if self.member(other).is_ok_and(|member| member.site == site) {
                self.change_member(other, |member| member.uplink = member.uplink.with(report));
                has_changed = true;
            }
        }
        require(has_changed, "nothing would change")
    }
}
