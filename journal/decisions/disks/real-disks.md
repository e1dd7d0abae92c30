# Three wrong assumptions about real disks

## `O_APPEND` orders the pieces of a write

On mergerfs, up to 98 of 150 acknowledged chunks had a bad copy. FUSE sends the pieces of a direct write at once, and the file beneath appends each as it comes.
Every write now names its offset. In the test, 24 of 60 appends were wrong before, and none is now. Dropping `O_DIRECT` would have done too, at the price of the page cache that it spares.

With offsets, a write after another program has cut the file leaves zeros and the right length. So the length is checked before each append as well as after its sync, for one more `fstat`.
The only other file that a peer appends to is the checkers' record, through the page cache.

## What a start finds is on the disk

Unpacking and copying sync nothing. A power cut 3 s after a restore emptied the files beneath acknowledged writes.

One `syncfs` passed the reproduction, and lost anyway: it does not pass through FUSE, misses what links lead to, and waits for the writes of every neighbour.
Each file is now synced, up to 32 at once so that they share the disk's flush, and then each folder on the way to them. That runs on a disk thread before the first listing, so the peer answers `/healthz` meanwhile, and a failure is retried and shown like any other.
A failed sync drops the file's cached pages, since the kernel would report success the next time. mergerfs ignores the sync of a folder, so there a name rests on its file's sync.

On the way, a linked file turned out to be listed at the length of its link.

## A disk that nothing uses is sound

Only the scrubber touched an idle disk, once a minute. Scrubbing every 4 s did not help a peer with one chunk or none.
A disk that has answered nothing for 2 s is now probed, with one direct read. No answer in 3 s is a stall, by the clock that leaves pauses out, and two errors in a row are a failure.

- The probe is not part of the survey of space, which shares a thread with the journals. A seek there would delay a role's write.
- It has its own thread, and a sync or a slow read counts as an answer. So a long queue is not a stall.
- It writes nothing, so a full disk passes. It reads another file if one fails, so a bad block is not a dead disk.
- A frozen file system still reads. Removing a folder that does not exist costs no IO, and waits for the thaw.

The bounded model check leaves probes out. As one more event to order they used up its budget, and it missed a planted bug.
A file system that serves direct reads from its own cache, or a pool with one dead branch, shows its failure only at the next write or scrub.
