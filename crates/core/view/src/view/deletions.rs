//! The live pins and the latest takedowns.
//!
//! Neither list grows with history. A pin that was handed out and is not listed has been dropped,
//! and an older takedown is kept by the holders of its chunk.

use super::draft::{Applied, Draft, require};
use super::snapshot::encode;
use super::{Body, View};
use alloc::{collections::BTreeMap, format, string::String, sync::Arc, vec::Vec};
use once_cell::race::OnceBox;
use selvedge_types::operation::Order;
use selvedge_types::pin::{Dropped, MAX_PINS, check_pin_name};
use selvedge_types::request::{Refusal, RequestKind};
use selvedge_types::{Fence, Generation, Hash, PinId, RoleId, SmolStr};
use serde::{Deserialize, Serialize};

/// A live pin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// Unique among the live pins of its role, or of people.
    pub name: SmolStr,
    /// The role that made it, with the highest generation that has made or dropped any of its pins.
    pub fence: Option<Fence>,
}

impl Pin {
    /// The role that made it, unless a person did.
    pub fn role(&self) -> Option<&RoleId> {
        self.fence.as_ref().map(|fence| &fence.role)
    }
}

/// Shared by every view until an order changes it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Deletions {
    last_pin: PinId,
    pins: BTreeMap<PinId, Pin>,
    /// Takedowns are numbered from 1, and those up to `forgotten` are no longer listed.
    takedowns: u64,
    forgotten: u64,
    latest: BTreeMap<Hash, u64>,
    #[serde(skip)]
    digest: OnceBox<Hash>,
}

impl Deletions {
    /// `None` until the first pin or takedown, so that earlier views keep their digests.
    pub fn digest(&self) -> Option<Hash> {
        let compute = || Hash::of(&encode(self, Vec::new())).into();
        (self.last_pin != PinId::PERMANENT || self.takedowns > 0)
            .then(|| *self.digest.get_or_init(compute))
    }

    /// Whether a snapshot's lists fit its counts.
    pub fn is_sound(&self) -> bool {
        self.pins.keys().all(|pin| (1..=self.last_pin.0).contains(&pin.0))
            && self.forgotten <= self.takedowns
    }

    fn find(&self, role: Option<&RoleId>, name: &str) -> Option<PinId> {
        self.pins.iter().find(|(_, pin)| pin.name == name && pin.role() == role).map(|(id, _)| *id)
    }

    /// The highest generation of `role` that its pins have seen.
    fn generation(&self, role: &RoleId) -> Generation {
        let mut fences = self.pins.values().filter_map(|pin| pin.fence.as_ref());
        fences.find(|fence| fence.role == *role).map_or(Generation(0), |fence| fence.generation)
    }

    fn fenced_by(&self, order: &Order) -> Option<Generation> {
        let fence = order.fence()?;
        Some(self.generation(&fence.role)).filter(|&highest| highest > fence.generation)
    }
}

impl View {
    /// The live pins, oldest first.
    pub fn pins(&self) -> impl ExactSizeIterator<Item = (PinId, &Pin)> {
        self.body.deletions.pins.iter().map(|(id, pin)| (*id, pin))
    }

    /// The live pin with this name, among those of `role` or of people.
    pub fn find_pin(&self, role: Option<&RoleId>, name: &str) -> Option<PinId> {
        self.body.deletions.find(role, name)
    }

    /// Whether `pin` has been handed out by this view. It may have been dropped since.
    pub fn knows_pin(&self, pin: PinId) -> bool {
        pin <= self.body.deletions.last_pin
    }

    /// How many pins have been dropped.
    pub fn dropped_count(&self) -> u64 {
        self.body.deletions.last_pin.0 - self.pins().len() as u64
    }

    /// The pins that have been dropped.
    pub fn dropped(&self) -> Dropped {
        Dropped { last: self.body.deletions.last_pin, live: self.pins().map(|it| it.0).collect() }
    }

    /// Refuses a chunk that is among the latest takedowns, or a pin that has been dropped.
    #[inline]
    pub fn check_not_deleted(&self, hash: &Hash, pin: PinId) -> Result<(), Refusal> {
        let Deletions { latest, pins, .. } = &*self.body.deletions;
        if latest.contains_key(hash) {
            Err(Refusal::TakenDown)
        } else if pin != PinId::PERMANENT && self.knows_pin(pin) && !pins.contains_key(&pin) {
            Err(Refusal::PinDropped(pin))
        } else {
            Ok(())
        }
    }

    /// How many takedowns there have been.
    pub fn takedowns(&self) -> u64 {
        self.body.deletions.takedowns
    }

