//! A workload that publishes releases under pins, drops old ones, and takes chunks down.
//!
//! All releases draw on one small pool of chunks, so that writes race with the freeing of the very
//! chunks that they name. Some pins are people's, and some a role's.

use crate::check::deletion::{CHUNKS, Ledger, body};
use crate::{User, Verdict, Workload};
use selvedge_role::{CallError, Context, Flow, Result, role, stored};
use selvedge_types::operation::{Done, Failure, Operation, Order};
use selvedge_types::{Duration, Hash, PinId};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// How many of a run's sites publish.
const BUSY_SITES: u32 = 3;

/// Releases draw on the first so many chunks of the pool. Each of the rest is one site's to take down.
const SHARED: u64 = 24;

/// The first so many of those may be taken down too.
const DOOMED: u64 = 4;

/// How long after recovery every peer must heed every takedown.
const BINDING_LIMIT: Duration = Duration::from_secs(30);

/// Uses pins under its fence.
#[stored(crate = selvedge_role)]
#[derive(Default)]
pub struct Librarian {}

#[role(kind = "sim-librarian", crate = selvedge_role)]
impl Librarian {
    /// Makes a pin.
    pub async fn open(flow: Flow<'_, Self>, name: String) -> Result<PinId> {
        flow.create_pin(&name).await
    }

    /// Stores one of the pool's chunks.
    pub async fn shelve(flow: Flow<'_, Self>, pin: PinId, chunk: u64) -> Result<Hash> {
        flow.put_pinned(pin, body(chunk)).await
    }

    /// Reads one of the pool's chunks, and keeps it in the call's record for a while.
    pub async fn browse(flow: Flow<'_, Self>, chunk: u64) -> Result {
        flow.get(Hash::of(&body(chunk))).await?;
        flow.sleep(Duration::from_millis(300)).await
    }

    /// Drops a pin, and waits for that.
    pub async fn retire(flow: Flow<'_, Self>, pin: PinId) -> Result {
        flow.drop_pin(pin).await
    }

    /// Drops a pin.
    pub fn discard(&mut self, cx: &mut Context, pin: PinId) -> Result {
        cx.drop_pin(pin);
        Ok(())
    }
}

struct Release {
    pin: PinId,
    is_roles: bool,
    /// The chunks that were acknowledged.
    chunks: Vec<u64>,
}

/// The sites only add to the ledger, and nothing reads it until they have finished.
pub struct Publishers(pub Arc<Mutex<Ledger>>);

impl Workload for Publishers {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        if user.site() < BUSY_SITES {
            futures_util::future::try_join(self.release(&user), self.withdraw(&user)).await?;
        }
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        let ledger = self.ledger().clone();
        for chunk in (0..CHUNKS).filter(|&chunk| ledger.kept_by(chunk).next().is_some()) {
            let get = || user.execute(Operation::GetHeld(Hash::of(&body(chunk))));
            let (mut read, give_up) = (get().await, user.now() + BINDING_LIMIT);
            // The client may still be full of the load's requests, and then sends nothing.
            while let Err(Failure::Refused { cause, retry_after }) = &read
                && cause.contains("too many unfinished")
                && user.now() < give_up
            {
                user.sleep(*retry_after).await;
                read = get().await;
            }
            if !matches!(read, Ok(Done::Chunk(_))) {
                return Err(format!("pool chunk {chunk} has a live pin, and reads as {read:?}"));
            }
        }
        let give_up = user.now() + BINDING_LIMIT;
        for &chunk in &ledger.taken_down {
            let (bytes, hash) = (body(chunk), Hash::of(&body(chunk)));
            for operation in [Operation::Get(hash), Operation::Put { bytes, fence: None }] {
                while let outcome @ (Ok(_) | Err(Failure::Refused { .. } | Failure::Unknown(_))) =
                    user.execute(operation.clone()).await
                {
                    if user.now() > give_up {
                        let outcome = outcome.map(drop);
                        return Err(format!(
                            "pool chunk {chunk} is taken down, and gives {outcome:?}"
                        ));
                    }
                    user.sleep(Duration::from_millis(500)).await;
                }
            }
        }
        Ok(())
    }
}

impl Publishers {
    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Publishes releases, and keeps the last few.
    async fn release(&self, user: &User) -> Verdict {
        let (mut releases, keeps) = (VecDeque::new(), 1 + user.random(3) as usize);
        while !user.is_over() {
            releases.extend(self.publish(user).await?);
            if releases.len() > keeps {
                self.retire(user, releases.pop_front().expect("there is one")).await?;
            }
            for chunk in releases.iter().flat_map(|it| &it.chunks).filter(|_| user.random(3) == 0) {
                let read = user.execute(Operation::Get(Hash::of(&body(*chunk)))).await;
                let is_gone = matches!(read, Err(Failure::Gone(_))) && *chunk >= DOOMED;
                if is_gone || read == Ok(Done::Absent) {
                    return Err(format!(
                        "pool chunk {chunk} has a live pin, and reads as {read:?}"
                    ));
                }
            }
            if user.random(6) == 0 {
                let chunk = user.random(DOOMED);
                if user.random(2) == 0 {
                    let _may_fail = user.call(Librarian::at(0).browse(chunk)).await;
                }
                self.take_down(user, chunk).await;
            }
            user.sleep(Duration::from_millis(user.random(600))).await;
        }
        Ok(())
    }

