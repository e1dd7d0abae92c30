# Where the time goes at full size

## The questions, written before the machines were started

1. **Does the changed rig work on separate machines?** It now makes a site's loss and return by itself, with routes that depend on a packet's user, and a file system that drops what was not synced.
   One machine shows neither how those meet a rented machine's tunnel, nor how long it takes to set delays between regions. Sixteen machines of one core, in eight regions, answer that.
2. **Where does the time go at full size?** No build since `03757745` has run 4,000 peers on 1,000 machines of one core. 32 cores hold a tenth of the job, and have no tunnel, no stolen time and no role with 2,500 calls a second.
   Smaller clusters have twice passed where the full size failed, so only the full size says what to speed up first.

The rig worked at the first try. No more than 500 machines could be had, so the full size ran on **500 machines of two cores,** with eight peers and one client each. That is four peers a core, as in the target.

## The first table

The build is `ff2a3aa4` with [near datagrams and returns](../decisions/network/near-datagrams.md) as they stood just before `d8ea34e9`. It has no cache in clients. The second run is the first with `role_skew = 0`, to see what remains once hot roles are mended. Both are single runs, on the same machines.

| 4,000 peers, 150,000 requests a second, 60 s | The limit | The main job | With no hot role |
|---|---|---|---|
| Until the last answer, s | 60.1 | 70.1 | 63.6 |
| Of each machine's 60 s, busy or stolen | 21 | 42 | 38 |
| Failed, of 8.86 million, the stranded apart | 0 | **156,430** (1.8%) | 15,647 (0.18%) |
| Lost writes; wrong answers | 0; 0 | 0; 0 | 0; 0 |
| Chunk read: median; p99, ms | 2; 120 | 19; 2,149 | 15; 779 |
| Chunk write | 50; 120 | 90; 2,419 | 84; 880 |
| Role read | 70; 120 | 106; over 1% failed | 88; 771 |
| Role write | 80; 125 | 116; over 1% failed | 102; 835 |
| The worst second's p99, s | 0.6 | Over 1% failed | 7.5, as the site returns |
| Longest without an owner; one view, s | 0.6; 0.3 | 25; **38, a broken promise** | 2.9; 1.6 |
| Running peers marked down | 0 | 13 | 3 |
| **Phases: seconds until half of the machines; 90%; the last** | | | |
| Founding | 0.5 | 11.8; 12.6; 18.3 | 10.6; 11.4; 14.7 |
| Preload, 11 GB in three copies | 1.1 | 7.6; 9.4; 18.3 | 7.2; 9.1; 19.5 |
| The load's last answer | 60.1 | 69.2; 69.9; 70.1 | 60.1; 60.2; 63.6 |
| The first view after the loss | 0.4 | 0.7; 0.8; 5.1 | 0.5; 0.6; 1.4 |
| Return, until a machine's peers are all ready | 1 | 32; 40; not in the run | 30; 34; 39 |
| Read-back, from second 75 | 0.3 | 1.5; 2.6; 7.2 | 1.4; 2.3; 10.7 |
| **The load up to the 90%, in percent of a machine** | | | |
| Computing: peers and client | | 17 | 15 |
| Sending: their system calls, the tunnel, and kernel threads | | 40 | 35 |
| Disk: its threads, and waiting for it | | 2 | 2 |
| Waiting for the core, which the host had taken | | 13 | 13 |
| Idle, waiting for requests and answers | | 30 | 36 |
| **Why the last were last** | | Two roles; then as on the right | Stolen time; the site's return |

The shares add up to a little over 100, since a thread's time and the machine's are counted apart. During the founding machines were 79% idle, and during the preload 23 to 26%.

### How the limit was counted

- **A machine's time.** A least-squares fit over 10,398 periods of 5 s, on machines that were neither full nor robbed of over an eighth, gives 104 µs a packet, 9.9 ms a megabyte, and 0.24 of a core whatever the load. That is everything: our programs, the kernel and the tunnel. The tunnel, kernel threads and stolen time alone are 69 µs, 3.1 ms and 0.21.
- **The least traffic,** with no cache in clients. A chunk read is a request and one body, a chunk write three of each, a role read four packets and a role write six. That is 3.4 packets and 43 kB a request, which each count at two machines. With 300 requests a second it takes 0.71 of a machine's two cores, or 21 s of 60.
  The runs passed 20 and 15 packets a request, in and out, for a least 6.7, and 125 kB for 86.
