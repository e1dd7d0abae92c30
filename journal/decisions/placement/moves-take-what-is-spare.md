# Moves take what is spare

**The problem.** A live run with a drain, a power loss and some joins failed 9% of its requests on two full cores, and the simulator saw nothing. `scenarios/moves-under-load.toml` reproduces the slowness: 16 peers and their clients half fill two cores, and the moves fill the rest and more.

## Where the time went

We expected the bodies: hashing, ciphers and copies. Those were under a tenth of the profile. The run moved 60,000 slots with a gigabyte among them, and the time lay in what each slot costs however empty it is: two edits that every peer and client applies, a comparison between four members, three reports to the proposer and a handover. No function had 5%. Together they come to about 400 µs a move.

The planner's window grew fourfold in each round in which moves ended, up to all slots, so one view began thousands. And a move that was slow, with nobody ready, left the count of moves under way. So overload made room for more.

The simulator charges nothing for a slot, which is why it saw nothing. It still doesn't.

## The design

- **One sign.** A quarter of a second is *strained* if the peer serves requests, and a sixteenth of its frames waited over 20 ms to be read. The delay on frames would not do: it is built to hide bursts, counts a full uplink too, and matters only from 50 ms.
- **A pace for each peer,** which it tells the planner as a receiver tells its window. One pace for the fabric was rejected, since among 4,000 peers one is always strained. Holding rounds back at the peer was rejected too, since the moves would have begun, and the planner takes slow ones for blocked. Repairs use the pace first, and a slot with one holder ignores it.
- **An allowance of bytes,** at both ends of a fetch. A source holds requests back instead of refusing them, so that the asker's window does the slowing. What roles wait for is exempt.
- **Floors** of 64 moves a view and 2 MiB a second, so that a move ends under any load.

The fetcher first charged its allowance when a body arrived. It had asked for 24 MB by then, rested for seconds, took the rest for a pause and lifted the limit: 22 MB/s where 2 were meant. It now pays as it asks.

## The figures

Single runs on two cores of a shared machine. The first row is a release build, and the others are optimised development builds, which are slower.

| | Calm p99, ms | Chunk reads' p99 | Role reads' p99 | The storm's p99 | Slots moved in the run |
|---|---|---|---|---|---|
| `8bcc9870`, with a power loss for the crash; two seeds | 125 | 1,109; 1,457 | 1,274; 1,607 | 4,349 | 60,093 |
| Pace and allowance, with that power loss | 121 | 142 | 185 | 4,257 | 12,456 |
| The same, with the crash | 119 | 137 | 169 | 196 | 14,026 |
| And cheaper views | 119 | 125 | 163 | 204 | 18,577 |
| As it landed, for 130 s, with other programs taking the cores' idle time | 122 | 175 | 214 | 226 | 52,867 |

In the last run no request failed, and the worst second's p99 was 383 ms. No run went on until the last slot had moved.

The power loss keeps the storm's p99 at 4 s, since without a `[network]` it looks like a pause, and role writes wait 5 s for its verdict. That is the detector's time, with or without moves.

At the floor, a view's fixed cost outweighed its moves. Each peer worked out the config of every slot that it holds, and listed its trusted slots twenty times a second. Now it looks only at the slots that changed if no member did, the list rests for 50 µs a slot while slots move, and paced views come half as often with twice the moves. These three were not timed apart.

**The price:** on these two cores, moves go at a third of their former speed. A fabric that serves no request moves as fast as before.

**What stands in the way:** twenty peers on two cores each take every view, which alone strains them, so the pace stays near its floor. The proposer also works out a step for each misplaced slot in every round, which is 4% of the profile.
