# Requests per core

The aim is several times the rivals' requests for each server core-second, with TLS, hash checks and
fsync on. The first figures missed it for large reads and writes, and the main job cost the peers
500 to 650 µs a request. [`docs/performance.md`](../../docs/performance.md) has today's figures.

Two machines appear here. The **busy** one is a 32-core Xeon VM with a load average from 60 to over
500. The **quiet** one is an idle 32-core EPYC VM. On the busy one, eight runs of what turned out to
be one and the same program gave 60 to 121 writes of 1 MiB a core-second, in an order that looked
like a gain. So its figures count only when they repeat, or when the variants ran at the same moment.

## Large writes: new pages, then refused bodies

The guess was that hashing would lead. The profile of 1 MiB writes, on the busy machine:

| Share | Work |
|---|---|
| 36% | The kernel zeroing new pages for the page cache, and the VM's faults on first touching them |
| 14% | BLAKE3 |
| 14% | Copies from rustls's buffers into the frame |
| 8%, 5% | The kernel's copies out of the socket and into the page cache |
| 4% | AES-GCM |

Three ways to append, on the quiet machine, two runs of 1.5 s each, in turn:

| Writes a core-second (and a second) | 64 KiB | 1 MiB |
|---|---|---|
| Through the page cache | 1,171 (3,917), 2,586 (8,133) | 97 (432), 149 (607) |
| The same, dropping the pages after each sync | 2,723 (7,835), 2,905 (8,168) | 199 (758), 186 (695) |
| **Whole pages written directly, from an aligned copy** | 3,348 (7,206), 3,208 (6,880) | 210 (727), 179 (612) |

Dropping the pages is one line, and gave about a tenth more throughput. Direct writes cost less CPU at
64 KiB here, and at 1 MiB on the busy machine (170 and 193 against 138 and 139), so they stayed. It was
close. The disk format did not change: the ragged head and tail of an append still go through the cache.

The first version sent every batch over 512 KiB past the cache. The main job's chunks are read soon
after they are stored, so that would have turned cached reads into disk reads. Now only a peer that
takes over 32 MiB a second does it.

The slowest writes still took three times the median, which no profile explains. Counting bytes did:
clients sent 3.7 bodies for each write, and the disks got 2.8. A store refused puts once 32 MiB were
waiting, and the load keeps 64 MiB in flight. A refused body has been encrypted, sent, decrypted and
hashed, and is sent again 50 ms later, or left to repair if the other two holders have answered. On
the busy machine, in turn:

| Queue | Writes a core-second | p99 | Copies stored |
|---|---|---|---|
| 32 MiB | 127, 110 | 786, 694 ms | 2.66, 2.72 |
| **96 MiB** | 214, 203 | 297, 326 ms | 3.00, 3.00 |

So the earlier 1 MiB figures, the table above included, were not quite for three copies, and `bench`
now reports the count. The price is 64 MiB more memory in a peer whose disk falls behind. A longer
queue only moves the point at which bodies are wasted. Asking for room before sending would remove it, at
the cost of a round trip, and was not built.

**Hashing while the bytes are in the processor's cache did not clearly help.** Commit `da9e0c6` ends
a round's reading after 512 KiB. It gave 210 and 179 against 187 and 171 at 1 MiB, and 3,348 and
3,208 against 3,580 and 3,006 at 64 KiB. It also hid waiting frames from admission, so it went.

## Large reads

| Share of a 1 MiB read, busy machine | Work |
|---|---|
| 22% | The copy out of the page cache |
| 11% | The kernel zeroing socket pages |
| 11 to 12% | Timers for BBR's pacing, which is this machine's default and costs a VM exit each |
| 10% | rustls's copy into records |
| 8%, 4% | AES-GCM, and the copy into the socket |
| 3% | Waking the reader |

Hedges were suspected, since these reads outlast the hedge's 8 ms. Clients received 3,697 MiB for
about 3,640 reads, so they are not the cause. Nothing here was changed:

- Kernel TLS with `sendfile` would remove two copies, but the busy machine's kernel lacks it.
- Mapping segments would remove one, and would turn a disk's read error into a signal that ends the peer.
- A record layer of our own could encrypt without rustls's copy. A tenth is not worth owning that code.
- Choosing another congestion control on loopback would help the benchmark and no real fabric.

Total throughput has a different limit. A peer has one event loop, so three peers use three of the
eight cores, and the reader hashes every byte, which the rivals' load does not.

