//! Waits for an edit's turn in its catalog's line.

use crate::catalog::{Draft, PLACE};
use crate::{Catalog, Datasets, Result, Store};
use core::pin::pin;
use futures_util::future::{Either, select};
use selvedge_types::Duration;

/// About half of what a commit takes at the least, and the longest wait between two questions.
const SOONEST: Duration = Duration::from_millis(4);
const LATEST: Duration = Duration::from_millis(400);

impl<S: Store> Datasets<S> {
    pub(crate) async fn line_up(&self, Draft { name, id, .. }: &Draft, waits: bool) -> Result<u64> {
        self.0.call(Catalog::of(name).line_up(name.clone(), *id, waits)).await
    }

    pub(crate) async fn await_turn(&self, draft @ Draft { name, id, .. }: &Draft) -> Result {
        let (mut ahead, mut still) = (self.line_up(draft, true).await?, Duration::ZERO);
        while ahead > 0 {
            let pause = (SOONEST * (2 * ahead as u32 - 1)).max(still / 4).min(LATEST);
            self.0.wait(pause).await?;
            let now = self.0.call(Catalog::of(name).place(name.clone(), *id)).await?;
            (ahead, still) = (now, if now == ahead { still + pause } else { Duration::ZERO });
        }
        Ok(())
    }

    /// Keeps a draft's place while `work` runs.
    pub(crate) async fn in_line<T>(
        &self,
        draft: &Draft,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let stay = async {
            loop {
                self.0.wait(PLACE / 3).await?;
                let _tried_again = self.line_up(draft, true).await;
            }
        };
        match select(pin!(work), pin!(stay)).await {
            Either::Left((ended, _)) | Either::Right((ended, _)) => ended,
        }
    }
}
