//! Keeps what origins send within a peer's memory.

use selvedge_mirror::Fault;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::watch;

/// A pass may hold so much whatever the others do.
const GRANTED: usize = 1 << 20;

/// What all of a peer's mirrors share.
pub struct Budget {
    most_listed: usize,
    listed: AtomicUsize,
    most_unstored: usize,
    /// The size of the chunks that are on their way to their holders.
    unstored: watch::Sender<usize>,
}

/// A chunk that is being stored.
pub struct Unstored<'a>(&'a Budget, usize);

impl Budget {
    pub fn within(memory_bytes: u64) -> Budget {
        let share = |part| usize::try_from(memory_bytes / part).unwrap_or(usize::MAX);
        let (listed, unstored) = Default::default();
        Budget { most_listed: share(4), listed, most_unstored: share(16).min(256 << 20), unstored }
    }

    pub fn storing(&self, bytes: usize) -> Unstored<'_> {
        self.unstored.send_modify(|it| *it += bytes);
        Unstored(self, bytes)
    }

    /// Waits until there is room for more of a body.
    pub async fn room(&self) {
        _ = self.unstored.subscribe().wait_for(|&it| it <= self.most_unstored).await;
    }
}

impl Drop for Unstored<'_> {
    fn drop(&mut self) {
        self.0.unstored.send_modify(|it| *it -= self.1);
    }
}

/// The memory of one pass's listings.
#[derive(Clone)]
pub struct Account(Arc<Budget>, Arc<AtomicUsize>);

/// Some of that, which is free again once this is dropped.
pub struct Charge(Account, usize);

impl Account {
    pub fn new(budget: &Arc<Budget>) -> Account {
        Account(budget.clone(), Arc::default())
    }

    pub fn open(&self) -> Charge {
        Charge(self.clone(), 0)
    }
}

impl Charge {
    pub fn add(&mut self, bytes: usize) -> Result<(), Fault> {
        let Account(budget, own) = &self.0;
        let [all, own] = [&budget.listed, &**own].map(|it| it.fetch_add(bytes, Relaxed) + bytes);
        self.1 += bytes;
        if all <= budget.most_listed || own <= GRANTED {
            return Ok(());
        }
        Err(Fault::new(format!(
            "listings take over {} MiB, which is a quarter of the peer's --memory-mib",
            budget.most_listed >> 20
        )))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let Account(budget, own) = &self.0;
        [&budget.listed, &**own].iter().for_each(|it| _ = it.fetch_sub(self.1, Relaxed));
    }
}

#[test]
fn a_pass_that_fills_the_budget_stops_no_small_one_and_frees_it_all() {
    let budget = Arc::new(Budget::within(64 << 20));
    let (mut large, mut small) = (Account::new(&budget).open(), Account::new(&budget).open());
    large.add(16 << 20).unwrap();
    small.add(GRANTED).unwrap();
    assert!(small.add(1).unwrap_err().cause.contains("--memory-mib"));
    drop(large);
    small.add(8 << 20).unwrap();
}
