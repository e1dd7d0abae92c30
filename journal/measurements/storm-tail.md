# Why the tail rose in the storm

## The problem

On 104 machines, the p99 in the 30 s after a site's loss was 406 ms, against 192 ms before. After a full power
cut, roles took 16.8 s to return. The [corrected simulator](../decisions/tools/host-model.md) showed both, so we could count what was sent.
Figures are from `scenarios/shared-hosts.toml` and `shared-hosts-blackout.toml` unless they say live.

## Which requests were slow

Live, 1.03% of the storm's role writes took over 400 ms, which is just enough to set a p99. Nearly all were due in the first
1.25 s, and a third of the slow role requests were for the hottest role. Those for a dead owner must wait for the failover.
What we control is whether they stay under 1%, and whether others are slowed with them.

| Suspect | Finding |
|---|---|
| Detection | The view came after 0.5 s, live and simulated. |
| Hedges, and requests on their way to the dead site | Chunk reads were not slow until the view came. |
| The site's return | Live, it raised three or four seconds' p99 to about 260 ms. That is second. |
| **Levelling after the view** | By arithmetic, each peer has about 140 slots with a holder in the site, and asked about 115 fellows at once. That second had an extra quarter of a second of work for every core, and the seals and proofs of the failover queued behind it. |

The mistake was ours: [an earlier pacing](../decisions/placement/slot-protocol.md#pacing) counted slots, and let the step grow with the roster so as to
save messages. At 400 peers that is no pacing at all. What costs is the number of fellows.

## Pacing levelling

| Option | Outcome |
|---|---|
| Level only when a second holder fails | Not built. By then it is too late: levelling is what lets two holders do without the third. |
| A window of questions in flight | Not built. At 4,000 peers each has only about seven fellows to ask, so it would hold nothing back, and it needs timeouts for the silent. |
| Begin rounds fellow by fellow | Not built. A slot has two fellows, so the second's questions would no longer share a message. |
| **Wait for the failovers, and then ask one fellow every 20 ms** | Kept. A fellow that asks first is asked back in the same packet. |

Moves skip the queue. So does a doubted slot that has a role, or for which a request comes.

| | Calm p99 | Storm p99 | Without an owner |
|---|---|---|---|
| 400 peers, before, seeds 1 to 3 | 130 to 152 ms | 317 to 367 ms | 1.54 to 1.65 s |
| After, at `7f474ce` | 127 to 146 ms | 146 to 161 ms | 0.86 to 0.96 s |
| 40 peers, of which the site is a quarter, before, seeds 1 to 5 | 87 to 132 ms | 130 to 178 ms | 0.85 to 1.07 s |
| After, at `f9c9ee2` | 87 to 131 ms | 97 to 180 ms | 0.75 to 0.97 s |
| Live on 104 machines, before | 192 ms | 406 ms | 1.5 s |
| Live, at `af64c70`, with other changes too | 128 ms | 136 ms | 0.71 s |

The wait is up to 100 ms for each peer that is down, and at most 3 s. At 40 ms for each, the 400 peers did as well and the
40 no worse. We kept the longer because the model does not charge for a small fabric's thousands of slots.

**The price** is a longer time in which a second crash makes a slot wait for the first holder to return. By arithmetic, for one dead peer it
grows by a tenth of a second. For a site of 50 in 400 peers it grows from under a second to about five. A restarted peer with 350
fellows is in doubt about its chunk-only slots for about 7 s. No answer can be wrong for it.

## The full power cut

We had guessed at handshakes and levelling. The largest cause was the callers. Every waiting operation asked each of its
holders again every second or two, so the dead links were being sent 490,000 chunk reads a second, against 10,500 in calm. The last
few seconds' worth arrived as the peers came back. They refused 290,000 a second as overloaded, which left no time for proofs or seals.

| Step | Without an owner | Failed requests |
|---|---|---|
| Before, seeds 1 and 2 | 35 and 31 s | 101,000 and 96,000 |
| Levelling paced, seed 1 | 12.9 s | 90,000 |
| Repeats rationed, and one trial at a time on a failed link | 9.8 and 13.6 s | 6,600 and 9,000 |
| Levelling ten times slower while a peer has no proof or is activating a role | 10.0 and 12.1 s | 1,500 and 4,500 |
| Questions asked back count towards the pace too | 6.0 and 6.3 s | 520 and 2,000 |
| [Proofs in a closed loop](../decisions/views/majority-contact.md) | 4.9 and 4.0 s | 280 and 1,700 |
| Live on 104 machines, before and after | 16.8 and 4.2 s | 31,000 and 194 |

Unrelated commits lie between the rows. The last roles to return were on machines that also ran a relay or the hottest role.

| Limit on repeats | Outcome, by argument |
|---|---|
| A longer backoff for each operation | The load still grows with the backlog. |
| A token for each fresh request or success | What is in flight grows by a round trip's requests every round trip, so the herd is back within a second. |
| A window for each silent peer | Requests for a paused peer would need further round trips after it wakes. |
| **256 tokens and 200 more a second; an operation that succeeds returns its own** | Kept. Futile requests stay few, and useful ones go as fast as they are answered. |

First requests need no token for a second, so hedges and an ordinary failover are not held back.

## What else changed

Seed 1 on the default model, at `d70f502` and then at `2cd8d10` or `0d88313`.

| Scenario | Before | After |
|---|---|---|
| `lanternway.toml`: calm and storm p99 | 149 to 153, and 148 to 150 ms, over five seeds at `f002e17` | 152 and 148 ms |
| `pause-storm.toml`: storm p99, with no failure | 3.11 s | 3.05 s |
| `crashes.toml`: without an owner | 0.35 s | 0.38 s |
| `overload.toml`: requests served | 271,500 | 268,800 |
| `rolling-restart.toml`: storm p99 | 139 ms | 139 ms |

Live, `lanternway-small.toml` ran on a machine busy with other work, in development builds, with its data in memory. In turn,
`e0b0680` gave 146 ms calm and 145 ms in the storm, `d70f502` gave 155 and 158, and `e0b0680` again 215 and 226 as the other work grew.
No request failed. In five earlier pairs on a saturated machine, p99s ran from 146 ms to 10 s, and the newer build's storm
was the worse in three. So these runs can't resolve a small difference.

## Small hot chunks

On 1,000 one-core machines, 418,000 chunk reads were refused as overloaded. About seven holders were swamped, mostly by 4 KiB
chunks, while the rest idled. Reading the router gave two causes, and we added a third measure.

- A read was kept back for its holders' bars before its cache was chosen. So caches stopped helping just when they were needed.
- A chunk's share was counted in bytes, though a read's packets cost as much as 32 KiB. A small chunk needed 2% of all reads to be cached.
- A chunk that is read a third time while a holder has a bar now goes through a cache, whatever its share.

`scenarios/hot-holders.toml` has packets about twice as costly as the fit. With all three changes, its p99 went from 959 to 246 ms, and
refusals from 3,825 to 354 of 1.26 million. The first three seconds are still slow, while callers learn which chunks are hot.
The three were not measured apart, nor live.

With packets of 400 µs and five peers to a core, or 500 µs and one, some peer was still views behind 60 s after the load, before
and after the changes. We did not trace that.
