//! A holder's side of chunk requests.

use crate::heat::Heat;
use crate::parts::SendChunk;
use crate::referrals::Referrals;
use alloc::{boxed::Box, format};
use selvedge_chunks::Presence;
use selvedge_flow::Recent;
use selvedge_holder::caller::Caller;
use selvedge_holder::local_store::{Gated, LocalStore, Pinned};
use selvedge_holder::upcalls::QuorumCheck;
use selvedge_load::admission::{Place, ReadQueue};
use selvedge_types::request::{Answer, Hints, Refusal, RequestKind, Response};
use selvedge_types::{
    Bytes, Cx, Event, Fence, Hash, MAX_CHUNK_BYTES, PinId, SlotId, Table, Time, ViewVersion,
};

/// How many peers share a chunk's reads, until homes do.
const HOLDERS: u8 = 3;

/// The most disk operations that may wait at once.
const MAX_WAITING: usize = 8192;
const BUSY: Refusal = Refusal::Busy { retry_after_ms: 50 };

struct Ticket {
    caller: Caller,
    hash: Hash,
    /// The pin of a write.
    pin: Option<PinId>,
    fence: Option<Fence>,
    /// A read's place in the disk's queue.
    place: Option<Place>,
    /// Into how many shares a write's cost was cut, if a token has paid one.
    shares: Option<u8>,
}

/// A request to store a chunk.
pub struct Put {
    /// The chunk's hash.
    pub hash: Hash,
    /// What keeps it.
    pub pin: PinId,
    /// The writer's generation, if the write is fenced.
    pub fence: Option<Fence>,
    /// `None` when the caller only asks the holder to acknowledge the chunk again.
    pub body: Option<Bytes>,
    /// The shares of its cost that no holder has charged, of so many.
    pub unpaid: Option<(u8, u8)>,
}

/// A holder's side of chunk requests.
#[derive(Default)]
pub struct Serving {
    tickets: Table<u64, Ticket>,
    issued: u64,
    reads: ReadQueue,
    heat: Heat,
    referrals: Referrals,
    recent: Recent,
    /// Whether a body did not fit since the disk became full. It then takes no smaller ones either, so
    /// that it can tell a writer in advance.
    is_out_of_room: bool,
}

impl Serving {
    fn ticket(&mut self, ticket: Ticket) -> Result<u64, Refusal> {
        if self.tickets.len() >= MAX_WAITING {
            return Err(BUSY);
        }
        self.issued += 1;
        self.tickets.insert(self.issued, ticket);
        Ok(self.issued)
    }

    /// Takes a place in the disk's queue for a read of the index, unless that or another `is_full`.
    pub fn begin_lookup(&mut self, now: Time, is_full: bool) -> Result<Place, Refusal> {
        if is_full || self.reads.is_full() { Err(BUSY) } else { Ok(self.reads.join(now)) }
    }

    /// Gives that place up.
    pub fn end_lookup(&mut self, now: Time, place: Place) {
        self.reads.leave(now, place);
    }

    /// Bytes that match their hash are right whoever serves them. Only absence needs a trusted
    /// copy.
    pub fn get(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        quorum_check: QuorumCheck,
        caller: Caller,
        hash: Hash,
        denial: Response,
    ) -> Result<(), Refusal> {
        let presence = match store.chunks.lookup(&hash) {
            Presence::Wanted if store.can_read(&hash) => Presence::Held,
            Presence::Wanted if cx.bug("holder-denies-wanted") => Presence::Absent,
            Presence::Loading if cx.bug("holder-denies-loading") => Presence::Absent,
            presence => presence,
        };
        match presence {
            Presence::TakenDown => Err(Refusal::TakenDown),
            _ if caller.send_more(cx, &self.recent, Hints::default(), &hash) => Ok(()),
            Presence::Held
                if let Some(cache) = self.referrals.refer(cx, &store.view, caller, hash) =>
            {
                caller.answer(cx, ViewVersion(0), Response::Elsewhere(cache));
                Ok(())
            }
            Presence::Held if self.reads.is_full() || self.tickets.len() >= MAX_WAITING => {
                Err(BUSY)
            }
            Presence::Held => {
                caller.check_uplink(cx)?;
                let place = Some(self.reads.join(cx.now));
                let ticket = self.ticket(Ticket {
                    caller,
                    hash,
                    pin: None,
                    fence: None,
                    place,
                    shares: None,
                })?;
                store.chunks.read(cx, hash, ticket);
                Ok(())
            }
            Presence::Wanted | Presence::Loading => Err(Refusal::CatchingUp),
            Presence::Absent => {
                let slot = slot_of(store, &hash);
                store.slots.get(slot).ok_or(Refusal::Misdirected)?;
                let config = &store.wholly_trusted_slot(slot).ok_or(Refusal::CatchingUp)?.config;
                if !config.missing.is_empty() {
                    return Err(Refusal::Incomplete);
                }
                // The caller would ask for a confirmation in vain.
                if !quorum_check.majority {
                    return Err(Refusal::NoMajority);
                }
                let is_lost = store.view.may_have_lost(&hash);
                caller.answer(cx, config.epoch, if is_lost { Response::Lost } else { denial });
                Ok(())
            }
        }
    }

