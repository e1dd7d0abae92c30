//! Takes down a file's name, or every chunk of it.

use super::ChunkList;
use super::record::{self, guard_of, receipt_of};
use crate::operation::{Failure, Operation, Order, Outcome};
use crate::{Bytes, Hash, PinId, RoleId};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec, vec::Vec};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use serde::Deserialize;

/// How many takedowns are under way at once. Those that meet share a view.
const AT_ONCE: usize = 64;

/// How much of a file is taken down. Nothing records which files share a part, so the caller chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TakedownMode {
    /// Bans the file's name, and records its parts for a later [`TakedownMode::EraseParts`].
    /// The parts stay readable by their own hashes, so other files keep them.
    NameOnly,
    /// Erases and bans the parts too, which breaks every other file that has one of them.
    EraseParts,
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
    /// The contents of those that were found.
    found: BTreeMap<Hash, Bytes>,
    /// The records that earlier takedowns made of the lists.
    records: Vec<Hash>,
    /// The lists that can't be read, though what they name may be left.
    unknown: Vec<Hash>,
    /// Whether a list is gone with all that it named, so that any taken-down chunk may be a part.
    is_repeat: bool,
}

impl Survey {
    async fn of<Ended: Future<Output = Outcome>>(
        name: Hash,
        execute: &impl Fn(Operation) -> Ended,
        listed_from: &impl Fn(Hash) -> Option<Hash>,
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
            let mut chunk = match read(Operation::GetHeld(hash)).await? {
                // Caches may go on serving a file whose pins were dropped.
                Some(None) => read(Operation::SearchCaches(hash)).await?.flatten(),
                held => held.flatten(),
            };
            let record = record::find(hash, listed_from);
            survey.records.extend(record);
            if let (None, Some(record)) = (&chunk, record) {
                let record = read(Operation::GetGuarded(record)).await?.flatten();
                chunk = record.and_then(|record| record::list_in(&record, hash));
            }
            let list = match chunk.as_deref().map(ChunkList::decode).transpose() {
                // Ranges of such a file can still be read, so its maker must not stop its takedown.
                Err(_) if hash != name => {
                    survey.lists.insert(hash, 0);
                    continue;
                }
                list => list?,
            };
            survey.lists.insert(hash, list.as_ref().map_or(0, |list| list.depth));
            survey.found.extend(chunk.map(|chunk| (hash, chunk)));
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

    /// Keeps every list, since a drop may free the nested ones, and only then bans the name.
    async fn ban<Ended: Future<Output = Outcome>>(
        &self,
        name: Hash,
        execute: &impl Fn(Operation) -> Ended,
    ) -> Result<(), Failure> {
        let (mut guards, mut notes) = (Vec::new(), Vec::new());
        for (&hash, list) in &self.found {
            let stored = execute(Operation::put(record::record_of(list), PinId::PERMANENT));
            let record = stored.await?.into_hash()?;
            guards.push(guard_of(record));
            notes.extend(record::notes_of(hash, record));
        }
        order_all(guards, execute).await?;
        order_all(notes, execute).await?;
        order_all(vec![name], execute).await
    }

    /// A list goes after all that it names, so the repeat of a takedown that failed goes on from there.
    async fn erase<Ended: Future<Output = Outcome>>(
        &self,
        name: Hash,
        execute: &impl Fn(Operation) -> Ended,
        listed_from: &impl Fn(Hash) -> Option<Hash>,
    ) -> Result<(), Failure> {
        let is_whole = self.unknown.is_empty();
        let left = self.parts.iter().copied().filter(|&part| listed_from(part) != Some(part));
        let mut stages = vec![Vec::from_iter(left)];
        for depth in BTreeSet::from_iter(self.lists.values()) {
            let level = || self.lists.iter().filter(|list| list.1 == depth).map(|list| *list.0);
            stages.extend(is_whole.then(|| level().map(receipt_of).collect()));
            stages.push(level().collect());
        }
        // Only its record leads to those of the nested lists, so the file's own goes last.
        let own = record::find(name, listed_from);
        let (own, nested) = self.records.iter().partition(|&&record| Some(record) == own);
        stages.extend([nested, own].into_iter().filter(|_| is_whole));
        // The first goes alone, so that its refusal means that nothing was done.
        order_all(Vec::from_iter(stages.iter_mut().find_map(Vec::pop)), execute).await?;
        for stage in stages {
            order_all(stage, execute).await.map_err(|failure| {
                Failure::Unknown(format!(
                    "only some of the file is taken down, so repeat it: {failure}"
                ))
            })?;
        }
        Ok(())
    }
}

async fn order_all<Ended: Future<Output = Outcome>>(
    hashes: Vec<Hash>,
    execute: &impl Fn(Operation) -> Ended,
) -> Result<(), Failure> {
    let orders = stream::iter(hashes).map(|hash| execute(Operation::Order(Order::TakeDown(hash))));
    orders.buffer_unordered(AT_ONCE).map_ok(drop).try_collect().await
}

/// Takes down a file as far as `mode` says, and says how many chunks that was. Without a mode it
/// does nothing to a file that may have parts. `listed_from` gives the first takedown of a current
/// view that is not below a name.
///
/// If a list can't be found, all else is done, and the outcome is [`Failure::Gone`]. So it is if a
/// chunk is among those that are `lent`, which is awaited last.
pub async fn take_down<Ended: Future<Output = Outcome>>(
    name: Hash,
    mode: Option<TakedownMode>,
    execute: impl Fn(Operation) -> Ended,
    listed_from: impl Fn(Hash) -> Option<Hash>,
    lent: impl Future<Output = Result<Lent, Failure>>,
) -> Result<u64, Failure> {
    let survey = Survey::of(name, &execute, &listed_from).await?;
    let Survey { parts, lists, unknown, is_repeat, .. } = &survey;
    let erases = mode != Some(TakedownMode::NameOnly);
    if mode.is_none() && !(parts.is_empty() && unknown.is_empty() && lists.len() == 1) {
        return Err(Failure::Invalid(CHOICE.into()));
    } else if erases {
        survey.erase(name, &execute, &listed_from).await?;
    } else {
        survey.ban(name, &execute).await?;
    }
    let count = if erases { (parts.len() + lists.len()) as u64 } else { 1 };
    let is_part = |hash: &Hash| *is_repeat || parts.contains(hash) || lists.contains_key(hash);
    match unknown.first() {
        None => check_not_lent(lent.await?, |hash| *hash == name || erases && is_part(hash))
            .map(|()| count),
        Some(list) => Err(Failure::Gone(format!(
            "no holder or cache has the list {list}, so any chunks that it names are left; \
             take those down one by one (lists missing: {}, chunks taken down: {count})",
            unknown.len()
        ))),
    }
}

const CHOICE: &str = "nothing was done, since other files may share this file's parts. Choose a mode: \
    --name-only (?mode=name-only) bans the file and records its parts, which stay readable by their own hashes; \
    --erase-parts (?mode=erase-parts) erases and bans the parts too, now or after --name-only, \
    which breaks every other file that has one of them";

#[cfg(test)]
mod tests {
    use super::TakedownMode::{EraseParts, NameOnly};
    use super::*;
    use crate::Duration;
    use crate::file::Part;
    use crate::operation::Done;
    use core::{cell::RefCell, future::ready};
    use futures_util::FutureExt;

