//! Asking one member about itself. Another peer may have taken its address.

use super::Run;
use selvedge_types::net::Sender;
use selvedge_types::operation::Topic;
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, PeerId};
use serde_json::Value;

#[derive(Clone, Debug)]
pub(crate) struct Inspection {
    pub peer: PeerId,
    pub topic: Topic,
}

impl Inspection {
    /// The request's body has the member's name, and no other peer answers it.
    pub fn drive(&self, run: &mut Run) {
        let (peer, version) = (self.peer, run.view.version());
        if !run.is_awaited(peer) && run.may_ask(peer, version) {
            let name = run.view.member(peer).map(|it| Bytes::copy_from_slice(it.name.as_bytes()));
            let kind = RequestKind::Inspect(self.topic.clone());
            run.ask(peer, version, kind, name.unwrap_or_default());
        }
    }

    /// An older build answers whoever is meant. It has no id until it is admitted, but a status has its name.
    pub fn is_from_another(&self, run: &Run, sender: Sender, report: &[u8]) -> bool {
        let name = run.view.member(self.peer).map(|member| member.name.as_str());
        match (sender.peer, &self.topic) {
            (Some(peer), _) => peer != self.peer,
            (None, Topic::Status) => {
                !serde_json::from_slice::<Value>(report).is_ok_and(|it| it["id"].as_str() == name)
            }
            (None, _) => false,
        }
    }
}
