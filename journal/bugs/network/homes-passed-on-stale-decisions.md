# Homes passed on stale decisions

**Found by** `a_calm_home_sends_little_however_many_homes_there_are`, at `1161d4ce`. The busiest of 8 homes sent 107 kbit/s, and the busiest of 24 sent 160, where it must stay below 160.

**Cause.** The test's 100 s begin with the end of the founding. No line is listed as thin at first, so homes step in as proposers. In a trace by `selvedge sim`, whose run of this scenario is heavier than the test's, two of them sent a decision of 8 kB to some 400 delegates, counting repeats, and the copies arrived for seconds. Each delegate passed every copy to its whole group, even three views later. That was about 2,500 frames and 21 MB from homes.

The bug is older than the failure. `173de789` lets a process send datagrams as soon as it knows of its admission, which shifted the founding's schedule. With that line switched off, the figures are 121 and 179, which pass by 2. Switching off the trial of sites, the starting site's delay, the state of being cut off, or the changes to the detector left the run the same.

**Fix.** A delegate whose line is listed as thin, and that has betters, passes on no decision that is two or more views old. Whoever lacks it hears of a newer view, and asks. Fabrics with no thin line run as before.

| 24 homes, before and after | Busiest home, kbit/s | Between sites, MB | Packets dropped |
|---|---|---|---|
| Seed 1 | 160, 147 | 36.0, 34.7 | 3,404, 1,898 |
| Seed 2 | 268, 266 | 52.0, 42.4 | 7,984, 4,345 |
| Seed 3 | 185, 164 | 38.0, 35.3 | 3,063, 1,225 |

With 8 homes nothing changes: 107, 172 and 154 kbit/s. Dropping decisions that are one view old gave 173 with both sizes on seed 1, and is the greater risk to a group that lags.

**Still open.** The test runs seed 1. Seed 2 is over its limits, before and after. The founding's tail makes the figure noisy: homes that are not yet listed still pass on every copy, and send whole views of 400 kB. A shifted schedule can fail the test again.

## Two more tests that a shifted schedule failed

`86b33daf` added a byte for each member to a snapshot. In `homes_outlast_the_loss_of_their_campus`, the slowest of 47 chunk writes then took 5.09 s, where 5 are allowed. That field is now written only for members that have it, as other rare fields are, and the test passes as before.
That is no mend of the write's time. With the byte kept, the test also passed without `173de789`'s early datagrams, and took 5.27 s without the fix above.

`a_thousand_overloaded_peers_get_over_the_loss_and_return_of_a_fifth` failed on `1161d4ce`, with one peer a view behind, and passes since `a506adf7`. It was not traced. The known issue of that scenario shows on about one seed in four.
