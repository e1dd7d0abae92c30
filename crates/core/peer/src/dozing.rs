//! Leaves the data plane alone while nothing has happened to it.
//!
//! A peer wakes with cold caches, so asking each machine whether it has work costs more than a beat
//! or a cached read does. See journal/measurements/cheaper-rounds.md.

use crate::data_plane::DataPlane;
use core::ops::{Deref, DerefMut};
use selvedge_access::{Leases, Meter};
use selvedge_chunks::Notice;
use selvedge_holder::caller::Caller;
use selvedge_holder::local_store::Unpaid;
use selvedge_holder::replication::{ReplicationMessage, Step};
use selvedge_holder::upcalls::Upcalls;
use selvedge_repair::health::HealthMessage;
use selvedge_types::disk::DiskDone;
use selvedge_types::operation::Outcome;
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Cx, Duration, OpId, PeerId, RoleId, Time};

/// Work that sets no timer, and waits for the peer to wake anyway, gets its chance this often.
const LONGEST_DOZE: Duration = Duration::from_millis(100);

/// A data plane that any mutable borrow wakes. Only the methods here reach it without that. They
/// are for reads, and wake it if one turns out to leave work for a flush.
pub struct Dozing {
    plane: DataPlane,
    doze: Option<Doze>,
    /// From when it takes a tick that was meant for another machine.
    tick_at: Time,
}

#[derive(Clone, Copy)]
struct Doze {
    /// That of the owners, and that of all else.
    owners: Time,
    deadline: Time,
    until: Time,
}

impl Deref for Dozing {
    type Target = DataPlane;

    fn deref(&self) -> &DataPlane {
        &self.plane
    }
}

impl DerefMut for Dozing {
    fn deref_mut(&mut self) -> &mut DataPlane {
        self.wake();
        &mut self.plane
    }
}

impl Dozing {
    pub fn new(plane: DataPlane) -> Dozing {
        Dozing { plane, doze: None, tick_at: Time(0) }
    }

    pub fn wake(&mut self) {
        self.doze = None;
    }

    /// The data plane, if it may have work.
    pub fn awake(&mut self, now: Time) -> Option<&mut DataPlane> {
        self.doze.take_if(|doze| now >= doze.until.min(doze.owners));
        self.doze.is_none().then_some(&mut self.plane)
    }

    /// The same for a tick.
    pub fn for_tick(&mut self, now: Time) -> Option<&mut DataPlane> {
        if now >= self.tick_at {
            self.tick_at = now + LONGEST_DOZE;
            self.wake();
        }
        self.awake(now)
    }

    /// Call it once all is flushed. Gives the data plane's deadline.
    pub fn doze(&mut self, now: Time) -> Time {
        self.plane.owners.end_round(now);
        let begin = || {
            let deadline = self.plane.upkeep_deadline().min(self.plane.health.deadline());
            Doze {
                owners: self.plane.owners.deadline(),
                deadline,
                until: deadline.min(now + LONGEST_DOZE),
            }
        };
        let doze = self.doze.get_or_insert_with(begin);
        doze.deadline.min(doze.owners)
    }

    /// Notes that a frame has `waited` to be read.
    pub fn on_waited(&mut self, now: Time, waited: Duration) {
        self.plane.store.chunks.strain_mut().on_frame(now, waited);
    }

    /// What it asks of the rest of the peer, to be taken.
    pub fn upcalls(&mut self) -> &mut Upcalls {
        &mut self.plane.upcalls
    }

    /// What it knows of tokens. The peer keeps their timers.
    pub fn tokens(&mut self) -> (&mut Leases, &mut Meter<Unpaid>) {
        (&mut self.plane.store.leases, &mut self.plane.store.meter)
    }

