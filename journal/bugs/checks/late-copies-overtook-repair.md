# Repair "stalled" while bodies came twelve times as fast as they had to

`no_sites_writes_wait_for_a_holder_on_a_thin_line` failed on seed 12 after a change that only made frames longer. On `954cd35a` its scenario fails seed 8 of 1 to 16 in a build for tests, so twelve seeds passed by luck.

2,000 chunks are written beside a holder with a line of 2 Mbit/s. It gets them in two ways: the holder that spreads each write goes on sending it, and repair fetches what is wanted. Both go in the order of the writes. In seed 8, for each 90 s:

| From second | Stored from a write | Fetches begun | Fetches that stored a body |
|---|---|---|---|
| 540 | 219 | 65 | 44 |
| 630 | 144 | 155 | 21 |
| 720 | 148 | 147 | 21 |

The audit allows repair to go on while 13 bodies a minute arrive, but it counted only the last column. It now also accepts that one peer wants so many fewer bodies than before, as the check of recovery does. The rate is the same.

**Still open:** the two ways fall into step, and each body then crosses the line twice. Ending a fetch when its body arrives would not do, by reading: the next fetch is again the writer's next chunk. They need different orders.