    #[derive(Default)]
    struct Fabric {
        chunks: RefCell<BTreeMap<Hash, Bytes>>,
        down: RefCell<BTreeSet<Hash>>,
        lent: RefCell<Lent>,
    }

    impl Fabric {
        fn put(&self, chunk: Bytes) -> Hash {
            let hash = Hash::of(&chunk);
            self.chunks.borrow_mut().insert(hash, chunk);
            hash
        }

        fn list(&self, depth: u8, parts: impl IntoIterator<Item = Hash>) -> Hash {
            let parts = parts.into_iter().map(|hash| Part { hash, bytes: 1 }).collect();
            self.put(ChunkList { depth, parts }.encode())
        }

        fn is_down(&self, hash: &Hash) -> bool {
            self.down.borrow().contains(hash)
        }

        /// A takedown during which the fabric refuses all after so many `writes`.
        fn attempt(
            &self,
            name: Hash,
            mode: Option<TakedownMode>,
            writes: usize,
        ) -> Result<u64, Failure> {
            let left = RefCell::new(0..writes);
            let execute = |operation| {
                ready(match operation {
                    Operation::GetHeld(hash) if self.is_down(&hash) => {
                        Err(Failure::Gone("taken down".into()))
                    }
                    Operation::GetHeld(hash)
                    | Operation::GetGuarded(hash)
                    | Operation::SearchCaches(hash) => Ok(self
                        .chunks
                        .borrow()
                        .get(&hash)
                        .cloned()
                        .map_or(Done::Absent, Done::Chunk)),
                    _ if left.borrow_mut().next().is_none() => {
                        Err(Failure::Refused { cause: "cut".into(), retry_after: Duration::ZERO })
                    }
                    Operation::Put { bytes, .. } => Ok(Done::Stored(self.put(bytes))),
                    Operation::Order(Order::TakeDown(hash)) => {
                        self.chunks.borrow_mut().remove(&hash);
                        self.down.borrow_mut().insert(hash);
                        Ok(Done::Ordered)
                    }
                    other => panic!("a takedown has no use for {other:?}"),
                })
            };
            let listed_from = |hash| self.down.borrow().range(hash..).next().copied();
            let lent = ready(Ok(self.lent.borrow().clone()));
            take_down(name, mode, execute, listed_from, lent).now_or_never().unwrap()
        }
    }