- **Latencies** are the round trips that a quorum needs among these regions. The phases' limits are a few such round trips, and for the preload its 66 GB at 9.9 ms a megabyte and 3 million packets' ends, over 1,000 cores, plus the fixed share.

So the mean machine is already within twice its limit. **The job fails in its tail.**

### Why the last were last

1. **More work: two roles.** They had 104,785 of the 117,851 failed role requests. Four peers got 310,000 to 466,000 frames each, where the median was 11,800, and their machines passed 15,000 to 22,000 packets a second with 1 to 3% of a core idle. Gatherers were in use, and the hottest owner still got 6,000 to 7,000 frames a second.
   94 to 99% of those frames came over links, not as datagrams: overloaded callers leave the cheap way. Those peers then lost their majority proofs, and their roles moved.
2. **Slower machines.** A client's own machine decides how its requests go. This is the second run, without site 0:

   | Machines, by idle time | Idle; stolen, in percent of one core | Chunk read: median; p99, ms | Failed chunk reads |
   |---|---|---|---|
   | The 12 fullest | 14; 65 to 90 | 90 to 127; about 2,900 | 3,755 |
   | The next 35 | 19 to 26; 83 to 106 | 40 to 72; 550 | 982 |
   | The next 69 | 45; 55 | 22; 341 | 0 |
   | The next 117 | 67; 23 | 13; 224 | 760, all on one machine |
   | The idler half | 86 to 102; 4 to 11 | 8; 175 | 0 |

   Their processors were only 6% slower at a fixed job, but their hosts took up to 1.15 of their two cores. The 47 most robbed shed a third of their cache reads and a quarter of their bytes, and no roles or trunks, so they passed 95% of the packets of the least robbed half. Nearly every failure was the caller's own refusal, "the fabric or the line to it is overloaded".
3. **A fault: the site's return, not its loss.** The loss hardly shows in the p99 of any second. The return raises it to between 2.7 and 7.5 s for six seconds. Site 0's own clients had 44% of the slowest 2% of chunk reads. Its peers were ready 16 s after their start at the soonest, and 23 s in the median. Its machines passed half as many packets again as the others.
4. **Cold caches.** The p99 of the first three seconds is 1.3 to 4 s, and it is still falling at the end, at 0.3 s. Site caches missed 41% of their reads, so a chunk often crosses twice.

### What follows

Machines were neither mostly busy nor mostly waiting for each other, so the first remedy is to spread the tail's work: bound a hot role's packets, have robbed machines shed cache homes and trunks, and make a return cheap. The second is to give every machine less to send, which is over twice what it computes.

## Method

`bench/many_hosts`, seed 1, a release build without link-time optimisation, and a fifth of the requests through HTTP. Packets had up to 60,000 bytes, and none was dropped on purpose. The sites lay in eight regions, 10 to 120 ms apart, and those of one region about 2 ms.
Traffic crossed tunnels that use the machines' own cores, and processors differ between machines. The peers' folders lay on the root disk, and site 0's on a file system in a file.

`gather` lost the records of 59 and 174 machines, since one broken connection cancelled all that waited, so they were fetched from each machine instead. Senders now try again.

## The next question, written before the machines were started

Hot roles are now found by their rate, robbed hosts shed trunks and roles, a returned site's links keep their large packets, and clients cache chunks. Each was built on the first table, and shown only in a model that has promised success before. Does the full size hold now, and where does its time go?

The first try gave no answer. On 500 fresh machines, `f9a35029` [could not found the fabric](../bugs/views/a-first-view-outgrew-a-request.md), so no request was sent. The build had been tried only through `run`, which founds a fabric another way. Found the real plan's size on one machine before renting any.

[A review](../reviews/changed-tests-since-8bcc9870.md) found the changed rig sound, but kinder to site 0 than the old one, so its figures don't compare with earlier ones.

## The second table

`8eb16274`, as a release build that is not guided, in a single run on 500 fresh machines of two cores. 1,000 were refused again. The founding had first been tried on one machine, with 48 peers and a first view of 1.6 MB. Clients cache 64 MiB each.
The tunnels of five machines had lost some of their links by the end of the run, through no fault that we made.

