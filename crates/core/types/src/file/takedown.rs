//! Takes down every chunk of a file.

use super::ChunkList;
use crate::operation::{Failure, Operation, Order, Outcome};
use crate::{Hash, RoleId};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec, vec::Vec};
use futures_util::stream::{self, StreamExt, TryStreamExt};

/// How many takedowns are under way at once. Those that meet share a view.
const AT_ONCE: usize = 64;

/// The name that is taken down to record that all which `list` names has been. A list that is gone
/// does not show that, since it may have been taken down as one chunk. No chunk has this name.
fn receipt_of(list: Hash) -> Hash {
    Hash(list.0.map(|byte| !byte))
}

/// Taken-down chunks whose bytes calls under way still have, each with the role.
pub type Lent = BTreeSet<(Hash, RoleId)>;

/// Says what is left, if a call has one of the takedown's own chunks.
fn check_not_lent(mut lent: Lent, is_own: impl Fn(&Hash) -> bool) -> Result<(), Failure> {
    lent.retain(|(hash, _)| is_own(hash));
    let Some((hash, role)) = lent.first() else { return Ok(()) };
    Err(Failure::Gone(format!(
        "it is taken down, but the bytes of chunk {hash} are left in the log of {role} until a call \
         that has them ends; repeat this then, or delete that role (copies left in roles: {})",
        lent.len()
    )))
}

/// Takes down one chunk, and then finds what is `lent`. If it is, the outcome is [`Failure::Gone`].
pub async fn take_down_chunk<Ended: Future<Output = Outcome>>(
    hash: Hash,
    execute: impl Fn(Operation) -> Ended,
    lent: impl Future<Output = Result<Lent, Failure>>,
) -> Result<(), Failure> {
    execute(Operation::Order(Order::TakeDown(hash))).await?;
    check_not_lent(lent.await?, |lent| *lent == hash)
}

/// What is known of a file's chunks.
#[derive(Default)]
struct Survey {
    parts: BTreeSet<Hash>,
    /// With their depths.
    lists: BTreeMap<Hash, u8>,
    /// The lists that can't be read, though what they name may be left.
    unknown: Vec<Hash>,
    /// Whether a list is gone with all that it named, so that any taken-down chunk may be a part.
    is_repeat: bool,
}

impl Survey {
    async fn of<Ended: Future<Output = Outcome>>(
        name: Hash,
        execute: &impl Fn(Operation) -> Ended,
    ) -> Result<Survey, Failure> {
        let read = async |operation| match execute(operation).await {
            Err(Failure::Gone(_)) => Ok(None),
            outcome => outcome?.into_chunk().map(Some),
        };
        let (mut survey, mut unread) = (Survey::default(), vec![name]);
        while let Some(hash) = unread.pop() {
            // A list may name another many times over.
            if survey.lists.contains_key(&hash) {
                continue;
            }
            let chunk = match read(Operation::GetHeld(hash)).await? {
                // Caches may go on serving a file whose pins were dropped.
                Some(None) => read(Operation::SearchCaches(hash)).await?.flatten(),
                held => held.flatten(),
            };
            let list = chunk.map(|chunk| ChunkList::decode(&chunk)).transpose()?;
            survey.lists.insert(hash, list.as_ref().map_or(0, |list| list.depth));
            match list {
                Some(ChunkList { depth: 0, parts }) => {
                    survey.parts.extend(parts.iter().map(|part| part.hash));
                }
                Some(list) => unread.extend(list.parts.iter().map(|part| part.hash)),
                None if read(Operation::GetHeld(receipt_of(hash))).await?.is_none() => {
                    survey.is_repeat = true
                }
                None => survey.unknown.push(hash),
            }
        }
        Ok(survey)
    }
}

