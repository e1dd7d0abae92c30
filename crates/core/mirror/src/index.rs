//! The role that has the mirrors' names.

use crate::role::check_admin;
use crate::{Mirror, Status};
use alloc::{format, string::String, string::ToString, vec::Vec};
use futures_util::{StreamExt, TryStreamExt, stream};
use selvedge_dataset::Modified;
use selvedge_role::{Call, CallError, Caller, Context, Map, Result, Role, ensure, role, stored};
use selvedge_types::operation::{Operation, Outcome};

/// So many names fit a reply.
const MOST: usize = 10_000;

const NAMES: Map<String, ()> = Map::new("n");

/// The role that has the mirrors' names. A name is there before its mirror runs, and until it has ended.
#[stored(crate = selvedge_role)]
#[derive(Debug, Default)]
pub struct Index {}

impl Index {
    /// The only one.
    pub fn of_fabric() -> IndexRef {
        Index::at(0)
    }
}

#[role(kind = "mirror-index", crate = selvedge_role)]
impl Index {
    /// Notes whether there is a mirror of this name.
    pub fn note(&mut self, cx: &mut Context, name: String, is_there: bool) -> Result {
        if !matches!(cx.caller(), Caller::Role(role) if role.kind() == Mirror::KIND) {
            check_admin(cx)?;
        }
        NAMES.remove(cx, &name);
        if is_there {
            ensure!(NAMES.iter(cx).count() < MOST, "a fabric has at most {MOST} mirrors");
            NAMES.insert(cx, &name, &());
        }
        Ok(())
    }

    /// All of them, in order.
    pub fn names(&self, cx: &Context) -> Result<Vec<String>> {
        NAMES.iter(cx).map(|it| Ok(it?.0)).collect()
    }
}

/// Every mirror's name and status.
pub async fn statuses<F: Future<Output = Outcome>>(
    execute: impl Fn(Operation) -> F,
) -> Result<Vec<(String, Status)>, CallError> {
    let (execute, names) = (&execute, Index::of_fabric().names().into_operation()?);
    let names: Vec<String> = Call::decode_outcome(execute(names).await)?;
    let asking = stream::iter(names).map(|name| async move {
        let outcome = execute(Mirror::at(&name).status().into_operation()?).await;
        Ok::<_, CallError>(Call::<Option<Status>>::decode_outcome(outcome)?.map(|it| (name, it)))
    });
    Ok(asking.buffered(32).try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// A sentence for each mirror that is stale.
pub async fn problems<F: Future<Output = Outcome>>(
    execute: impl Fn(Operation) -> F,
) -> Result<Vec<String>, CallError> {
    let stale = statuses(execute).await?.into_iter().filter(|it| it.1.is_stale);
    Ok(Vec::from_iter(stale.map(|(name, it)| {
        let since =
            it.success.map_or("it was added".into(), |it| Modified::from_ms(it.0).to_string());
        let cause = it.error.unwrap_or_default().1;
        format!("the mirror {name} is stale, with no success since {since}: {cause}")
    })))
}