    /// Answers the caller whose read of the disk has ended.
    pub fn on_read(&mut self, cx: &mut Cx, store: &LocalStore, ticket: u64, bytes: Option<Bytes>) {
        let Some(Ticket { caller, hash, place, .. }) = self.tickets.remove(&ticket) else { return };
        place.into_iter().for_each(|place| self.reads.leave(cx.now, place));
        if let Err(refusal) = store.view.check_not_deleted(&hash, PinId::PERMANENT) {
            return caller.refuse(cx, epoch_of(store, &hash), refusal);
        }
        match bytes {
            Some(bytes) => {
                self.referrals.note(cx.now, &store.view, caller, hash, cx.probe.size_of(&bytes));
                let homes = self.heat.count(cx, hash, bytes.len(), HOLDERS);
                let hints = Hints { homes: if homes > HOLDERS { homes } else { 0 }, source: None };
                caller.send_chunk(cx, &mut self.recent, hints, hash, bytes);
            }
            None => caller.refuse(cx, epoch_of(store, &hash), Refusal::Disk),
        }
    }

    /// Stores a chunk, and has it acknowledged once it is durable.
    pub fn put(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        caller: Caller,
        Put { hash, pin, fence, body, unpaid }: Put,
    ) -> Result<(), Refusal> {
        if let Some((0, _)) = unpaid {
            store.meter.bills.on_paid(cx.now, (hash, pin));
            return Ok(());
        }
        let slot = slot_of(store, &hash);
        may_ack(cx, store, slot, fence.as_ref())?;
        match &body {
            // The peer has held this back until its view was confirmed.
            _ if !store.view.knows_pin(pin) => {
                return Err(Refusal::Invalid(format!("there is no pin {pin}")));
            }
            Some(body) if body.len() > MAX_CHUNK_BYTES => {
                return Err(Refusal::Invalid(format!(
                    "a chunk is at most {MAX_CHUNK_BYTES} bytes"
                )));
            }
            Some(body) if Hash::of(body) != hash => {
                return Err(Refusal::Invalid("the bytes don't match the hash".into()));
            }
            _ if is_given_up(cx, store) => return Err(Refusal::Disk),
            None if fence.is_some() && !store.holds(&hash) => {
                store.chunks.pin_if_lost(hash, pin);
                return Err(Refusal::NeedBody);
            }
            _ if self.is_out_of_room && store.is_short_of_space() && !store.holds(&hash) => {
                return Err(Refusal::Disk);
            }
            None if !store.holds(&hash) => return Err(Refusal::NeedBody),
            // A role frees space by moving what it keeps to a new pin, so that may use the reserve.
            None if fence.is_some() => {}
            None => store.chunks.store().check_pin(cx, &hash, &pin.into())?,
            Some(_) => {}
        }
        let payer = store.payer(caller);
        let mut shares = payer.and_then(|_| store.meter.bills.shares((hash, pin)));
        if let Some(payer) = payer.filter(|_| shares.is_none_or(|it| it > 1 && unpaid.is_some())) {
            let (costs, of) = store.cost_of_put(cx, &hash, pin, body.as_ref(), unpaid);
            shares = (!costs.is_empty()).then_some(if unpaid.is_some() { 1 } else { of });
            let request = || {
                let (fence, has_body) = (fence.clone(), body.is_some());
                let kind = RequestKind::Put { hash, pin, fence, has_body, unpaid };
                (kind, body.clone().unwrap_or_default())
            };
            // A catalog must be able to carry what a token has published, so that is never refused.
            if fence.is_some() {
                store.meter.charge(cx.now, payer, costs);
            } else if !store.pay(cx, (caller, payer), costs, request) {
                return Ok(());
            }
            let bills = &mut store.meter.bills;
            let has_bill =
                shares.is_some_and(|it| bills.on_charged(cx.now, (hash, pin), payer, it));
            // A crash would lose the debt. The bill keeps the request from being charged again.
            if has_bill && fence.is_some() && store.awaits_count(cx, (caller, payer), request) {
                return Ok(());
            }
        }
        // The writer waits to hear this from every holder, but for the disks of only a quorum.
        if let Some(shares @ 2..) = shares {
            caller.answer(cx, ViewVersion(0), Response::Charged(shares));
        }
        fence.iter().for_each(|fence| store.replicas.raise_fence(slot, fence));
        let ticket =
            self.ticket(Ticket { caller, hash, pin: Some(pin), fence, place: None, shares })?;
        match body {
            Some(body) => {
                let result = store.chunks.put(cx, hash, pin, body, ticket);
                self.is_out_of_room = store.is_short_of_space()
                    && (self.is_out_of_room || result == Err(Refusal::Disk));
                result.inspect_err(|_| drop(self.tickets.remove(&ticket)))
            }
            None => {
                store.chunks.ack(cx, hash, pin, ticket);
                Ok(())
            }
        }
    }

