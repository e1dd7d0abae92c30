//! The taken-down chunks that calls still have in their roles' logs.

use crate::View;
use crate::space_report::ASKED_AT_ONCE;
use alloc::vec::Vec;
use core::pin::pin;
use futures_util::FutureExt;
use futures_util::stream::{self, StreamExt};
use selvedge_types::Duration;
use selvedge_types::file::Lent;
use selvedge_types::operation::{Done, Failure, Operation, Outcome, Topic};

/// From a request's start: until when the search for calls may begin and still go without silent
/// holders, and when it ends.
pub const LENT_TIMES: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(10)];

impl View {
    /// Asks the holders that are up, until those that have answered meet every quorum of every slot,
    /// and so know of each call that has committed. It goes without those that fail to answer.
    ///
    /// It ends with the second of the [`LENT_TIMES`], and fails then if it began after the first.
    pub async fn find_lent<Ended: Future<Output = Outcome>>(
        &self,
        execute: impl Fn(Operation) -> Ended,
        [late, end]: [impl Future<Output = ()>; 2],
    ) -> Result<Lent, Failure> {
        let is_late = late.now_or_never().is_some();
        let needed = self.rows().map(|(_, row)| {
            let holders = row.holders();
            let up = holders.iter().filter(|&&peer| self.is_up(peer));
            holders.len().div_ceil(2).min(up.count())
        });
        let mut needed: Vec<_> = needed.collect();
        let mut open: usize = needed.iter().sum();
        let ask = |peer| {
            let asked = execute(Operation::Inspect { peer, topic: Topic::Lent(self.takedowns()) });
            async move {
                let Ok(Done::Report(json)) = asked.await else { return None };
                Some((peer, serde_json::from_slice::<Lent>(&json).ok()?))
            }
        };
        let peers: Vec<_> =
            self.members().map(|(peer, _)| peer).filter(|&peer| self.is_up(peer)).collect();
        let answers = stream::iter(peers).map(ask).buffer_unordered(ASKED_AT_ONCE);
        let mut answers = pin!(answers.take_until(end));
        let mut lent = Lent::new();
        while open > 0
            && let Some(answer) = answers.next().await
        {
            let Some((peer, more)) = answer else { continue };
            lent.extend(more);
            for slot in self.slots_of(peer).filter(|&slot| self.slot(slot).holders.contains(&peer))
            {
                let needed = &mut needed[slot.0 as usize];
                open -= usize::from(*needed > 0);
                *needed = needed.saturating_sub(1);
            }
        }
        if is_late && answers.is_stopped() {
            let why = "it is taken down, but a role's call may still have the bytes; repeat this";
            return Err(Failure::Unknown(why.into()));
        }
        Ok(lent)
    }
}
