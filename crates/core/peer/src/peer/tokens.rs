//! Holds a named token's frames back until its directory has vouched for it, and draws on its quota.

use super::PeerState;
use crate::parking::{Arrival, Parking};
use alloc::vec::Vec;
use selvedge_access::{Bearer, Need, Standing, authorise, own_key};
use selvedge_holder::caller::Caller;
use selvedge_net::PathMessage;
use selvedge_types::net::{Access, Frame, Protocol};
use selvedge_types::operation::{Done, Failure, Outcome};
use selvedge_types::request::{CallId, Refusal, Request, RequestKind};
use selvedge_types::token::{Principal, TokenId};
use selvedge_types::{Bytes, Cx, Duration, Event, Hash, OpId, PinId, Table, Time, ViewVersion};

/// What a peer has asked about a token.
pub(super) enum Errand {
    LookUp(TokenId),
    Draw(TokenId),
    /// A write whose writer has left shares unpaid.
    Repeat((Hash, PinId)),
}

/// What waits for the directories.
#[derive(Default)]
pub(super) struct Vetting {
    /// Apart from members' frames, since anybody can send these.
    pub frames: Parking,
    /// The adapter's questions.
    askers: Vec<(OpId, TokenId)>,
    pub errands: Table<OpId, Errand>,
}

/// The id of the request in a frame, or in the one that it wants passed on.
fn request_in(frame: &Frame) -> Option<OpId> {
    let envelope = frame.open().ok()?;
    let inner = match envelope.protocol {
        Protocol::Path if let Ok(PathMessage::Forward(it)) = envelope.message() => {
            it.inner(Bytes::new())
        }
        _ => frame.clone(),
    };
    let envelope = inner.open().ok().filter(|it| it.protocol == Protocol::Request)?;
    Some(envelope.message::<Request>().ok()?.op)
}

impl PeerState {
    fn standing(&mut self, cx: &Cx, id: TokenId, bearer: Bearer) -> Standing {
        match &mut self.data_plane {
            Some(data_plane) => data_plane.tokens().0.check(cx, id, bearer),
            None => Standing::Unknown("the peer has no view yet".into()),
        }
    }

    /// Says whether `access` still holds. If not, the frame has been refused, or waits.
    pub(super) fn vet(&mut self, cx: &mut Cx, arrival: &Arrival, access: Access) -> bool {
        let Access::Named(id) = access else { return true };
        let bearer = if arrival.access == Access::Peer { Bearer::Member } else { Bearer::Unplaced };
        let refusal = match self.standing(cx, id, bearer) {
            Standing::Valid(_) => return true,
            Standing::Pending if cx.now < arrival.until && self.vetting.frames.has_room() => {
                self.vetting.frames.park(Arrival { frame: arrival.frame.clone(), ..*arrival });
                return false;
            }
            Standing::Pending | Standing::Unknown(_) => Refusal::CatchingUp,
            Standing::Refused(cause) => Refusal::Denied(cause),
        };
        if let Some(op) = request_in(&arrival.frame) {
            self.counters.turned_away += 1;
            Caller::new(arrival.from, op).refuse(cx, ViewVersion(0), refusal);
        }
        false
    }

    /// Refuses what `access` does not allow, and makes a named token's idempotency key its own.
    pub(super) fn authorise(&self, access: Access, kind: &mut RequestKind) -> Result<(), Refusal> {
        if access == Access::Peer {
            return Ok(());
        }
        let grant = |id| self.data_plane.as_ref()?.store.leases.grant(id).cloned();
        let (client, view) = (Principal::new(access, grant), self.membership.view());
        authorise(&client, Need::of(kind, view.map(|it| &**it))).map_err(Refusal::Forbidden)?;
        if let (Principal::Named(_, grant), RequestKind::Call { id: CallId::Key(key), .. }) =
            (client, kind)
        {
            *key = own_key(&grant, key);
        }
        Ok(())
    }

