# Unreadable files, deleted files and the reserve

The work is in `c41c46f` and `f9d1cfc`. The machine was busy throughout, so the times are rough.

## A file that can't be read

Three failed reads, made with no wait, counted as damage. The checkpoint that follows damage then removed the file. With that on all three holders, no copy was left.

| Option | Trouble |
|---|---|
| Wait longer, then go on and keep the file | With a longer outage on all holders, every one starts blank. The data is on disk, but only a person can get it back. |
| Wait for ever | One bad sector keeps a peer away for good, which in a fabric of three means two copies. |
| **Wait, and go on after two minutes only if the other holders work** | It needs the view, so the store can't decide alone. |

We took the third, and keep the files in that case too. A marker file records that, since the next start would otherwise take them for obsolete. Only the third was built.

## Deleted files

An append to an unlinked file succeeds, so nothing noticed. `inotify` allows 128 instances for a user by default, and one machine runs 4,000 peers. So the disk thread
takes one `stat` of the folder before each write, and lists it only when it has changed.

A restart inside the process would have reused recovery, but memory may hold the last copy of a role. So the journal is written again from memory, and segments keep their names as wanted.
With three live peers and 419 chunks, a deleted folder was whole again after 4.2 s, most of it the wait for the next survey.

## The reserve

A preallocated file as large as the reserve would cost each of 4,000 peers up to 128 MiB. So the reserve is a rule in the core, which the simulator runs, and only 512 KiB is really held.

Refusing every role write on a short disk would refuse the deletions that mend it. A turn changes nothing until its writes are logged, so the owner runs it and refuses it only if the role would grow.

Compaction used to wait until the journal was three times the state, and so needed four times. It now starts when space is short and an eighth of the state is garbage, which can write each byte nine times.
A 57 MiB role on 200 MB disks took 600 rewrites of 1 MB with no refusal, and ended at 74 MB a disk. Three 200 MB disks filled with chunks kept 11.9 MiB each, served all 30 roles, admitted three peers and drained.

We did not let a checkpoint replace a batch that is stuck on a full disk. Part of that batch may be on the disk, and a crash would then look like damage.

## What the sweep found

- A holder whose reads failed answered fetches with "ask again", which reset the asker's backoff. One seed made 6.3 million events in 44 s. Such a disk also counted as sound, because it could write.
- A holder stopped waiting for a fellow's receipt when its own read of the chunk failed, so health missed a lacking copy.
- A holder that lost the only copy of an unacknowledged chunk wanted it until the slot's epoch ended, because a writer may still count its word. In a quiet fabric that is never,
  and health said "refilling" for good. One seed in 6,000 showed it. A time limit would rest on a clock, so the holder now asks for a new epoch.

## The rules in detail

- A peer tells the view when its disk has been full or failing for a second, and when it has been sound again for 5 s.
  That needs no write of its own. It gives up its roles at once, stays up, and serves what it can still read, to clients and to its successors.
- A peer with less free space than it holds also reports its capacity and the size of its slots. No move fills a disk past nine tenths.
  In a nearly full fabric a full peer therefore keeps the slots that fit nowhere, and they move as soon as a peer with room joins.
- A peer that was out takes slots again once its disk is sound, it has settled, and its whole share fits. A disk that is too small for its share stays out, and `selvedge peers` says so. It then gets only slots that fit nowhere else. Enlarge it, or restart it with a `--size`.
- A vote counts once it is on disk, so a peer with a dead disk has none. A peer whose write takes over 3 s is *stalled*, and gives up its roles, unless so many disks stall together that they must have a shared cause.