    /// How many of the first takedowns are no longer listed.
    pub fn forgotten_takedowns(&self) -> u64 {
        self.body.deletions.forgotten
    }

    /// How many takedowns a peer must have heard of before it may answer `kind`.
    #[inline]
    pub fn must_heed(&self, kind: &RequestKind) -> u64 {
        let reads = matches!(
            kind,
            RequestKind::Get(_) | RequestKind::Confirm(_) | RequestKind::GetCached { .. }
        );
        if reads { self.forgotten_takedowns() } else { 0 }
    }

    /// The listed takedowns that came after the first `count`.
    pub fn takedowns_after(&self, count: u64) -> impl Iterator<Item = Hash> {
        self.body.deletions.latest.iter().filter(move |it| *it.1 > count).map(|it| *it.0)
    }

    /// The later generation for which a role's order is refused, if there is one.
    pub fn fenced_by(&self, order: &Order) -> Option<Generation> {
        self.body.deletions.fenced_by(order)
    }
}

impl Body {
    /// [`View::has_order`], for the orders about pins and takedowns.
    pub(super) fn has_deletion(&self, order: &Order) -> Result<bool, String> {
        let deletions = &*self.deletions;
        if self.header.rules < 2 {
            return Err("pins and takedowns begin once every peer that is up is upgraded".into());
        } else if let Some(generation) = deletions.fenced_by(order) {
            return Err(format!("{}", Refusal::Fenced(generation)));
        }
        let role = order.fence().map(|fence| &fence.role);
        // A later generation's order must be recorded even if it repeats an earlier one's.
        let raises_fence = order.fence().is_some_and(|fence| {
            (Generation(1)..fence.generation).contains(&deletions.generation(&fence.role))
        });
        match order {
            Order::CreatePin { name, .. } => {
                check_pin_name(name)?;
                let exists = deletions.find(role, name).is_some();
                if !exists && deletions.pins.len() >= MAX_PINS {
                    return Err(format!("a fabric has at most {MAX_PINS} pins; drop one first"));
                }
                Ok(exists && !raises_fence)
            }
            Order::DropPin { pin: PinId::PERMANENT, .. } => {
                Err("the permanent pin can't be dropped; take its chunks down".into())
            }
            Order::DropPin { pin, .. } => match deletions.pins.get(pin) {
                None if *pin > deletions.last_pin => Err(format!("there is no pin {pin}")),
                None => Ok(!raises_fence),
                Some(live) if role.is_some() && live.role() != role => {
                    Err(format!("a role may drop only its own pins, and pin {pin} is not one"))
                }
                Some(_) => Ok(false),
            },
            Order::TakeDown(hash) => Ok(deletions.latest.contains_key(hash)),
            _ => Err("the order is about no pin or takedown".into()),
        }
    }
}

impl Draft<'_> {
    fn deletions(&mut self) -> &mut Deletions {
        let deletions = Arc::make_mut(&mut self.body.deletions);
        deletions.digest = OnceBox::new();
        deletions
    }

    /// Counts the next `count` ids as those of pins that were dropped.
    pub fn skip_pins(&mut self, count: u64) {
        self.deletions().last_pin.0 += count;
    }

    /// Carries out an order for which [`Body::has_deletion`] is false.
    pub fn order_deletion(&mut self, order: &Order) {
        let deletions = self.deletions();
        let role = order.fence().map(|fence| &fence.role);
        for pin in deletions.pins.values_mut().filter(|pin| role.is_some() && pin.role() == role) {
            pin.fence = order.fence().cloned();
        }
        match order {
            Order::CreatePin { name, fence } if deletions.find(role, name).is_none() => {
                deletions.last_pin.0 += 1;
                let pin = Pin { name: name.clone(), fence: fence.clone() };
                deletions.pins.insert(deletions.last_pin, pin);
            }
            Order::DropPin { pin, .. } => drop(deletions.pins.remove(pin)),
            Order::TakeDown(hash) => {
                deletions.takedowns += 1;
                deletions.latest.insert(*hash, deletions.takedowns);
            }
            _ => {}
        }
    }

    /// Only takedowns that the view before had are forgotten, so each is listed by some view.
    pub fn forget_takedowns(&mut self, count: u64) -> Applied {
        let is_listed = count > self.body.deletions.forgotten && count <= self.base.takedowns();
        require(is_listed, "those takedowns are not listed")?;
        let deletions = self.deletions();
        deletions.forgotten = count;
        deletions.latest.retain(|_, number| *number > count);
        Ok(())
    }
}
