# Thin lines passed for busy hosts

**Found by** a developer whose change shifted the schedule of `very_thin_lines_are_free_again_after_a_flood_of_small_chunks`. Its scenario failed none of 32 seeds on `5c587b5d`, 4 on `3d6cbb52` and 10 on `68064edb`. All figures are simulated.

**How it showed.** Three seconds after a flood on lines of 8 Mbit/s, chunks still took over a second. In the worst seed, 45 of the flood's 20,000 requests were refused, and each caller had 700 chunks waiting.

**Cause.** [An earlier fix](where-slow-chunks-waited.md) lets no second count towards the hold on a caller's chunks if a quarter of its offers met busy hosts, since the window limits those. Hosts count as busy when they report a delay and their answers are late.
A full thin line gives both signs, on and off. So most seconds were void. But a chunk keeps its place in the window only if the hosts seem busy for all its wait, so the window saw only the local reads, and stayed slack. Neither limit applied.

**Fix.** Behind a line that the view lists as thin, the limit on chunks takes no notice of busy hosts.

| Tried, on seeds 1 to 32 | Failed | Mean p99 in the last 2 s |
|---|---|---|
| `1bcf6e86` (seeds 1 to 16) | 2 | 343 ms |
| No second is void, but a chunk that meets busy hosts is never surplus | 2 | 167 ms |
| A second is void only at three quarters | 3 | 182 ms |
| The fix | 0 | 121 ms |
| The fix, and queued chunks always leave the window | 1 | 176 ms |

The fix also passes seeds 33 to 128. `5c587b5d` has 117 ms, and serves 4,900 of the flood in time, against 8,400 now.

**Wrong guess.** The late bodies were seen on trunks, which had changed. They only stood in the flood's backlog.

**Test.** The test now also runs seeds 13 and 14, which failed without the fix.

**Cost.** A flooding caller behind a thin line has chunks refused for that line even if it is the hosts that are overloaded. Full lines that are not thin can give both signs too, which was not looked into.

**Open on `f9a35029`.** Seed 14 fails again, alone of seeds 1 to 20: one of 201 requests takes 1.2 s. It joined a cache's fetch from the flood, whose backlog that seed clears after 4.3 s. It refused 2,600 requests where seed 13 refused 5,500. The program's own registry gives other schedules, and with it none of 32 seeds fails, nor any of 12 on `8bcc9870`. No commit was found to be the cause, and these counts can't tell whether the tail has grown.
The seed passes again since [two other changes were taken back](../../decisions/roles/a-shorter-failover.md), which may only have shifted its schedule. They have since come back.
