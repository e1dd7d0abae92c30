//! The first view of a fabric.

use super::snapshot::member_term;
use super::{Body, Declared, Fields, Header, Row, Rows, View};
use crate::{Applicant, MAX_SLOTS, Member, RULES, target};
use alloc::{format, string::String, sync::Arc, vec::Vec};
use selvedge_types::directive::Founder;
use selvedge_types::operation::SiteRegion;
use selvedge_types::{Duration, FabricId, Hash, Holders, PeerId, SiteId, SmolStr, ViewVersion};
use serde::{Deserialize, Serialize};

/// How long a peer may be down before others take its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grace {
    /// Until its slots move.
    pub peer: Duration,
    /// Until its slots move, while most of its site is down too.
    pub site: Duration,
    /// Until it is removed from the roster.
    pub removal: Duration,
}

impl Default for Grace {
    fn default() -> Grace {
        let minutes = |minutes: u64| Duration::from_secs(60 * minutes);
        Grace { peer: minutes(10), site: minutes(60), removal: minutes(7 * 24 * 60) }
    }
}

impl Grace {
    /// The same time for a peer and for a whole site.
    pub fn of(time: Duration) -> Grace {
        Grace { peer: time, site: time, ..Grace::default() }
    }
}

/// Everything that a fabric starts with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founding {
    /// Drawn at random.
    pub fabric: FabricId,
    /// The number of slots, for good.
    pub slots: u32,
    /// The founders. They get ids from 0, and their sites too, in this order.
    pub members: Vec<Applicant>,
    /// The kinds whose roles are always on, with how many there are of each.
    pub declared: Vec<(SmolStr, u32)>,
    /// How long peers may be away.
    pub grace: Grace,
}

/// Why a fabric can't be founded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FoundingError(String);

impl View {
    /// Version 1, in which every founder is down and already holds its target slots.
    pub fn found(founding: Founding) -> Result<View, FoundingError> {
        View::found_with_sizes(founding, |_| None)
    }

    /// The same, where `size_of` gives the size in bytes of the founder with each number.
    pub fn found_with_sizes(
        founding: Founding,
        size_of: impl Fn(usize) -> Option<u64>,
    ) -> Result<View, FoundingError> {
        found(founding, &size_of).map_err(FoundingError)
    }

    /// This first view with its sites in these regions, and its slots placed by them.
    pub fn in_regions(self, named: &[SiteRegion]) -> Result<View, FoundingError> {
        if named.is_empty() {
            return Ok(self);
        }
        let regions = Arc::new(self.body.regions_with(named).map_err(FoundingError)?);
        placed_anew(Body { regions, ..self.body })
    }

    /// This first view with no slot on the founders that are `absent`, which may never start. They are out
    /// until they do.
    pub fn without(mut self, absent: impl Fn(&Member) -> bool) -> Result<View, FoundingError> {
        for id in 0..self.body.members.len() as u32 {
            let member = self.body.members.get_mut(id);
            member.out = absent(member);
        }
        placed_anew(self.body)
    }

    /// This first view as the order to found gives it, having met each founder as `founder_of` says.
    #[must_use]
    pub fn founded_on(&self, founder_of: impl Fn(PeerId, &Member) -> Founder) -> View {
        let (mut body, scratch) = (self.body.clone(), &mut Vec::new());
        for id in 0..body.members.len() as u32 {
            let member = body.members.get_mut(id);
            body.sum = body.sum.wrapping_sub(member_term(id, member, scratch));
            let Founder { disk, address, anchor, .. } = founder_of(PeerId(id), member);
            (member.first_disk, member.address, member.anchor) = (Some(disk), address, anchor);
            body.sum = body.sum.wrapping_add(member_term(id, member, scratch));
        }
        body.seal(None)
    }

    /// This first view as a build with older rules would have founded it, for tests of an upgrade.
    #[must_use]
    pub fn under_rules(mut self, rules: u16) -> View {
        self.body.header.rules = rules;
        self.body.seal(None)
    }
}

fn found(founding: Founding, size_of: &dyn Fn(usize) -> Option<u64>) -> Result<View, String> {
    let Founding { fabric, slots, members: founders, declared, grace } = founding;
    if !(1..=MAX_SLOTS).contains(&slots) {
        return Err(format!("a fabric has 1 to {MAX_SLOTS} slots, not {slots}"));
    }
    if founders.is_empty() {
        return Err("a fabric needs at least one founder".into());
    }
    let version = ViewVersion(1);
    let (mut sites, mut members) = (Arc::new(Vec::new()), Vec::new());
    for founder in &founders {
        founder.check()?;
        let name = crate::site_names::spelling(&sites, &founder.site);
        let site = site_id(&mut sites, &name)?;
        let mut member = Member::new(founder, site, version);
        member.disk.size = size_of(members.len());
        members.push(member);
    }
    let hosted = (0..).map(PeerId).zip(&members).zip(crate::member::hosts(members.iter()));
    let candidates: Vec<_> = hosted.map(|((peer, it), host)| it.candidate(peer, host)).collect();
    let rows = placed(target(&candidates, slots));
    let (link, rules, proposer) = (Hash::default(), RULES, None);
    let header = Header { fabric, version, link, rules, grace, proposer, retargeted: version };
    Ok(Body::assemble(
        header,
        members.into_iter().collect(),
        rows,
        sites,
        Declared::new(declared)?,
    )?
    .seal(None))
}

fn placed_anew(body: Body) -> Result<View, FoundingError> {
    let body = Body { layout: Arc::default(), ..body };
    let rows = placed(body.clone().seal(None).target());
    let Body { header, members, sites, declared, regions, .. } = body;
    let body = Declared::new(declared.kinds.clone())
        .and_then(|declared| Body::assemble(header, members, rows, sites, declared));
    Ok(Body { regions, ..body.map_err(FoundingError)? }.seal(None))
}

fn placed(target: Vec<Holders>) -> Rows {
    let row = |holders| Row::from(Fields { holders, placed: ViewVersion(1), rare: None });
    target.into_iter().map(row).collect()
}

/// The id of the site with this name, which is added if it is new.
pub(super) fn site_id(
    sites: &mut Arc<Vec<SmolStr>>,
    name: &SmolStr,
) -> Result<SiteId, &'static str> {
    let index = sites.iter().position(|own| own == name).unwrap_or(sites.len());
    let site = SiteId(index.try_into().map_err(|_| "a fabric has at most 65,536 sites")?);
    if index == sites.len() {
        Arc::make_mut(sites).push(name.clone());
    }
    Ok(site)
}
