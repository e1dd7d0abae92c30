//! Timeouts and limits of roles and slots. No promise depends on any of them.

use selvedge_types::{Duration, Rng};

/// Those of roles and slots.
#[derive(Clone, Copy, Debug)]
pub struct DataPlaneTuning {
    /// How long a request waits for a view, a proof or an activation before it is refused.
    pub timeout: Duration,
    /// How long a seal, an append or an anti-entropy question waits before it is sent again.
    pub resend: Duration,
    /// The time between one fellow holder's round of anti-entropy and the next, where nothing waits
    /// for it.
    pub question_interval: Duration,
    /// How long the source of a role's log may be silent before another may take over.
    pub pull_timeout: Duration,
    /// How long after a write its slot is compared with the other holders' copies.
    pub audit_after: Duration,
    /// How long an owner goes unanswered by a slot's other holders before it gives the slot up.
    /// It is longer than it takes to mark a silent peer down.
    pub yield_after: Duration,
    /// How long the disk may stall before the peer gives up its roles.
    pub stall_limit: Duration,
    /// The least of a role's recent records kept, so that a replica can catch up from them.
    pub tail_bytes: u64,
    /// The size of one page of a log or snapshot.
    pub page_bytes: u64,
    /// The most that a role may have uncommitted before it refuses calls.
    pub uncommitted_bytes: u64,
    /// The most requests that may wait on one role.
    pub waiting_calls: usize,
    /// How long a role that is not declared stays active with nothing to do.
    pub unload_after: Duration,
    /// The memory that the peer's copies of roles may take.
    pub memory_bytes: u64,
    /// The memory of the whole process, in which roles and the index of chunks both lie.
    pub total_memory_bytes: u64,
    /// The most that the fences of roles' chunks may take, where memory and disk are ample.
    pub fence_bytes: u64,
    /// The same for the memory of deleted roles. The rest of them are only on disk.
    pub deleted_bytes: u64,
    /// The journal is not compacted below this size.
    pub checkpoint_bytes: u64,
    /// The most of its disk that the peer gives to its site's cache.
    pub cache_bytes: u64,
    /// The most that all its files may take, which also sets its share of the slots.
    pub size: Option<u64>,
}

impl Default for DataPlaneTuning {
    fn default() -> DataPlaneTuning {
        DataPlaneTuning {
            timeout: Duration::from_secs(1),
            resend: Duration::from_millis(400),
            question_interval: Duration::from_millis(20),
            pull_timeout: Duration::from_secs(3),
            audit_after: Duration::from_secs(20),
            yield_after: DataPlaneTuning::YIELD_AFTER,
            stall_limit: Duration::from_secs(3),
            tail_bytes: 16 << 10,
            page_bytes: 1 << 20,
            uncommitted_bytes: 16 << 20,
            waiting_calls: 32_768,
            unload_after: Duration::from_secs(300),
            memory_bytes: u64::MAX / 16,
            total_memory_bytes: u64::MAX / 4,
            fence_bytes: 64 << 20,
            deleted_bytes: 64 << 20,
            checkpoint_bytes: 32 << 20,
            cache_bytes: 4 << 30,
            size: None,
        }
    }
}

impl DataPlaneTuning {
    /// The default of `yield_after`.
    pub const YIELD_AFTER: Duration = Duration::from_secs(8);

    /// Legal but odd values, for a sweep.
    pub fn draw(rng: &mut Rng) -> DataPlaneTuning {
        let usual = DataPlaneTuning::default();
        let ms = Duration::from_millis;
        let drawn = DataPlaneTuning {
            timeout: rng.between(ms(300), ms(1500)),
            resend: rng.between(ms(150), ms(600)),
            question_interval: rng.pick(&[ms(0), ms(20), ms(100)]),
            audit_after: rng.between(ms(500), ms(10_000)),
            tail_bytes: rng.pick(&[0, 1 << 10, usual.tail_bytes]),
            page_bytes: rng.pick(&[2 << 10, 16 << 10, usual.page_bytes]),
            uncommitted_bytes: rng.pick(&[16 << 10, usual.uncommitted_bytes]),
            waiting_calls: rng.pick(&[64, usual.waiting_calls]),
            unload_after: rng.pick(&[ms(200), ms(2000), usual.unload_after]),
            checkpoint_bytes: rng.pick(&[2 << 10, 32 << 10, usual.checkpoint_bytes]),
            cache_bytes: rng.pick(&[0, 2 << 10, 64 << 10, usual.cache_bytes]),
            ..usual
        };
        // Room for no fence, for two, or for all.
        let is_small = drawn.checkpoint_bytes < usual.checkpoint_bytes;
        let fence_bytes = if is_small { drawn.checkpoint_bytes / 128 } else { usual.fence_bytes };
        let deleted_bytes = if drawn.tail_bytes < usual.tail_bytes {
            drawn.tail_bytes
        } else {
            usual.deleted_bytes
        };
        DataPlaneTuning { fence_bytes, deleted_bytes, ..drawn }
    }
}
