//! The limits on one role. A turn that passes one is undone, and whoever awaits it gets `TooLarge`.

/// An argument, a reply, a step's result or an outside effect, as JSON.
pub const MESSAGE_BYTES: usize = selvedge_types::MAX_MESSAGE_BYTES;

/// The role's own value, or one value in a map, as JSON.
pub const VALUE_BYTES: usize = 1 << 20;

/// A map's key or a timer's name.
pub const KEY_BYTES: usize = 1024;

/// What a method may write in one turn. With its remembered reply and the engine's own
/// bookkeeping, a turn stays under 8 MiB.
pub const TURN_BYTES: usize = 6 << 20;

/// The whole state, with its outbox, timers and remembered calls. A full role can still shrink.
pub const STATE_BYTES: u64 = 1 << 30;

/// Messages and other effects sent in one turn.
pub const EFFECTS_PER_TURN: u64 = 4096;

/// Timers that are set at one time.
pub const TIMERS: u64 = 100_000;

/// Steps in one call of an async method. Every resumption replays those before it. The next
/// one fails, and the call may then take as many again to undo its work.
pub const FLOW_STEPS: usize = 1024;

/// The JSON of the replies and steps' results in one such call, which every resumption reads again.
/// Its arguments, effects and steps' inputs, which are written again, may take as much, and a long text
/// there counts a sixteenth at most. Past either, the next step fails, and the call may then take a
/// quarter more to undo its work.
pub const FLOW_BYTES: usize = 64 << 20;

/// Longer error messages are cut here.
pub const ERROR_BYTES: usize = 4096;