## The main job pays for waking up

Each of its 200 peers gets 75 requests a second, so nearly every frame finds its peer asleep, with
cold caches. A copy with 60 peers at the same rate each made 4.7 context switches a request, at about
90 µs each. The profile is flat. On the quiet machine the kernel's wake-ups and switches lead, with about
an eighth of the peers' time, and no function of ours has more than 1%.

By the request mix, a request brings peers 1.7 frames and 0.3 syncs. A sync takes four or five
switches: to the disk thread, its waits, and back. Each frame took two, because the fault switch read
it, held it for the wide-area delay, and woke again. Clients send three quarters of the frames, and
now hold their own before sending. **That is a cheaper emulation, not a faster peer**: a real network
never caused the second wake-up. The quiet machine then gave 254 s for 600,000 requests, where the
baseline had given 307 and 387 s in earlier runs. On the busy machine, where peers queue for a core
and so handle several frames for each wake-up, it made no difference.

Copies with 40 peers, run at the same moment on the busy machine, twice:

| Variant | Peers' CPU, s | Page faults a request | Largest peer, MB |
|---|---|---|---|
| Before | 19.2, 16.8 | 2.3, 2.5 | 28, 27 |
| **Clients hold their frames** | 19.0, 16.6 | 2.0, 2.3 | 26, 26 |
| And the allocator never gives memory back | 18.7, 17.0 | 0.4, 0.5 | 31, 33 |

So page faults, the first suspect, are not the cost. Two more pairs of simultaneous runs tried what
might make cold code cheaper. The machine was so loaded that some runs fell behind, so they are weak evidence:

| Variant | Peers' CPU, s | Largest peer, MB | Its cost |
|---|---|---|---|
| **Thin link-time optimisation** | 14.9, 16.7 | 35, 25 | |
| Whole-program optimisation, one code unit | 15.8, 15.6 | 25, 27 | A build of 5 minutes, not 1.5 |
| The same, with huge pages for the heap | 13.4, 15.6 | 44, 42 | About 16 MB a peer |

Neither was adopted. What is left is the price of a wake-up in a VM, times the number of frames and
syncs. Sleeping a little longer to gather frames would lower it, but would add to latency, which is
the first number. The same code serves a 64 KiB read in about 52 µs when it is kept busy.

## What the side-by-side run said

The last run had this build, the baseline and the rivals in turn. It confirmed the three copies and
the shorter tail of 1 MiB writes (182 ms against 286). **It did not confirm the gain from direct
writes.** At 64 KiB the medians were 2,440 against the baseline's 2,810 a core-second, and 5,670 against
8,350 a second; at 1 MiB, 152 against 145. Runs of one build differed by up to a factor of two, and the
page cache's worst runs (1,900 and 107) were the worst of all. Our guess is that its cost lies mostly in
first touching the VM's memory, which a warm machine has already paid. A direct write also waits for the
disk before its sync does. So the two were run again in turn, three times for 2 s, on a shared Xeon:

| Writes a core-second (and a second) | 64 KiB | 1 MiB |
|---|---|---|
| Direct | 2,631 (4,062), 2,251 (3,308), 2,211 (3,537) | 189 (320), 190 (302), 192 (323) |
| Dropping the pages, `367db12` | 2,430 (5,330), 2,141 (4,930), 2,206 (4,993) | 167 (428), 150 (388), 158 (368) |

It is a real trade. Dropping the pages gives 20 to 40% more throughput, and costs a fifth more CPU at
1 MiB. Direct writes stay, since work for each core comes first and more peers can supply throughput.

Reads of 4 KiB came out at 57,700 against the baseline's 75,900, with overlapping ranges. Admission
was added to that path in between, but its cost was not isolated.

The sections below follow those misses up. Their figures are from the quiet machine, in three rounds of
2 s runs with the variants in turn. [A page of its own](cost-of-waking.md) follows up the main job.

## Small reads all went to one peer

Admission was the wrong suspect. For each core, 4 KiB reads were no worse than the baseline's. But in many runs the three
peers used only 1.3 cores. A client's first answer from a site waits for the handshake, so the site seems several
times as far as it is. The client then reads from the seed, whose link was open, and does not time the others again for 10 s.
Now it times a site again until it has an answer to a request that was sent after the site's first answer.

