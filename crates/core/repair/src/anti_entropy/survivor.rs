//! When the survivor of a refilled slot can stand for the holders that are missing.
//!
//! If it was caught up while every quorum needed it, and had every body, the missing holders have
//! nothing that it lacks. Once a move has copied that to the other holders, it has the view stop
//! waiting for them. Only a process that has seen every view since, and found no rot, can know
//! this.

use super::enough::may_be_passed_over;
use alloc::collections::BTreeMap;
use selvedge_holder::local_store::LocalStore;
use selvedge_types::{Cx, Holders, SlotConfig, SlotId, TrustLevel};
use selvedge_view::MemberRequest;

struct Survivor {
    /// The missing holders that have acknowledged nothing since the refill.
    covered: Holders,
    /// The slot's last config, until a move has merged the holders' data.
    unpooled: Option<SlotConfig>,
    /// How many rotten chunks the process had found at the refill.
    rotten: u64,
}

#[derive(Default)]
pub struct Survivors(BTreeMap<SlotId, Survivor>);

impl Survivors {
    /// Follows the slots that have `entered` a new epoch.
    pub fn on_view(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        entered: &[SlotId],
        skipped: bool,
        mut request_edit: impl FnMut(MemberRequest),
    ) {
        if skipped {
            self.0.clear();
        }
        self.0.retain(|&slot, survivor| {
            // A move may then end without having copied anything from here.
            let is_unheard = |config, me| may_be_passed_over(&store.view, config, me);
            store.slots.get(slot).zip(store.me()).is_some_and(|(held, me)| {
                survivor.unpooled.is_none() || !is_unheard(&held.config, me)
            })
        });
        let mut rotten = None;
        let mut rotten = || *rotten.get_or_insert_with(|| store.chunks.stats().rotten);
        for &slot in entered {
            // Only the refill's own view counts. A peer that returns enters the same epoch again,
            // and by then it may be filled only because it gave up what the missing holders have.
            let outlived = store.slots.take_outlived(slot);
            let held = store.slots.get(slot).expect("a slot that the peer enters is its own");
            let config = &held.config;
            let is_refilled = outlived == config.epoch
                || !config.missing.is_empty()
                    && !self.0.contains_key(&slot)
                    && cx.bug("any-survivor-excuses");
            if is_refilled && store.chunks.is_filled(slot) {
                let (covered, unpooled) = (config.missing.clone(), Some(config.clone()));
                self.0.insert(slot, Survivor { covered, unpooled, rotten: rotten() });
            }
            let Some(survivor) = self.0.get_mut(&slot) else { continue };
            survivor.covered.retain(|it| config.missing.contains(it) && !config.has_member(*it));
            let is_whole = held.trust_level == TrustLevel::Trusted && survivor.rotten == rotten();
            if survivor.covered.is_empty() || survivor.unpooled.is_some() && !is_whole {
                self.0.remove(&slot);
                continue;
            }
            let last = survivor.unpooled.take();
            survivor.unpooled = last.filter(|it| !has_merged(it, config)).map(|_| config.clone());
            if survivor.unpooled.is_none() && config.next.is_none() {
                cx.mark("survivor-excuses");
                request_edit(MemberRequest::Excuse {
                    slot,
                    placed: config.placed,
                    peers: survivor.covered.clone(),
                });
            }
        }
    }

    /// The peer's copy of the slot has been in doubt.
    pub fn forget(&mut self, slot: SlotId) {
        self.0.remove(&slot);
    }
}

/// Whether a move ended that took a missing holder back. Only that, or an order, shortens the list.
fn has_merged(before: &SlotConfig, after: &SlotConfig) -> bool {
    let is_back = |peer| !after.missing.contains(peer) && after.holders.contains(peer);
    before.next.as_ref() == Some(&after.holders)
        && before.floor == after.floor
        && before.missing.iter().any(is_back)
}
