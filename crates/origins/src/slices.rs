//! Runs the slices of mirrors. Each goes on between its role's polls, and ends without them.

use crate::budget::Account;
use crate::walk::{Open, Walk};
use crate::{ABANDONED, Any, Origins};
use selvedge_dataset::Cuts;
use selvedge_mirror::{Fault, Meter, Slice, Sliced, Trail};
use selvedge_role::Resource;
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, Duration, Fence, Generation, RoleId};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

/// The time from one poll of a slice to the next.
const POLL: Duration = Duration::from_secs(1);
/// So many polls spend that here, and hear of the end at once. The others leave their threads to the rest.
const WAITING: usize = 8;
const GLANCE: Duration = Duration::from_millis(10);

/// The passes that this peer's roles are in the middle of.
pub struct Passes {
    all: Mutex<BTreeMap<RoleId, Pass>>,
    waiting: Semaphore,
}

/// One generation has seen every slice since, so these listings are all from the present pass.
struct Pass {
    generation: Generation,
    open: Arc<Open>,
    running: Option<Running>,
    polled: Instant,
}

struct Running {
    slice: Slice,
    meter: Arc<Meter>,
    /// Those that no poll has taken.
    trails: Arc<Mutex<Vec<Trail>>>,
    task: JoinHandle<Sliced>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Passes {
    pub fn new() -> Passes {
        Passes { all: Mutex::default(), waiting: Semaphore::new(WAITING) }
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<RoleId, Pass>> {
        self.all.lock().expect("nothing panics with it")
    }

    pub fn tidy(&self) {
        self.all().retain(|_, it| it.polled.elapsed() < ABANDONED);
    }
}

impl Origins {
    fn begin(&self, slice: &Slice, open: &Arc<Open>) -> Result<Running, Fault> {
        let server = Any::of(&slice.source, self.requests()?.for_one_mirror())?;
        let meter = Arc::new(Meter::of(slice));
        let trails = Arc::<Mutex<Vec<Trail>>>::default();
        let own = (self.clone(), slice.clone(), open.clone(), meter.clone(), trails.clone());
        let task = self.runtime()?.spawn(async move {
            let (origins, slice, open, meter, trails) = own;
            let tell = |it: Trail| it.join(&mut trails.lock().expect("nothing panics with it"));
            match origins.datasets().await {
                Ok(it) => slice.run(&it, &Walk(server, &open), Cuts::STANDARD, &meter, &tell).await,
                Err(fault) => slice.failed(fault),
            }
        });
        Ok(Running { slice: slice.clone(), meter, trails, task })
    }

    fn poll(
        &self,
        &Fence { ref role, generation }: &Fence,
        slice: &Slice,
    ) -> Result<Sliced, Fault> {
        let passes = &self.0.passes;
        let goes_on = |it: &Pass| {
            it.running.as_ref().map_or(!slice.begins_pass(), |it| it.slice.is_asked_by(slice))
        };
        let pass =
            passes.all().remove(role).filter(|it| it.generation == generation && goes_on(it));
        let (open, running) = match pass {
            Some(Pass { open, running, .. }) => (open, running),
            None => (Open::new(Account::new(&self.0.budget)).into(), None),
        };
        let mut running = running.map_or_else(|| self.begin(slice, &open), Ok)?;
        running.meter.share_among(passes.all().len() + 1);
        let turn = passes.waiting.try_acquire();
        let wait = if turn.is_ok() { POLL } else { GLANCE };
        let ended =
            self.runtime()?.block_on(async { tokio::time::timeout(wait, &mut running.task).await });
        let (sliced, running) = match ended {
            Ok(sliced) => (sliced.map_err(|it| Fault::new(it.to_string()))?, None),
            Err(_) => {
                let trails =
                    std::mem::take(&mut *running.trails.lock().expect("nothing panics with it"));
                (slice.under_way(&running.meter, trails, POLL - wait), Some(running))
            }
        };
        if running.is_some() || sliced.goes_on() {
            passes
                .all()
                .insert(role.clone(), Pass { generation, open, running, polled: Instant::now() });
        }
        Ok(sliced)
    }
}

/// A deposed owner's slice only stores chunks that nothing will name, so it needs no fence.
impl Resource for Origins {
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String> {
        let slice: Option<Slice> =
            serde_json::from_slice(&effect.payload).map_err(|it| it.to_string())?;
        if slice.is_none() {
            self.0.passes.all().remove(&effect.fence.role);
        }
        let sliced =
            slice.map(|it| self.poll(&effect.fence, &it).unwrap_or_else(|fault| it.failed(fault)));
        Ok(serde_json::to_vec(&sliced).expect("it is plain data").into())
    }
}
