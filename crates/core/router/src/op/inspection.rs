//! Asking one member about itself. Another peer may have taken its address.

use super::Run;
use selvedge_types::operation::{Failure, Outcome, Topic};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, PeerId};

#[derive(Clone, Debug)]
pub(crate) struct Inspection {
    pub peer: PeerId,
    pub topic: Topic,
}

impl Inspection {
    /// The request's body has the member's name, and no other peer answers it.
    pub fn drive(&self, run: &mut Run) -> Option<Outcome> {
        let (peer, version) = (self.peer, run.view.version());
        // A commit waits for this, and can do without.
        if self.topic == Topic::Mishaps && !run.view.is_up(peer) {
            return Some(Err(Failure::Unknown("the peer is down".into())));
        }
        if !run.is_awaited(peer) && run.may_ask(peer, version) {
            let name = run.view.member(peer).map(|it| Bytes::copy_from_slice(it.name.as_bytes()));
            let kind = RequestKind::Inspect(self.topic.clone());
            run.ask(peer, version, kind, name.unwrap_or_default());
        }
        None
    }
}
