//! Checks of the slot protocol on one slot, four peers and two clients.
//!
//! The data planes and routers are the real ones. A script stands in for membership: it decides
//! the views, and each peer learns them in its own time. Every frame, view and disk operation
//! travels on a channel that a script, or the explorer, can hold up.

extern crate std;

mod bodies;
mod crashes;
mod explore;
mod history;
mod leftovers;
mod losses;
mod ownerless;
mod refills;
mod schedules;
mod world;

use selvedge_types::TrustLevel;

/// The slot's first holders are `A`, `B` and `C`, in the order in which they would own the list.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
/// A member that holds nothing at first.
const D: usize = 3;
/// The clients.
const X: usize = 4;
const Y: usize = 5;

/// What arrives in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Channel {
    Link(usize, usize),
    Views(usize),
    Disk(usize),
}

/// One line of a script. After each, whatever is not held runs for half a second.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Put(usize, u8),
    FencedPut(usize, u8, u64),
    /// Makes the pins 1 and 2.
    CreatePins,
    PinnedPut(usize, u8, u64),
    DropPin(u64),
    Get(usize, u8),
    Append(usize, u8),
    Read(usize),
    /// Calls a role that then acts on an outside resource.
    Act(usize),
    /// Asks that role, which is not declared, how often it has acted.
    Acts(usize),
    /// A view marks the peer down. It may well be running.
    Down(usize),
    Up(usize),
    /// A view lets a peer that has come back own roles again.
    Settle(usize),
    /// The peer is drained, so it expects no slot back.
    Drain(usize),
    Kill(usize),
    /// Keeps a copy of the peer's disk.
    Copy(usize),
    /// Starts a new process on the disk as it is, after a loss of power.
    Restart(usize),
    /// The same on the copy.
    RollBack(usize),
    /// Only the process ends, so the next one finds its boot record.
    Crash(usize),
    /// The same, and the next one starts on the copy. Membership does not notice.
    CrashBack(usize),
    /// The same on an empty disk.
    Wipe(usize),
    /// Starts to replace this holder with `D`. The move ends when its members say they are ready.
    Replace(usize),
    /// The same for any two peers.
    Swap(usize, usize),
    /// Starts a move that only adds this holder, or only removes it.
    Add(usize),
    Shed(usize),
    /// Starts the move that a missing holder's return calls for, if there is one.
    TakeBack,
    /// Ends the move, as the planner does when only a holder with a bad disk is late.
    Finish,
    /// No move ends by itself until one is cancelled, as if the slot were large.
    Drag,
    Cancel,
    /// The peer's reads fail, and a view says so.
    FailReads(usize),
    Mend(usize),
    /// The peer loses every segment, and notices if it runs.
    LoseBodies(usize),
    /// The peer has been down past the grace time.
    Out(usize),
    /// Leaves the slot to `A` and `D`, once `B` and `C` are down and out.
    Refill,
    /// Leaves it to these, once most of its holders are down.
    RefillWith(&'static [usize]),
    /// An operator declares the peer lost.
    Lose(usize),
    /// The same, by an order that has been on its way since before any other had its view.
    LoseLate(usize),
    TakeDown(u8),
    /// Views under older rules stop listing the takedowns, and the rules then rise.
    ForgetAndUpgrade,
    /// The peer takes the newest view whole, and never sees those that were on their way.
    Skip(usize),
    Hold(Channel),
    Release(Channel),
    /// Holds every link to and from a node, and its views.
    Cut(usize),
    /// Releases everything.
    Heal,
    /// Only lets time pass.
    Wait,
}

impl Step {
    fn trust_level(self) -> TrustLevel {
        match self {
            Step::Wipe(_) => TrustLevel::Blank,
            Step::Crash(_) | Step::CrashBack(_) => TrustLevel::Trusted,
            _ => TrustLevel::Doubted,
        }
    }
}