| 4,000 peers, 150,000 requests a second, 60 s | The limit | The first table | Now |
|---|---|---|---|
| Until the last answer, s | 60.1 | 70.1 | 60.8 |
| Of each machine's 60 s, busy or stolen | 21 | 42 | 36 |
| Failed, of 8.86 million, the stranded apart | 0 | 156,430 | 59 |
| Lost writes; wrong answers; broken promises | 0; 0; 0 | 0; 0; 1 | 0; 0; 0 |
| Chunk read: median; p99, ms | 2; 120 | 19; 2,149 | 8; 299 |
| Chunk write | 50; 120 | 90; 2,419 | 77; 364 |
| Role read | 70; 120 | 106; over 1% failed | 94; 471 |
| Role write | 80; 125 | 116; over 1% failed | 101; 514 |
| Storm p99, ms; the worst second's, s | 125; 0.6 | Over 1% failed | **425; 5.8** |
| Longest without an owner; one view, s | 0.6; 0.3 | 25; 38 | 1.25; 0.52 |
| Running peers marked down | 0 | 13 | 0 |
| **Phases: seconds until half of the machines; 90%; the last** | | | |
| Founding | 0.5 | 11.8; 12.6; 18.3 | 11.9; 12.3; 14.2 |
| Preload | 1.1 | 7.6; 9.4; 18.3 | 7.4; 8.7; 18.7 |
| The load's last answer | 60.1 | 69.2; 69.9; 70.1 | 60.1; 60.2; 60.8 |
| The first view after the loss | 0.4 | 0.7; 0.8; 5.1 | 0.5; 0.6; 0.7 |
| Return, until a machine's peers are all ready | 1 | 32; 40; not in the run | 18.8; 20.4; 22.1 |
| Read-back, from second 75 | 0.3 | 1.5; 2.6; 7.2 | 1.3; 1.6; 2.8 |
| **The load up to the 90%, in percent of a machine** | | | |
| Computing | | 17 | 14 |
| Sending | | 40 | 34 |
| Disk | | 2 | 3 |
| Waiting for the core, which the host had taken | | 13 | 12 |
| Idle | | 30 | 40 |

The hot roles no longer drown their holders: the busiest peer got 107,000 frames, not 466,000. The five most robbed machines, whose hosts took 1.2 of their two cores, failed no chunk read.

**Why the last were last.**

1. **A fault: the site's return.** In seconds 27 to 31 the p99 is 1.3 to 5.8 s, and a second wave in seconds 34 to 40 has 0.3 to 1 s. Site 0 has 7% of the clients and 41% of the slowest 2% of requests. The fullest machines then passed 13,000 packets a second, where the median is 3,700. Both missed goals are missed here.
2. **Cold caches and links.** The first second's p99 is 1 s, and that of roles stays over 350 ms for ten seconds.
3. **More work.** The three hottest roles have a quarter of the slowest role requests, so the calm p99 of roles is 220 to 250 ms.

A request passes 12 packets' ends, for a least 6.7. Site caches missed 58% of their reads, since the clients' own caches now take the easy hits.

## The third question, written before the machines were started

A returning site now serves sooner, gatherers stand near their callers, and several rules about lateness are gone. All of that was shown only in the simulator. Does the full size now meet the storm's p99 and the worst second, twice in a row?
And does it hold through the brief's other failures, a fifth of the peers pausing and a third of the sites cut off? No smaller cluster has 300 peers returning at once, or a role with 2,500 calls a second.

## The third table

`f0677dea`, from `cargo install`, on 500 fresh machines of two cores. It is one run. This build is guided and the last was not, and these hosts stole a little less, so the gain is not all that of the changes. Several small mends of the core came after it.

