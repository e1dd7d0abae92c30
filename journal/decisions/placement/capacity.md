# A size for each peer

## The problem

A peer could not be told how much to use, and `--weight` had no unit. A disk that filled lost all its slots, which filled the next disk sooner.
The aim was that writes succeed until a fabric is 85% full, with disks of 1 to 20 times the smallest. Of each choice below only the winner was built.

## Where the size is enforced

| Option | Trouble |
|---|---|
| Each store counts its own files | Four stores share one limit, and each has torn, obsolete and unread files that it does not count |
| The disk adapter counts | The simulator would test a copy of the rule, and not the rule |
| A survey walks the folder | Writes between two surveys can pass the size |
| **A ledger in the core, in front of the disk port** | It lists the folder once more at each start, and after a failed write |

The stores see a disk of that size, so the reserve, the cache and compaction did not change. The reserve stops them first: in 1,000 seeds the ledger never had to fail an append.

## How a size becomes a share

A weight has 16 bits and is stored, so no fixed unit covers both 64 MiB and 20 TB. And if a weight were a number of GiB, the first peer of an old fabric to be given a size would draw all the slots.
So the size is listed beside the disk's condition, which already needs rules 2, and a weight counts in the other peers' sizes. A fabric with no sizes places slots as before.

Weights are capped at 1.1 times the share, rounded up. That alone gives at most 91%, and 82% where the smallest peer's share is 2.46 slots and it gets 3.
With sizes, a binary search finds the lowest level at which caps that are rounded down hold 102% of the copies. Tight caps leave the last slots to the few sites that have room, so
they are relaxed to 105% and 110% before a site may get two copies. At 4,000 peers the first disk then fills at 90 to 96%, and every slot is in three sites.

The price is movement. One joiner among 4,000 took 79 copies, and 208 moved.

## What a full fabric does

Where shares follow sizes, one full peer means that all are nearly full. So a peer at its size goes out only if the others have room for the slots of all that are full.

A write went to every holder, so one could store it while two refused, and it ended as unknown after 10 s. The caller now asks only the full holders first.
Refusing from the view alone would save that round trip, but would also refuse a chunk that is stored already.

## Wrong guesses

| We thought | What showed otherwise |
|---|---|
| Two holders with room are enough, as beside any other full disk | All 20 filling seeds of the first sweep ended with chunks on two copies, since a full fabric never makes the third. One full holder now refuses a write. Live, that cost under a point of the 93% |
| A peer that starts above its size needs 1 MiB to vote | Live, 83 MiB under a size of 64 lost half its slots and freed nothing until it went out, since it had no room to compact a segment |
| A peer that is out can judge whether its share fits | Its figure for a slot's size dates from when it went out, so no deletion would bring it back. It now goes by the peers that are in |
| A full holder refuses every chunk | It reports itself full with a margin left, so one took a small chunk that another refused. A minute after five peers were full, 27% of writes still ended as unknown. Full holders are now asked without the body first, and one that has refused a body takes no smaller one |

## Results

The planted bug `size-forgets-old-files` is caught by seed 199. The checkers once excused a full disk from a quarter or half of its size. They now work out the stated reserve from its files,
and catch `size-full-early`, which says full at two thirds, in 3 of 40 filling seeds.

Eight live peers of 64 to 1,280 MiB, on a busy machine, in four runs of `bench/fill.py`: the first write failed at 91.1 to 92.1%, and later ones were refused in 2 to 20 ms.
Every chunk could be read. Writes resumed 3 to 5 s after half the data was dropped, and no folder took over 99.2% of its size.

## The rules in detail

How full the fabric is, as the bytes of all chunks' copies over the sum of the sizes:

| Fabric | At the first full disk | Command |
|---|---|---|
| 4,000 peers of 10 to 200 GB, evenly spread | 93.9% | `cargo test -p selvedge-view --test views sizes -- --nocapture` |
| Half of them 10 GB and half 200 GB | 95.8% | |
| One in a hundred 10 GB, with two slots each, and the rest 200 GB | 95.4% | |
| One in a hundred 200 GB, and the rest 10 GB | 90.3% | |
| Live: 8 peers of 64 to 1,280 MiB, at the first failed write | 91 to 92% | `bench/fill.py selvedge 64 128 256 400 640 900 1100 1280` |

- The rows of 4,000 peers are computed from the real placement, with chunks of 4 MiB thrown at random slots.