    fn part(number: u8) -> Hash {
        Hash::of(&[number])
    }

    #[test]
    fn only_a_takedown_that_did_nothing_is_refused_and_each_repeat_gets_further() {
        let fabric = Fabric::default();
        let name = fabric.list(0, (0..200).map(part));
        let attempt = |writes| fabric.attempt(name, Some(EraseParts), writes);
        assert!(matches!(attempt(0), Err(Failure::Refused { .. })));
        assert!(fabric.down.borrow().is_empty());
        for _ in 0..2 {
            assert!(matches!(attempt(90), Err(Failure::Unknown(_))));
        }
        assert_eq!((attempt(90), attempt(90)), (Ok(201), Ok(1)));
    }

    #[test]
    fn a_call_is_named_only_if_it_has_a_chunk_that_this_takedown_erases() {
        for (lent, mode, is_named) in
            [(200, EraseParts, false), (7, EraseParts, true), (7, NameOnly, false)]
        {
            let fabric = Fabric::default();
            let name = fabric.list(0, (0..200).map(part));
            fabric.lent.replace([(part(lent), RoleId::new("list", "a").unwrap())].into());
            for _ in 0..=usize::from(is_named) {
                match fabric.attempt(name, Some(mode), 300) {
                    Err(Failure::Gone(why)) => assert!(is_named && why.contains("list/a")),
                    outcome => assert!(outcome.is_ok() && !is_named),
                }
            }
        }
    }

    #[test]
    fn without_a_mode_only_a_file_with_no_parts_is_taken_down() {
        let fabric = Fabric::default();
        let names_the_empty_file = fabric.list(1, [fabric.list(0, [])]);
        for name in [fabric.list(0, [part(1)]), Hash::of(b"absent"), names_the_empty_file] {
            let Err(Failure::Invalid(why)) = fabric.attempt(name, None, 99) else { panic!() };
            assert!(why.contains("--name-only") && why.contains("--erase-parts"));
        }
        assert!(fabric.down.borrow().is_empty());
        assert_eq!(fabric.attempt(fabric.list(0, []), None, 99), Ok(1));
    }

    #[test]
    fn a_list_that_names_a_plain_chunk_as_a_list_does_not_stop_the_takedown() {
        let fabric = Fabric::default();
        let stray = fabric.put(Bytes::from_static(b"no list"));
        let name = fabric.list(1, [fabric.list(0, [part(1)]), stray]);
        assert_eq!(fabric.attempt(name, Some(NameOnly), 99), Ok(1));
        assert!(fabric.is_down(&name) && !fabric.is_down(&stray));
        assert_eq!(fabric.attempt(name, Some(EraseParts), 99), Ok(4));
        assert!(fabric.is_down(&part(1)) && fabric.is_down(&stray));
        assert!(fabric.attempt(name, Some(EraseParts), 99).is_ok());
    }

    #[test]
    fn erasing_that_is_cut_after_any_write_leaves_nothing_once_it_is_repeated() {
        for writes in 0..20 {
            let fabric = Fabric::default();
            let name = fabric.list(1, [1, 2].map(|number| fabric.list(0, [part(number)])));
            fabric.attempt(name, Some(NameOnly), 99).unwrap();
            let _ = fabric.attempt(name, Some(EraseParts), writes);
            fabric.attempt(name, Some(EraseParts), 99).unwrap();
            assert!(fabric.chunks.borrow().is_empty(), "after {writes} writes");
            assert!(fabric.is_down(&part(1)) && fabric.is_down(&part(2)));
        }
    }

    #[test]
    fn a_name_goes_alone_and_never_before_all_its_parts_can_be_found_again() {
        for writes in 0.. {
            let fabric = Fabric::default();
            let parts = [0, 1, 2].map(|number| fabric.put(Bytes::from_iter([number])));
            let lists = [fabric.list(0, [parts[0], parts[1]]), fabric.list(0, [parts[2]])];
            let name = fabric.list(1, lists);
            let outcome = fabric.attempt(name, Some(NameOnly), writes);
            assert!(!parts.iter().chain(&lists).any(|hash| fabric.is_down(hash)));
            assert_eq!(outcome.is_ok(), fabric.is_down(&name));
            if outcome.is_ok() {
                // The file's pin is dropped, and another file keeps the parts.
                fabric.chunks.borrow_mut().retain(|hash, _| !lists.contains(hash));
                assert_eq!(fabric.attempt(name, Some(NameOnly), 99), Ok(1));
            }
            assert_eq!(fabric.attempt(name, Some(EraseParts), 99), Ok(6));
            assert!(parts.iter().chain(&lists).all(|hash| fabric.is_down(hash)));
            if outcome.is_ok() {
                assert!(fabric.chunks.borrow().is_empty(), "the records go too");
                return assert_eq!(fabric.attempt(name, Some(NameOnly), 99), Ok(1));
            }
        }
    }
}
