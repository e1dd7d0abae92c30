# A site fetches a chunk once

Nearly every read crossed the internet: 395 GB in a run of the main job, and one more copy of a file for each download at a site.
The memory cache caught only chunks with over 2% of one caller's reads. `docs/cache.md` has the present design, and `docs/performance.md` its figures.

## Through the home, or beside it

*Through:* the home fetches what it lacks. *Beside:* the home says that it lacks the chunk, and the reader fetches it and gives the home a copy.
Both, and no cache, are in `46e08d8`, chosen by `SELVEDGE_CACHE_PATH`. These are simulated, with seed 1.

| | None | Through | Beside |
|---|---|---|---|
| `lanternway-small`: between sites during the load | 23.9 GB | 10.9 GB | 10.9 GB |
| Its chunk reads: p50, p99, p99.9 in ms | 33, 97, 117 | 0.4, 92, 131 | 0.4, 90, 114 |
| `thin-lines`: storm p99 | 985 ms | 423 ms | 370 ms |
| Its chunk reads: p99 | 607 ms | 169 ms | 176 ms |
| A crowd: between sites | 788 MB | 15 MB | 333 MB |
| Its p99 | 437 ms | 86 ms | 424 ms |

The crowd is 12,000 reads a second of 16 chunks of 256 KiB, for half a second from cold, at 6 sites of 20 peers 80 ms apart.

Beside is a little better in the far tail of steady traffic. We did not find out why; a home may know distant sites less well than a busy client does.
But it can't merge fetches, and a new release draws a crowd. It also lets any reader fill the cache. We kept *through*.

## What to keep

Files can only be appended to and removed, so the cache is two queues of segments. A chunk begins in a short trial queue. When a segment leaves either queue,
its most often read chunks, by a count-min sketch, are copied to the main one. That gets 93% of the best fixed choice's hits during a scan, and writes 1.06 bytes for each byte read.
No other policy was built.

## Wrong guesses

- **One fetch at the home is not enough for 100 downloads at once.** They moved the file 4.5 times, and 23 times with cards of 1 Gbit/s. The readers kept the site's own peers busy, and then took those for late.
  There were four leaks: hedges against a home that was sending, the same against a holder at the site, refusals from a full link, and a distant holder outranking a busy near one.
  A read does not know its chunk's size, so one part of a file makes a caller patient for its next three reads. Patience in proportion to the last size was lost whenever a chunk list came in between.
- **Rot in the sweep does not test the reader's check of a cached chunk.** A planted bug that skipped it passed 1,000 seeds, since a chunk must be cached, rot and be read again. A rare branch now spoils bodies.
- **The 395 GB were a whole simulated run,** with its preload and read-back, which no cache can help. The report now gives the load's share too.

## Not settled

With real peers on lines of 100 Mbit/s, three seeds gave a storm p99 of 24 s, 2.2 s and 425 ms, with 1,734, 73 and 58 failed reads or writes. The 32-core machine's load average was about 270, 120 and 30
as they ended, so only the last says much. Its slow reads were in the second in which the lost site returned, and the five after.

Real peers ran `uniform-reads` with and without the cache at the same time, on that loaded machine: 58.2 and 55.1 s of the peers' CPU, a p50 of 64 and 61 ms, and a p99 of 190 ms in both.
An earlier pair ran one after the other under very different loads, and gave 80 and 25 s. It needs a quiet machine.

## The rules in detail

- Each chunk has a *home* at the reader's site, chosen by rendezvous hashing over the peers that are up. The home sends the chunk if it has it.
  Otherwise it fetches it once, however many ask, and keeps it. A hot chunk gets several homes. A chunk with a holder at the site is read from there.

| When | Then |
|---|---|
| The home is late | The reader asks the holders. |
| The home's bytes are wrong | The reader checks every chunk against its hash, so it asks the holders. The home drops the chunk. |
| The chunk is absent | Only holders say so. A read of an absent chunk takes one more round trip. |
| The site is cut off | It serves what it has cached. |
| The site's peers answer over 12 ms late, and its line has room | The site is short of CPU, so up to nine misses in ten go straight to the holders. |
| Almost no read hits | Readers go straight to the holders for most chunks, until hits return. |

- A new chunk is kept on trial, and stays only if it is among the most often read.
