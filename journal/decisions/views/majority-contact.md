# Majority contact: relays, not gossip

## The problem

Every peer needs, at all times, proof less than 3 s old that more than half of the roster is in reach.
A lapse on the majority side refuses writes for no reason. A proof that lasts too long lets a minority
acknowledge them. A new owner also needs a proof begun after it was called for, which is on the path
of every failover. Asking everyone would be 8,000 messages a proof, against a budget of about 20 a
second for each peer.

## The two sides

**Relays** (kept). A peer asks a relay of its group, the relay asks one relay of each group, and each
of those pings its group. Every question says how old the evidence may be, so renewals share cached
polls, and a fresh proof is the same question with an age of zero.

**Gossip** (commit `a84fa16`, where `GOSSIP_MS` selects it). Each peer pulls from one of 16 partners
what it knows of everyone. An early model of it had one bitmap a round, and let a minority finish a
round 9 s after a cut on old bits. The version built here sends one age a peer, which is safe.

Both ran as real `Watch` machines on the same modelled network, with round trips of 10 to 120 ms, one
seed: `cargo test -p selvedge-watch figures::contact -- --ignored --nocapture`. Message counts include
failure detection, which is the same on both sides. A lapse is one running peer losing its proof,
leaving out the first second after it wakes.

| 4,000 peers, 60 sites | Relays | Gossip every 200 ms | Gossip every 100 ms |
|---|---|---|---|
| Idle messages a second | 45,782 | 67,918 | 107,960 |
| Idle bytes a second | 0.99 MB | 81 MB | 162 MB |
| Sent and received a second, median peer / busiest | 15 / 451 | 32 / 124 | 52 / 144 |
| Links a peer | 18 | 41 | 42 |
| Lapses in 10 idle seconds | 0 | 289 | 0 |
| Lapses in 2 min, 20% paused | 0 | 435,190 | 3 |
| Lapses in 2 min, 30% paused | 0 | 345,385 | 114 |
| Lapses in the majority, a third cut off | 0 | 7,884 | 485 |
| Longest proof in the minority after the cut | 2.32 s | 1.40 s | 2.34 s |
| Fresh proofs for 920 peers at once, median / most | 99 / 130 ms | 2,282 / 2,609 ms | 1,373 / 1,533 ms |
| Messages above idle for those | 61,707 | about none | about none |

| 200 peers, 20 sites | Relays | Gossip every 200 ms | Gossip every 100 ms |
|---|---|---|---|
| Idle messages a second | 4,158 | 4,790 | 6,774 |
| Lapses in 2 min, 30% paused | 0 | 456 | 1 |
| Lapses in the majority, a third cut off | 0 | 58 | 7 |
| Fresh proofs, median | 86 ms | 1,424 ms | 853 ms |

## Why relays

Gossip spreads the load evenly and has no special peers, and that is all it wins. News of a peer takes
about log N exchanges to reach half of the fabric, so a proof is most of 3 s old when it is complete,
and any trouble makes it lapse. Its fresh proof would add over a second to every failover, four times
the detection of a dead site. Gossip was not tuned further, such as by pushing as well as pulling or by
hurrying when asked: at 100 ms it was already at more than twice the message budget.

## Where this departs from the starting design

- **Two working relays a group, not five.** Its models needed five, because with two fixed relays
  both were sometimes paused. Here any peer serves when asked, and an asker that is kept waiting turns to the
  next, so the spares cost nothing until they are needed.
- **Names, not counts.** A group answers with its peers' ids, about two bytes each, and the asker notes
  each. Two relays, two views or a repeated answer can't count a peer twice. A finished proof names its
  roster, and a peer with a later roster refuses it.
- **Ages are relative to the question's arrival.** The asker subtracts them from the time at which it
  asked, so no clocks are compared and transit only makes evidence older.

The first version renewed at an age of 1.5 s and waited 300 ms for each relay. With a random third of
200 peers cut off, one run in ten had two lapses on the majority side. Renewing at 1.4 s and waiting
225 ms removed them, for 5% more messages.

That version collapsed on 1,000 machines. [Lapsed proofs](../../measurements/lapsed-proofs.md) has why, and what replaced its hedging.

## The rules in detail

- Taking over a role needs a fresh challenge, which costs about one wide-area round trip.
- The answers are counted by two delegates in each site and shared, so an ordinary peer's cost does not grow with the fabric. A peer keeps contact as long as it reaches
  one that has it. Counting takes three round trips, so writes stop if every round trip takes about a second.
- A peer's clock counts the time that its machine is suspended. If the wall clock jumps forward, the peer takes that for a sleep, and writes wait for one new challenge.
