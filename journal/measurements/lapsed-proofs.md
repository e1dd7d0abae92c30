# Why proofs lapsed on 1,000 machines

On [1,000 machines](many-machines.md), 64% of chunk writes failed, mostly because a peer had no proof of
[majority contact](../decisions/views/majority-contact.md), though nearly every peer could reach a majority. We had guessed at
starved or half-connected relays. The cause was that every reaction to a late answer added load.

## What the records say

We joined each role request in the clients' records with the role's owner 10 s into the load, and inferred
each owner's group from its number.

| Seconds into the load | Role writes failed | Role reads failed | Median role read |
|---|---|---|---|
| 0 to 8 | 2% | 2% | 0.12 s |
| 10 to 12 | 15% | 3% | 0.12 s |
| 16 to 18, after a site lost power | 51% | 10% | 0.14 s |
| 30 to 54 | 86 to 90% | 11 to 17% | 0.43 to 0.65 s |

- **Groups fell one by one, and hardly any came back.** One of the 64 kept its proofs to the end, so a majority
  could be counted throughout.
- **The processors were not the limit.** From 6 to 14 s the median relay's machine was 59% busy and the median
  other one 54%. None was over 75%. [A later run](many-machines.md#1000-machines-again) put this in doubt: such a machine is full at about 70%, and the rest shows as stolen time.
- **The relays' machines jammed.** From 10 to 15 s, a quarter of the owners among a group's first five peers had a
  median read of over 0.84 s, and a tenth of over 3.9 s. For the next five peers those figures were 0.12 and 0.15 s.
  The records don't show what jammed first. We suspect the machine's tunnel.

## The causes

The watch's model gained machines of five peers, with holes, delays, slow first contact and a limit on frames a
second. With 1,500 frames a second a machine, 20 calls for a fresh proof a second and no fault at all, all 4,000
peers lost their proofs for good. Counting messages by kind, and reading the code, gave these causes.

1. **A lapse called for the dearest kind of proof.** Every waiting write asked for a fresh one, which has every
   peer pinged and shares no cached work.
2. **A late answer made a new relay,** which asked every group, whose late answers made more relays.
3. **A group's first five relays were on one machine,** since they had consecutive ids. The first also did both jobs.
4. **Any answer, however late, cleared a relay,** so peers went back to a jammed one. But a pong later than
   640 ms was thrown away, and so was a count whose round had gone.
5. **Sentries had a storm of their own.** On a path that had slowed, each pong ended one challenge of 16 pings and
   started the next. That overflowed the list from which the sentry learned its round trip, so it never did.
   This was 103,000 pings a second, and we found it only when the other fixes left it standing.

Three suspects were cleared by reading. A write already waited 1 s for a proof and was retried to its deadline.
Control frames have their own lane, though a jammed tunnel knows nothing of lanes. Only a change of the roster
threw rounds away, and that run had none.

## Options

| Option | Outcome |
|---|---|
| Choose relays by their own delay, borrow proofs, count late answers, and stop lapses calling for fresh proofs | Kept, but not enough. Jammed relays no longer lapsed others, yet narrow machines still left peers unproven 67% of the time, at 355,000 messages a second |
| Also judge a poller against the other pollers, turn to other groups' provers before making a new one, and poll less when polls are slow | Kept. 2% unproven, at 132,000 |
| Also mend the sentry | Kept. No lapse, at 80,000 |
| Be wary of silence at all times | Lost. After a cut that left a random half plus one, proofs were missing for up to 21 s. Provers are now brisk while a third of the groups answer promptly, and it is up to 6 s |
| One root that makes all proofs, with 64 counts a round in place of 4,096 | Not built. It adds a wide-area round trip to every failover, and puts every proof behind one machine |
| Proofs carried on heartbeats | Not built. A neighbour hears a beat every 1.5 s, and the proof can be dated only from the receiver's last beat, so it would arrive nearly spent |
| Warm links to the spare relays | Not built. Neighbours' links are warm already, and borrowing covers the slow first contact |

Each row changed several things, which were not measured apart. The first three are runs of 15 s.

Borrowing gives up the idea that each group must make its own proof: one
working prover now serves everyone who can reach it in a few steps, and no lender has more than a few borrowers.
Since evidence can now go round in a circle, each peer adds a fifteenth to the age that it measured, so that slow clocks
can't make it younger.

## Before and after

4,000 peers for 20 s, one seed, with `cargo test -p selvedge-watch figures::damage -- --ignored --nocapture`. Before is the
watch of `4cdcc1c` under the tests of `8dc1c99`, and after is `8dc1c99`. Damage to "relays" falls on the machines of
the busiest peers, of which there are now more. Peers on a jammed machine are not counted.

| Damage | Lapses before | After | Time unproven before | After | Thousands of messages a second before | After |
|---|---|---|---|---|---|---|
| None | 0 | 0 | 0 | 0 | 34 | 34 |
| Holes in 20% of the pairs of machines | 0 | 0 | 0 | 0 | 235 | 194 |
| The same, and first contact takes up to 3 s | 861 | 0 | 0.85% | 0 | 296 | 214 |
| All relays half connected | 62 | 0 | 0.04% | 0 | 127 | 128 |
| All relays starved | 0 | 0 | 0 | 0 | 276 | 85 |
| A quarter of the relays jammed, slow first contact | 1,537 | 0 | 3.6% | 0 | 341 | 104 |
| All relays jammed | 3,064 | 3,408 | 9.4% | 9.0% | 465 | 183 |
| A site marked down three times a second | 0 | 0 | 0 | 0 | 122 | 88 |
| 30% paused, slow first contact | 379 | 0 | 0.22% | 0 | 126 | 85 |
| 20% paused, 20% holes | 38 | 2 | 0.01% | Under 0.01% | 291 | 221 |
| Round trips 150 to 300 ms longer | 0 | 0 | 0 | 0 | 566 | 94 |
| Round trips 300 to 600 ms longer | 13 | 1,149 | Under 0.01% | 0.22% | 867 | 139 |
| Narrow machines, and 20 fresh proofs a second | 4,060 | 0 | 87% | 0 | 351 | 78 |
| The same, with 5% holes and slow first contact | 4,000 | 89 | 87% | 1.0% | 334 | 143 |

Holes alone never lapsed the old proofs, so the first guess was mostly wrong. The full simulator, which has detours, fails
no request either way on `partial-cuts.toml` at 4,000 peers for 30 s, where the storm p99 went from 972 to 904 ms at `1c64b31`.

At `1c64b31`, 4,000 live peers on 255 three-core machines failed none of 9.0 million requests through a site's power loss.
That is not the network of the failed run, so it does not show that this change alone would have saved it.

## What it costs, and what is left

- **Fresh proofs are slower under steady demand:** a median of 182 ms against 123 at 20 calls a second. A failover's burst
  is not paced, and takes 89 ms against 102.
- **A sudden slowing of every link lapses more peers,** once and for about 0.15 s each. The old version got through
  with six times the messages.
- **A scattered majority of half plus one lapses more often:** in 22 of 72 runs of 9 to 1,000 peers, against 6. But it has its proofs back within
  6 s, where the old version took 11, 17 and over 30 s in its worst runs.
- **With every relay's machine jammed, 400 peers do worse:** 13% of the time unproven against 4.8%. The damage falls on more
  machines than before, and we did not separate that from the design.
- **The last row's lapses were not traced.** The model has no detours, so holes there bring 15,000 accusations a second,
  and we suspect that those swamp the judges' machines.
- **The median peer of 200 handles 37 messages a second against 20,** since twice as many are relays. The total is the same,
  and the busiest of 4,000 went from 439 to 269.