    /// Whether none of `roles` may be on a shelf. Otherwise those shelves are read.
    pub fn fetch<'a>(&mut self, roles: impl IntoIterator<Item = &'a RoleId>) -> bool {
        let is_away = |role: &&RoleId| {
            self.store.replicas.may_be_shelved(role) && !self.store.replicas.fetch(role)
        };
        roles.into_iter().filter(is_away).count() == 0
    }

    pub fn on_request(&mut self, cx: &mut Cx, caller: Caller, kind: RequestKind, body: Bytes) {
        use RequestKind::{AwaitCached, Get, GetCached, Query, Witness};
        match &kind {
            GetCached { .. } | AwaitCached(_) | Witness(_) => {}
            Get(hash) if self.plane.store.holds(hash) => {
                self.plane.on_request(cx, caller, kind, body);
                return self.take_reads(cx);
            }
            Query { invocation, .. } => {
                let role = invocation.role.clone();
                return self.for_owner(cx, &role, |it, cx| it.on_request(cx, caller, kind, body));
            }
            _ => self.wake(),
        }
        self.plane.on_request(cx, caller, kind, body);
    }

    pub fn on_replication(&mut self, cx: &mut Cx, from: PeerId, message: ReplicationMessage) {
        match message.step {
            // It leaves at once, or when a sync ends that its record has begun.
            Step::DirectReply(_) => return self.plane.on_replication(cx, from, message),
            Step::State { .. } => {}
            _ => self.wake(),
        }
        self.for_owner(cx, &message.role.clone(), |it, cx| it.on_replication(cx, from, message));
    }

    /// An owner that goes on acting, and writes nothing, can only have set a timer.
    fn for_owner(
        &mut self,
        cx: &mut Cx,
        role: &RoleId,
        input: impl FnOnce(&mut DataPlane, &mut Cx),
    ) {
        let state = |it: &DataPlane| {
            let journal = it.store.replicas.journal();
            Some((it.owners.acting(role)?.0, journal.last(), journal.deadline()))
        };
        let before = self.doze.and_then(|_| state(&self.plane));
        input(&mut self.plane, cx);
        self.doze.take_if(|_| before.is_none() || state(&self.plane) != before);
        if let Some(doze) = &mut self.doze {
            cx.mark("owner-dozes-on");
            doze.owners = self.plane.owners.deadline();
        }
    }

    pub fn on_chunks_disk(&mut self, cx: &mut Cx, done: DiskDone) {
        if !self.plane.store.chunks.store().is_lone_read(&done) {
            self.wake();
        }
        self.plane.store.on_chunks_disk(cx, done);
        self.take_reads(cx);
    }

    fn take_reads(&mut self, cx: &mut Cx) {
        while self.doze.is_some()
            && let Some(notice) = self.plane.store.chunks.poll()
        {
            match notice {
                Notice::Read { bytes: Some(_), .. } => cx.mark("holder-dozes-on"),
                _ => self.wake(),
            }
            self.plane.on_chunks(cx, notice);
        }
    }

    /// Receipts and summaries are only noted for the next look.
    pub fn on_health(&mut self, cx: &mut Cx, from: PeerId, message: HealthMessage) {
        if let HealthMessage::Check(_) = message {
            self.deref_mut().on_health(cx, from, message)
        } else {
            self.plane.health.on_message(cx, &mut self.plane.store, from, message)
        }
    }

    /// One of the peer's own operations ended.
    pub fn on_outcome(&mut self, cx: &mut Cx, op: OpId, outcome: Outcome) {
        if let Some(outcome) = self.plane.home.on_outcome(cx, op, outcome) {
            self.deref_mut().on_outcome(cx, op, outcome);
        } else if self.plane.home.has_batch() {
            self.wake();
        }
    }

    pub fn on_cache_disk(&mut self, cx: &mut Cx, done: DiskDone) {
        let was_lookup = self.plane.home.on_disk(cx, &mut self.plane.upcalls, done);
        if !was_lookup {
            self.wake();
        }
    }

    /// One of the peer's own operations has got further.
    pub fn on_moved(&mut self, cx: &mut Cx, op: OpId, at: Time) {
        self.plane.home.on_moved(op, at);
        self.plane.uploads.on_moved(cx, op);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tuning;
    use alloc::{sync::Arc, vec};
    use selvedge_role::Registry;
    use selvedge_testkit::{address, running_view};
    use selvedge_types::net::{Endpoint, Sender};
    use selvedge_types::{Hash, Outputs, Probe, Rng};
    use selvedge_view::Applicant;

    #[test]
    fn cached_reads_leave_it_dozing_and_other_requests_borrows_and_time_wake_it() {
        let (name, site, kinds) = ("p".into(), "s".into(), vec!["list".into()]);
        let member = Applicant { name, site, address: address(0), weight: 1, kinds };
        let view = Arc::new(running_view(vec![member], 1));
        let (rng, probe, out) = (&mut Rng::new(1), &Probe::default(), &mut Outputs::default());
        let cx = &mut Cx { now: Time(0), wall_ms: 0, sender: Sender::default(), rng, probe, out };
        let mut it = Dozing::new(DataPlane::open(cx, view, Registry::stock(), &Tuning::default()));
        let (now, later) = (cx.now, cx.now + LONGEST_DOZE);
        let doze = Some(Doze { owners: Time::NEVER, deadline: Time::NEVER, until: later });
        let hash = Hash::of(b"");
        for (kind, wakes) in [
            (RequestKind::GetCached { hash, homes: 1, may_fetch: true }, false),
            (RequestKind::Witness(RoleId::new("list", 0).unwrap()), false),
            (RequestKind::Get(hash), true),
            (RequestKind::Rotten(hash), true),
        ] {
            it.doze = doze;
            it.on_request(cx, Caller::new(Endpoint::Peer(address(1)), OpId(1)), kind, Bytes::new());
            assert_eq!(it.awake(now).is_some(), wakes);
        }

        it.doze = doze;
        it.store.set_size(true, 0);
        assert!(it.awake(now).is_some());

        it.doze = doze;
        assert!(it.awake(now).is_none() && it.awake(later).is_some());

        // Another machine's ticks reach it now and then, however often it begins a new doze.
        let ticks = [now, now, later].map(|at| {
            it.doze =
                Some(Doze { owners: Time::NEVER, deadline: Time::NEVER, until: at + LONGEST_DOZE });
            it.for_tick(at).is_some()
        });
        assert_eq!(ticks, [true, false, true]);

        let deadline = it.doze(now);
        assert!(it.awake(deadline.min(later)).is_some());
    }
}
