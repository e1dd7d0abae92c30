//! The role that has the named tokens, and what each has stored. It has no token's secret.

use crate::accounts::{Account, Costs, Relief, Usage};
use alloc::{format, string::String, vec::Vec};
use core::ops::Bound;
use selvedge_role::{Caller, Context, Error, Map, Rest, Result, ensure, reject, role, stored};
use selvedge_types::Hash;
use selvedge_types::token::{Grant, TokenId};

/// How many directories share a fabric's tokens. Stored data depends on it.
pub const DIRECTORIES: u8 = 16;

/// Roles live in memory, so no quota allows more of them than this.
const MOST_IN_MEMORY: u64 = 256 << 20;
/// Datasets' records may pass a quota by this much, so that a token at its limit can make room.
const CATALOG_MARGIN: u64 = 64 << 10;
/// The credit that all peers are given ahead of need is at most this part of what is left,
const AHEAD_PART: u64 = 8;
/// and at most this much for one peer: of chunks, and of all else.
const CHUNKS_AHEAD: u64 = 16 << 20;
const STATE_AHEAD: u64 = 64 << 10;

/// A revoked token's record stays, so that its holder can be told what became of it.
const RECORDS: Map<u128, Record> = Map::new("t");
/// The tokens that have not been revoked.
const NAMES: Map<String, TokenId> = Map::new("n");
const USAGE: Map<u128, Usage> = Map::new("u");
/// Only the first directory has one.
const SALT: Map<u8, Salt> = Map::new("s");

/// A secret that is part of all keys for S3, so that a host's credentials alone give none.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy)]
pub struct Salt {
    /// How many hosts had been revoked when it was drawn. None of those has seen it.
    pub revocations: u64,
    /// Random bytes.
    pub value: Hash,
}

fn key(id: TokenId) -> u128 {
    u128::from_be_bytes(id.0)
}

#[stored(crate = selvedge_role)]
struct Record {
    grant: Grant,
    created_ms: u64,
    expires_ms: Option<u64>,
    /// The last restore before the admin vouched for it. A later one may have undone its revocation.
    restored_in: u64,
}

/// A token that has not been revoked.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its name and its rights.
    pub grant: Grant,
    /// When it was made, in milliseconds since 1970.
    pub created_ms: u64,
    /// When it ends.
    pub expires_ms: Option<u64>,
    /// Whether it waits to be reinstated after a restore.
    pub is_suspended: bool,
    /// What it has stored.
    pub usage: Usage,
}

/// What a directory says of a token.
#[stored(closed, crate = selvedge_role)]
pub enum Verdict {
    Valid { grant: Grant, left_ms: u64 },
    Refused(String),
}

/// A peer settles a token's accounts, and asks for credit.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Default)]
pub struct Draw {
    /// What it has stored without credit, or gives back.
    pub(crate) owed: Costs,
    pub(crate) wanted: Costs,
    pub(crate) relief: Relief,
    /// How many peers may be drawing.
    pub(crate) peers: u64,
}

/// The answer to a [`Draw`].
#[stored(closed, crate = selvedge_role)]
pub struct Drawn {
    pub(crate) credit: Costs,
    /// Why that is less than was wanted.
    pub(crate) shortage: Option<String>,
    pub(crate) usage: Usage,
}

/// The role that has a sixteenth of the named tokens. A token's name and id give the same one.
#[stored(crate = selvedge_role)]
#[derive(Debug, Default)]
pub struct Directory {}

impl Directory {
    /// The number of the directory that has the token `name`.
    pub fn of_name(name: &str) -> u8 {
        Hash::of(name.as_bytes()).0[0] % DIRECTORIES
    }

    /// The directory that has the [`Salt`].
    pub fn of_salt() -> DirectoryRef {
        Directory::at(0)
    }

    /// The same as [`of_name`](Self::of_name), by a token's id.
    pub fn of_id(id: TokenId) -> u8 {
        id.0[0] % DIRECTORIES
    }
}

/// Peers keep other clients out. This keeps out a role that passes on what they ask.
fn check_admin(cx: &Context) -> Result {
    match cx.caller() {
        Caller::Admin => Ok(()),
        other => Err(Error::Forbidden(format!("{other} may not see or change tokens"))),
    }
}

fn listed(cx: &Context, id: TokenId) -> Result<Listed> {
    let Record { grant, created_ms, expires_ms, restored_in, .. } =
        RECORDS.get(cx, &key(id))?.ok_or(reject("there is no such token"))?;
    let usage = USAGE.get(cx, &key(id))?.unwrap_or_default();
    Ok(Listed {
        grant,
        created_ms,
        expires_ms,
        is_suspended: restored_in != cx.restored_in(),
        usage,
    })
}

fn amend(cx: &mut Context, name: &String, change: impl FnOnce(&mut Record)) -> Result<Listed> {
    check_admin(cx)?;
    let none = || reject(format!("there is no token called {name:.80}"));
    let id = NAMES.get(cx, name)?.ok_or_else(none)?;
    let mut record = RECORDS.get(cx, &key(id))?.ok_or_else(none)?;
    change(&mut record);
    RECORDS.insert(cx, &key(id), &record);
    listed(cx, id)
}

