//! The processes that the last restore's skip found listed, which views have only under rules 5.
//!
//! Nothing reads them, but the journals of that release must replay to the same digests.

use super::draft::Draft;
use crate::Member;
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::{Incarnation, ViewVersion};
use serde::{Deserialize, Serialize};

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Skip {
    to: ViewVersion,
    /// By id, each after the version that admitted it.
    admissions: Vec<Option<(ViewVersion, Incarnation)>>,
}

impl Draft<'_> {
    pub(super) fn note_skip(&mut self, to: ViewVersion) {
        if self.body.header.rules == 5 {
            let admission =
                |it: &Member| Some((it.admitted, it.incarnation.filter(|_| it.is_listed())?));
            let admissions = self.body.members.iter().map(admission).collect();
            self.body.skip = Some(Arc::new(Skip { to, admissions }));
        }
    }
}