    /// Takes chunks down one by one, so that peers miss some whenever they are away. The client that asked is
    /// bound at once, so no peer that returns may give it one.
    async fn withdraw(&self, user: &User) -> Verdict {
        let own = (SHARED + u64::from(user.site())..CHUNKS).step_by(BUSY_SITES as usize);
        let Ok(pin) = user.create_pin(&format!("site{}", user.site())).await else { return Ok(()) };
        self.ledger().made.insert(pin);
        let writes = own.clone().map(|chunk| self.store(user, pin, chunk, false));
        futures_util::future::join_all(writes).await;
        let (mut left, mut withdrawn) = (own, Vec::new());
        while !user.is_over() {
            if user.random(12) == 0
                && let Some(chunk) = left.next()
                && self.take_down(user, chunk).await
            {
                withdrawn.push(chunk);
            }
            let reads = withdrawn.iter().rev().take(4).map(async |&chunk| {
                match user.execute(Operation::Get(Hash::of(&body(chunk)))).await {
                    Ok(Done::Chunk(_)) => {
                        Err(format!("pool chunk {chunk} was read after its takedown"))
                    }
                    _ => Ok(()),
                }
            });
            futures_util::future::try_join_all(reads).await?;
            user.sleep(Duration::from_millis(user.random(200))).await;
        }
        Ok(())
    }

    async fn publish(&self, user: &User) -> Result<Option<Release>, String> {
        let (name, is_roles) = (format!("r{:x}", user.random(u64::MAX)), user.random(3) == 0);
        let made = match is_roles {
            true => user.call(Librarian::at(0).open(name)).await,
            false => user.create_pin(&name).await,
        };
        let Ok(pin) = made else { return Ok(None) };
        self.ledger().made.insert(pin);
        let chunks: Vec<_> = (0..=user.random(6)).map(|_| user.random(SHARED)).collect();
        let writes = chunks.iter().map(|&chunk| self.store(user, pin, chunk, is_roles));
        let outcomes = futures_util::future::join_all(writes).await;
        let mut release = Release { pin, is_roles, chunks: Vec::new() };
        for (chunk, outcome) in chunks.into_iter().zip(outcomes) {
            match outcome {
                Ok(_) => release.chunks.push(chunk),
                Err(CallError::Fabric(Failure::Refused { .. } | Failure::Unknown(_))) => {}
                Err(_) if chunk < DOOMED => {}
                Err(error) => {
                    return Err(format!("a write under the live pin {pin} failed: {error}"));
                }
            }
        }
        self.ledger().stored.extend(release.chunks.iter().map(|&chunk| (chunk, pin)));
        Ok(Some(release))
    }

    async fn store(
        &self,
        user: &User,
        pin: PinId,
        chunk: u64,
        is_roles: bool,
    ) -> Result<Hash, CallError> {
        self.ledger().written.insert((chunk, pin));
        match is_roles && user.random(2) == 0 {
            true => user.call(Librarian::at(0).shelve(pin, chunk)).await,
            false => user.put_pinned(pin, body(chunk)).await,
        }
    }

    async fn retire(&self, user: &User, Release { pin, is_roles, .. }: Release) -> Verdict {
        self.ledger().retired.insert(pin);
        let is_dropped = match (is_roles, user.random(2)) {
            (true, 0) => user.call(Librarian::at(0).retire(pin)).await.is_ok(),
            (true, _) => {
                let _only_posted = user.call(Librarian::at(0).discard(pin)).await;
                false
            }
            (false, _) => user.drop_pin(pin).await.is_ok(),
        };
        if is_dropped {
            self.ledger().dropped.insert(pin);
            if self.store(user, pin, user.random(SHARED), false).await.is_ok() {
                return Err(format!("a write under pin {pin} was acknowledged after its drop"));
            }
        }
        Ok(())
    }

    async fn take_down(&self, user: &User, chunk: u64) -> bool {
        self.ledger().condemned.insert(chunk);
        let order = Order::TakeDown(Hash::of(&body(chunk)));
        let is_done = user.execute(Operation::Order(order)).await.is_ok();
        self.ledger().taken_down.extend(is_done.then_some(chunk));
        is_done
    }
}
