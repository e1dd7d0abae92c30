//! Storing a chunk: to every member that is up, until a quorum has vouched for it in one epoch.

use super::{Heard, Run};
use selvedge_types::operation::{Done, Outcome};
use selvedge_types::request::Ask;
use selvedge_types::{Bytes, Fence, Hash};

#[derive(Clone, Debug)]
pub(crate) struct Put {
    pub hash: Hash,
    pub bytes: Bytes,
    pub fence: Option<Fence>,
}

impl Put {
    pub fn drive(&self, run: &mut Run) -> Option<Outcome> {
        let config = run.view.slot(self.hash.slot(run.view.slot_count()));
        let stored = |peer| run.vouched(peer, config.epoch).is_some();
        if config.is_quorum(stored)
            || (run.cx.bug("router-quorum-of-one") && config.members().any(stored))
        {
            return Some(Ok(Done::Stored(self.hash)));
        }
        if !run.has_quorum(&config) || !run.may_write() {
            return None;
        }
        for &peer in &config.up {
            if !run.may_ask(peer, config.epoch) {
                run.is_awaited(peer);
                continue;
            }
            let has_body = !matches!(run.contacts.heard(peer), Some(Heard::Vouched { .. }));
            let body = if has_body { self.bytes.clone() } else { Bytes::new() };
            if !has_body {
                run.cx.mark("router-revouch");
            }
            let ask = Ask::Put { hash: self.hash, fence: self.fence.clone(), has_body };
            run.ask(peer, config.epoch, ask, body);
        }
        None
    }
}
