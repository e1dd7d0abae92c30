# Repair took a standing queue for the distance

**How it showed.** Another fix's change of frame sizes redrew the seeds of `repair_yields_to_a_download_that_came_first_and_not_to_jitter`. Beside a download, repair took over 0.25 of the line in [5 of 300](repair-excused-its-own-queue.md). Under jitter, one of 64 got only 0.203.

**Causes.** The probes' baseline is the least of their average, which erred both ways.

- Beside a download the queue never drained for long, so the baseline was 75 to 120 ms on a route of 40. Once repair was large, its losses also passed for jitter.
- Under jitter, an average of the first few probes could be far below all later ones, and was remembered for minutes.
- Parts of one burst arrive in order, so they showed less jitter than the path had, and their window shrank too.

**Fix.** `flow/standing_queue.rs` compares the average with the quickest single probes. If jitter does not explain the gap, or the gap is over 40 ms and three quarters of a round trip, the window is cut to about 32 KiB.
The baseline begins again once the average has 16 probes. Parts are allowed twice the probes' jitter.

**A second fault** showed in one of 300 seeds, as "repair has stalled". A body whose first source lacked it went to the back of the next source's queue, and waited 390 s with one copy. It now keeps its place.

**Tests.** The three in `flow/cross_traffic.rs`, and `a_body_that_turns_to_another_source_keeps_its_place`. Each failed without the fix. The simulator's test is unchanged.

| Share of the line, seeds 1 to 300 | Least | Mean | Most | Bounds |
|---|---|---|---|---|
| Beside a download | 0.059 | 0.082 | 0.146 | 0.05 to 0.25 |
| Under 30 ms of jitter | 0.206 | 0.42 | 0.58 | over 0.2 |

**Cost.** Beside a download that never ends, repair's mean share fell from 0.10 to 0.08. Over eight seeds each, it was no slower with 2% loss over 150 ms, or with 1% at 200 Mbit/s. No format or message changed.

**Wrong guesses.**

- Remembering probes through pauses of a minute left 0.34 at the top.
- The quickest probe and the jitter alone, with no baseline of averages, left 0.46.
- Cutting to the floor for a standing queue left 0.048 at the bottom.
- Without the bound of 40 ms, one seed in a hundred still took over 0.3.

**Still open.**

- Under jitter, three of 300 seeds are under 0.25. Another draw of 300 had none under 0.27. In the slowest, one source fell silent and then stayed idle for two minutes, while the other sent everything.
  That has [since been fixed](../repair/repair-forgot-a-silent-source.md).
- Eight peers behind one line take 0.36 of it beside a download, and took 0.34 before. Each keeps its floor of 100 kB/s. The test is `known_issue_eight_peers_behind_one_line_yield_to_a_download`.
- With 80 ms of jitter the scenario's preload fails, as it did before. That is [the link's doing](wandering-delay-throttles-a-link.md).
