//! What one peer knows of the named tokens that it has been shown.
//!
//! **No token is taken for valid later than [`LEASE`] after the question to which its directory said
//! so.** That read is linearizable, so a revocation needs no message to bind every peer.

use crate::Directory;
use crate::directory::Verdict;
use alloc::{collections::VecDeque, format, string::String, sync::Arc, vec::Vec};
use selvedge_role::{Call, CallError};
use selvedge_types::op_id::Patron;
use selvedge_types::operation::{Failure, Operation, Outcome};
use selvedge_types::token::{Grant, TokenId};
use selvedge_types::{Cx, Duration, RateLimit, Table, Time};

/// For how long a yes holds.
pub const LEASE: Duration = Duration::from_secs(20);
/// A lease may outlast a sleep that is no longer than this.
const SLEEP_MS: i64 = 5000;
/// How long a refusal stands, and how long a directory that did not answer is left alone.
const REFUSAL: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(250);
/// A valid token that is not used is forgotten after this long.
const REMEMBERED: Duration = Duration::from_secs(600);
/// Anybody can make tokens up, so questions about those come this far apart after a burst.
const SPACING: Duration = Duration::from_millis(1);
const BURST: Duration = Duration::from_secs(1);
/// The second half of a burst is kept for those who show no more of them than one in so long.
const MODEST: Duration = Duration::from_millis(200);
/// A refused token's links stay open for so long, to carry the refusals.
const FAREWELL: Duration = Duration::from_millis(250);
const MOST_DISMISSALS: usize = 1024;

/// What a peer can say of a token now.
#[derive(Clone, Debug)]
pub enum Standing {
    /// It has these rights.
    Valid(Arc<Grant>),
    /// It is revoked, has expired, or never was.
    Refused(String),
    /// Its directory can't be asked.
    Unknown(String),
    /// Its directory is being asked.
    Pending,
}

/// Who has shown a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bearer {
    /// A client at this address.
    At(Patron),
    /// A client whose address is not known.
    Unplaced,
    /// A peer, which has checked it already.
    Member,
}

struct Lease {
    /// Who had it asked about first.
    bearer: Bearer,
    standing: Standing,
    until: Time,
    renew_at: Time,
    /// When the question that is under way was asked.
    asked: Option<Time>,
    /// What it allowed when it was last valid.
    grant: Option<Arc<Grant>>,
}

/// A peer's leases on tokens.
#[derive(Default)]
pub struct Leases {
    leases: Table<TokenId, Lease>,
    unasked: Vec<TokenId>,
    strangers: RateLimit,
    /// The same for each who has shown one lately.
    bearers: Table<Bearer, RateLimit>,
    swept: Time,
    /// How little the wall clock has been ahead of the steady one, since it last leapt.
    least_lead_ms: Option<i64>,
    forgotten: Vec<TokenId>,
    dismissals: VecDeque<(Time, TokenId, String)>,
}

impl Leases {
    /// Says how a token stands, and has its directory asked if that is due.
    pub fn check(&mut self, &Cx { now, wall_ms, .. }: &Cx, id: TokenId, by: Bearer) -> Standing {
        self.note_sleep(now, wall_ms);
        let standing = self.look(now, id, by);
        let cause = match &standing {
            Standing::Refused(cause) => cause,
            Standing::Unknown(cause) if self.grant(id).is_none() => cause,
            _ => return standing,
        };
        if self.dismissals.len() < MOST_DISMISSALS && self.dismissals.iter().all(|it| it.1 != id) {
            self.dismissals.push_back((now + FAREWELL, id, cause.clone()));
        }
        standing
    }

    /// Only the wall clock runs while a machine sleeps. So its leap ends every lease, and to set it
    /// costs only a question.
    fn note_sleep(&mut self, now: Time, wall_ms: u64) {
        let lead_ms = wall_ms as i64 - (now - Time(0)).as_millis() as i64;
        self.least_lead_ms = self.least_lead_ms.min(Some(lead_ms)).or(Some(lead_ms));
        if self.least_lead_ms.take_if(|least| lead_ms - *least > SLEEP_MS).is_some() {
            self.least_lead_ms = Some(lead_ms);
            for lease in self.leases.values_mut() {
                (lease.until, lease.renew_at) = (lease.until.min(now), now);
                lease.asked = lease.asked.map(|_| now.before(LEASE));
            }
        }
    }