    /// Tells the adapter what a token allows.
    pub(super) fn identify(&mut self, cx: &mut Cx, op: OpId, id: TokenId) {
        let bearer = op.patron().map_or(Bearer::Unplaced, |it| Bearer::At(it.address()));
        let outcome = match self.standing(cx, id, bearer) {
            Standing::Pending => return self.vetting.askers.push((op, id)),
            Standing::Valid(grant) => {
                Ok(Done::Report(serde_json::to_vec(&*grant).expect("a grant is plain data").into()))
            }
            Standing::Refused(cause) => Err(Failure::Forbidden(cause)),
            Standing::Unknown(cause) => {
                Err(Failure::Refused { cause, retry_after: Duration::from_secs(1) })
            }
        };
        cx.out.outcomes.push((op, outcome));
    }

    /// Asks the directories what is due, and says whether anything was.
    pub(super) fn pump_tokens(&mut self, cx: &mut Cx) -> bool {
        let Some((data_plane, view)) = self.data_plane.as_mut().zip(self.membership.view()) else {
            return false;
        };
        let (leases, meter) = data_plane.tokens();
        while let Some(token) = leases.take_forgotten() {
            self.paths.take_passes(token, false);
        }
        while let Some((token, cause)) = leases.take_dismissed(cx.now) {
            self.paths.take_passes(token, false);
            cx.emit(Event::TokenRefused { token, cause });
        }
        let questions =
            core::iter::from_fn(|| leases.poll()).map(|(id, it)| (Errand::LookUp(id), it));
        let draws = meter.poll(cx, view).into_iter().map(|(id, it)| (Errand::Draw(id), it));
        let repeats = core::iter::from_fn(|| meter.bills.poll(cx.now));
        let repeats = repeats.map(|(chunk, it)| (Errand::Repeat(chunk), it));
        let errands = Vec::from_iter(questions.chain(draws).chain(repeats));
        let is_busy = !errands.is_empty();
        for (errand, operation) in errands {
            self.vetting.errands.insert(data_plane.upcalls().submit(operation), errand);
        }
        is_busy
    }

    /// Takes the answer.
    pub(super) fn on_errand(&mut self, cx: &mut Cx, errand: Errand, outcome: Outcome) {
        let data_plane = self.data_plane.as_mut().expect("it has begun the errand");
        match errand {
            Errand::LookUp(id) => {
                let is_valid = data_plane.tokens().0.on_answer(cx.now, id, outcome);
                self.paths.take_passes(id, is_valid);
                for (op, _) in Vec::from_iter(self.vetting.askers.extract_if(.., |it| it.1 == id)) {
                    self.identify(cx, op, id);
                }
                // A peer's frame may be on any token's behalf.
                let may_be_its =
                    |it: &Arrival| [Access::Named(id), Access::Peer].contains(&it.access);
                let arrivals = self.vetting.frames.take_if(may_be_its);
                self.on_arrivals(cx, arrivals);
            }
            Errand::Repeat(chunk) if matches!(outcome, Ok(Done::Stored(_))) => {
                data_plane.tokens().1.bills.on_paid(cx.now, chunk)
            }
            Errand::Repeat(chunk) => {
                let keeps = !matches!(outcome, Err(Failure::Gone(_)))
                    && data_plane.store.can_read(&chunk.0);
                data_plane.tokens().1.bills.on_failure(cx.now, chunk, keeps);
            }
            Errand::Draw(id) => {
                let store = &mut data_plane.store;
                for (caller, kind, body) in store.meter.on_answer(cx, &store.view, id, outcome) {
                    // Either may have changed while it waited.
                    match data_plane.quorum_check.majority && data_plane.fetch(kind.roles()) {
                        true => data_plane.on_request(cx, caller, kind, body),
                        false => caller.refuse(cx, ViewVersion(0), Refusal::CatchingUp),
                    }
                }
            }
        }
    }

    pub(super) fn tokens_deadline(&self) -> Time {
        let store = self.data_plane.as_ref().map(|it| &it.store);
        let due = store.map_or(Time::NEVER, |it| it.leases.deadline().min(it.meter.deadline()));
        due.min(self.vetting.frames.deadline())
    }
}
