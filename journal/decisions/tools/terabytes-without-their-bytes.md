# Terabytes without their bytes

**The problem.** The main job had run with 11 GB, and Lanternway has 80 TB. A stand-in took 28 bytes of its segment, so no cache filled, no index reached the disk, and the modelled head found thousands of chunks on one track. And a million chunks a peer are too many to write through the protocol.

## The design

- **Stand-ins are padded where they enter a file,** by the store and by the cache, and cut back where they leave. Every size, offset, turn and budget between is then the real one, with no other change to the core. The simulated file keeps the 28 bytes, and the zeros are a hole.
  Counting nominal sizes throughout the store was rejected: a read of a run of bodies is cut up by offset. Padding on the wire too would hash and copy every byte.
- **Holders start with their segments.** Such a file keeps a number and an offset for each chunk, and makes its lists with the store's own encoder when it is read. Each peer then builds its index as it would from an earlier release's folder.
- **A sample of 2,048 goes through the protocol,** so that the checkers of moves and handovers have chunks to follow in every slot or so. Every read of the rest is checked against its bytes.
- **A host has a page cache,** which knows extents and not pages, and one head for all its peers. Before, two peers that read in turn each seemed to read in order.

A copy takes about 100 bytes of memory, half of that the real index. So all 80 TB would take 400 GB, and `scenarios/terabytes.toml` has thirteen machines with their full share: 3 TB in 55 million copies. Setting it up takes a minute, and a second at the full rate about 0.8 s, in an optimised development build.

## Against live peers

`bench/refill.py` read 2.6 GB in 330,000 chunks at random from peers with `--spinning-disk`, which has no cache, at about 44 reads a second each. The simulator had 50. The machine was busy.

| Median; p99, ms | Live | Simulated | One queue with random arrivals, by counting |
|---|---|---|---|
| The index is on the disk | 106; 862 | 24; 62, with the disk 88% busy | 40; 200 |
| It is [in memory](../disks/the-index-in-spare-memory.md) | 14; 35 | 8; 16, with the disk 40% busy | 8; 30 |

They agree on two seeks against one. But **the simulator's queues are too short,** by half on a disk that is 40% busy and far more near its limit. Each of its clients sends one request in each interval, where the benchmark's come at random. With thirteen clients on a disk that should matter less, which was not checked.

Both use the same model of the head, so this says nothing of real disks. Those reorder a queue, which helps, and take two seeks or more for a sync, which does not. The page cache's model was not checked live, since no peer's page cache was limited.

## What is too kind, and too harsh

- A site is one machine, so its cache is a seventeenth of a real one's, for a seventy-seventh of the chunks. Caches start cold.
- One large chunk fills such a site's line for 80 ms. Seventeen machines on a line seventeen times as fast would hardly notice it.
- A reader's own site holds 3 chunks in 13, and not 3 in 60.
