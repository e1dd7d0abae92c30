//! What a peer's index says, whether that is in its memory or on its disk.

use crate::world::{NodeId, World};
use selvedge_peer::{Presence, Span};
use selvedge_types::disk::DiskOp;
use selvedge_types::{Hash, Pins, SlotId};
use selvedge_view::View;

/// Nothing if the peer does not run, or has lost that part of its index.
fn entries(world: &World, node: NodeId, span: Span) -> Option<Vec<(Hash, Presence, Pins)>> {
    let read = |op| {
        let DiskOp::Read { file, offset, len } = op else { return None };
        Some(
            world.node(node).disk.files.0.get(&file)?.read_sized(offset..offset + u64::from(len)).0,
        )
    };
    world.node(node).peer()?.inspect(span, &read).ok()
}

/// The pins of the chunk if the peer holds it, unless that can't be told.
pub fn held(world: &World, node: NodeId, hash: &Hash) -> Option<Option<Pins>> {
    let mut entries = entries(world, node, Span::at(hash))?.into_iter();
    Some(entries.find(|it| it.0 == *hash && it.1 == Presence::Held).map(|it| it.2))
}

/// The chunks of the slot that the peer has the names of, and no bodies.
pub fn wanted(world: &World, node: NodeId, view: &View, slot: SlotId) -> Vec<Hash> {
    let entries =
        entries(world, node, Span::of_slot(slot, view.slot_count())).into_iter().flatten();
    entries.filter(|it| it.1 == Presence::Wanted).map(|it| it.0).collect()
}
