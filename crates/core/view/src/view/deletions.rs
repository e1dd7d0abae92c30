//! The live pins and the takedowns.
//!
//! A pin that was handed out and is not listed has been dropped. From rules 3 on, a takedown is
//! listed for good.

use super::draft::Draft;
use super::snapshot::encode;
use super::{Body, View};
use crate::tally::Tally;
use alloc::{collections::BTreeMap, format, string::String, sync::Arc, vec::Vec};
use once_cell::race::OnceBox;
use selvedge_types::operation::Order;
use selvedge_types::pin::{Dropped, MAX_PINS, check_pin_name};
use selvedge_types::request::{Refusal, RequestKind};
use selvedge_types::{Fence, Generation, Hash, PinId, Pins, RoleId, SlotId, SmolStr, ViewVersion};
use serde::{Deserialize, Serialize};

/// A skip leaves room for so many ids. Up to view 2^31 they stay exact as JSON's doubles.
const PINS_PER_VERSION: u64 = 1 << 22;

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
    pub forgotten: u64,
    pub listed: Tally<Hash>,
    /// Snapshots have this apart, and only from rules 3 on.
    #[serde(skip)]
    pub lasting: Lasting,
    /// Before rules 3, and from then on.
    #[serde(skip)]
    digests: [OnceBox<Hash>; 2],
}

/// What rules 3 keep besides.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Lasting {
    /// The highest generation of each role that has made or dropped a pin.
    fences: Tally<RoleId>,
    /// For each [`group_of`] names, the last version that dropped a pin of one.
    drops: Tally<u8>,
    /// The slots whose forgotten takedowns are listed again, until all are.
    pub recalled: Tally<SlotId>,
}

/// Names share a few groups, so that dropped pins take no space. A neighbour's drop costs a retry.
fn group_of(role: Option<&RoleId>, name: &str) -> u8 {
    Hash::of(&encode(&(role, name), Vec::new())).0[0]
}

impl Deletions {
    /// `None` until the first pin or takedown, so that earlier views keep their digests.
    pub fn digest(&self, rules: u16) -> Option<Hash> {
        let Deletions { last_pin, pins, takedowns, forgotten, listed, lasting, .. } = self;
        let Lasting { fences, drops, recalled } = lasting;
        let sums = [listed.sum(), fences.sum(), drops.sum(), recalled.sum()];
        let covered = || match rules {
            ..3 => encode(self, Vec::new()),
            3.. => encode(&(last_pin, pins, takedowns, forgotten, sums), Vec::new()),
        };
        let digest = &self.digests[usize::from(rules >= 3)];
        (*last_pin != PinId::PERMANENT || *takedowns > 0)
            .then(|| *digest.get_or_init(|| Hash::of(&covered()).into()))
    }

    /// Lists the chunk, unless it is listed.
    pub fn take_down(&mut self, hash: Hash) {
        if self.listed.get(&hash) == 0 {
            self.takedowns += 1;
            self.listed.raise(hash, self.takedowns);
        }
    }

    /// Those of `pins` that still keep the chunk.
    pub fn keeping(&self, hash: &Hash, pins: &Pins) -> Pins {
        let is_live = |pin: &PinId| *pin > self.last_pin || self.pins.contains_key(pin);
        match pins {
            _ if self.listed.get(hash) > 0 => Pins::none(),
            Pins::Permanent => Pins::Permanent,
            _ => Pins::Listed(pins.listed().iter().copied().filter(is_live).collect()),
        }
    }

    /// Whether a snapshot's lists fit its counts.
    pub fn is_sound(&self) -> bool {
        self.pins.keys().all(|pin| (1..=self.last_pin.0).contains(&pin.0))
            && self.forgotten <= self.takedowns
    }

    fn find(&self, role: Option<&RoleId>, name: &str) -> Option<PinId> {
        self.pins.iter().find(|(_, pin)| pin.name == name && pin.role() == role).map(|(id, _)| *id)
    }

