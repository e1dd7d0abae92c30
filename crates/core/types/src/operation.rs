//! What a user asks of a fabric, and how it can end.

use crate::net::Access;
use crate::{Duration, Fence, Generation, Hash, PeerId, PinId, RoleId, ViewVersion};
use alloc::{boxed::Box, string::String, vec::Vec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// A method of a role, with its argument.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invocation {
    /// The role.
    pub role: RoleId,
    /// The method's name.
    pub method: SmolStr,
    /// JSON.
    pub args: Bytes,
}

impl Invocation {
    /// The longest name of a method.
    pub const MAX_METHOD_BYTES: usize = 256;

    /// Whether its method is named as those are that operators may call on every role.
    pub fn is_control(&self) -> bool {
        self.method.starts_with('$')
    }
}

/// A report that a method has cost a peer its process, by looping or overflowing its stack.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Runaway {
    /// Tells this report from others. It is 0 only in a [warning](Runaway::is_warning).
    pub id: u64,
    /// The role.
    pub role: RoleId,
    /// The method's name.
    pub method: SmolStr,
    /// What it did, and where.
    pub cause: String,
    /// What the method was given.
    #[serde(default)]
    pub input: NotedInput,
}

/// A turn's input as its owner has noted it, or nothing if that was too large.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct NotedInput(pub Vec<u8>);

impl NotedInput {
    /// It must fit in the environment of the peer's next process.
    pub const MOST_BYTES: usize = 24 << 10;
}

impl core::fmt::Display for NotedInput {
    fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// As hexadecimal digits, which JSON takes without allocating.
impl Serialize for NotedInput {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for NotedInput {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let digits = String::deserialize(deserializer)?;
        let byte = |pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok();
        let bytes: Option<_> = digits.as_bytes().chunks(2).map(byte).collect();
        Ok(NotedInput(bytes.unwrap_or_default()))
    }
}

impl Runaway {
    /// Whether the method is still running, on a host too starved to tell yet if it ends.
    pub fn is_warning(&self) -> bool {
        self.id == 0
    }
}

/// An operator's order. Peers are given by name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    /// Hand this peer's roles and slots to others, and keep it in the roster.
    Drain(SmolStr),
    /// Let a drained peer take roles and slots again.
    Undrain(SmolStr),
    /// Drain this peer, then remove it from the roster for good.
    Remove(SmolStr),
    /// Stop waiting for this peer's data, accepting the loss of whatever only it had.
    DeclareLost(SmolStr),
    /// Keep `kind/0` up to `kind/(count - 1)` always on.
    DeclareRoles {
        /// The kind.
        kind: SmolStr,
        /// How many.
        count: u32,
    },
    /// Make a pin, unless one of this name is live. It ends with [`Done::Pinned`].
    CreatePin {
        /// The pin's name.
        name: SmolStr,
        /// Set if a role makes it.
        fence: Option<Fence>,
    },
    /// Drop a pin for good, which frees the chunks that have no other.
    DropPin {
        /// The pin.
        pin: PinId,
        /// Set if a role drops it.
        fence: Option<Fence>,
    },
    /// Erase a chunk whatever its pins, and refuse it from then on.
    TakeDown(Hash),
    /// How a router sends an [`Order::CreatePin`]. A copy that comes after the pin's drop makes none.
    CreatePinSince {
        /// The pin's name.
        name: SmolStr,
        /// Set if a role makes it.
        fence: Option<Fence>,
        /// The sender's view.
        seen: ViewVersion,
    },
    /// Forget chunks that have no good copy, so that they read as absent.
    AcceptLoss {
        /// One of them, or else all.
        chunk: Option<Hash>,
        /// The view that the operator saw. What is listed later stays.
        seen: ViewVersion,
    },
    /// Shut every peer of a host out for good, whether or not it has joined, and repair what it held.
    Revoke {
        /// The name that its credentials were issued for.
        host: SmolStr,
        /// How it is known that the host has no only copy. A caller gives the default.
        assurance: Assurance,
    },
    /// Put these sites in these regions. Other sites stay where they are.
    NameRegions(Vec<SiteRegion>),
}

