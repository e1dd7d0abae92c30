//! What only roles know to be wrong: mirrors that are stale, and a rollout that has halted.
//!
//! The verdict of health must come with no quorum too, so these are asked for beside it.

use selvedge_live::PeerHandle;
use selvedge_role::Call;
use selvedge_rollout::Rollout;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

/// How long a request waits for a new answer, and how long the roles are given.
const GLANCE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(10);
/// They are asked no more often than this, nor for more than a tenth of the time.
const REST: Duration = Duration::from_secs(5);
/// An older answer is no evidence.
const OLDEST: Duration = Duration::from_secs(150);

/// Each problem in a sentence. `None` is for roles that have not answered.
#[derive(Clone, Default)]
pub struct Found {
    pub stale_mirrors: Option<Vec<String>>,
    pub halted_rollouts: Option<Vec<String>>,
}

impl Found {
    pub fn texts(self) -> Vec<String> {
        let or_unknown = |texts: Option<_>, what| {
            texts.unwrap_or_else(|| vec![format!("it is unknown whether {what}")])
        };
        let halted = or_unknown(self.halted_rollouts, "a rollout has halted");
        [halted, or_unknown(self.stale_mirrors, "a mirror is stale")].concat()
    }
}

#[derive(Default)]
pub struct Problems {
    asking: Arc<Mutex<()>>,
    last: watch::Sender<Option<(Instant, Found)>>,
}

impl Problems {
    /// Nobody asks the roles while nobody asks this.
    pub async fn read(&self, peer: &PeerHandle) -> Found {
        let mut last = self.last.subscribe();
        if let Ok(asking) = self.asking.clone().try_lock_owned() {
            let (peer, answer) = (peer.clone(), self.last.clone());
            tokio::spawn(async move {
                let (began, found) = (Instant::now(), ask(&peer).await);
                let is_known = found.stale_mirrors.is_some();
                answer.send_replace(Some((Instant::now(), found)));
                sleep(REST.max(began.elapsed() * 10 * u32::from(is_known))).await;
                drop(asking);
            });
            let _ = timeout(GLANCE, last.changed()).await;
        }
        let last = last.borrow().clone().filter(|it| it.0.elapsed() < OLDEST);
        last.map(|it| it.1).unwrap_or_default()
    }
}

async fn ask(peer: &PeerHandle) -> Found {
    let stale = async { selvedge_mirror::problems(|it| peer.execute(it)).await.ok() };
    let halted = async {
        let question = Rollout::of_fabric().halted_by().into_operation().ok()?;
        let why: Option<String> = Call::decode_outcome(peer.execute(question).await).ok()?;
        Some(Vec::from_iter(why.map(|it| format!("the rollout has halted: {it}"))))
    };
    let (stale, halted) = tokio::join!(timeout(PATIENCE, stale), timeout(PATIENCE, halted));
    Found { stale_mirrors: stale.ok().flatten(), halted_rollouts: halted.ok().flatten() }
}