    /// A catalog of datasets frees space by moving to a new pin, so it may always have two.
    fn has_spare_pin(&self, role: Option<&RoleId>) -> bool {
        role.is_some_and(|it| it.kind() == "dataset-catalog")
            && self.pins.values().filter(|pin| pin.role() == role).count() < 2
    }

    /// The highest generation of `role` that its pins have seen.
    fn generation(&self, role: &RoleId) -> Generation {
        let mut fences = self.pins.values().filter_map(|pin| pin.fence.as_ref());
        let live = fences.find(|fence| fence.role == *role).map(|fence| fence.generation);
        live.unwrap_or_default().max(Generation(self.lasting.fences.get(role)))
    }

    fn is_outdated(&self, order: &Order) -> bool {
        let Order::CreatePinSince { name, fence, seen } = order else { return false };
        let role = fence.as_ref().map(|fence| &fence.role);
        self.lasting.drops.get(&group_of(role, name)) > seen.0 && self.find(role, name).is_none()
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

    /// The pin, if it is live.
    pub fn pin(&self, pin: PinId) -> Option<&Pin> {
        self.body.deletions.pins.get(&pin)
    }

    /// The live pin with this name, among those of `role` or of people.
    pub fn find_pin(&self, role: Option<&RoleId>, name: &str) -> Option<PinId> {
        self.body.deletions.find(role, name)
    }

    /// Whether `pin` is live, and a role has made it.
    pub fn is_of_a_role(&self, pin: PinId) -> bool {
        self.body.deletions.pins.get(&pin).is_some_and(|it| it.fence.is_some())
    }

    /// Whether `pin` has been handed out by this view. It may have been dropped since.
    pub fn knows_pin(&self, pin: PinId) -> bool {
        pin <= self.body.deletions.last_pin
    }

    /// Refuses a client's drop of a role's pin. Such a role goes on listing what it has lost.
    pub fn check_own_pin(&self, pin: PinId) -> Result<(), String> {
        let Some(role) = self.pin(pin).and_then(Pin::role) else { return Ok(()) };
        let (lost, instead) = match role.kind() {
            "dataset-catalog" => (
                "every version of its datasets, tagged or not",
                "to make room, give `selvedge dataset free`, or retire versions. ",
            ),
            _ => ("what that role keeps under it", ""),
        };
        Err(format!(
            "pin {pin} belongs to {role}, and dropping it destroys {lost}; {instead}To drop it all the \
             same, give --for-good, or for_good from a program"
        ))
    }

    /// The version in which the pins' ids last skipped, or 0.
    pub fn pins_skipped_in(&self) -> ViewVersion {
        ViewVersion(self.body.deletions.last_pin.0 / PINS_PER_VERSION)
    }

    /// How many pins have been dropped.
    pub fn dropped_count(&self) -> u64 {
        self.body.deletions.last_pin.0 - self.pins().len() as u64
    }

    /// The pins that have been dropped.
    pub fn dropped(&self) -> Dropped {
        Dropped { last: self.body.deletions.last_pin, live: self.pins().map(|it| it.0).collect() }
    }

    /// Refuses a chunk that is listed as taken down, or a pin that has been dropped.
    #[inline]
    pub fn check_not_deleted(&self, hash: &Hash, pin: PinId) -> Result<(), Refusal> {
        let Deletions { listed, pins, .. } = &*self.body.deletions;
        if listed.get(hash) > 0 {
            Err(Refusal::TakenDown)
        } else if pin != PinId::PERMANENT && self.knows_pin(pin) && !pins.contains_key(&pin) {
            Err(Refusal::PinDropped(pin))
        } else {
            Ok(())
        }
    }

    /// Whether a chunk is a takedown's record of a file's parts.
    #[inline]
    pub fn is_guarded(&self, hash: &Hash) -> bool {
        self.body.deletions.listed.get(&selvedge_types::file::guard_of(*hash)) > 0
    }

    /// How many takedowns there have been.
    pub fn takedowns(&self) -> u64 {
        self.body.deletions.takedowns
    }

    /// Whether this view and every later one list the chunk as taken down.
    pub fn keeps_takedown(&self, hash: &Hash) -> bool {
        self.rules() >= 3 && self.body.deletions.listed.get(hash) > 0
    }

    /// How many of the first takedowns views forgot under rules 2, or 0 once all are listed again.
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
        self.body.deletions.listed.above(count).map(|it| it.0)
    }

