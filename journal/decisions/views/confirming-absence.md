# Confirming absence

## The problem

Two holders that are away past the grace time are replaced without knowing it. Only the age of their
proof of majority contact kept them from denying a chunk that their successors had taken. That age came
from a clock that stops during a suspend. Live, two of five peers that slept for 20 s and woke behind
a cut acknowledged a chunk write and a role write.

The sweep had never stopped a clock. With `suspend` and `freeze` added, 2 of the first 600 seeds failed
on the old core: one denied an acknowledged chunk, and one took a write in a minority.

## Options

| Option | Why not, or why |
|---|---|
| Use the boot clock, and void proofs when the wall clock jumps | Done for the 3 s window, but a frozen virtual machine may move neither clock. |
| Ask for a fresh proof, as an activation does | A fresh proof may use a count that a relay calls a few milliseconds old. If the relay froze too, the count is minutes old. |
| Each holder waits for a proof before it says "absent" | A read often meets one holder that lacks a new chunk. Every such hit would wait for the whole fabric, and a miss would wait twice. Not built. |
| **A quorum says "absent" at once, and then one holder confirms its epoch** | Chosen, in `ffa7f48`. A hit pays nothing. |

A confirmation uses the relays and polls of proofs, with a second prover that takes only counts begun
after it asked. Each answer says whether its sender has voted for a view that it has not adopted,
because a view is decided before anyone hears of it.

Reporting the highest version voted for would have been simpler. But one vote for a ballot that was
given up would then stop every miss until the next view, which a calm fabric may never need. So such a
peer is just not counted until its version is decided. If that leaves no majority for 3 s, the prover
asks for the version to be decided, even with no edit.

## Cost

Simulated, with 4,000 peers at 60 sites, round trips of 10 to 120 ms, and 1,000 misses a second for 5 s
on links that start cold:

| | Median | p99 | Messages in the run |
|---|---|---|---|
| Before | 120 ms | 454 ms | 498,603 in 6.4 s |
| After | 453 ms | 827 ms | 1,069,592 in 7.3 s |

The confirmation alone, in the watch's model of 4,000 peers (`figures::confirmations`):

| Misses a second | Messages a second, all of the watch's | Median | p99 |
|---|---|---|---|
| 0 | 34,039 | | |
| 1 | 42,165 | 65 ms | 74 ms |
| 10 | 71,053 | 160 ms | 273 ms |
| 100 | 90,545 | 193 ms | 518 ms |
| 1,000 | 125,993 | 322 ms | 712 ms |
| 10,000 | 160,001 | 386 ms | 1,251 ms |

One miss alone pings every peer. Under steady demand each relay works four times a second, so the cost
levels off, at 40 messages a second for each peer at the highest rate. No proof lapsed at any rate.

## Other answers

- An order that a peer's view already met, or refused, was answered with no proof at all. It now waits too.
- Role reads and witnesses use no proof. A slot whose two holders were replaced unheard is incomplete,
  and runs no role until they are back or declared lost.
- "No peer runs this kind" comes from the caller's own view, and may be out of date. The call is not made either way.

## Wrong guesses

- I first put two of five peers to sleep. Nobody is replaced while so many are down, so the test passed on
  the old core. It takes seven peers.
- A client that has stored a chunk has a view new enough to find it, so the load never sees the wrong
  answer. The simulator reads through the peer that woke.
- Hiding votes passed 1,000 seeds, because the load hardly ever misses. With misses made as views are decided,
  and checked against the chain, seed 56 caught it.

## The rules in detail

- `declare-lost` never waits for a confirmation, since it is given when views are stuck.
- A confirmation asks whether the others have voted for a newer view than the asker's own. Waiting requests share one such round.
