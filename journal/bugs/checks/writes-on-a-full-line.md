# Writes on a full line

`scenarios/thin-writers.toml` failed a write on seed 1 at 81743653. Of seeds 1 to 12, none failed at f7d0eace, and one
(seed 12) at 2e20146e. So few failures don't show that the rate rose. Only seed 12 was traced.

There a write's parts entered a trunk and never came out. A trunk drops parts that have waited 4 s, and a writer needs
5 s or more to notice. That time counted against the write's 10 s, and so did its wait for room after a second try,
although the line kept delivering other chunks.

Now neither counts for the first four tries at a holder, as long as the way is congested and parts reach the holder's
site. All 12 seeds pass. The cost: on such a line, a write whose holders are silent takes longer to fail.

## What stayed open

[A budget for each uplink](../../decisions/network/homes.md) has since mended this.

The scenario below failed on seeds 3, 5, 7 and 8 of the six that finished. In seed 3, parts left a trunk up to 36 s
after they had entered it, copies also took detours, and two running peers were marked down. Why the trunks stand
still is not known. Nothing tried mends it. Runs of those four seeds were cut off after 40 s:

| Change | Passed | Failed | Cut off |
| --- | --- | --- | --- |
| The rule above (kept) | 1 | 1 | 2 |
| A notice of loss restarts no upload that may only be queued | 1 | 1 | 2 |
| Both | 1 | 1 | 2 |
| Both, counting parts that reach any site | 1 | 2 | 1 |

The second is worth another look: seed 3 sent a whole chunk again after 0.5 s, while its first copy was in the trunk.

```toml
name="x"
duration="1s"
fabric={peers=48,sites=8,roles=48,wan_rtt="60ms"}
sim={stand_ins=true,cache_kib=0}
[network]
keep_links="15s"
line="5Mbit/s"
queue="250ms"
loss="0.5%"

[load]
rate=80
preload_chunks=400
chunk_skew=0.0
mix={chunk_get = 9, role_read = 1}
chunk_sizes={ "4KiB" = 40, "16KiB" = 25, "64KiB" = 25, "256KiB" = 9, "1MiB" = 1 }
```