    /// The listed takedowns of one slot.
    pub fn takedowns_in(&self, slot: SlotId) -> impl Iterator<Item = Hash> {
        let slots = self.slot_count();
        let rest = self.body.deletions.listed.keys_from(move |hash| hash.slot(slots) < slot);
        rest.copied().take_while(move |hash| hash.slot(slots) == slot)
    }

    /// The first listed takedown that is not below `least`.
    pub fn takedown_from(&self, least: Hash) -> Option<Hash> {
        self.body.deletions.listed.keys_from(move |hash| *hash < least).next().copied()
    }

    /// Whether the order may be a late copy of one whose pin has been made and dropped since.
    pub fn is_outdated(&self, order: &Order) -> bool {
        self.body.deletions.is_outdated(order)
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
        } else if deletions.is_outdated(order) {
            return Err("a pin of this name may have been dropped since the order was given".into());
        }
        let role = order.fence().map(|fence| &fence.role);
        // A later generation's order must be recorded even if it repeats an earlier one's.
        let raises_fence = order.fence().is_some_and(|fence| {
            let least = Generation((self.header.rules < 3).into());
            (least..fence.generation).contains(&deletions.generation(&fence.role))
        });
        match order {
            Order::CreatePinSince { .. } if self.header.rules < 3 => {
                Err("the fabric's rules are too old for this order".into())
            }
            Order::CreatePin { name, .. } | Order::CreatePinSince { name, .. } => {
                check_pin_name(name)?;
                let exists = deletions.find(role, name).is_some();
                if !exists && deletions.pins.len() >= MAX_PINS && !deletions.has_spare_pin(role) {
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
            Order::TakeDown(hash) => Ok(deletions.listed.get(hash) > 0),
            _ => Err("the order is about no pin or takedown".into()),
        }
    }
}

impl Draft<'_> {
    pub fn deletions(&mut self) -> &mut Deletions {
        let deletions = Arc::make_mut(&mut self.body.deletions);
        deletions.digests = Default::default();
        deletions
    }

    /// Counts the ids that may have been used before `version` as those of pins that were dropped.
    ///
    /// Two restores may skip to one version, so the count goes on by `chance` too.
    pub fn skip_pins(&mut self, version: ViewVersion, chance: u64) {
        let skipped = version.0 - self.base.version().0;
        let last = &mut self.deletions().last_pin.0;
        *last =
            (*last + skipped).max(version.0 * PINS_PER_VERSION) + chance % (PINS_PER_VERSION / 2);
    }

    /// Carries out an order for which [`Body::has_deletion`] is false.
    pub fn order_deletion(&mut self, order: &Order) {
        let (version, is_lasting) = (self.version(), self.body.header.rules >= 3);
        let deletions = self.deletions();
        let role = order.fence().map(|fence| &fence.role);
        for pin in deletions.pins.values_mut().filter(|pin| role.is_some() && pin.role() == role) {
            pin.fence = order.fence().cloned();
        }
        let mut dropped = None;
        match order {
            Order::CreatePin { name, fence } | Order::CreatePinSince { name, fence, .. }
                if deletions.find(role, name).is_none() =>
            {
                deletions.last_pin.0 += 1;
                let pin = Pin { name: name.clone(), fence: fence.clone() };
                deletions.pins.insert(deletions.last_pin, pin);
            }
            Order::DropPin { pin, .. } => dropped = deletions.pins.remove(pin),
            Order::TakeDown(hash) => deletions.take_down(*hash),
            _ => {}
        }
        if is_lasting {
            let Lasting { fences, drops, .. } = &mut deletions.lasting;
            for fence in dropped.iter().flat_map(|pin| &pin.fence).chain(order.fence()) {
                fences.raise(fence.role.clone(), fence.generation.0);
            }
            dropped.inspect(|pin| drops.raise(group_of(pin.role(), &pin.name), version.0));
        }
    }
}