/// A site, and the region that it is in.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SiteRegion {
    /// The site's name.
    pub site: SmolStr,
    /// The region's name. A site without one counts as a region of its own.
    pub region: Option<SmolStr>,
}

/// What an [`Order::Revoke`] rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Assurance {
    /// The holders must vouch for their copies after the order was given.
    #[default]
    Wanted,
    /// They have, in this view or later ones.
    Given(ViewVersion),
    /// The operator does without it.
    Waived,
}

impl Order {
    /// Whether it is about a pin or a takedown.
    pub fn is_deletion(&self) -> bool {
        matches!(
            self,
            Order::CreatePin { .. }
                | Order::CreatePinSince { .. }
                | Order::DropPin { .. }
                | Order::TakeDown(_)
        )
    }

    /// The fence of the role that gives it, unless a person does.
    pub fn fence(&self) -> Option<&Fence> {
        match self {
            Order::CreatePin { fence, .. }
            | Order::CreatePinSince { fence, .. }
            | Order::DropPin { fence, .. } => fence.as_ref(),
            _ => None,
        }
    }
}

/// One thing to do. The router retries it until it ends or its time is up.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Operation {
    /// Reads a chunk, through the site's cache where that pays.
    Get(Hash),
    /// Reads a chunk from its holders, past every cache. Only this shows that it is stored.
    GetHeld(Hash),
    /// Fetches a chunk for this peer's cache. It gives up once a holder lacks the chunk.
    Fill(Hash),
    /// Stores a chunk for good, on a role's behalf if there is a fence.
    Put { bytes: Bytes, fence: Option<Fence> },
    /// Stores a chunk until `pin` is dropped.
    PutPinned { bytes: Bytes, pin: PinId, fence: Option<Fence> },
    /// Adds `pin` to a stored chunk, and moves no body. `Absent` means only that too few holders
    /// have the body for that.
    Keep { hash: Hash, pin: PinId, fence: Option<Fence> },
    /// Runs a method once. Calls with the same `key` count as one.
    Call { invocation: Invocation, key: Option<SmolStr> },
    /// The same for a call that was made `waited` ago. It has only the rest of its time to begin.
    LateCall { invocation: Invocation, key: Option<SmolStr>, waited: Duration },
    /// Runs a read-only method, linearizably.
    Query(Invocation),
    /// Delivers a role's message number `seq` to the role that it is for. The sender has
    /// `backlog` effects waiting.
    Deliver { invocation: Invocation, from: Fence, seq: u64, backlog: u64 },
    /// Gives an order, and ends once a view has it.
    Order(Order),
    /// The same for an order that the operator gave `waited` ago, as before a command connected.
    /// Its time runs from then, and a declared loss gives up nothing that was lost since.
    LateOrder {
        /// The order.
        order: Order,
        /// How long ago it was given.
        waited: Duration,
    },
    /// Asks one peer, up or down, what it knows.
    Inspect { peer: PeerId, topic: Topic },
    /// Asks the peer at an address once, whether or not a view lists it there.
    InspectAt { address: crate::net::SocketAddr, topic: Topic },
    /// Asks the cache of every peer that is up for a chunk. `Absent` means only that none has it.
    SearchCaches(Hash),
    /// Ends once the caller has a view that was the newest at some moment of this operation.
    ConfirmView,
    /// Like `GetHeld`, but it also reads a takedown's record of a file's parts, for an admin.
    GetGuarded(Hash),
    /// Has a peer check a named token that it was shown. The report is its grant.
    Identify(crate::token::TokenId),
    /// A peer does this for a client that has proved so much. Others judge it as that client's.
    OnBehalf(Access, Box<Operation>),
}

impl Operation {
    /// Whom it is done for, if not for its caller, and what is done.
    pub fn split(self) -> (Option<Access>, Operation) {
        match self {
            Operation::OnBehalf(access, operation) => (Some(access), operation.split().1),
            operation => (None, operation),
        }
    }

    /// What is done, for whomever.
    pub fn deed_mut(&mut self) -> &mut Operation {
        match self {
            Operation::OnBehalf(_, operation) => operation.deed_mut(),
            operation => operation,
        }
    }