    /// Records a takedown, and acknowledges it as for a chunk.
    pub fn take_down(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        caller: Caller,
        hash: Hash,
    ) -> Result<(), Refusal> {
        may_ack(cx, store, slot_of(store, &hash), None)?;
        let ticket = self.ticket(Ticket {
            caller,
            hash,
            pin: None,
            fence: None,
            place: None,
            shares: None,
        })?;
        store.chunks.take_down(cx, hash, ticket).inspect_err(|_| drop(self.tickets.remove(&ticket)))
    }

    /// Acknowledges a chunk in today's epoch, since from now on anti-entropy finds it. Returns its
    /// name and its pin.
    pub fn on_stored(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        ticket: u64,
        ok: bool,
    ) -> Option<(Hash, PinId)> {
        let Ticket { caller, hash, pin, fence, shares, .. } = self.tickets.remove(&ticket)?;
        let stored = shares.map_or(Response::Stored, Response::Shared);
        let (slot, epoch) = (slot_of(store, &hash), epoch_of(store, &hash));
        let ok = ok && !(pin.is_some() && is_given_up(cx, store) || store.holds_alone(cx, slot));
        let chunk = pin.map(|pin| Pinned { hash, pin });
        if ok && chunk.is_some() {
            store.chunks.on_stored(hash, epoch);
        }
        match (may_ack(cx, store, slot, fence.as_ref()), fence) {
            (Err(fenced @ Refusal::Fenced(_)), _) => caller.refuse(cx, epoch, fenced),
            (Ok(()), None) if ok => {
                let instead = chunk.and_then(|chunk| chunk.check_stored(store).err());
                caller.answer(cx, epoch, instead.unwrap_or(stored));
            }
            (Ok(()), Some(fence)) if ok => {
                let answer = Answer { op: caller.op, epoch, response: stored };
                let mut gated = Gated::new(cx, store.replicas.journal().last(), caller.to, &answer);
                gated.write = chunk.map(|chunk| Box::new((caller, chunk, epoch)));
                if cx.probe.marks {
                    gated.event = Some(Event::FencedPut { slot, epoch, hash, fence }.into());
                }
                store.gate(cx, gated);
            }
            // The bytes may be on the disk all the same, so this is no refusal.
            _ => caller.answer(cx, epoch, Response::Deposed),
        }
        if store.slots.get(slot).is_none() {
            store.chunks.on_late_write(slot);
        }
        Some((hash, pin.unwrap_or_default()))
    }
}

fn may_ack(
    cx: &mut Cx,
    store: &LocalStore,
    slot: SlotId,
    fence: Option<&Fence>,
) -> Result<(), Refusal> {
    let up = |held: &&selvedge_holder::local_store::Slot| {
        store.me().is_some_and(|me| held.config.up.contains(&me))
    };
    let held = store.slots.get(slot).filter(up).ok_or(Refusal::Misdirected)?;
    let Some(fence) = fence else { return Ok(()) };
    store.trusted_slot(slot).ok_or(Refusal::CatchingUp)?;
    if !held.config.missing.is_empty() {
        return Err(Refusal::Incomplete);
    }
    let highest = store.replicas.fence_of(slot, &fence.role);
    if fence.generation < highest && !cx.bug("put-ignores-fence") {
        cx.mark("put-fenced");
        return Err(Refusal::Fenced(highest));
    }
    Ok(())
}

/// The others no longer wait for this peer's bodies, so it must promise no more of them.
fn is_given_up(cx: &Cx, store: &LocalStore) -> bool {
    store.me().is_some_and(|me| store.view.is_given_up(me)) && !cx.bug("given-up-holder-acks")
}

fn slot_of(store: &LocalStore, hash: &Hash) -> SlotId {
    hash.slot(store.view.slot_count())
}

fn epoch_of(store: &LocalStore, hash: &Hash) -> ViewVersion {
    store.epoch(slot_of(store, hash))
}