| 4,000 peers, 150,000 requests a second, 60 s | The limit | The goal | The second table | Now |
|---|---|---|---|---|
| Until the last answer, s | 60.1 | | 60.8 | 60.4 |
| Of each machine's 60 s, busy or stolen | 21 | | 36 | 30 |
| Failed, of 8.86 million, the stranded apart | 0 | Under 89 | 59 | 0 |
| Lost writes; wrong answers; broken promises | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Chunk read: median; p99, ms | 2; 120 | | 8; 299 | 6; 155 |
| Chunk write | 50; 120 | | 77; 364 | 70; 210 |
| Role read | 70; 120 | | 94; 471 | 90; 244 |
| Role write | 80; 125 | | 101; 514 | 94; 257 |
| Storm p99, ms; its p99.9, s | 125 | 250 | 425; 6.6 | 233; 1.4 |
| The worst second's p99, s | 0.6 | 1.5 | 5.8 | **1.8** |
| Longest without an owner; one view, s | 0.6; 0.3 | 2; 5 | 1.25; 0.52 | 1.31; 0.92 |
| Running peers marked down | 0 | 0 | 0 | 0 |
| **Phases: seconds until half of the machines; 90%; the last** | | | | |
| Founding | 0.5 | | 11.9; 12.3; 14.2 | 12.0; 12.4; 13.5 |
| Preload | 1.1 | | 7.4; 8.7; 18.7 | 6.1; 6.9; 8.4 |
| The load's last answer | 60.1 | | 60.1; 60.2; 60.8 | 60.1; 60.1; 60.4 |
| The first view after the loss | 0.4 | | 0.5; 0.6; 0.7 | 0.5; 0.5; 0.7 |
| Return, until a machine's peers are all ready | 1 | | 18.8; 20.4; 22.1 | 18.1; 20.2; 21.1 |
| Read-back, from second 75 | 0.3 | | 1.3; 1.6; 2.8 | 1.1; 1.4; 2.4 |
| **The load up to the 90%, in percent of a machine** | | | | |
| Computing | | | 14 | 8 |
| Sending | | | 34 | 30 |
| Disk | | | 3 | 3 |
| Waiting for the core, which the host had taken | | | 12 | 10 |
| Idle | | | 40 | 50 |

**One goal is missed.** The return now slows two seconds, not five, to 1.8 and 1.4 s, and its second wave has gone. Site 0's clients still have 28% of the slowest 2% of requests. The three hottest roles have 30% of the slowest role reads, and keep the calm p99 of roles near 200 ms.

**What stands in the way.** A request still passes about 12 packets' ends for a least 6.7, and sending takes nearly four times what computing does. Founding and readiness after a return are the phases furthest from their limits, and neither fails a request.

### The other failures

