# Placement: capped rendezvous hashing without scoring every pair

Where sizes and sites conflict, [a later rule](sites-before-shares.md) has replaced the one below.

## The problem

The target has to be balanced (fullest peer within 1.15x its share), move little when the roster
changes (at most twice the minimum), spread copies over sites, and be computed by the proposer,
which is an ordinary single-threaded peer. The starting design scored every pair of a slot and a
peer, sorted the pairs and took them in order under a cap. Its model took 0.6 s and 43 MB at 4,000
peers. A proposer that stops for 0.6 s delays its own roles and any verdict that arrives meanwhile.

## Options

All figures are from `cargo run --release -p selvedge-view --example placement`: 65,536 slots,
60 sites, one core of a shared 32-core machine, one run each. "Moved" is against the joiners' share.

| Method | Peers | Time | Fullest | Moved, 7.5% join at once | Moved, single joins |
|---|---|---|---|---|---|
| Every pair, no cap | 200 | 137 ms | 1.075x | 0.99x | 0.93x |
| | 1,000 | 298 ms | 1.246x | 1.00x | 0.98x |
| | 4,000 | 732 ms | 1.546x | 1.01x | 1.01x |
| | 10,000 | 1,485 ms | 1.882x | 1.01x | 0.89x |
| **Walks, cap 1.1** | 200 | 21 ms | 1.083x | 1.00x | 0.99x |
| | 1,000 | 16 ms | 1.099x | 1.01x | 1.04x |
| | 4,000 | 16 ms | 1.099x | 1.05x | 1.44x |
| | 10,000 | 19 ms | 1.068x | 1.15x | 1.33x |

Single joins are the mean of 2 for the first method and of 100 for the second. An earlier
model of every pair with a cap, which was not rebuilt here, gave 1.12x, 1.1x and 1.7x at 4,000.

A third option was to score every pair in bounded steps between other inputs. It removes the stall
but not the work, and adds a half-finished target that each roster change invalidates. It was not built.

## The choice

Give each peer its own pseudo-random permutation of the slots, and let it walk that at a speed equal
to its weight. The time at which a peer reaches a slot serves as the pair's score, so the pairs come
out already sorted, and the walk ends when the last slot is full. That is a coupon collector's
S ln S steps whatever the number of peers, which is why the time in the table is flat. Scores depend
only on the pair, so it keeps rendezvous hashing's stability. It needs no logarithm for weights, and
so no floats.

Site spread is three walks: at most one copy a site, then two, then three. A walk drops a site once
it has its limit in every open slot. Without that, a one-site fabric would have every peer walk all
65,536 slots in vain.

The cap is a whole number of slots. When a join lowers it by one, every peer at the cap gives up a
slot at once. That is the likely reason why single joins cost more than a crowd; it was not isolated.

## Views

A view keeps members and slots in pages that versions share, and its digest is built on a sum of
per-record hashes, so that an edit updates it in constant time. At 4,000 peers, from the same command:

| Step | Cost |
|---|---|
| Apply one exit | 7 µs |
| Apply 300 exits | 252 µs |
| Snapshot | 783,022 bytes, 2.4 ms |
| Decode and check a snapshot | 11.5 ms |
| Index 1,000,000 declared roles, once | 116 ms |

A slot's epoch is not stored. It is the latest of the slot's own last change and its members' last
changes, so a site's exit writes 300 records and not the 14,000 or so slots that it touches.

## When slots move

The planner does not know how large a slot is. It gives each peer a window of 16 moves, multiplies
it by four while moves end promptly, and halves it while they don't. Empty slots so move in bulk
after a few rounds, and full ones a few at a time, with no size report in the protocol.

Three first guesses were wrong:

- **Repairs have their own window, so they can't starve.** With five joiners that never finish a
  move, repairs towards them filled their sources' windows, and 33 of 1,024 slots that needed none of
  the five still lacked a copy five minutes after the grace time. A slow move now counts only against
  the peers that it is waiting for, and none is left. The first test of this had one such joiner and
  showed 138 slots waiting. That was the test's fault: the target needed that joiner for each of them.
- **All moves wait for the roster to rest for 2 s**, so that a crowd of joiners moves each slot
  once. With a join every 2 s, a leaving peer was still there after 24 s. Now only rebalancing waits.
- **A slot always follows its target.** With three peers and one out, the target has two holders.
  Dropping the third leaves the same two peers as the quorum, and makes the absent one copy
  everything again when it returns. A holder is now dropped without a replacement only by order.

A holder that was replaced without handing over comes back by an ordinary move. Putting it straight
back in place of a stand-in would be one view sooner, but two such swaps lose a chunk that only the
two stand-ins had.

## Large changes

Growth from 3 to 4,000 peers makes views of over 100,000 edits. A peer that saw a newer version in any
envelope asked for the change and asked again after 60 ms, while its relay was already sending it. In
the simulator, over half of the profile was then decoding and dropping such copies, and the run had not
ended after four minutes. Changes now travel encoded, are decoded only if they are the next one, and
one over 32 KiB is sent only on a second request with a long timeout.

## In the simulator

`selvedge sim scenarios/growth.toml` and `scenarios/site-lost.toml`, seeds 1 to 5. No run lost a write
or failed a request. Seed 1 of each ran on an earlier build, and passed the same limits on balance and
movement; the last two rows are from seeds 2 to 5. Growth's seed 5 was run twice: its first process
ended with no output while the machine was overloaded by other work, for a cause that was not recorded.

| | Growth, 3 to 4,000 peers | 300 of 4,000 lost for good |
|---|---|---|
| Views | 21 | 7 |
| Longest role gap | 436 to 518 ms | 666 to 791 ms |
| Copies moved, and the minimum | 196,468 and 196,468 | 14,473 and 13,924 |
| Fullest peer, against its share rounded up | 1.08x | 1.07x |

In growth's seed 1 the roster doubled in each of 11 views and was complete 4.3 s after the joiners
started. The slots then took 90 s, of which 60 s went on opening the window from 16 moves, at one view in
10 s. All joiners come at once there, and they are in the founders' three sites. A fabric that grows in
waves moves a slot again in each wave, so it moves more than the difference between its first and last state.

## The rules in detail

- A view that has news of disks or sizes lists them after its slots, then its pins and latest takedowns if it has had any, and follows version 2 of the placement rules. A fabric goes from rules 1 to 2 once every peer that is up knows them, and a build that knows only rules 1 can't run it after that.
- A whole view must fit in one frame of 16 MiB, at 11 to 20 bytes a slot, so keep to half of the 1,048,576 slots that founding allows.
- A peer gets at most 1.1 times its share by weight, rounded up to a whole slot. Others take what a
  peer can't hold because its share is more than one copy of every slot.
- With sizes, a peer gets about 1.02 times its share at most, rounded down. That is relaxed to 1.1 before any site gets two copies of a slot.
- After joins, slots are rebalanced once the roster has rested for 2 s, or after 60 s at most.
- A move changes one holder, and ends when the new holder has everything. Repairs go first. A move is cancelled if its new holder goes down or can't write, if another holder that it needs is down for 30 s, or if it takes over 6 hours, a limit that then doubles. A slot loses a holder with no replacement only if that holder is down and was removed or declared lost, or is leaving a fabric of two.
- The owner is the first of the slot's holders, in an order drawn from the role's name, that is up, runs the role's kind and is *settled*. Failing that, it is the one that has been up longest.
  A holder that has a bad disk, can't reach the others or is draining owns a role only if no other can.
- A peer that comes back settles once it has caught up and 20 s have passed, and then takes back its roles. Each failure before that doubles the wait, up to 640 s.
  Many peers that return together settle a few at a time.