/// Takes down a file's parts, also from every other file that has them, and says how many chunks
/// that was. Parts for which `is_done` holds are skipped, and a list goes after all that it names,
/// so the repeat of a takedown that failed goes on from there.
///
/// If a list can't be found, all else is taken down, and the outcome is [`Failure::Gone`]. So it is
/// if a chunk is among those that are `lent`, which is awaited last.
pub async fn take_down<Ended: Future<Output = Outcome>>(
    name: Hash,
    execute: impl Fn(Operation) -> Ended,
    is_done: impl Fn(&Hash) -> bool,
    lent: impl Future<Output = Result<Lent, Failure>>,
) -> Result<u64, Failure> {
    let Survey { parts, lists, unknown, is_repeat } = Survey::of(name, &execute).await?;
    let count = (parts.len() + lists.len()) as u64;
    let mut stages = vec![Vec::from_iter(parts.iter().copied().filter(|part| !is_done(part)))];
    for depth in BTreeSet::from_iter(lists.values()) {
        let level = || lists.iter().filter(|list| list.1 == depth).map(|list| *list.0);
        stages.extend(unknown.is_empty().then(|| level().map(receipt_of).collect()));
        stages.push(level().collect());
    }
    let order = |hash| execute(Operation::Order(Order::TakeDown(hash)));
    // The first goes alone, so that its refusal means that nothing was done.
    if let Some(first) = stages.iter_mut().find_map(Vec::pop) {
        order(first).await?;
    }
    for stage in stages {
        let orders = stream::iter(stage).map(&order).buffer_unordered(AT_ONCE);
        orders.map_ok(drop).try_collect::<()>().await.map_err(|failure| {
            Failure::Unknown(format!(
                "only some of the file is taken down, so repeat it: {failure}"
            ))
        })?;
    }
    let is_own = |hash: &Hash| is_repeat || parts.contains(hash) || lists.contains_key(hash);
    match unknown.first() {
        None => check_not_lent(lent.await?, is_own).map(|()| count),
        Some(list) => Err(Failure::Gone(format!(
            "no holder or cache has the list {list}, so any chunks that it names are left; \
             take those down one by one (lists missing: {}, chunks taken down: {count})",
            unknown.len()
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Duration;
    use crate::file::Part;
    use crate::operation::Done;
    use core::{cell::RefCell, future::ready};
    use futures_util::FutureExt;

    #[test]
    fn only_a_takedown_that_did_nothing_is_refused_and_each_repeat_gets_further() {
        let parts = (0..200_u8).map(|number| Part { hash: Hash::of(&[number]), bytes: 1 });
        let list = ChunkList { depth: 0, parts: parts.collect() }.encode();
        let (name, down) = (Hash::of(&list), RefCell::new(BTreeSet::new()));
        let lent = RefCell::new(Lent::new());
        let attempt = |orders: usize| {
            let left = RefCell::new(0..orders);
            let execute = |operation| {
                ready(match operation {
                    Operation::GetHeld(hash) if down.borrow().contains(&hash) => {
                        Err(Failure::Gone("taken down".into()))
                    }
                    Operation::GetHeld(hash) if hash == name => Ok(Done::Chunk(list.clone())),
                    Operation::Order(Order::TakeDown(hash))
                        if left.borrow_mut().next().is_some() =>
                    {
                        down.borrow_mut().insert(hash);
                        Ok(Done::Ordered)
                    }
                    _ => Err(Failure::Refused { cause: "cut".into(), retry_after: Duration::ZERO }),
                })
            };
            let (is_done, lent) =
                (|hash: &Hash| down.borrow().contains(hash), lent.borrow().clone());
            take_down(name, execute, is_done, ready(Ok(lent))).now_or_never().unwrap()
        };
        assert!(matches!(attempt(0), Err(Failure::Refused { .. })) && down.borrow().is_empty());
        for _ in 0..2 {
            assert!(matches!(attempt(90), Err(Failure::Unknown(_))));
        }
        assert_eq!((attempt(90), attempt(90)), (Ok(201), Ok(1)));

        // A call with another file's chunk is no concern. One with a part is, also on a repeat.
        let role = RoleId::new("list", "a").unwrap();
        down.take();
        lent.borrow_mut().insert((Hash::of(&[200]), role.clone()));
        assert_eq!(attempt(300), Ok(201));
        down.take();
        lent.replace([(Hash::of(&[7]), role)].into());
        for _ in 0..2 {
            assert!(matches!(attempt(300), Err(Failure::Gone(why)) if why.contains("list/a")));
        }
    }
}
