# Hot chunks stay in the caller's memory

## The problem

Seven requests in ten read a chunk, and each crossed the network, if only to the site's cache. That is 3.5 packets and 55 kB. On a rented one-core machine each end pays about 100 µs
for a packet and 10 ms for a megabyte, which is more than our own code takes. A trial with 8 MiB in each client, which heeded no takedown, saved 23% of the bytes.

## The promise

Bytes that match their hash are never wrong. They can only be late to go, after a takedown or a drop. Until now every read asked a peer, whose view decided that. A client's own view may be of any age, since an idle one follows none.

**A caller answers from memory only within 1 s of sending a read that a peer then served, and only while no answer has shown it a newer view than its own.**
So it is at most a second behind the peers that it reads from, and as a rule not at all, since a busy client is sent each view as it reaches its site.

| The caller | What it does |
|---|---|
| Has the takedown in its view, as the one that ordered it does | Refuses at once, and frees the bytes |
| Is busy | One read in each 500 ms goes out even if its chunk is here. That renews the second, and the request for the next view |
| Was idle, paused or asleep | Every read goes out until one is served. The clock counts a suspend, and a late answer vouches only from when it was asked for |
| Is cut off from every peer, or its token is refused | Answers for under a second, and then fails as it did before |
| Is cut off with its site | Serves what that site's peers would, as before |
| Is frozen together with its clocks | May answer for the rest of that second after it wakes. This is the one new limit |

A dropped pin names no chunks, and holders free them some time later. So a drop empties the memory, and from then on a chunk is kept no longer than the drop was old when it was read.
One that is freed *t* after the drop is gone within 2*t*, at the price of one more read for each doubling. The site's cache has no such bound.

| Option | Why not |
|---|---|
| Trust the view, and always follow it | An idle client would never be silent, and a lost subscription would go unnoticed |
| Have a majority confirm the view every few seconds, as fetches do | Each confirmation pings the roster, for each of a thousand clients. It is stricter than a read is, and a cut-off site would lose its memory when it needs it most |
| Renew by a ping | A peer answers pings of callers whose reads it refuses. A read costs more only when nothing else is being read |
| A life for each chunk | At 105 reads a second, the thousandth chunk is read every two minutes, so most of the memory would never hit |

## What is kept

A read costs about 32 KiB's worth of packets whatever its size, so a chunk's worth is its reads times (size + 32 KiB) / size. Reads are counted by the sketch that the site's cache has.
A newcomer displaces the least of eight entries if it is worth more. A chunk over 128 KiB is kept only from its second read, so a download takes no memory.

A model with exact counts and the main job's sizes and skew gave these shares of chunk reads, and of their bytes:

| Client | Memory | By worth | By reads alone |
|---|---|---|---|
| One of 1,000 at full size, first minute | 64 MiB | 34%, 25% | 33%, 25% |
| The same, ten minutes | 64 MiB | 45%, 33% | 42%, 34% |
| One site's on the twentieth | 4 MiB | 40%, 22% | 35%, 25% |
| | 16 MiB | 49%, 32% | 46%, 34% |
| | 64 MiB | 56%, 42% | 55%, 42% |

**A wrong guess:** that 16 MiB would be a fair stand-in on the twentieth. It has a tenth of the chunks and three times the reads for each client, so it now gives its clients 4 MiB.
Other scenarios give none unless they ask. One load generator stands for a whole site's callers, who share no memory, and a flood of one chunk would otherwise never reach a peer.
