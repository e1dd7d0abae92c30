# The baseline

The tag `baseline` is commit `8b212a6d5cf0`: the first that was checked to run the main job end to
end, both live and simulated. Later work is measured against it. All figures are from one otherwise
idle 32-core AMD EPYC virtual machine.

| Run | Seed | Calm p99 | Storm p99 | Longest role gap | Failed | Acknowledged writes lost |
|---|---|---|---|---|---|---|
| `run lanternway-small.toml`, 200 processes | 1 | 150.5 ms | 159.4 ms | 879 ms | 0 | 0 of 79,526 |
| | 2 | 143.2 ms | 147.4 ms | 854 ms | 0 | 0 of 80,224 |
| `sim lanternway.toml`, 4,000 peers | 1 | 156.0 ms | 147.1 ms | 801 ms | 0 | 0 of 1,099,443 |
| | 2 | 159.5 ms | 148.3 ms | 669 ms | | |

- The live peers used 387 and 307 s of CPU for 600,000 requests, so about 1,550 and 1,950 requests a
  core-second. The largest peer took 29 MB.
- The simulator took 113 s for 97 simulated seconds and 40.6 million messages, in 6.9 GB, on a host
  that was short of CPU. Two processes at once, both given seed 2, took 83 s and wrote the same
  699,220 bytes of trace.
- With `up` and curl, a role's generation went from 2048 to 3072 after `kill -9` of its owner and of a
  holder of a stored file, and to 4096 after `kill -9` of every peer. Both were read back each time.

## What the starting design's figures predicted

It allowed 260 ms for a calm p99, two of the longest round trips, and about 1.5 s to notice a
silent site. Two choices made before the first run account for most of the difference. A replica
hands a reply straight to the caller, which takes three wide-area trips instead of four. And a site
is challenged as soon as its beats stop, so the whole gap is under 0.9 s, which keeps the share of
delayed requests under the 1% that p99 can see.

The simulated storm p99 is below the calm one. The calm window comes first, and we took that to be
the cost of opening links.
