# Recovery on 280 machines of one core

## The questions, written before the machines were started

On 280 machines of one core, `582652bd` lost nothing, but failed requests for 24 s after a blackout, 12 s after a healed cut and 8 s in a surge.

1. **What stands in the way, second by second?** The simulator shows the blackout, understates the heal, and does not show the surge at all. Mends that won there gained almost nothing on nearly full live cores.
2. **Why did one slow machine's client have all the main job's failures, and why was the last machine ready only after 105 s?**
3. **Do the mends hold on machines?** One machine has no stolen time, no tunnel, and no paths that must open again, which begin above 256 machines. So 280 is the smallest cluster that answers this.

## Method

`bench/many_hosts`, with default settings and a fifth of the requests through HTTP. Sixty sites lay in eight regions, 10 to 120 ms apart. Packets had up to 60,000 bytes, and none was dropped on purpose.
By mistake the builds were plain release builds, without the link-time optimisation and profile guide of `cargo install`, under which a request costs about a quarter less. So they don't compare with the 24 s of `582652bd`.
A machine with no peers judged. **Machines differ from set to set, and from minute to minute,** so one build's gain over another is partly luck. A second *fails* if over 1% of some kind of request, due in it, fails or takes 10 s.
Runs that were traced also read each machine's counters every second, 20 peers' `/metrics`, and a few profiles.

**How to read a machine.** A full one shows no idle time and 25% stolen. That is the host's own work for its packets, so it comes with load. Of a full core the peers get 20%, the client 5%, and the tunnel with the kernel half.
Calm takes 1,800 to 2,100 packets a second, in and out, and a machine is full at about 4,000. So there is room for only 250 more frames a second from each peer. No function of ours has over 1.5% of a profile.

## What stood in the way of `09df9cfb`

Its rules of recovery are those of `582652bd`. The rig's census then took a tenth of every fifth second, and a hundredth in all later runs.

**The blackout.** Power went at second 15, and the peers started from 23.0 to 28.2.

| Seconds | Served a second, of 42,000 | Full machines | A peer's frames from links; those it only carried | What happened |
|---|---|---|---|---|
| 8 to 14 | All | 10 | 60; 12 | Calm |
| 24 to 29 | 2,000 to 12,000 | 272 | 1,470; 1,210, falling to 630; 400 | No view lists the peers, so they have no datagrams |
| 30 to 40 | 17,000 | 260 | 600; 350 | A view at 29.6 listed only 467 peers. The next came **10.8 s** later |
| 41 to 49 | 10,000 | 270 | 450; 190 | Retried writes join in. Two fifths of the peers wait for two more views, each after a rest of 3 s |
| 50 to 62 | 15,000 to 40,000 | 200 to 100 | 250; 60 | Roles get owners. A peer compares 2 or 3 slots a second, of 170 |
| 63 to 73 | Over 95% | 90 to 20 | 80; 20 | It compares 15 a second, once its host is prompt |

A peer took 600 frames a second to serve 50 requests. Handshakes mattered only in the first three seconds. The tail of readiness was a few peers on the slowest machines, which stayed late, and so compared at the slow pace throughout.

**The heal.** The 90 machines behind the cut filled their own cores *during* it, with 4,700 packets a second among themselves and 140 dials. The majority was idler than in calm.
So the minority's callers met the heal already refusing, and they had 94% of the failures after it. The return took nine views in 7 s.

**The cold start** had 88% of the main job's failures, and its worst second. In the first second 266 machines were full, and a peer sent 425 frames for a calm 170. It dialled less than once a second, so the cause is what lateness sets off, and not handshakes.
The storm's p99 was that of the returned site's 19 machines, which were full again for eight seconds while they compared slots.

**The slow machine.** We had guessed at a saturated gateway or site-mate. It was the client's own core. Each system call and packet cost that machine nearly three times as much, though it hashed as fast as others, and it was 35% busy before any load.
Its native client refused up to 30% of its requests for as long as the load lasted, while its HTTP requests were served. Machines that lost half their core queued for 0.3 s, and refused nothing.

**The surge** had no failing second here, and only that client refused anything. One client is 0.36% of the load, so three such machines make a second fail. That probably explains the earlier 8 s, whose records are gone.
The simulator agrees. On 62 hosts a surge fails nothing. With three of them 2.5 times slower, one client refuses 1,530 requests, in the cold start and the surge's first seconds.

