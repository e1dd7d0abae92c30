//! The one place that decides what a client may do.

use crate::Directory;
use alloc::{format, string::String, string::ToString};
use selvedge_role::{Control, Role};
use selvedge_types::net::Access;
use selvedge_types::operation::{Invocation, Order, Topic};
use selvedge_types::request::{CallId, RequestKind, SERIES, series_of};
use selvedge_types::token::{Grant, Principal, Right};
use selvedge_types::{Hash, PinId, RoleId, SmolStr};
use selvedge_view::View;

const CATALOG: &str = "dataset-catalog";
const CATALOGS: u8 = 16;

/// The catalog's methods that check a named token's right to the dataset, or that concern none.
const CATALOG_METHODS: [&str; 23] = [
    "abandon",
    "basis",
    "begin",
    "commit",
    "free_now",
    "is_committing",
    "is_freeing",
    "latest_before",
    "line_up",
    "list",
    "outcome",
    "place",
    "receipt",
    "renew",
    "replace_pin",
    "resolve",
    "retire",
    "revision",
    "set",
    "settle",
    "tag",
    "tags",
    "versions",
];

pub(crate) fn is_catalog(role: &RoleId) -> bool {
    let is_one = |it: u8| it < CATALOGS && it.to_string() == role.name();
    role.kind() == CATALOG && role.name().parse().is_ok_and(is_one)
}