#[role(kind = "token-directory", crate = selvedge_role)]
impl Directory {
    /// Adds a token, which ends after `life_ms`.
    pub fn create(
        &mut self,
        cx: &mut Context,
        id: TokenId,
        grant: Grant,
        life_ms: Option<u64>,
    ) -> Result<Listed> {
        check_admin(cx)?;
        grant.check().map_err(Error::BadArgument)?;
        let (name, home) = (String::from(&*grant.name), Directory::of_id(id));
        ensure!(
            home == Directory::of_name(&name) && cx.name() == format!("{home}"),
            "the token belongs to another directory"
        );
        ensure!(
            !NAMES.contains(cx, &name),
            "there is a token called {name} already; revoke it first"
        );
        ensure!(!RECORDS.contains(cx, &key(id)), "no token is used twice");
        let created_ms = cx.now_ms();
        let expires_ms = life_ms.map(|it| it.saturating_add(created_ms));
        let restored_in = cx.restored_in();
        NAMES.insert(cx, &name, &id);
        RECORDS.insert(
            cx,
            &key(id),
            &Record { grant, created_ms, expires_ms, restored_in, rest: Rest::NONE },
        );
        listed(cx, id)
    }

    /// Ends a token for good. What it has stored stays, and its name is free again.
    pub fn revoke(&mut self, cx: &mut Context, name: String) -> Result {
        check_admin(cx)?;
        ensure!(NAMES.remove(cx, &name), "there is no token called {name:.80}");
        Ok(())
    }

    /// Changes a token's quota, or lifts it. What it has stored stays, and counts.
    pub fn set_quota(
        &mut self,
        cx: &mut Context,
        name: String,
        quota: Option<u64>,
    ) -> Result<Listed> {
        amend(cx, &name, |it| it.grant.quota = quota)
    }

    /// Lets a token work again after a restore.
    pub fn reinstate(&mut self, cx: &mut Context, name: String) -> Result<Listed> {
        let restored_in = cx.restored_in();
        amend(cx, &name, |it| it.restored_in = restored_in)
    }

    /// The first few tokens after a name.
    pub fn list(&self, cx: &Context, after: String) -> Result<Vec<Listed>> {
        check_admin(cx)?;
        // So many of the largest fit a reply.
        let names = NAMES.range(cx, (Bound::Excluded(after), Bound::Unbounded)).take(20);
        names.map(|entry| listed(cx, entry?.1)).collect()
    }

    /// Whether a token is good now.
    pub fn look_up(&self, cx: &Context, id: TokenId) -> Result<Verdict> {
        check_admin(cx)?;
        let Some(Record { grant, expires_ms, restored_in, .. }) = RECORDS.get(cx, &key(id))? else {
            return Ok(Verdict::Refused("the token is not one of this fabric's".into()));
        };
        let (name, left_ms) =
            (&grant.name, expires_ms.unwrap_or(u64::MAX).saturating_sub(cx.now_ms()));
        Ok(if NAMES.get(cx, &String::from(&**name))? != Some(id) {
            Verdict::Refused(format!("the token {name} has been revoked"))
        } else if left_ms == 0 {
            Verdict::Refused(format!("the token {name} has expired"))
        } else if restored_in != cx.restored_in() {
            Verdict::Refused(format!(
                "the token {name} is suspended, since a restore or a take-over may have undone its \
                 revocation; an admin can give `selvedge token reinstate {name}`"
            ))
        } else {
            Verdict::Valid { grant, left_ms }
        })
    }

    /// The salt, if one has been drawn.
    pub fn salt(&self, cx: &Context) -> Result<Option<Salt>> {
        check_admin(cx)?;
        SALT.get(cx, &0)
    }

    /// Takes a salt that was drawn after more revocations than its own, and gives the one that holds.
    pub fn offer_salt(&mut self, cx: &mut Context, salt: Salt) -> Result<Salt> {
        if let Some(own) = self.salt(cx)?.filter(|it| it.revocations >= salt.revocations) {
            return Ok(own);
        }
        cx.use_reserve();
        SALT.insert(cx, &0, &salt);
        Ok(salt)
    }

    /// Gives a peer credit. It counts as used until it is given back, so no two peers spend the same.
    pub fn draw(&mut self, cx: &mut Context, id: TokenId, draw: Draw) -> Result<Drawn> {
        check_admin(cx)?;
        let Listed { grant: Grant { name, quota, .. }, mut usage, .. } = listed(cx, id)?;
        let (Draw { owed, wanted, relief, peers }, quota) = (draw, quota.unwrap_or(u64::MAX));
        owed.into_iter().for_each(|(account, bytes)| usage.add(account, bytes));
        relief.ended.iter().for_each(|&account| usage.add(account, i64::MIN));
        let (mut credit, mut shortage) = (Costs::new(), None);
        for (account, bytes) in wanted {
            let margin = if matches!(account, Account::Catalog(_)) { CATALOG_MARGIN } else { 0 };
            let left = |limit: u64, used| limit.saturating_add(margin).saturating_sub(used);
            let in_all = left(quota, usage.sum(|it| !relief.covers(it) && !relief.covers(account)));
            let room = match account.is_in_memory() {
                true => in_all.min(left(MOST_IN_MEMORY, usage.sum(Account::is_in_memory))),
                false => in_all,
            };
            let bytes = bytes.unsigned_abs();
            if bytes > in_all {
                shortage = Some(format!(
                    "the token {name} would pass its quota of {quota} bytes; retire a version and \
                     run `dataset free`, or shrink its roles"
                ));
            } else if bytes > room {
                shortage = Some(format!(
                    "the token {name} would pass the {MOST_IN_MEMORY} bytes that a quota allows in roles"
                ));
            }
            let most = match account {
                Account::Pin(_) | Account::Carried(_) => CHUNKS_AHEAD,
                _ => STATE_AHEAD,
            };
            let ahead = (room.saturating_sub(bytes) / AHEAD_PART / peers.max(1)).min(most);
            let given = i64::try_from((bytes + ahead).min(room)).unwrap_or(i64::MAX);
            usage.add(account, given);
            credit.push((account, given));
        }
        USAGE.insert(cx, &key(id), &usage);
        Ok(Drawn { credit, shortage, usage })
    }
}