## The mends, a build at a time

Each cell is one run, and these are all the runs. No run lost a write, gave a wrong answer or marked a running peer down. The last three builds shared their machines, whose hosts stole two to four times as much from the third build on.

| | The goal | `09df9cfb` | `9bebc646` | `ea7eb925` | `458b6cf9` |
|---|---|---|---|---|---|
| What it adds | | | Callers start slowly; fewer pings and dials; comparing keeps its pace | Views don't rest; no early refusals in a recovery | Links keep their large packets; quicker comparing |
| **Blackout:** failing seconds after the last start | 6 | 46 | 28 | 35 | 26 |
| Failed, with the stranded, in thousands | | 1,313 | 638 | 590 | 509 |
| From that start until half are ready; 90%; all, s | 10; ; 20 | 46; 48; 85 | 27; 30; 47 | 30; 33; 96 | 13; 24; 48 |
| Longest without an owner, s | | 41 | 37 | 37 | 25 |
| **Heal:** failing seconds | 0 | 16 | 11 | 15 | 5 |
| One view, s | 2 | 10.7 | 9.2 | 14.1 | 12.7 |
| Failed in that whole run, with the stranded, in thousands | | 322 | 190 | 209 | 176 |
| **Surge:** failing seconds | 0 | 0 | 0 | 0 | 0 |
| **Main job:** failed, the stranded apart | 25 | 2,752 | 0 | 4,898 | 672 |
| Storm p99, ms | 250 | 551 | 539 | 666 | 527 |
| The worst second's p99, s | 1.5 | Over 1% failed | 3.1 | 3.4 | 3.0 |

**Machines showed two things that the simulator could not.**

- **Silence made links narrow.** After a heal, frames and bytes came back to calm, but machines passed 2,950 packets a second for 1,750. `ss` then showed that none of 8,257 links had small segments before a blackout, and 970 afterwards, which carried half of all TCP packets.
  A link that had stalled blamed its packets' size for 15 minutes. Failed dials used to clear that, and they had just been removed. With the mend, 14 of 15,000 links are narrow.
- **The lead changed hands twice** in `ea7eb925`'s blackout, to judge by who first adopted each view. Those two views took 7.8 and 4.6 s.

**Wrong guesses.** Weak machines opened 70 connections a second, which we took for their peers' dials. The peers' counters showed no more than elsewhere. They may be the load generator's HTTP connections.
We also suspected that the 25 to 33 MB a second of a return were bodies sent twice. That was never shown.

## What stands in the way of `458b6cf9`

Only the surge meets its goal. Later mends of the core are not in this build.

**The blackout.** Views listed 677 peers at second 25.9, 337 more at 29.4, and nearly all by 31.6. Roles got owners from 31 to 35. Until then 140 to 245 machines were full, and served 16,000 to 39,000 requests a second. Afterwards only the weakest machines fail.

| Second in which they were due | 30 | 34 | 38 | 42 | 46 | 50 | 54 |
|---|---|---|---|---|---|---|---|
| Failed, where 420 are 1% | 12,359 | 4,585 | 2,027 | 795 | 846 | 697 | 324 |
| Clients that had 80% of them | 110 | 42 | 19 | 7 | 8 | 6 | 3 |

Such a machine stays full for 25 s. Its peers take twice their calm frames, and its client gets one share of the core among five or six programs, with which it serves half of its requests or less. From second 46 those clients refuse early again, which is the last eight failing seconds.

**The heal.** About 2,200 requests fail after it, of which one machine has 60%. That one is full even in calm. Nine peers in ten adopt each view within 0.7 s, but its peers take 5 s, and those of three other full machines 3 s.
Even without them one view would take about 5 s, since the returns come in over 3 s, and a view takes a second.

**The main job.** Its failures are early refusals by one or two clients. In `ea7eb925`'s run one machine had all but five. It was full at 1,200 packets a second, where 13 minutes earlier it had been 58% idle at 2,300.
The storm's p99 is that of roles, which is 270 to 400 ms even in calm, since a gathered call passes several hosts and a few of them are always full or robbed. The worst second has the same cause as [at full size](where-the-time-goes.md#the-sixth-table).
