# Repair "stalled" while bodies came twelve times as fast as they had to

`no_sites_writes_wait_for_a_holder_on_a_thin_line` failed on seed 12 after a change that only made frames longer. On `954cd35a` its scenario fails seed 8 of 1 to 16 in a build for tests, so twelve seeds passed by luck.

2,000 chunks are written beside a holder with a line of 2 Mbit/s. It gets them in two ways: the holder that spreads each write goes on sending it, and repair fetches what is wanted. Both go in the order of the writes. In seed 8, for each 90 s:

| From second | Stored from a write | Fetches begun | Fetches that stored a body |
|---|---|---|---|
| 540 | 219 | 65 | 44 |
| 630 | 144 | 155 | 21 |
| 720 | 148 | 147 | 21 |

The audit allows repair to go on while 13 bodies a minute arrive, but it counted only the last column. It now also accepts that one peer wants so many fewer bodies than before, as the check of recovery does. The rate is the same.

## The two ways fell into step

Each body then crossed the line twice. Two mends were tried on seeds 1, 2, 3 and 8, where the line needs 524 s:

| | Seconds until the run ends |
|---|---|
| Before | 795; 847; 879; 812 |
| A writer leaves a last copy to repair if it has not begun within 3 s | 1,007; 925; 1,045; 960 |
| Repair stands still for a second after a writer has brought a body that it searched for (kept) | 756; 794; 782; 782 |

The first halves the bodies that cross twice, from 9% to 4%, but repair leaves a third of the line idle, and a writer does not. With the second, repair waits for as long as the writer works through the same backlog, and no longer than its own window lasts. Up to a tenth of the bodies still cross twice, since a writer does not know what repair has fetched.
