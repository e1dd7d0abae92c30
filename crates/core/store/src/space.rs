//! How much of the disk a segment store may use.

/// What the store's user allows it, given the free space and what else needs some.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// How many more bytes of new bodies it may write.
    pub for_bodies: u64,
    /// How many more bytes compaction may copy before it has freed any.
    pub for_copies: u64,
    /// Whether space is so short that nothing is fetched, and less garbage is worth a compaction.
    pub is_short: bool,
    /// A segment ends past this size, so that compacting one fits in the reserve.
    pub segment_bytes: u64,
}

impl Space {
    /// No limit.
    pub const AMPLE: Space = Space {
        for_bodies: u64::MAX,
        for_copies: u64::MAX,
        is_short: false,
        segment_bytes: u64::MAX,
    };
}