| Nine runs each | Reads a second | For each core-second | Runs on at most 1.5 cores |
|---|---|---|---|
| Baseline | 182,000 (153,000–209,000) | 78,200 (65,700–86,400) | 0 |
| Before | 129,000 (119,000–189,000) | 83,100 (60,800–96,800) | 5 |
| **After** | 175,000 (160,000–231,000) | 80,300 (65,400–88,600) | 0 |

One peer that takes everything has larger batches, so the fault looked like a gain for each core. The main job's
simulated storm p99 moved by under 0.3 ms on four seeds. Which change since the baseline exposed the fault was not traced.

## Threads that help to send

One loop can't send more than about 1,100 MiB a second. In `352a7a2`, a pool that sent over 128 MiB a second lent a link with
512 KiB waiting to another thread, which encrypted and wrote for one turn.

| 1 MiB reads | A second | For each core-second | p99, ms |
|---|---|---|---|
| **No helper** | 2,928, 3,354, 3,369 | 982, 1,146, 1,147 | 49, 42, 42 |
| Two | 4,103, 4,421, 4,634 | 692, 725, 733 | 30, 32, 29 |
| Three | 4,393, 4,420, 4,432 | 673, 685, 660 | 30, 25, 26 |
| Two, and ring's AES-GCM | 5,054, 5,039, 5,131 | 797, 809, 824 | 25, 25, 24 |

It is a trade: a third more throughput for about a third less on each core, probably because the bytes move between cores' caches.
It stayed at first, because a slower peer pays nothing. But reads of 64 KiB and clients that write passed the threshold too, and gained nothing.
Work for each core comes first, and more peers can supply throughput, so **`7687944` removed the threads**.

Medians of three runs of 2 s. Each pair ran in turn:

| | `c25b401` | With the threads, `46cbf15` | `c25b401` | Without, `567a6ed` |
|---|---|---|---|---|
| Reads of 64 KiB a core-second | 19,300 | 14,900 | 20,500 | 19,000 |
| Reads of 1 MiB a core-second | 836 | 717 | 880 | 1,140 |
| Reads of 1 MiB a second | 2,440 | 4,380 | 2,570 | 3,270 |

## The cipher's library

The quiet machine's profile had `_aesni_ctr32_ghash_6x`, where the busy one's had AVX-512 code. aws-lc has no vector AES
for AVX2 alone, and ring has.

| For each core-second | aws-lc | ring |
|---|---|---|
| Read, 64 KiB | 15,560, 15,439, 15,367 | 18,855, 19,504, 20,699 |
| Write, 64 KiB | 2,878, 3,174, 3,123 | 3,205, 3,234, 3,194 |
| Write, 1 MiB | 206, 219, 203 | 240, 243, 244 |
| Read, 1 MiB, on the busy Xeon | 755, 810 | 641, 734 |

Those runs used rustls's `ring` feature. With two providers compiled in, rustls panics wherever a user's program
relies on its default one. So `91bb4af` plugged ring's cipher into the stock suite by hand, and chose by the processor.
**It was taken out again.** It meant owning a piece of TLS's record protection, and a path that only some machines
run, which a quarter on some processors does not pay for. ring alone, in place of aws-lc, was not measured.

## Large writes are at the disk's limit

These runs, and those of small reads, had ring's cipher. The baseline's did not.

| Writes a second (and a core-second) | 64 KiB | 1 MiB |
|---|---|---|
| **Direct, 2 MiB at a time** | 6,927 (3,332), 6,276 (3,116), 6,509 (3,163) | 627 (253), 635 (228), 644 (246) |
| 10 MiB at a time | 6,495 (3,079), 5,970 (3,137), 6,237 (3,242) | 576 (230), 511 (238), 508 (245) |
| 512 KiB at a time | 6,784 (3,031), 6,489 (2,944), 6,799 (3,029) | 628 (233), 506 (206), 573 (232) |
| Through the page cache | 3,737 (1,156), 7,363 (2,551), 8,510 (2,988) | 336 (100), 532 (150), 600 (187) |

Cheaper decryption lowered the peers' CPU and left the throughput where it was, at 1.9 GiB a second to the one disk.
So helpers for receiving were not built. The page cache's figures rise from round to round, which fits the guess
that its cost lies in first touching the VM's memory.

## The disk's limit was one of segments

The next guess was that a second append in flight would help. It would change what recovery may assume, so a script first tried
the disk alone: direct writes of 2 MiB to new files, with a sync after every fourth, three times on the busy machine.

