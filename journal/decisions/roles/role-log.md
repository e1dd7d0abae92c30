# How a role's state is replicated

## The problem

Three things move a role's log between holders: the owner's appends, a new owner adopting the newest
sealed log, and levelling. Each must handle a fork, a replica far behind, and state too large to
send whole. Three mechanisms would be three places to lose data.

## Options

Only the last was built. The other three were weighed on paper, and the one figure among them is arithmetic.

| Option | For | Against |
|---|---|---|
| Replicate commands, and run them on each replica | Small records | Role code must be deterministic across builds, which a weekly rolling upgrade breaks |
| Replicate the whole state each turn | Simplest | A list of a million entries is 100 MB a write |
| Replicate writes; replicas apply them at a commit index, as in Raft | Familiar | The owner needs a second, speculative copy; the commit index must be sent and kept |
| **Replicate writes; everyone applies at once and keeps undo records** | One structure for owner and replica, and no commit index at replicas | Undo costs memory; a fork older than the tail needs an image |

There is one rule for taking a log: it must join mine and end at a greater (generation, index). That
is safe from any source at any time, because a log that ends at or after a committed record contains
it. So the owner only pushes new records, and whoever finds a gap pulls. Adoption and levelling are
the same pull.

The tail is kept to half the state's size, within 16 KiB and 32 MiB. Past that an image should be about as
cheap as the records; these bounds were reasoned, not tuned.

Until `c3ff48e`, which [replaced this](copying-roles.md), a pull asked for a burst of up to 8 pages. At one page a round trip, 987 seeds chosen for a hot role, long links and odd tuning had 12
runs with a gap of 9 s or a recovery of 12 s and more, the longest gap 29 s. With bursts they had none. Larger pages would time out on a slow link, and a
sliding window needs state at the source, where patches need none. A burst doubles while waiting for its first page takes most of its time.

## What we got wrong on the way

- **Undo does not survive a checkpoint.** The first sketch journalled "truncate to index i". After a
  checkpoint has replaced the records by an image, recovery has nothing to undo with, and would have
  skipped every later record. A truncation is now journalled as the writes that perform it.
- **Sessions need no table.** The starting design kept (session, sequence) per caller. Telling an evicted
  session from a new one needs an order, so ids carry the caller's clock as a stamp and are forgotten
  in stamp order. A caller whose clock is an hour slow would then be refused for ever, so a call that
  provably never ran may take a later stamp. No answer depends on the clock.
- **The next message must wait for a commit.** A receiver remembers only its last reply to each role.
  If message n+1 left before the result of n had committed, a new owner would ask for n again and find
  its reply gone.

## What a turn costs

The profile of role updates on three peers was flat, and mostly cache misses and allocation. Three
changes followed. They were measured only together, so the share of each is not known. The method was `selvedge bench native/role-update`, alternately on an idle
32-core AMD EPYC machine:

| Commit | Updates per server core-second, three runs |
|---|---|
| `a08d909` | 23,345, 26,204, 28,300 |
| `cc94518` | 28,915, 30,805, 35,590 |

- A record is encoded once, and its values are slices of it. Before, each replica made about a dozen
  allocations for one append.
- Keys of up to 32 bytes lie in the tree's nodes. A B-tree node is searched from the left and both of
  a list's keys go in on the right, so each level had followed up to eleven pointers.
- Replies were being handed over on loopback, where that gains nothing: under load, queueing had
  passed for distance. The owner now keeps the shortest recent round trip.

A query once created its role, as a call does, which let a read-only token fill three disks. It is now
answered from an empty state under generation 0. Witnesses that have sealed nothing prove that right.