    /// A person's write of a chunk under `pin`, which may be the permanent one.
    pub fn put(bytes: Bytes, pin: PinId) -> Operation {
        match pin {
            PinId::PERMANENT => Operation::Put { bytes, fence: None },
            pin => Operation::PutPinned { bytes, pin, fence: None },
        }
    }
}

/// What a peer can report on, as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// Its status.
    Status,
    /// An array with its knowledge of each of these roles, of which there are at most 256.
    Roles(Vec<RoleId>),
    /// Whether it has this chunk.
    Chunk(Hash),
    /// Its wall clock, in whole milliseconds since 1970.
    Clock,
    /// The whole fabric's health, as far as it has heard.
    Health,
    /// Its copies of the first 256 roles in its memory, in order of address.
    Replicas {
        /// Only this kind.
        kind: Option<SmolStr>,
        /// Only those after this one.
        after: Option<RoleId>,
    },
    /// The space that its chunks take, by pin.
    Space,
    /// The taken-down chunks that calls in its replicas still have, each with the role. It answers
    /// once it knows of this many takedowns.
    Lent(u64),
    /// Its copies of these roles, of which there are at most 256.
    Copies(Vec<RoleId>),
    /// Its monotonic clock, as a [`crate::dating::Stamp`].
    Stamp,
    /// Something that stays the same for as long as it has lost no chunk that it knows of.
    Mishaps,
    /// How far this order has come, which the question also gives. Only an admin may ask.
    Directive(alloc::boxed::Box<crate::directive::Directive>),
    /// A page of a role's recent turns and state. It is not JSON, and only an admin may ask.
    History(alloc::boxed::Box<HistoryCursor>),
    /// Its gateway's slowest requests of the last minutes.
    Slow,
}

/// How far a reader of a role's history has come.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryCursor {
    /// The role.
    pub role: RoleId,
    /// The end of an earlier stretch of turns, or else the one that leads up to the present.
    pub closed: Option<crate::Pos>,
    /// It has the turns up to this index.
    pub known_to: u64,
    /// It has the state up to this key.
    pub after_key: Bytes,
}

impl Topic {
    /// The most roles in one report.
    pub const MAX_ROLES: usize = 256;
}

/// How an operation succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Done {
    /// The chunk, checked against its hash.
    Chunk(Bytes),
    /// The chunk is certainly absent.
    Absent,
    /// A quorum has the chunk on disk.
    Stored(Hash),
    /// The role's JSON reply or its error, and the generation that ran the method.
    Reply { generation: Generation, result: Result<Bytes, RoleError> },
    /// The order is in a view, or the caller's view has been confirmed.
    Ordered,
    /// The pin is live.
    Pinned(PinId),
    /// The peer's JSON.
    Report(Bytes),
}

/// Each kind of operation ends in its own way, and these read that.
impl Done {
    /// What a `Get` read. `None` means that the chunk is certainly absent.
    pub fn into_chunk(self) -> Result<Option<Bytes>, Failure> {
        match self {
            Done::Chunk(bytes) => Ok(Some(bytes)),
            Done::Absent => Ok(None),
            _ => Err(mismatch("a read")),
        }
    }

    /// What a `Put` stored.
    pub fn into_hash(self) -> Result<Hash, Failure> {
        if let Done::Stored(hash) = self { Ok(hash) } else { Err(mismatch("a write")) }
    }

    /// The pin that an [`Order::CreatePin`] made or found.
    pub fn into_pin(self) -> Result<PinId, Failure> {
        if let Done::Pinned(pin) = self { Ok(pin) } else { Err(mismatch("the making of a pin")) }
    }

    /// The generation that ran a `Call` or a `Query`, and what the method gave.
    pub fn into_reply(self) -> Result<(Generation, Result<Bytes, RoleError>), Failure> {
        match self {
            Done::Reply { generation, result } => Ok((generation, result)),
            _ => Err(mismatch("a call")),
        }
    }
}

fn mismatch(expected: &str) -> Failure {
    Failure::Invalid(alloc::format!("the operation was not {expected}"))
}