One more run of that build, on the same machines, had [the brief's other failures](../../bench/many_hosts/other-failures.toml). At second 10, 800 peers paused for 2 to 4 s. From second 30 to 42, 20 of the 60 sites were cut off. The main job was not run again, since two passing runs in a row were already out of reach.

| | The goal | Measured |
|---|---|---|
| Lost writes; wrong answers; broken promises | None | None |
| Running peers marked down | None | None |
| The pauses: the worst second's p99; seconds until it is under 600 ms | | 4.9 s; 5 |
| Failed, of 8.33 million, the stranded apart | | 147,359 (1.8%) |
| Over 1% of some kind fails until | 5 s after the heal | **10 s after it** |
| Longest without an owner; one view | | 15.9 s; 8.1 s |

A slot with two holders behind the cut must fail while that lasts. The failures after the heal need not happen, and were not traced. The simulator's 144 peers fail nothing that is asked after a heal, so it does not show this. There, needless searches for detours are a fifth of all frames after a heal, which is the first thing to look at.

## The fourth question, written before the machines were started

The goals are set first for 280 machines of **one** core, and no build has run there since `954cd35a` failed 8.4%. Does today's hold, when four peers, a client and the tunnel share one core that the host may take away?
And do requests go on failing after a healed cut at that size too? One machine has neither stolen time nor the paths that must open again, which begin above 256 machines. If 280 show it, their records can be traced without the full size.

## The fourth table

`6f3395fd`, as a release build that is not guided, on 280 machines of one core: 1,120 peers in all sixty sites, with 42,000 requests a second. Each column is one run. The first is from an earlier rig and other machines, whose site 0 had four times the others' rate.

| | The goal | `954cd35a`, the main job | The main job | The other failures |
|---|---|---|---|---|
| Failed, the stranded apart | 0.001% | 8.4% | **0.33%** | **13%** |
| Lost writes; wrong answers | None | None | None | None |
| Storm p99; the worst second's | 250 ms; 1.5 s | Over 1% failed | **815 ms; over 1% failed** | Over 1% failed |
| Longest without an owner; one view, s | 2; 5 | 72; 44 | **2.2**; 1.5 | 18; 12 |
| Running peers marked down | 0 | 8 | 0 | 0 |
| The median machine under calm load: idle; stolen, in percent | | 17; 12 | 35; 6 | 36 |

**One core does not hold,** though the hot roles no longer collapse: the hottest failed 192 calls. The main job's failures have two causes.

1. **The load's first seven seconds** have nearly half of them. An idle fabric gets its full rate at once, with cold caches and paths. Machines then pass 21 MB a second, not 14, and the median one is 10% idle.
2. **Four machines of the returned site** have most of the rest. They were never idle for 25 s after their start, and their hosts took a fifth to two thirds of the core.

After the healed cut, the fabric did not recover in the 18 s that were left. Machines passed twice their calm packets, and the median one was 3 to 13% idle.

The report also flagged 277 peers as silent since the last view. That view came at second 76.4, and each machine's records were copied when its own client ended, which for half of them was by 76.5. Copy records only when every client has ended.

## The fifth question, written before the machines were started

Those records led to mends for a healed cut and for a returning site, which only the simulator has tried. Do they hold on the same 280 machines of one core?
And does the full size now meet the worst second, twice in a row, with the build that `cargo install` gives? Only there do 300 peers return at once.

## The fifth table

### One core

`1161d4ce`, built as the fourth table's was, on 280 fresh machines. Each column is one run. The median machine lost 2% to its host, not 6%, so the gain is not all that of the mends.

| | The goal | The main job, before | Now | The other failures, before | Now |
|---|---|---|---|---|---|
| Failed, the stranded apart | 0.001% | 0.33% | **0.021%** | 13% | 4.0% |
| Lost writes; wrong answers; running peers marked down | None | None | None | None | None |
| Storm p99, ms | 250 | 815 | **500** | | |
| The worst second's p99, s | 1.5 | Over 1% failed | **4.7,** in second 1 | | |
| Chunk reads' p99 as the site returns, s | | 3.2; 3.0; 2.5; 2.0 | 1.8; 1.2; 0.7; 0.4 | | |
| Longest without an owner; one view, s | 2; 5 | 2.2; 1.5 | 1.7; 1.3 | 18; 12 | 12; 9.4 |
| Over 1% of some kind fails until | 5 s after the heal | | | The end | **13 s after it** |

All 528 failures of the main job were one client's, in the load's first six seconds, while its machine was never idle. The return failed nothing.
After the heal the fabric now recovers, but the simulator had promised 4 s. Machines still pass twice their calm packets for ten seconds, with 2 to 13% idle. No lower rate was tried.

### Full size

`fa8828e9`, from `cargo install`, on 500 fresh machines of two cores. These are two runs in a row, and that build's only ones. Both builds here lack four later mends, of which `a506adf7` narrows a rule for returns.

| 4,000 peers, 150,000 requests a second, 60 s | The limit | The goal | The third table | Seed 1 | Seed 2 |
|---|---|---|---|---|---|
| Until the last answer, s | 60.1 | | 60.4 | 60.2 | 60.2 |
| Of each machine's 60 s, busy or stolen | 21 | | 30 | 29 | 28 |
| Failed, of 8.86 million, the stranded apart | 0 | Under 89 | 0 | 0 | 0 |
| Lost writes; wrong answers; broken promises | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Chunk read: median; p99, ms | 2; 120 | | 6; 155 | 5; 170 | 5; 176 |
| Chunk write | 50; 120 | | 70; 210 | 68; 220 | 66; 223 |
| Role read | 70; 120 | | 90; 244 | 91; 254 | 88; 247 |
| Role write | 80; 125 | | 94; 257 | 94; 268 | 92; 270 |
| Storm p99, ms; its p99.9, s | 125 | 250 | 233; 1.4 | 225; 0.9 | 205; 1.1 |
| The worst second's p99, s | 0.6 | 1.5 | 1.8 | **1.58** | **1.89** |
| Longest without an owner; one view, s | 0.6; 0.3 | 2; 5 | 1.31; 0.92 | 1.10; 1.04 | 0.79; 1.06 |
| Running peers marked down | 0 | 0 | 0 | 0 | 0 |
| **Phases: seconds until half of the machines; 90%; the last** | | | | | |
| Founding | 0.5 | | 12.0; 12.4; 13.5 | 10.5; 10.8; 12.6 | 9.8; 10.1; 11.8 |
| Preload | 1.1 | | 6.1; 6.9; 8.4 | 6.7; 8.0; 13.2 | 6.3; 7.4; 10.0 |
| The load's last answer | 60.1 | | 60.1; 60.1; 60.4 | 60.1; 60.1; 60.2 | 60.1; 60.1; 60.2 |
| The first view after the loss | 0.4 | | 0.5; 0.5; 0.7 | 0.5; 0.5; 0.6 | 0.5; 0.5; 0.6 |
| Return, until a machine's peers are all ready | 1 | | 18.1; 20.2; 21.1 | 18.0; 19.4; 22.2 | 18.6; 20.0; 23.8 |
| Read-back, from second 75 | 0.3 | | 1.1; 1.4; 2.4 | 1.1; 1.3; 2.7 | 1.1; 1.3; 3.0 |
| **The load up to the 90%, in percent of a machine** | | | | | |
| Computing | | | 8 | 9 | 9 |
| Sending | | | 30 | 30 | 30 |
| Disk | | | 3 | 3 | 2 |
| Waiting for the core, which the host had taken | | | 10 | 6 | 5 |
| Idle | | | 50 | 52 | 53 |

**The same goal is missed, twice.** The return now slows one second badly, not two, but that second is no better. In it, reads have a p99 of 1.1 to 1.3 s, and chunk writes have the worst. The load's cold first second has about 1 s. Neither packets of 1,500 bytes nor a lower rate was run.

## The sixth table

[Recovery was reworked](recovery-on-280-machines.md), and the question was whether the full size's worst second is now under 1.5 s. This is the only run of `458b6cf9`, on 499 fresh machines of two cores and a judge. Later mends of the core are not in it.
By mistake it is a release build without link-time optimisation or the profile guide, where the fifth table's was from `cargo install`. That may be why it computes more.
These hosts stole less than the last, and the rig's census is now cheaper, so the gain is not all that of the changes.

| 4,000 peers, 150,000 requests a second, 60 s | The limit | The goal | The fifth table, seed 1 | Now |
|---|---|---|---|---|
| Until the last answer, s | 60.1 | | 60.2 | 60.2 |
| Of each machine's 60 s, busy or stolen | 21 | | 29 | 28 |
| Failed, of 8.86 million, the stranded apart | 0 | Under 89 | 0 | 0 |
| Lost writes; wrong answers; broken promises | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Chunk read: median; p99, ms | 2; 120 | | 5; 170 | 5; 132 |
| Chunk write | 50; 120 | | 68; 220 | 70; 179 |
| Role read | 70; 120 | | 91; 254 | 87; 201 |
| Role write | 80; 125 | | 94; 268 | 93; 216 |
| Storm p99, ms; its p99.9, s | 125 | 250 | 225; 0.9 | 210; 1.2 |
| The worst second's p99, s | 0.6 | 1.5 | 1.58 | **1.78** |
| Longest without an owner; one view, s | 0.6; 0.3 | 2; 5 | 1.10; 1.04 | 1.29; 1.51 |
| Running peers marked down | 0 | 0 | 0 | 0 |
| **Phases: seconds until half of the machines; 90%; the last** | | | | |
| Founding | 0.5 | | 10.5; 10.8; 12.6 | 10.8; 11.2; 12.0 |
| Preload | 1.1 | | 6.7; 8.0; 13.2 | 4.4; 5.4; 8.4 |
| The load's last answer | 60.1 | | 60.1; 60.1; 60.2 | 60.1; 60.1; 60.2 |
| The first view after the loss | 0.4 | | 0.5; 0.5; 0.6 | 0.4; 0.5; 0.7 |
| Return, until a machine's peers are all ready | 1 | | 18.0; 19.4; 22.2 | 10.8; 11.9; 14.2 |
| Read-back, from second 75 | 0.3 | | 1.1; 1.3; 2.7 | 1.1; 1.3; 2.8 |
| **The load up to the 90%, in percent of a machine** | | | | |
| Computing | | | 9 | 12 |
| Sending | | | 30 | 30 |
| Disk | | | 3 | 2 |
| Waiting for the core, which the host had taken | | | 6 | 3 |
| Idle | | | 52 | 54 |

**The same goal is missed.** The worst second is still that in which the site returns, and chunk writes have it. The other kinds have 1.1 to 1.3 s. The cold first second has 0.7 s, and calm seconds under 0.2.

**Why the last were last.** All 2,011 requests of that second that took over a second were the returning site's own. That is about what its clients send through HTTP, which is 1.5% of the load, and so decides the p99.
They stop counting as stranded when the site's first peer starts, at 27.0 s. But each goes only to its own machine's gateways, which start until 28.2, and which views list from 27.7 to 29.0. Meanwhile those machines dial 450 times a second, and are still not full.
So a gateway's wait for a view, and the load generator's rest of a second after a failure, probably stand in the way, and not the processor. Neither was tried alone.
