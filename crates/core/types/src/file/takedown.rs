//! Takes down every chunk of a file.

use super::{ChunkList, FileError};
use crate::Hash;
use crate::operation::{Failure, Operation, Order, Outcome};
use alloc::{collections::BTreeSet, vec, vec::Vec};
use futures_util::stream::{self, StreamExt, TryStreamExt};

/// How many takedowns are under way at once. Those that meet share a view.
const AT_ONCE: usize = 128;

/// Takes down a file's parts, also from every other file that has them, and says how many chunks
/// that was. A list goes after all that it names, so a takedown that failed can be repeated.
pub async fn take_down<Ended: Future<Output = Outcome>>(
    name: Hash,
    execute: impl Fn(Operation) -> Ended,
) -> Result<u64, Failure> {
    let (mut unread, mut lists, mut parts) = (vec![name], Vec::new(), BTreeSet::new());
    while let Some(hash) = unread.pop() {
        let chunk = match execute(Operation::GetHeld(hash)).await {
            Err(Failure::Gone(_)) => None,
            read => Some(read?.into_chunk()?.ok_or(FileError::Missing(hash))?),
        };
        if let Some(list) = chunk.map(|chunk| ChunkList::decode(&chunk)).transpose()? {
            let named = list.parts.iter().map(|part| part.hash);
            if list.depth == 0 {
                parts.extend(named);
            } else {
                // A list may name another many times over.
                unread.extend(named.filter(|it| !lists.contains(it)).collect::<BTreeSet<_>>());
            }
        }
        lists.push(hash);
    }
    let count = (parts.len() + lists.len()) as u64;
    let order = |hash| execute(Operation::Order(Order::TakeDown(hash)));
    stream::iter(parts)
        .map(order)
        .buffer_unordered(AT_ONCE)
        .map_ok(drop)
        .try_collect::<()>()
        .await?;
    for list in lists.into_iter().rev() {
        order(list).await?;
    }
    Ok(count)
}
