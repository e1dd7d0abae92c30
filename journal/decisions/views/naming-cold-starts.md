# Naming cold starts

**The problem.** Clones of most peers, at the originals' addresses and out of their reach, have the inputs of a loss of power, so they must go on. When the two sides met, the one with the higher view won. The others took its snapshot, exited as replaced, came back as blank holders, and repeated its takedowns.

**The design.** Of two such sides, at least one has decided a view that no majority of listed processes stood behind. That view gets a random number, views keep the last 256, and every frame carries the last one, mixed with the history into four bytes. The side that is ahead sees from its list whether the other's version and number are its own past.

**Options.**

| Option | Why not |
|---|---|
| Part of each view's digest in every frame | It would also catch machines that were cloned with their memory. But a frame from one view ahead could not be judged, so every view would hold up traffic, and the digests would have to be kept for any distance |
| A new number whenever an unadmitted process proposes | The restart of one proposer would be a cold start, which every running peer must cross by a snapshot |
| The whole history in every frame | 11 to 36 bytes on each, in place of 4 |

The four bytes cost nothing, since the envelope now leaves out fields that have their defaults and packs three into one byte. A peer's usual one has at most the 10 bytes that it had, and a client's five fewer.

**What the list alone misses.** Originals that run on and make no view look just like peers that are behind. Only they can know better. So a process that has served crosses a cold start by a snapshot, unless it voted for it, and refuses one that lists another process at its own address. While it has a majority that the snapshot has replaced, it waits and asks for a view of its own. That view makes the fork plain to both sides for good.

**A wrong guess.** The first version left it at that, and in the test one original among three clones knew of the fork while no clone did. It now tells them.

**Clients.** Both sides may have the same epochs, so a client could have made a quorum of one answer from each. It drops answers from a fork of its view.

**One clone undid four originals.** In an independent test, originals that had made no view since the copy lost power, and started beside one clone's folder. Each took its view, found another process of its name in it, and so counted as old for good. Now a start takes such a view only from a peer with a majority, or once half of the roster has shown its strand. Half is enough because a real rollback beside a power cut needs the old folder's vote. Until then the originals keep their view, and their own cold start makes the fork plain.

**What stayed,** until [views listed where each folder ended](../../bugs/views/crashed-originals-passed-for-old-copies.md). An independent test copied paused peers, let the originals write on with no view until they crashed, ran the clones, and then started one original folder among them. It was admitted as an old copy, and the others took the chunks that only it had.
There is one chain of views in that run, and the clones are to the originals' writes what [two unseen rollbacks](../../bugs/repair/two-unseen-rollbacks.md) are. If the returning peer was never cloned, its folder is byte for byte that of a peer which alone received writes that nobody acknowledged, and must be admitted.
If it was cloned, views could keep how far its clone's journal went, and refuse a folder that goes further. That covers only some of the folders, and needs the role journal read before admission, so it was not built. Refusing every old copy from before a cold start would end the promise that one peer may start on an old folder.
The likeliest such copies are a backup's, started with no mark. So the end of a halt makes a view.

**Tests.** `forks.rs` swaps machines between two such fabrics and back, with either side ahead.
