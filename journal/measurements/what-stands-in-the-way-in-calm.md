# What stands in the way in calm

A request passes 10.4 packets' ends where 6 to 7 would do, and the detector has 1.2 of them. This was a search for cheap ones. **None was taken,** and the first version's lead of 1.16 times on `lanternway-small.toml` was not measured again.

## No rise without the guide

Release builds without the guide ran at the same moment on the same four cores, with 48 peers and 37.5 requests a second for each.

| Seeds 1 and 2 | Requests a CPU second | Frames a request | Wake-ups |
|---|---|---|---|
| `582652bd` | 1,686; 1,824 | 2.54; 2.50 | 4.34; 4.32 |
| `09df9cfb` | 1,699; 1,799 | 2.49; 2.54 | 4.29; 4.35 |

## The installed builds

**From `cargo install`, a request costs 7 to 13% more than in the last release.** This is `lanternway-twentieth.toml` on a virtual machine of 32 EPYC cores. Both builds ran at the same moment, on 16 cores each, and changed places for seed 2. No request failed.

| Seeds 1 to 3 | `582652bd` | `5b5b540d` |
|---|---|---|
| Requests a CPU second | 1,483, 1,584, 1,816 | 1,345, 1,479, 1,604 |
| Packets a request | 16.4, 16.1, 15.9 | 16.4, 16.0, 16.0 |
| Frames | 3.07, 3.04, 3.06 | 3.02, 3.00, 2.99 |
| Storm p99, ms | 138, 141, 136 | 139, 140, 143 |
| The worst second's | 619, 618, 600 | 631, 562, 593 |

The traffic is the same, so the likely cause is [the guide](../decisions/tools/guided-build.md#a-stale-profile), which had last been trained at `fa8828e9` and is worth about 17%. That is not shown: no build with new counts was timed, and the recovery's changes came after the comparison above.

`83314453` has new counts, which were trained on a busy machine. One attempt to time it beside `582652bd` gave no figure: the two builds, compiling at once on 32 cores, were stopped at a limit of 590 s.

**Taking turns could not show it.** That way, `582652bd` served 1,325, 1,499 and 1,960, and `db1febc1` 1,785, 1,665 and 1,445. The order of the six is that of the time for which the host kept the machine waiting.

## The detector's packets

These are sent by a simulated host of four peers, in a fabric of 248, of its 718 a second. Probes are counted by reading, and come on top. On 280 rented machines, an idle one passes about 300 packets a second, in and out, and a loaded one 1,750.

| | A second | What fewer would cost, by reading |
|---|---|---|
| Kernel probes and their acknowledgements | 40 | One for each machine would spare 30, and its other peers would fail over a view later. Skipping a target that was just heard would find its death 0.2 s later |
| Counts between groups | 44 | Asking only a majority of the groups would spare a third, and make each late delegate a lapse's beginning. For each host they hardly grow with the fabric |
| A beacon's flashes, and the monitors' answers | 38 | Answering every second one would spare 10, and find a deaf site 0.1 s later. With 1,120 peers there are 17 |
| Pings and pongs, mostly polls; proofs | 28; 14 | Older proofs, so that a shorter pause of a delegate stops writes |
| Beats | 11 | Neighbours already take turns |

So the three that could be trimmed are 55 of about 760 packets, or 7%, and each is paid for with slower detection or less slack. The rest of the excess is in [what is left of a request](what-is-left-of-a-request.md).
The profile of a calm peer is flat: after copies, no function has 2% of its time.
