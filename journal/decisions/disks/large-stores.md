# Large stores

At `ef8cb30d` no run had had more than a few hundred chunks a peer. With millions, holders aborted together at their memory limit, a start froze the event loop, and upkeep took a seek for each chunk. This mends the causes that need no new format. [The index itself](index-on-disk.md) was still in memory then.

## The index is in the budget

Three peers with `--memory-mib 256` and the same `RLIMIT_DATA` used to abort at 3.04 million chunks. Now they report that they are full at 1.80 million, and stay up through a `kill -9`, reads, a wiped peer's refill, and a restart in the middle of that. 1 GiB holds about 14 million (worked out, not run).

A fixed part for the index would have made a peer with few roles needlessly small, so the two share one sum. Three things would have brought the abort back at a start or in repair:

- A start reads records, and a refilled name has two. So a start that passes the budget merges what it has, and drops the replaced records.
- Forgotten names come back at a start. So they count until their segment has gone, and a lack of memory starts a compaction.
- A wiped peer learned names faster than it wrote them, and queued over a million. It now asks for no more while 32,768 wait.

The first guess was that half of 256 MiB would do for all else, which gave 2.44 million chunks. Writes and restarts held, but reads and refills aborted. `RLIMIT_DATA` counts what is mapped, and idle stacks of 2 MiB took 50 MB, so disk threads now have 256 KiB. A refill still mapped 85 MB more than it had resident, and aborted. So a small peer keeps five eighths back. Under a control group, which counts only what is resident, that is more than it needs.

**Still open.** A segment with no index file keeps its list in memory until it has one, and the loss of many segments at once fills sets that nothing bounds, so either can pass the limit. The loss of a segment also walks the whole index in one turn. Sweeps reach neither a full index nor a start that drops records; the tests of the store and of the peer do.

## The other causes

| Cause | Change | Its own gain |
|---|---|---|
| A start sorted and counted in one turn, and looked each name's segment up in a tree | Steps of 30,000 records, counted in a small table | See the figures |
| Scrubbing and compaction went in order of name, and each pass of compaction walked the whole index | Each takes a segment's names from its index file, and reads runs of bodies | A scrub of 40,000 small chunks takes under 60 reads, where it took 40,000. At 55 KB, a weekly scrub of 8 TB is 11% of a spinning disk's time (worked out) |
| Each new file had the writing thread list the folder | Writes look for the journals and the 32 newest files by name, and another thread lists | Not measured apart. With 24,000 files the longest write fell to a third |
| The first call to an idle role waits for contact with a majority, which was asked for every 240 ms at most | Below 32 peers that spacing falls with the square of the roster | See the figures. Larger fabrics gain nothing |
| Each retry queued all of a slot's lacking roles again, and each tick walked them | A queue of over 4,096 is not gone through again | See the figures |

The wait of an idle role was first put down to fresh proofs. Pacing those faster changed nothing, since an activation asks for contact.

Compaction in long runs writes fewer, larger batches. That is the likely reason why a replaced disk in a full fabric now gets back all of its tiny chunks, tried with 32 to 300 bytes. Names are still counted at their largest cost.

## Figures

Release builds ran on four cores of a busy machine, with a shared disk and a warm page cache. `bench/large_store.py` alternated them, with 14.6 million chunks in 12,000 segments. There was time for two runs of each, not three.

| | `ef8cb30d` | Now |
|---|---|---|
| Longest turn in a start, ms | 4,122; 4,494 | 60; 57 |
| From the start to serving, s | 7.5; 7.3 | 8.2; 6.4 |
| Memory for each chunk, bytes | 49.3; 49.5 | 50.0; 50.1 |
| Writes of 55 KB a second, 16 at once | 1,880; 1,733 | 1,926; 2,968 |
| The longest of them, ms | 102; 98 | 38; 30 |
| First calls to one idle role after another, on one peer: median, ms | 240; 240 | 1.0; 1.0 |

So a start no longer freezes, and is no quicker. With `--spinning-disk`, a million chunks took 7.4 s, nearly all of it one seek for each segment. 100 million would take 12 minutes (extrapolated), until the index is stored.

A wiped peer of three, with 65,536 slots, copied 300,000 small roles in 10.6 s and 700,000 in 29 s, with longest turns of 0.12 and 0.37 s. Those are single runs. On another day and machine `ef8cb30d` took 90 s for the first, and had 13% of the second after five minutes, with stalls of 11 s.

A run with 60,000 segments of ten names, meant to show the listing's cost, gave no figures: `ef8cb30d` timed a write out, and this build had not ended after 50 s. Such segments are merged, and each removal syncs the folder on the writing thread, ahead of the writes. That is the likely cause, and is not confirmed. [One queue](disk-queue.md) now puts requests first.
