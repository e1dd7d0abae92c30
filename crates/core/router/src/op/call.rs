//! Calling a role: the same id to whoever owns it, until one replies.

use super::Run;
use super::order::{Given, ask_anyone};
use alloc::{boxed::Box, format, string::String};
use selvedge_types::operation::{Failure, Invocation, Outcome};
use selvedge_types::request::{CallId, Refusal, RequestKind};
use selvedge_types::{Bytes, Cx, Duration, PeerId, RoleId, SlotConfig, Time};

/// A new stamp is this far past what the role has forgotten, which may rise meanwhile.
const RESTAMP_MARGIN_MS: u64 = 5000;

#[derive(Clone, Debug)]
pub(crate) struct Call {
    pub invocation: Invocation,
    pub id: CallId,
    /// Set for a call that is dated like an order: an operator's, or one whose age is known.
    pub given: Option<Box<Given>>,
    pub running: Option<Box<Running>>,
}

/// An owner's last word that the call goes on.
#[derive(Clone, Debug)]
pub(crate) struct Running {
    pub owner: PeerId,
    pub at: Time,
    pub parked: Option<String>,
}

impl Call {
    pub fn new(cx: &Cx, invocation: Invocation, id: CallId, waited: Option<Duration>) -> Call {
        let waited = waited.or(invocation.is_control().then_some(Duration::ZERO));
        let given = waited.map(|waited| Box::new(Given::new(cx, None, waited)));
        Call { invocation, id, given, running: None }
    }

    pub fn drive(&mut self, run: &mut Run) -> Option<Outcome> {
        if let Some(outcome) = self.given.as_ref().and_then(|given| given.end_if_late(run)) {
            return Some(outcome);
        }
        let (owner, config) = match locate(run, &self.invocation.role) {
            Ok(found) => found?,
            Err(Failure::NoSuchKind(_))
                if let Some(other) = discard_at_sender(&self.invocation) =>
            {
                // Only the role that a call names remembers its key, whichever kinds run by then.
                if matches!(self.id, CallId::Key(_)) {
                    let (to, sender) = (&self.invocation.role, other.role);
                    return Some(Err(Failure::Invalid(format!(
                        "no peer runs {to}, so it can keep no key; \
                         call $discard on {sender} with {{\"to\": {:?}}}",
                        to.as_str()
                    ))));
                }
                self.invocation = other;
                run.contacts.forget_all();
                return self.drive(run);
            }
            Err(failure) => return Some(Err(failure)),
        };
        if !run.may_write()
            || self.given.is_none() && run.consign(owner, &config, &self.invocation, Some(&self.id))
        {
            return None;
        }
        if run.may_ask(owner, config.epoch) {
            if let CallId::Session { seq, .. } = &mut self.id
                && run.cx.bug("router-new-id-on-retry")
            {
                *seq = run.cx.rng.u64();
            }
            let (invocation, id) = (self.invocation.clone(), self.id.clone());
            let kind = RequestKind::Call { invocation, id, round_trips: run.round_trips(&config) };
            let dating = self.given.as_ref().map(|given| given.dating(owner));
            run.ask(owner, run.view.version(), kind, dating.unwrap_or_default());
        } else {
            run.is_awaited(owner);
        }
        None
    }

    /// Makes this a new call. No attempt under the old id may have run, or still be on its way.
    pub fn restamp(&mut self, run: &mut Run, forgotten: u64) {
        if let CallId::Session { stamp, .. } = &mut self.id {
            run.cx.mark("router-restamp");
            let present = run.health.stamps.next(run.cx, &self.invocation.role);
            *stamp = present.max(forgotten.saturating_add(RESTAMP_MARGIN_MS));
        }
    }
}

/// A role whose kind no peer runs can't discard a message, so its sender is asked to.
fn discard_at_sender(Invocation { role, method, args }: &Invocation) -> Option<Invocation> {
    let args: serde_json::Value =
        (method == "$discard").then(|| serde_json::from_slice(args).ok())??;
    let (sender, to) = (args["from"].as_str()?.parse().ok()?, serde_json::json!({ "to": role }));
    Some(Invocation {
        role: sender,
        method: method.clone(),
        args: serde_json::to_vec(&to).ok()?.into(),
    })
}

/// The role's owner and slot, or `None` while the view gives it no owner that could answer.
pub(super) fn locate(
    run: &mut Run,
    role: &RoleId,
) -> Result<Option<(PeerId, SlotConfig)>, Failure> {
    let config = run.view.slot(role.slot(run.view.slot_count()));
    let Some(owner) = run.view.owner(role) else {
        if run.contacts.nothing_can_have_run() && !run.view.runs_kind(role.kind()) {
            if confirm_view(run) {
                return Err(Failure::NoSuchKind(role.kind().into()));
            }
            return Ok(None);
        }
        run.blocked(Refusal::NoQuorum);
        return Ok(None);
    };
    let usable =
        run.has_quorum(&config) && (!config.lacks_logs() || run.blocked(Refusal::Incomplete));
    Ok(usable.then_some((owner, config)))
}

/// Whether the caller's view was the newest at some moment of this operation. If that is not
/// known, asks a peer.
pub(super) fn confirm_view(run: &mut Run) -> bool {
    match run.contacts.current {
        Some(current) => current <= run.view.version() || run.blocked(Refusal::CatchingUp),
        None => {
            let (me, version) = (run.cx.sender.peer, run.view.version());
            ask_anyone(run, me, run.id, version, RequestKind::ConfirmView, Bytes::new());
            false
        }
    }
}
