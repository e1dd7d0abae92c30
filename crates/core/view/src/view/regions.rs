//! Regions: the sites that one blackout may take together.

use super::draft::{Applied, Draft, require};
use super::{Body, View};
use crate::site_names::position;
use crate::{Applicant, Region};
use alloc::collections::BTreeMap;
use alloc::{format, string::String, sync::Arc, vec::Vec};
use selvedge_types::operation::SiteRegion;
use selvedge_types::{PeerId, SiteId, SmolStr};

/// What has been said of each site. One that was taken out of its region stays listed, or else its
/// peers' credentials would put it back.
pub(super) type Regions = BTreeMap<SiteId, Option<SmolStr>>;

impl Body {
    /// The region of each of `sites`, which list their members. It is empty if no site has one.
    pub(super) fn lay_out_regions(&self, sites: &[Vec<PeerId>]) -> Vec<Region> {
        if self.regions.values().all(Option::is_none) {
            return Vec::new();
        }
        let (mut firsts, mut peers) = (BTreeMap::new(), BTreeMap::<SiteId, usize>::new());
        let first_of = |(site, members): (SiteId, &Vec<PeerId>)| {
            let name = self.regions.get(&site).and_then(Option::as_ref);
            let first = name.map_or(site, |name| *firsts.entry(name).or_insert(site));
            *peers.entry(first).or_default() += members.len();
            first
        };
        let all: Vec<_> = (0..=u16::MAX).map(SiteId).zip(sites).map(first_of).collect();
        let region = |first| Region { first, is_large: peers[&first] * 2 >= self.roster_len };
        all.into_iter().map(region).collect()
    }

    /// The list once `named` holds too. A region is spelt as it first was.
    pub(super) fn regions_with(&self, named: &[SiteRegion]) -> Result<Regions, String> {
        if self.header.rules < 6 {
            return Err("regions can be named once the upgrade is complete".into());
        }
        let mut names: Vec<SmolStr> = self.regions.values().flatten().cloned().collect();
        let mut given = Regions::new();
        for SiteRegion { site, region } in named {
            let at = position(&self.sites, site)
                .ok_or_else(|| format!("the fabric has no site named {site:?}"))?;
            region.iter().try_for_each(|name| Applicant::check_text("region", name))?;
            let region = region.as_ref().map(|name| crate::site_names::spelling(&names, name));
            names.extend(region.clone());
            if *given.entry(SiteId(at as u16)).or_insert(region.clone()) != region {
                return Err(format!("the site {site:?} can be in only one region"));
            }
        }
        Ok(self.regions.iter().map(|(&site, name)| (site, name.clone())).chain(given).collect())
    }
}

impl Draft<'_> {
    pub fn name_regions(&mut self, named: &[SiteRegion]) -> Applied {
        let regions = self.body.regions_with(named).map_err(|_| "the regions are invalid")?;
        (self.body.regions, self.body.layout) = (regions.into(), Arc::default());
        Ok(())
    }

    pub fn propose_region(&mut self, peer: PeerId, region: &SmolStr) -> Applied {
        let site = self.member(peer)?.site;
        require(!self.body.regions.contains_key(&site), "the site's region is decided")?;
        let site = self.body.sites[usize::from(site.0)].clone();
        self.name_regions(&[SiteRegion { site, region: Some(region.clone()) }])
    }
}

impl View {
    /// The name of the site's region, if it has one.
    pub fn region_name(&self, site: SiteId) -> Option<&str> {
        self.body.regions.get(&site)?.as_deref()
    }

    /// Whether the same has been said of every site's region in `other`.
    pub fn has_regions_of(&self, other: &View) -> bool {
        self.body.regions == other.body.regions
    }

    /// Whether `region` would become that of the site of `peer`, were that to propose it.
    pub fn takes_region_from(&self, peer: PeerId, region: &str) -> bool {
        self.rules() >= 6
            && self.member(peer).is_some_and(|it| !self.body.regions.contains_key(&it.site))
            && Applicant::check_text("region", region).is_ok()
    }

    /// Each named region, with its sites that have members.
    pub fn regions(&self) -> BTreeMap<&str, Vec<SiteId>> {
        let mut all = BTreeMap::<&str, Vec<SiteId>>::new();
        for (&site, name) in self.body.regions.iter() {
            if let Some(name) = name.as_deref().filter(|_| !self.site_members(site).is_empty()) {
                all.entry(name).or_default().push(site);
            }
        }
        all
    }
}
