//! Tells the backup from which a fabric was restored from later ones.
//!
//! One backup's folders share every view up to their own. Members show which processes those views
//! admitted only until they restart, so the restore's skip keeps them.

use super::View;
use super::draft::Draft;
use crate::Member;
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::{Incarnation, PeerId, ViewVersion};
use serde::{Deserialize, Serialize};

/// A process, after the version that admitted it.
type Admission = (ViewVersion, Incarnation);

/// The last skip, from rules 5 on.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Skip {
    to: ViewVersion,
    /// Those that it found listed, by id.
    admissions: Vec<Option<Admission>>,
}

fn admission(member: &Member) -> Option<Admission> {
    Some((member.admitted, member.incarnation.filter(|_| member.is_listed())?))
}

impl View {
    /// Whether it comes from an earlier backup than the folder of `name`, which had the views up to
    /// `backed_up` and now has `own`. It then lacks that peer, or has had another process in those views.
    pub fn lacks_starts(&self, own: &View, name: &str, backed_up: ViewVersion) -> bool {
        let if_old = |it: Option<Admission>| it.filter(|it| it.0 <= backed_up).map(|it| it.1);
        let skip = self.body.skip.as_ref().filter(|skip| skip.to > backed_up);
        let at_skip = |peer: PeerId| *skip?.admissions.get(peer.0 as usize)?;
        own.members().any(|(_, member)| {
            let Some(process) = if_old(admission(member)) else { return false };
            let Some(peer) = self.find(&member.name) else { return member.name == name };
            let theirs = [at_skip(peer), self.member(peer).and_then(admission)];
            theirs.into_iter().filter_map(if_old).any(|it| it != process)
        })
    }
}

impl Draft<'_> {
    pub(super) fn note_skip(&mut self, to: ViewVersion) {
        if self.body.header.rules >= 5 {
            let admissions = self.body.members.iter().map(admission).collect();
            self.body.skip = Some(Arc::new(Skip { to, admissions }));
        }
    }
}