    fn look(&mut self, now: Time, id: TokenId, bearer: Bearer) -> Standing {
        let lease = self.leases.get(&id);
        if lease.is_none_or(|it| it.asked.is_none() && now >= it.renew_at) {
            if lease.is_none_or(|it| it.grant.is_none()) {
                let is_modest = self.bearers.get(&bearer).is_none_or(|it| it.debt(now) < BURST);
                if self.strangers.debt(now) >= if is_modest { BURST } else { BURST / 2 } {
                    return Standing::Unknown(
                        "the peer is being shown too many unknown tokens".into(),
                    );
                }
                self.strangers.charge(now, SPACING);
                let own = self.bearers.entry(bearer).or_default();
                if own.debt(now) < 2 * BURST {
                    own.charge(now, MODEST);
                }
                self.sweep(now);
            }
            let standing = Standing::Pending;
            let new =
                Lease { bearer, standing, until: now, renew_at: now, asked: None, grant: None };
            self.leases.entry(id).or_insert(new).asked = Some(now);
            self.unasked.push(id);
        }
        let lease = &self.leases[&id];
        if now < lease.until { lease.standing.clone() } else { Standing::Pending }
    }

    fn sweep(&mut self, now: Time) {
        if now >= self.swept + REFUSAL {
            self.swept = now;
            self.bearers.retain(|_, it| it.paid_until() > now);
            self.leases.retain(|&id, it| {
                let was_valid = it.grant.is_some();
                let stays = it.asked.is_some() || now < it.until + REMEMBERED * was_valid.into();
                self.forgotten.extend((was_valid && !stays).then_some(id));
                stays
            });
        }
    }

    /// The rights of a token for a request that [`check`](Self::check) has let in.
    pub fn grant(&self, id: TokenId) -> Option<&Arc<Grant>> {
        self.leases.get(&id)?.grant.as_ref()
    }

    /// The next question to ask.
    pub fn poll(&mut self) -> Option<(TokenId, Operation)> {
        let id = self.unasked.pop()?;
        let question = Directory::at(Directory::of_id(id)).look_up(id).into_operation();
        Some((id, question.expect("an id is a small argument")))
    }

    /// Takes the answer, and says whether the token is valid.
    pub fn on_answer(&mut self, now: Time, id: TokenId, outcome: Outcome) -> bool {
        let lease = self.leases.get_mut(&id).expect("a lease outlasts its question");
        let asked = lease.asked.take().expect("each question has one answer");
        let (standing, until) = match Call::decode_outcome(outcome) {
            Ok(Verdict::Valid { grant, left_ms }) => {
                let grant = Arc::new(grant);
                if lease.grant.replace(grant.clone()).is_none() {
                    self.strangers.refund(SPACING);
                    self.bearers
                        .get_mut(&lease.bearer)
                        .into_iter()
                        .for_each(|it| it.refund(MODEST));
                }
                (Standing::Valid(grant), asked + LEASE.min(Duration::from_millis(left_ms)))
            }
            Ok(Verdict::Refused(cause)) => (Standing::Refused(cause), now + REFUSAL),
            Err(CallError::Fabric(Failure::NoSuchKind(_))) => {
                (Standing::Refused("this fabric has no named tokens".into()), now + REFUSAL)
            }
            Err(_) if now < lease.until => (lease.standing.clone(), lease.until),
            Err(why) => {
                (Standing::Unknown(format!("the token can't be checked: {why}")), now + RETRY)
            }
        };
        (lease.standing, lease.until) = (standing, until);
        lease.renew_at = until.before(LEASE / 2).max(now + REFUSAL).min(until);
        matches!(lease.standing, Standing::Valid(_))
    }

    /// The next token that was valid, and is no longer remembered.
    pub fn take_forgotten(&mut self) -> Option<TokenId> {
        self.forgotten.pop()
    }

    /// The next token whose links are to be closed, and why.
    pub fn take_dismissed(&mut self, now: Time) -> Option<(TokenId, String)> {
        self.dismissals.pop_front_if(|it| it.0 <= now).map(|(_, id, cause)| (id, cause))
    }

    /// When there will be one.
    pub fn deadline(&self) -> Time {
        self.dismissals.front().map_or(Time::NEVER, |it| it.0)
    }
}

#[test]
fn one_address_that_makes_tokens_up_keeps_out_no_others() {
    let mut leases = Leases::default();
    let (flood, modest) = (Bearer::At(Patron(1)), Bearer::At(Patron(2)));
    let mut shown = 0_u128;
    let mut is_asked = |now, bearer| {
        shown += 1;
        matches!(leases.look(now, TokenId(shown.to_be_bytes()), bearer), Standing::Pending)
    };
    let mut asked = 0;
    for ms in 0..5000 {
        let now = Time(0) + Duration::from_millis(ms);
        asked += (0..20).filter(|_| is_asked(now, flood)).count();
        assert!(ms % 250 != 0 || is_asked(now, modest) && is_asked(now, Bearer::Member), "{ms}");
    }
    assert!((5000..=6000).contains(&asked), "{asked}");
}
