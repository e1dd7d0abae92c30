//! The cases. Their keys, skews and sizes are those that the rivals were measured with.

/// How many roles the role cases use.
pub const ROLES: u32 = 12_000;

/// Each size's name, its bytes, and how many chunks its read case has.
const SIZES: [(&str, usize, u32); 3] =
    [("4k", 4 << 10, 4096), ("64k", 64 << 10, 2048), ("1m", 1 << 20, 256)];

/// The way into the fabric.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Via {
    Native,
    Http,
}

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    RoleRead,
    RoleUpdate,
    ChunkRead { bytes: usize, chunks: u32 },
    ChunkWrite { bytes: usize },
}

impl Kind {
    pub fn is_for_roles(self) -> bool {
        matches!(self, Kind::RoleRead | Kind::RoleUpdate)
    }

    pub fn in_flight(self) -> usize {
        if self.is_for_roles() { 512 } else { 64 }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Job {
    Steady(Kind),
    Failover,
}

impl Job {
    /// How many roles its fabric declares.
    pub fn roles(self) -> u32 {
        match self {
            Job::Steady(kind) if !kind.is_for_roles() => 0,
            _ => ROLES,
        }
    }
}

/// One thing to measure.
#[derive(Clone, Debug)]
pub struct Case {
    /// Such as `native/chunk-read-4k`.
    pub name: String,
    pub(super) via: Via,
    pub(super) job: Job,
}

impl Case {
    /// Every case.
    pub fn all() -> Vec<Case> {
        let mut kinds = vec![
            ("role-read".to_owned(), Kind::RoleRead),
            ("role-update".into(), Kind::RoleUpdate),
        ];
        kinds.extend(SIZES.map(|(size, bytes, chunks)| {
            (format!("chunk-read-{size}"), Kind::ChunkRead { bytes, chunks })
        }));
        kinds.extend(
            SIZES.map(|(size, bytes, _)| {
                (format!("chunk-write-{size}"), Kind::ChunkWrite { bytes })
            }),
        );
        let steady = kinds.into_iter().map(|(name, kind)| (name, Job::Steady(kind)));
        let jobs: Vec<_> = steady.chain([("failover".into(), Job::Failover)]).collect();
        let through = |(frontend, via): (&'static str, Via)| {
            jobs.iter().map(move |(name, job)| Case {
                name: format!("{frontend}/{name}"),
                via,
                job: *job,
            })
        };
        [("native", Via::Native), ("http", Via::Http)].into_iter().flat_map(through).collect()
    }
}
