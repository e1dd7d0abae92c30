//! Spares a site that is coming back the work that others can do.
//!
//! Its first peers would otherwise be the ends of all its trunks and the homes of all its chunks,
//! in the very seconds in which they open their links and catch up.

use alloc::vec::Vec;
use selvedge_types::{Cx, Duration, Rng, SiteId, Time};
use selvedge_view::View;

/// For how long a site is spared after each view that brings back one of its peers.
const WARM_UP: Duration = Duration::from_secs(5);

/// A site of a large fabric takes its duties back one by one, over this long from halfway through that.
const RAMP: Duration = Duration::from_secs(10);

/// The sites most of whose peers have just come back, or have yet to.
#[derive(Clone, Debug, Default)]
pub struct SlowStart {
    sites: Vec<(SiteId, Time)>,
    ramp: Duration,
}

impl SlowStart {
    pub(crate) fn on_view(&mut self, cx: &Cx, old: &View, view: &View) {
        let now = cx.now;
        self.ramp = RAMP * (view.roster_len() > cx.probe.scale.patient).into();
        self.sites.retain(|&(_, until)| now < until + RAMP);
        let is_back = |member: &selvedge_view::Member| {
            member.is_up() && !member.settled && member.since > old.version()
        };
        let is_next = old.version().0 + 1 == view.version().0;
        let site_of = |peer| view.member(peer).filter(|it| is_back(it)).map(|it| it.site);
        let mut sites: Vec<_> = match view.changed_members().filter(|_| is_next) {
            Some(changed) => changed.iter().filter_map(|&peer| site_of(peer)).collect(),
            None => view.members().filter_map(|(peer, _)| site_of(peer)).collect(),
        };
        sites.sort_unstable();
        sites.dedup();
        for site in sites {
            let members = view.site_members(site).iter().filter_map(|&peer| view.member(peer));
            let members = members.filter(|member| !member.out);
            let lead: i32 = members.map(|member| if member.settled { 1 } else { -1 }).sum();
            if lead < 0 {
                self.sites.retain(|&(other, _)| other != site);
                self.sites
                    .push((site, now + if self.ramp.is_zero() { WARM_UP } else { WARM_UP / 2 }));
            }
        }
    }

    /// Whether `site` is still spared anything.
    pub fn covers(&self, now: Time, site: SiteId) -> bool {
        self.sites.iter().any(|&(other, until)| other == site && now < until + self.ramp)
    }

    /// Whether it is still spared everything.
    pub fn spares_all(&self, now: Time, site: SiteId) -> bool {
        self.sites.iter().any(|&(other, until)| other == site && now < until)
    }

    /// Whether it is still spared the duty with this number, such as one chunk or one trunk.
    pub fn spares(&self, now: Time, site: SiteId, duty: u64) -> bool {
        let wait = || Rng::new(duty).between(Duration::ZERO, self.ramp);
        self.sites.iter().any(|&(other, until)| other == site && now < until + wait())
    }
}
