# Hot reads of datasets

## The problem

A read of a 1 kB file over `/d/` took ten to sixteen times nginx's CPU, and a gateway used one core. Each read asked the peer for its view, asked the catalog, and fetched and decoded every page on its path.

## The design

- **Readers share the next question to the catalog.** None gets an answer to a question that was sent before it came, so changes act as soon as they did. A lease would spare the question, but would rest on a clock. The next question waits at most 2 ms for the last, so a far catalog adds no second round trip.
- **Pages and lists are kept decoded,** by hash, under the policy of the [callers' chunks](../network/chunks-in-the-caller.md). A range finds its piece by bisection. Listings use what is there and add nothing.
- **A connection that reads a dataset moves to another thread,** with its socket. All other requests need the peer anyway, and stay on its thread. Threads begin only as connections need them, so an idle peer or one with one core has none.
- A body that lies in one chunk is sent whole, with none of a stream's machinery, and a small file is hashed once where it was hashed six times.
- The piece of a read of up to 128 KiB is kept with the pages, in their budget. From the router's memory each had to pass the peer's thread, and a range cost 91 µs where a small file cost 71, in a development build.

## Figures

Reads for each CPU second of all three peers, with 32 connections, in turn with nginx. Releases, three runs of 2 s each, on four cores of a machine that was heavily loaded.

| Case | Before, `/d/` | `/d/` | S3 | nginx |
|---|---|---|---|---|
| 100,000 files of 1 kB | 2,590 to 3,220 | 9,500, 13,830, 14,960 | 9,250 to 14,550 | 42,100 to 50,900 |
| 5,000 files of 20 kB | 3,290 to 3,950 | 8,340, 8,840, 12,220 | 8,900 to 9,530 | 34,200 to 39,000 |
| Ranges of 4 KiB | 4,040 to 4,910 | 8,200, 13,330, 14,450 | 10,780 to 11,070 | 36,800 to 44,000 |

That is 3.2 to 4.5 times nginx's cost by the medians, where it was 10 to 15. **The goal of twice is missed.** On a quieter machine one run of a development build gave 16,200 beside nginx's 39,000, and 30,100 reads a second where the old release gave 5,360.
Only the whole and the last change were measured, and not each by itself.

## What stands in the way

| Part of a small read | Share |
|---|---|
| The questions to the catalog, on three peers' own threads | 35% |
| The kernel on the reading threads, of which about half is waking and switching | 24% |
| HTTP, budgets, metrics, the lookup and the file's hash | 41% |

Twice nginx is about 45 µs, and the reading threads alone take that much. With 32 connections no more than 32 readers can share a question, and about 22 did. More readers, or a cheaper query, lower the first row. A pause between questions would too, for latency, and was not tried.
Each thread is woken for a handful of answers at a time. Fewer threads at low load, and a hash kept with each small file (3%), are the next steps. Named tokens share questions only with themselves, and are checked on the peer's thread for each request.

## Fewer threads did not help

On four cores, a guided build of `8eb16274` took 48, 63 and 78 µs for a file of 1 kB, beside one nginx worker's 19 to 20. The machine was busy. An unguided one took 47 µs at 51,000 reads a second, in a quieter moment.
A quarter of the profile was waking and switching. So each thread was filled before the next began, and one that was full gave half its connections to another. That was not landed, since its measurement is too weak to choose by.

| 32 connections, three runs in turn, one program | Reading threads, µs | All peers, µs | Reads a second |
|---|---|---|---|
| Spread over four threads | 47, 55, 64 | 80, 93, 112 | 10,100 to 14,800 |
| The same, and each reader lets the others run before it asks the catalog | 49, 52, 53 | 82, 87, 89 | 10,100 to 20,400 |
| That, and threads are filled first | 42, 43, 45 | 73, 78, 85 | 9,600 to 18,700 |

That program had parts without optimisation, so its figures compare only with each other. It gains about an eighth, where the goal needs a third, and with cores to spare one thread served 17,000 to 19,000 reads a second where four of an older build served 21,000 to 51,000.
The catalog's query is the next thing to cut. Reading and writing its JSON was a ninth of that profile.