/// What a request needs of its token.
#[derive(Clone, Copy, Debug)]
pub enum Need<'a> {
    /// Any token will do.
    Token,
    /// One of the fabric's three tokens, of at least this level, to do this.
    Level(Access, &'static str),
    /// A right to the dataset of this name, or to the role at this address.
    Right(Right, &'a str),
    /// The right to write some dataset. The catalog sees to which.
    SomeDataset,
    /// Reading by hash where a dataset's reader has no cause to: only roles hand out hashes.
    ByHash,
    /// Storing a chunk under a pin of this role's, or of none's.
    PinOf(Option<&'a RoleId>),
    /// Storing one under a pin that is not live in this view. A holder with a later one asks again.
    SomePin,
}

impl<'a> Need<'a> {
    /// Seeing a role's state and turns, which have its users' data.
    pub const INSIDES: Need<'a> = Need::Level(Access::Admin, "look inside roles");

    /// What `kind` needs.
    pub fn of(kind: &'a RequestKind, view: Option<&'a View>) -> Need<'a> {
        const PEER: Need = Need::Level(Access::Peer, "speak for a peer or a role");
        match kind {
            RequestKind::Put { fence: Some(_), .. }
            | RequestKind::Call { id: CallId::Message { .. }, .. }
            | RequestKind::Gather { id: Some(CallId::Message { .. }), .. }
            | RequestKind::Batch { .. }
            | RequestKind::SetAside(_) => PEER,
            RequestKind::Order(order) if order.fence().is_some() => PEER,
            RequestKind::Order(Order::CreatePin { .. } | Order::CreatePinSince { .. }) => {
                Need::Level(Access::Write, "make pins")
            }
            RequestKind::Order(_) | RequestKind::TakeDown(_) => {
                Need::Level(Access::Admin, "give an operator's orders")
            }
            RequestKind::Put { pin, .. } => Need::to_store(*pin, view),
            RequestKind::Call { invocation, .. }
            | RequestKind::Gather { invocation, id: Some(_) } => {
                Need::to_run(Right::Write, invocation)
            }
            RequestKind::Query { invocation, .. }
            | RequestKind::QueryReplica { invocation, .. }
            | RequestKind::Gather { invocation, id: None } => Need::to_run(Right::Read, invocation),
            RequestKind::Progress { role, .. } | RequestKind::Witness(role) => {
                Need::for_role(Right::Read, role)
            }
            RequestKind::Inspect(Topic::History(_)) => Need::INSIDES,
            RequestKind::Inspect(Topic::Directive(_)) => {
                Need::Level(Access::Admin, "give an operator's orders")
            }
            RequestKind::Inspect(
                Topic::Status
                | Topic::Roles(_)
                | Topic::Chunk(_)
                | Topic::Clock
                | Topic::Stamp
                | Topic::Health
                | Topic::Replicas { .. }
                | Topic::Space
                | Topic::Mishaps
                | Topic::Slow
                | Topic::Lent(_)
                | Topic::Copies(_),
            ) => Need::Level(Access::Read, "look at the fabric's peers"),
            RequestKind::Get(_)
            | RequestKind::GetCached { .. }
            | RequestKind::AwaitCached(_)
            | RequestKind::Confirm(_)
            | RequestKind::Rotten(_)
            | RequestKind::ConfirmView
            | RequestKind::Ping => Need::Token,
        }
    }

    /// What it takes to store a chunk under `pin`.
    pub fn to_store(pin: PinId, view: Option<&'a View>) -> Need<'a> {
        match view.and_then(|view| view.pin(pin)) {
            // No holder stores a chunk under a pin that is not live in its own view.
            None if pin != PinId::PERMANENT => Need::SomePin,
            found => Need::PinOf(found.and_then(|pin| pin.role())),
        }
    }

    fn to_run(right: Right, invocation: &'a Invocation) -> Need<'a> {
        Need::to_call(right, &invocation.role, &invocation.method)
    }

    /// What it takes to call a method, or to query it.
    pub fn to_call(right: Right, role: &'a RoleId, method: &str) -> Need<'a> {
        if Control::named(method).is_some() {
            Need::Level(Access::Admin, "control roles")
        } else if role.kind() == CATALOG && !CATALOG_METHODS.contains(&method) {
            Need::Level(level(right), "call this method of a catalog")
        } else {
            Need::for_role(right, role)
        }
    }

    fn for_role(right: Right, role: &'a RoleId) -> Need<'a> {
        match role.kind() {
            Directory::KIND => Need::Level(Access::Admin, "see or change tokens"),
            CATALOG if !is_catalog(role) => Need::Level(level(right), "make a catalog"),
            // Any token may read a public dataset.
            CATALOG if right == Right::Read => Need::Token,
            CATALOG => Need::SomeDataset,
            _ => Need::Right(right, role.as_str()),
        }
    }

    /// The least of the fabric's three tokens that will do.
    fn level(self) -> Access {
        match self {
            Need::Token | Need::ByHash => Access::Read,
            Need::Level(level, _) => level,
            Need::Right(right, _) => level(right),
            Need::PinOf(_) | Need::SomePin | Need::SomeDataset => Access::Write,
        }
    }

    fn check(self, grant: &Grant) -> Result<(), String> {
        let unless = |may: bool, deed| may.then_some(()).ok_or_else(|| grant.may_not(deed));
        match self {
            Need::Token => Ok(()),
            Need::Level(_, deed) => unless(false, deed),
            Need::Right(right, subject) => grant.require(right, subject),
            Need::SomeDataset => unless(grant.has_datasets(Right::Write), "write any dataset"),
            Need::ByHash => unless(grant.has_roles(Right::Read), "read by hash; read under /d/"),
            Need::SomePin => unless(!grant.write.is_empty(), "write anything"),
            Need::PinOf(Some(role)) => Need::for_role(Right::Write, role).check(grant),
            Need::PinOf(None) => {
                unless(false, "store chunks outside its datasets and the pins of its roles")
            }
        }
    }
}

fn level(right: Right) -> Access {
    if right == Right::Read { Access::Read } else { Access::Write }
}

/// Says which right `client` lacks, if it lacks one.
pub fn authorise(client: &Principal, need: Need) -> Result<(), String> {
    match (client, client.access(), need.level()) {
        (Principal::Named(_, grant), ..) => need.check(grant),
        (_, sent, needed) if sent >= needed => Ok(()),
        (_, _, Access::Peer) => Err("only a peer may ask this".into()),
        (_, sent, needed) => {
            Err(format!("this needs the {needed:?} token, and the {sent:?} token was sent")
                .to_lowercase())
        }
    }
}

/// A named token's own form of an idempotency key, so that it can neither get another's reply nor
/// use up another's key.
pub fn own_key(grant: &Grant, key: &str) -> SmolStr {
    let own = |text| Hash::of(format!("{}/{text}", grant.name).as_bytes());
    match series_of(key) {
        Some((series, number)) => format!("{SERIES}{:.32}:{number}", own(series)).into(),
        None => format!("{:.32}", own(key)).into(),
    }
}
