//! A peer that comes back settles, and not before it has its roles' logs.

use super::chain::node_of;
use super::owners::Owners;
use super::{Checked, Outlook, Promise};
use crate::world::World;
use selvedge_types::{Generation, PeerId, RoleId, Table, ViewVersion};
use selvedge_view::View;

/// A peer that has flapped more often may wait longer than a run does.
const MOST_FLAPS: u8 = 2;

/// Larger fabrics settle for minutes, and their reports would count all of those views.
const MOST_MEMBERS: usize = 20;

/// For each peer that waits to settle: the version that brought it back, and the generations that
/// its roles had committed by then.
#[derive(Default)]
pub struct Settling(Table<PeerId, (ViewVersion, Vec<(RoleId, Generation)>)>);

impl Settling {
    /// `is_damaged` says whether any disk has lost data, which may have been the only copy in reach.
    pub fn on_view(
        &mut self,
        world: &World,
        owners: &Owners,
        view: &View,
        is_damaged: bool,
    ) -> Checked {
        for &peer in view.changed_members().unwrap_or_default() {
            let Some(member) = view.member(peer) else { continue };
            let noted = self.0.get(&peer).is_some_and(|(since, _)| *since == member.since);
            if member.is_returning() && !noted {
                let roles = view.slots_of(peer).flat_map(|slot| view.declared_in(slot));
                let owed = roles.filter_map(|role| Some((owners.generation(&role)?, role)));
                self.0.insert(peer, (member.since, owed.map(|(it, role)| (role, it)).collect()));
            } else if member.settled && noted && !is_damaged {
                let (since, owed) = self.0.remove(&peer).unwrap_or_default();
                let node = node_of(view, peer);
                let is_same = |it: &&selvedge_peer::Peer| {
                    it.view().is_some_and(|held| held.version() >= since)
                        && world.status(node).is_some_and(|it| it.admitted)
                };
                let Some(process) = world.node(node).peer().filter(is_same) else { continue };
                for (role, generation) in owed {
                    let config = view.slot(role.slot(view.slot_count()));
                    // Its fellows have been there to ask all along.
                    let is_calm = config.epoch == since
                        && config.holders.contains(&peer)
                        && config.up.len() == config.members().count()
                        && config.missing.is_empty()
                        && config.floor == ViewVersion(0);
                    if is_calm && process.explain_role(&role).last.generation < generation {
                        let detail = format!(
                            "view {} settles peer-{node}, which lacks {generation} of {role}",
                            view.version()
                        );
                        return Err((Promise::Liveness, detail));
                    }
                }
            }
        }
        Ok(())
    }
}

/// Names a peer that could have taken its roles and slots back by now.
pub fn unsettled(view: &View, outlook: &Outlook) -> Option<String> {
    let (_, member) = view.members().find(|&(peer, member)| {
        outlook.is_connected(node_of(view, peer))
            && member.is_returning()
            && member.flaps <= MOST_FLAPS
            && view.may_settle(member)
    })?;
    (view.roster_len() <= MOST_MEMBERS && outlook.is_whole(view))
        .then(|| format!("{} has not settled", member.name))
}
