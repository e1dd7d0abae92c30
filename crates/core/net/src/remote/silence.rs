//! Which members are not worth a dial, since they or their whole site have answered nothing.
//! `journal/decisions/network/silent-sites.md` has the arguments.
//!
//! Dials into a cut cost processor time while it lasts, and all come through together when it heals.
//! So a frame for such a member is *spared* its dial. It is lost, and its link fails when that dial
//! would have. *Scouts* look for the end of the silence, and carry nothing.

use crate::links::DIAL_FAILS;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use selvedge_types::spans::{MEMORY, PATIENCE, RECENT, STALLED};
use selvedge_types::{Duration, PeerId, SiteId, Table, Time};

/// So many failed dials are no chance, even where others of their sites are heard.
const MANY_FAILURES: usize = 8;

/// How a member is asked for a sign of life.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scout {
    /// It costs a packet, and nothing is left of it at the heal.
    Datagram,
    /// It needs neither UDP nor keys.
    Dial,
}

impl Scout {
    /// The least time between two of one process, and between two of its own to one site.
    fn spacing(self) -> [Duration; 2] {
        match self {
            Scout::Datagram => [PATIENCE / 2, STALLED],
            Scout::Dial => [RECENT, RECENT],
        }
    }
}

/// What to do with a frame that would open a link.
#[derive(PartialEq, Eq)]
pub enum Advice {
    Dial,
    /// Frames need no answer, so only a ping can show that the site is silent.
    DialAndPing,
    Spare,
}

/// A site that has been dialled, and not heard since.
#[derive(Clone)]
struct Unheard {
    first: (Time, PeerId),
    /// When it counts as silent, once it has been pinged.
    silent_from: Time,
    last: Time,
    /// Whether the trunk's end has found it silent too.
    has_no_trunk: bool,
}

/// A site for whose members frames have been spared.
#[derive(Clone)]
struct Sought {
    wanted: (Time, PeerId),
    /// When each kind of scout may next go there.
    due: [Time; 2],
}

/// What has ended with a silence.
pub struct Ended {
    pub sites: Vec<SiteId>,
    /// The members whose frames were lost, and whose links have yet to fail.
    pub spared: Vec<PeerId>,
}

#[derive(Clone, Default)]
pub struct Silence {
    unheard: BTreeMap<SiteId, Unheard>,
    /// The members whose last dial met silence, and until when that counts.
    failed: Table<PeerId, Time>,
    sought: BTreeMap<SiteId, Sought>,
    /// When each spared dial fails.
    spared: VecDeque<(Time, PeerId)>,
    scouts_due: [Time; 2],
}

impl Silence {
    /// Whether `peer`, of this `site`, is spared dials.
    pub fn covers(&self, now: Time, peer: PeerId, site: SiteId) -> bool {
        self.covers_site(now, site)
            || self.failed.len() >= MANY_FAILURES && self.failed.get(&peer) > Some(&now)
    }

    /// Judges a frame for `peer`, to which no link is open. Hosts may add `queues` to an exchange.
    pub fn advise(&mut self, now: Time, peer: PeerId, site: SiteId, queues: Duration) -> Advice {
        if self.covers(now, peer, site) {
            self.unheard(now, peer, site);
            let wanted = (now, peer);
            self.sought.entry(site).or_insert(Sought { wanted, due: [now; 2] }).wanted = wanted;
            if !self.spared.iter().any(|it| it.1 == peer) {
                self.spared.push_back((now + DIAL_FAILS, peer));
            }
            return Advice::Spare;
        }
        let unheard = self.unheard(now, peer, site);
        let (since, first) = unheard.first;
        if unheard.silent_from != Time::NEVER || peer == first || now - since < STALLED + queues {
            return Advice::Dial;
        }
        unheard.silent_from = now + RECENT + queues;
        Advice::DialAndPing
    }

    fn unheard(&mut self, now: Time, peer: PeerId, site: SiteId) -> &mut Unheard {
        let fresh = Unheard {
            first: (now, peer),
            silent_from: Time::NEVER,
            last: now,
            has_no_trunk: false,
        };
        let unheard = self.unheard.entry(site).or_insert(fresh.clone());
        if now - core::mem::replace(&mut unheard.last, now) >= MEMORY {
            *unheard = fresh;
        }
        unheard
    }

    /// The trunk's end has found `peer`'s site silent. Says whether this process should ping it.
    pub fn on_report(&mut self, now: Time, peer: PeerId, site: SiteId, queues: Duration) -> bool {
        let unheard = self.unheard(now, peer, site);
        let is_news = unheard.silent_from == Time::NEVER;
        unheard.silent_from = unheard.silent_from.min(now + RECENT + queues);
        unheard.has_no_trunk = true;
        is_news
    }

    /// Whether all of `site` is silent.
    pub fn covers_site(&self, now: Time, site: SiteId) -> bool {
        self.unheard.get(&site).is_some_and(|it| it.is_silent(now))
    }

    /// Whether it is so to the trunk's end too.
    pub fn has_no_way(&self, now: Time, site: SiteId) -> bool {
        self.unheard.get(&site).is_some_and(|it| it.has_no_trunk && it.is_silent(now))
    }

    /// The member to which a scout of this kind should go now. Sites take turns.
    pub fn take_scout(&mut self, now: Time, scout: Scout) -> Option<PeerId> {
        let (kind, [apart, apart_at_site]) = (scout as usize, scout.spacing());
        (now >= self.scouts_due[kind]).then_some(())?;
        self.sought.retain(|_, it| now - it.wanted.0 < MEMORY);
        let site = self.sought.values_mut().min_by_key(|it| it.due[kind])?;
        (now >= site.due[kind]).then_some(())?;
        (self.scouts_due[kind], site.due[kind]) = (now + apart, now + apart_at_site);
        Some(site.wanted.1)
    }

    /// A dial of `peer` has met silence.
    pub fn on_failure(&mut self, now: Time, peer: PeerId) {
        self.failed.retain(|_, until| now < *until);
        self.failed.insert(peer, now + MEMORY);
    }

    /// Takes a sign of life. If it ends a silence, the same cause may have ended for all, and every
    /// member gets another chance.
    pub fn heard(&mut self, now: Time, peer: PeerId, site: SiteId) -> Option<Ended> {
        if !self.covers(now, peer, site) {
            self.unheard.remove(&site);
            self.failed.remove(&peer);
            return None;
        }
        let Silence { mut unheard, sought, spared, .. } = core::mem::take(self);
        unheard.retain(|site, it| it.is_silent(now) && !sought.contains_key(site));
        let sites = unheard.into_keys().chain(sought.into_keys()).collect();
        Some(Ended { sites, spared: spared.into_iter().map(|it| it.1).collect() })
    }

    /// The next member whose spared dial has failed.
    pub fn pop_failed(&mut self, now: Time) -> Option<PeerId> {
        self.spared.pop_front_if(|it| it.0 <= now).map(|it| it.1)
    }

    pub fn deadline(&self) -> Time {
        self.spared.front().map_or(Time::NEVER, |it| it.0)
    }
}

impl Unheard {
    fn is_silent(&self, now: Time) -> bool {
        now >= self.silent_from && now - self.last < MEMORY
    }
}