/// Why a method gave no reply. Its changes to the role's state were undone, except that an async
/// method's steps may stand after `Rejected` or `TooLarge`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum RoleError {
    /// The kind has no such method, or it is not read-only and was asked as a query.
    #[error("{0}")]
    NoSuchMethod(String),
    /// The argument does not fit the method.
    #[error("{0}")]
    BadArgument(String),
    /// The method itself said no.
    #[error("{0}")]
    Rejected(String),
    /// The turn went past a limit on state or message size.
    #[error("{0}")]
    TooLarge(String),
    /// The method panicked, or its state can't be read.
    #[error("the role failed: {0}")]
    Crashed(String),
    /// The idempotency key was used before, for another method or argument.
    #[error("this idempotency key was already used for a different request")]
    KeyReused,
    /// The role is suspended, or the method is set aside.
    #[error("{0}")]
    Suspended(String),
    /// The method does not let this caller do that.
    #[error("{0}")]
    Forbidden(String),
}

/// How an operation failed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[allow(missing_docs)]
pub enum Failure {
    /// Certainly not done, and worth trying again.
    #[error("refused: {cause}")]
    Refused { cause: String, retry_after: Duration },
    /// It may or may not have been done.
    #[error("the outcome is unknown: {0}")]
    Unknown(String),
    /// Not done, and never will be as it stands.
    #[error("{0}")]
    Invalid(String),
    /// Not done, because it is past a stated limit.
    #[error("{0}")]
    TooLarge(String),
    /// Not done, because the token does not allow it.
    #[error("{0}")]
    Forbidden(String),
    /// Not done, because no peer runs this kind of role.
    #[error("no peer runs roles of the kind {0:?}")]
    NoSuchKind(SmolStr),
    /// The resource has accepted this later generation of the acting role.
    #[error("fenced by generation {0}")]
    Fenced(Generation),
    /// The chunk has been taken down, or the pin dropped. Neither is ever undone.
    #[error("{0}")]
    Gone(String),
}

impl Failure {
    /// The cause of a refusal by a caller's own router, when more transfers wait than a line carries.
    pub const LINE_IS_FULL: &str = "the line to or from the chunk's holders is full";

    /// The cause of a read's refusal when a quorum lacks the chunk, and it may have been lost.
    pub const NO_GOOD_COPY: &str = "no holder has a good copy of the chunk; \
        store it again, or accept its loss with `accept-loss`";

    /// The `retry_after` of a refusal that stands until an operator acts. All others are shorter.
    pub const OPERATOR_WAIT: Duration = Duration::from_secs(10);
}

/// How an operation ended.
pub type Outcome = Result<Done, Failure>;

/// A committed effect on a resource outside the fabric. Each owner of the role sends it again,
/// under its own generation, until the resource's answer has committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OutsideEffect {
    /// The name under which the program registered the resource.
    pub resource: SmolStr,
    /// The resource must refuse generations below the highest that it has accepted.
    pub fence: Fence,
    /// Stands for the process and generation that made the effect. No restore uses it again, so
    /// with `seq` it names one effect in every history. It fits an `i64`, and is 0 for an effect
    /// from a release without origins.
    pub origin: u64,
    /// Rises with each of this role's effects on this resource, though a restore can set it back.
    /// Its lower 32 bits count them from 1.
    pub seq: u64,
    /// JSON.
    pub payload: Bytes,
}

/// An effect that its resource goes on refusing. It holds up the role's later ones there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RefusedEffect {
    /// The role that made it.
    pub role: RoleId,
    /// The resource's name.
    pub resource: SmolStr,
    /// The generation that the resource is sent.
    pub generation: Generation,
    /// The same in a sentence, with the resource's error.
    pub text: String,
}

impl RefusedEffect {
    /// The most that a report of health lists.
    pub const MOST_LISTED: usize = 4;
}

/// A role that refuses calls, or has parked some, until it gets room, another build or an operator's order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockedRole {
    /// Its address.
    pub role: RoleId,
    /// Why, in a sentence that names it.
    pub text: String,
}

impl BlockedRole {
    /// The most that a report of health lists.
    pub const MOST_LISTED: usize = 8;
}
