# The twentieth, by cause

The goal is twice `954cd35a`'s requests for each CPU second, and [`b948a8a9` had 1.26 times](figures-of-b948a8a9.md). Fabrics of 32 peers had promised 1.75, so this time the twentieth itself was profiled.
**The goal is missed.** The changes here add up to an estimated 7 to 9%, and were not timed against the old build.

## Where it goes

Each round of the event loop was timed and labelled with its inputs. It is one run of 200 peers for 36 s, with the site's loss, on a busy 32-core EPYC virtual machine. The build had frame pointers and no guide.
A request took 2.9 rounds and 726 µs of the loop, of which the labels took about 50. The disk threads add a tenth.

| Rounds that | For each request | µs a request | Fewest rounds |
|---|---|---|---|
| Serve a chunk | 0.31 | 89 | 0.31 |
| Miss the cache, or take the fill | 0.43 | 118 | 0.36 |
| Answer a query or a witness | 0.27 | 51 | 0.27 |
| Belong to a role's write | 0.48 | 86 | 0.40 |
| Store a chunk | 0.14 | 36 | 0.14 |
| Have only a timer, mostly for a body's next burst | 0.19 | 42 | 0.05 |
| Have no input: QUIC's acknowledgements and their timers | 0.15 | 20 | 0 |
| Compare slots, after the site's loss and return | 0.16 | 33 | 0 |
| Read the quiet datagrams, mostly beside other work | 0.13 | 54 | 0.13 |
| All others: mixed rounds, polls, gates, trunks, second copies | 0.64 | 197 | 0.50 |

The last column is an estimate for this protocol. About 100 µs of each round are the same whatever it does, so reaching it would gain about a ninth.
By call stacks, the core has 40%, sending 15%, receiving 12%, waiting and tokio 12%, and the disk threads 10%. No function of ours has 1%.

**Why 32 peers misled.** Behind the clients' memory, the twentieth's sixteen cold caches miss 62% of their reads, and a miss costs three times a hit. With four sites most chunks have a holder at home.
That is also why bytes between sites did not fall: a client's memory only spares reads that its site's cache would have answered. And the first fault below grows with the machine's cores.

## What each change gains

| Change | Before | After |
|---|---|---|
| **Huge pages are asked for once.** A busy peer asked for every stretch of its heap each 4 s. The kernel first has every core drain its lists of pages, even if the stretch is one page already | That thread had 2.8% of the peers' samples on four cores, and about 5% on 32. Both runs were overloaded | 0.5% |
| **Calm comparisons are quiet.** A batch of up to twelve questions about slots that the asker trusts wakes nobody, and nor does its answer if that lists nothing. A batch that is asked again wakes as before | 0.19 rounds a request had only these, on the simulated twentieth | About 0.02. That is an estimated 3% of the CPU |
| **A body within its site leaves in bursts of 4 ms,** which is up to 400 kB where sockets have the room, and not 100 kB | 0.165 rounds a request had only a timer of the paths, in one overloaded live run of 36 peers | 0.121 beside it. Under 1% of the CPU, and that run showed none |

[The single handed-over reply](what-is-left-of-a-request.md#one-handed-over-reply-not-two) is back too. It acts only where no packets are lost, so not on the twentieth.

Together, and with one other mend, seed 1 of the simulated twentieth went from 3.8 wake-ups and 20.4 packets a request to 3.5 and 20.1. It sent 7.3 GB between sites both times. So packets hardly fell, and bytes not at all.

Two simulated tests failed on the way, and passed again after other work had moved their schedules.
`requests_within_a_site_…` bounds a loaded fabric's dials by an idle one's. The idle one's fell from 10,906 to 10,183, and the loaded one's stayed at about 11,870.
`chunks_wait_under_3_s_…` had a p99 of 3.25 s on one of its three seeds. Its ten peers meet none of the three changes above, only the two that came back. That was not traced.

## Tried, and declined

Guided builds, 36 peers in four sites, with the variants at the same moment on four cores. Each figure is one run, and 3% is noise.

| Trial | Peers' CPU | Verdict |
|---|---|---|
| No random layout, so that all peers have the same addresses | −11%. [Fixed code alone](cheaper-rounds.md) gave −10% and −8% | Declined: peers face the network. It is the only lever over 5% that was found |
| Random, but aligned to 2 MiB; to 256 MiB | 0%; 0% | So the processor shares what it has learnt of branches only between equal addresses. That is a guess, as the machine has no counters |
| The code in huge pages of the file | −4% | A run in which the kernel gave none had −3% |

Peers that were forked from one process would share a layout that is still random. But only `run` and `up` could easily start them so, and that would flatter the benchmark.

## Not built

These are estimates.

| Option | Gain | Why not |
|---|---|---|
| A home fetches only at a chunk's second miss | At full size, 19% of the bytes and 5% of the packets | A fifth more crosses between sites, and the median read would go to a far site |
| Witnesses and far replicas wake nobody, and are read within 25 ms | Nothing | The timers and the reads of one more socket cost what 0.37 rounds save |
| Replicas and the owner each tell the caller that they have the record | 1.6% of the CPU, and 0.7 of a write's 9.5 frames | The caller would judge commits |
| No word that a chunk is coming | 4% of the packets at full size | A paused home would cost a far round trip, and callers time their own site by that word |
| Two peers share one probe link, and only one of them sends | 2.5% of the packets at full size | It changes who watches whom |
| QUIC acknowledges a lone frame at once | 0.7% | quinn has no call for that |
| An event loop without tokio | 6% | Every HTTP request would cross threads twice |
