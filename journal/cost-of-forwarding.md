# What trunks and the cache cost in CPU

The aim was 2,400 requests a core-second in `lanternway-small.toml`, as at `19a02d8`. It was missed by half.

A live profile is flat. The kernel has two fifths of it, and no function of ours has 2%. So the cost follows
[the number of wake-ups](cost-of-waking.md), and a frame between sites now takes three. A throwaway tally in the simulator, with 400 peers in 10 sites
and 15,000 requests a second, found 8.4 frames for each request. Before trunks, 200 peers had 2.3.

| Change | Result | Verdict |
|---|---|---|
| A written slot is compared only if a receipt is missing | Levelling's frames fell from 7,200 a second to 1,400 | Kept |
| A trunk's end expects no answer to an answer or a receipt | Probes fell from 470 a second to under 300 | Kept |
| Only replicas within 4 ms of the best hand a reply over | About 4% fewer frames. With the two rows above, the storm p99 of `ordinary-internet.toml` went from 145, 139 and 173 ms to 155, 136 and 173, and of `partial-cuts.toml` from 184 to 207. | Dropped, and never on main |
| Small frames take their own links where the trunk is lossless; the alarm is put off when its deadline goes; the watchdog sleeps | 1,022, 1,059 and 1,062 requests a core-second became 1,407, 1,357 and 1,427 | Kept. The three were not timed apart. |

The last row is `selvedge run` with 100 peers in 10 sites, 7,500 requests a second for 15 s and no fault, built without link-time optimisation.
The two builds took turns on an idle machine of 32 cores. The shortcut does nothing on a path with loss, so it does not help on an ordinary internet.

## Against `19a02d8`

The builds took turns three times on the same machine, with all of the kept changes. The three loads ran at once, and that overloaded the first:
its calm p99 was 0.5 to 2.6 s with the old build, and 3.7 to 10 s with the new, in which 583 to 3,854 requests failed.

| | `19a02d8` | Now |
|---|---|---|
| `lanternway-small.toml`, requests a core-second | 2,258, 2,395, 2,546 | 1,133, 1,134, 1,162 |
| 400 peers on an ordinary internet: calm cores of peers, clients and the relay | 4.6, 4.5, 3.8 | 5.4, 5.9, 5.7 |
| Of those, the peers' | 1.3, 1.3, 1.1 | 3.9, 4.2, 4.1 |
| 48 peers at one request a second for 80 s: seconds of CPU | 9.4, 9.2, 8.6 | 15.3, 15.5, 15.7 |
| Each one's anonymous memory, MB | 5.4, 5.8, 5.8 | 6.5, 6.3, 6.4 |

## Not built

| Option | Why not |
|---|---|
| Acknowledgements ride on QUIC's data | The guess was that quinn does not do this. It does. |
| A longer delay for QUIC's acknowledgements | The congestion controller would read it as a queue. Its samples would need correcting first. |
| A chunk's home is the trunk's near end | It saves a miss one of its body's four hops. But the end of the trunk to the largest site is the busiest already, and a fabric of few sites would cache on few peers. |
| A busy client goes straight to the far end | It would save about 15% of the frames. A reply that a replica hands over would then go round by the owner's site. |
