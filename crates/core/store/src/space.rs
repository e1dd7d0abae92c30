//! How much of the disk a segment store may use.

/// What the store's user allows it, given the free space and what else needs some.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// How many more bytes of new bodies and new pins it may write.
    pub for_bodies: u64,
    /// The same for the bodies of wanted names, which other holders have accepted.
    pub for_repair: u64,
    /// How many more bytes of the names and pins that it learns from other holders.
    pub for_names: u64,
    /// The same for more pins of bodies that are held. They come in floods, and so must always
    /// leave the room for compacting a segment.
    pub for_pins: u64,
    /// How many more bytes compaction may copy before it has freed any.
    pub for_copies: u64,
    /// The same for takedowns, for indexes, and for the copy of one segment when none fits above.
    pub for_deletion: u64,
    /// Whether the disk has been measured. A start writes nothing again before that.
    pub is_measured: bool,
    /// Whether space is so short that less garbage is worth a compaction.
    pub is_short: bool,
    /// Whether even roles have no room, so that the records of added pins are worth a compaction.
    pub is_cramped: bool,
    /// Whether the volume makes no more files, so that even a few small segments are worth merging.
    pub lacks_files: bool,
    /// A segment of several names stays within this size, so that compacting one fits in the reserve.
    pub segment_bytes: u64,
}

impl Space {
    /// No limit.
    pub const AMPLE: Space = Space {
        for_bodies: u64::MAX,
        for_repair: u64::MAX,
        for_names: u64::MAX,
        for_pins: u64::MAX,
        for_copies: u64::MAX,
        for_deletion: u64::MAX,
        is_measured: true,
        is_short: false,
        is_cramped: false,
        lacks_files: false,
        segment_bytes: u64::MAX,
    };

    /// Counts a write, since new limits come only with the next flush.
    pub(crate) fn spend(&mut self, bytes: u64) {
        self.for_bodies = self.for_bodies.saturating_sub(bytes);
        self.for_repair = self.for_repair.saturating_sub(bytes);
        self.for_pins = self.for_pins.saturating_sub(bytes);
        self.for_names = self.for_names.saturating_sub(bytes);
    }
}