| MiB a second | From pages of 4 KiB | From one huge page |
|---|---|---|
| One writer | 928, 719, 509 | 1,083, 1,639, 1,182 |
| Three | 919, 884, 759 | 1,578, 1,298, 1,406 |
| Six | 807, 953, 810 | |

More writers gained nothing. This disk takes at most 254 segments in a request, and a buffer of small pages is up to 512 of them. So the
aligned copy is now made in one huge page, which a disk thread keeps while it streams. A peer's process bans huge pages for its heap's sake,
and lifts the ban for the one page fault that maps this one. Where the kernel has none to give, the copy lies in small pages as before.

| Writes a second, in turn on the quiet machine | `c25b401` | `567a6ed` | With the sending threads, earlier |
|---|---|---|---|
| 64 KiB | 7,217, 6,916, 5,960 | 10,328, 9,383, 7,414 | 5,980 |
| 1 MiB | 672, 612, 548 | 799, 668, 660 | 530 |

## Levelling in the tail

At `567a6ed` small writes still had a longer p99 than at `c25b401`. Three peers share all 65,536 slots, and compare them just after the founding,
while the benchmark runs. Rounds begin in steps of 120, but [pacing](storm-tail.md#pacing-levelling) gathered 40 ms of steps into one message, and requests waited behind it.
Below 32 members the turns are now closer together. Each turn also scanned all of the peer's roles, to see whether any was starting. `1df2a39` keeps a count.

| p99, ms; each pair in turn | `c25b401` | `567a6ed` | `c25b401` | Closer turns, `408cdee` |
|---|---|---|---|---|
| Chunk write, 4 KiB | 2.4 (2.4–2.6) | 3.8 (3.4–4.3) | 2.9 (2.6–3.3) | 3.0 (2.7–3.3) |
| Role update | 8.1 (7.3–10.2) | 11.7 (11.3–14.5) | 9.5 (7.7–12.3) | 11.2 (8.5–13.0) |

## Where that left it

Three runs of each, in turn. Reads of 4 KiB came out 17% worse for each core, where `567a6ed` had been 10% better. Both builds give about 62,000
when the peers use three cores and 73,000 or more on 2.5, so we read it as the spread of the load. That was not tested.

| Medians | A core-second: `c25b401` | `492f1f6` | A second: `c25b401` | `492f1f6` | p99 in ms: `c25b401` | `492f1f6` |
|---|---|---|---|---|---|---|
| Role read | 192,000 | 178,000 | 571,000 | 535,000 | 1.6 | 1.52 |
| Role update | 33,600 | 32,500 | 117,000 | 115,000 | 8.7 | 10.3 |
| Chunk read, 4 KiB | 73,000 | 60,700 | 180,000 | 181,000 | 0.74 | 0.69 |
| Chunk read, 64 KiB | 18,900 | 18,900 | 54,200 | 55,600 | 2.36 | 2.42 |
| Chunk read, 1 MiB | 814 | 1,160 | 2,420 | 3,330 | 60.4 | 43.3 |
| Chunk write, 4 KiB | 14,400 | 14,900 | 35,700 | 37,900 | 2.66 | 2.38 |
| Chunk write, 64 KiB | 3,000 | 3,540 | 6,040 | 10,200 | 14.6 | 9.45 |
| Chunk write, 1 MiB | 210 | 244 | 565 | 776 | 139 | 115 |

`c25b401` and `7d5a95e`, with one codegen unit, then took turns three times on one machine. The runs were 3 s, and the main job had seed 4.

| | `c25b401` | `7d5a95e` |
|---|---|---|
| Main job: CPU of 200 peers, s | 282, 282, 279 | 274, 272, 273 |
| Main job: storm p99, ms | 135.0, 135.4, 135.4 | 131.4, 131.4, 131.6 |
| 4 KiB reads a core-second | 70,300, 69,900, 86,100 | 56,500, 60,700, 67,700 |
| 4 KiB reads a second, and cores used | 167,000 on 2.4, 129,000 on 1.8, 104,000 on 1.2 | 168,000, 181,000 and 202,000 on 3.0 |
| Role reads a core-second | 162,000, 178,000, 181,000 | 141,000, 167,000, 175,000 |
| Role updates a core-second | 26,300, 24,900, 24,300 | 30,700, 25,800, 30,100 |
| Role updates' p99, ms | 11.9, 14.6, 11.8 | 9.8, 14.3, 12.0 |

The longer tail of updates did not show again. Small reads are again dearer for each core, and again in the runs that used more cores and served more.
