# A robbed host refused its own requests

At [full size](../../measurements/where-the-time-goes.md), nearly every failure without a hot role was a caller's own refusal, on a machine whose hypervisor took a third to a half of its time. One such machine refused half of its requests for 36 s.

**The cause.** A tight window is what the fabric finishes in a round trip and 150 ms. If answers are 400 ms late whatever is sent, each step shrinks it again, down to two.
A trial ends that: lateness that stays when the window has been halved is distance. But it was skipped whenever the hosts' delays added up to 15 ms, since then all callers must yield together. A robbed host's own delay is always more.

**The mend.** The trial also runs when the caller's host has over twice the delay of the peers that answer, and theirs is at most 15 ms. A caller that swamps its own host finds that the lateness falls, and is refused as before.

In the window's own model, a caller offers 18,000 requests in 60 s to a fabric with room for all. Its host adds a fixed time.

| Added | Refused with the old rule | With the new |
|---|---|---|
| 250 ms | 0 | 0 |
| 400 ms | 17,090 | 0 |
| 700 ms | 17,178 | 2,207, all before the trial ends in the ninth second |

This has not been run on rented machines.

## A host that stands still

On a busy machine `954cd35a` had failed 6% and 20% of `lanternway-small.toml`, where the first version failed none. We repeated that on four cores: 40 live peers in eight sites, 1,200 requests a second, and no fault.
All ran in one cgroup with a period of 1 s, beside idle-priority loops that used up its quota. So everything stood still for a fixed part of each second, whatever the load. These are single runs of 20 or 30 s.

| Running time | Build | Failed | Chunk reads: median; p99, ms |
|---|---|---|---|
| 33% | `19a02d8`, which has no window | 0 | 268; 808 |
| 33% | `8bcc9870`, a release build | 24.5% | 684; failed |
| 33% | The mend above, in the dev profile | 11.2% | 658; failed |
| 33% | And standstills left out of the caller's window | 9.9% | 1,988; failed |
| 33% | And out of the windows of bytes | 6.2% | 906; failed |
| 40% | The mend above | 8.5% | 749; failed |
| 40% | All three | **0** | 411; 1,636 |

**So we did refuse what could have been served.** The release build used 0.7 of the 1.3 cores that it had. With a period of 0.6 s and 45% of the time, neither the dev build nor `19a02d8` failed any.

A standstill made the answers in flight late, and diluted the period's rate, so each one shrank the window. A trial left it out of both. Leaving it out of the caller's window alone only moved the refusals, since the windows of bytes then shrank and chunks queued for a line that was empty. Parts that were in flight across a standstill then said nothing of their path.

The first version took any long gap between answers for a standstill. But a full window's answers come in bunches too, and a steady distance then went unlearnt. So the caller's own timer must also have been 100 ms late.
The window's model first showed no collapse at all. It needs a round trip that is a good part of the running time: at 170 ms, 11,183 of 12,000 requests were refused before, and none after.

The live runs had a flaw that the model found later. A gap counted only if operations had been in flight at the answer before it, so a caller that began a whole window after that answer still collapsed. Those then counted too.

**That trial was taken out again.** It is `3b25da81` and `6f96f69d`. Where clients share a saturated machine, their own waits are the load's doing, and look just like stolen time. On the scenario of `roles_on_a_saturated_machine_get_owners_in_time`, seeds 1 and 2:

| Build | Longest without an owner, s | Answered within a second, of 24,300 |
|---|---|---|
| Before either mend | 13.5; 11.7 | 7,809; 8,551 |
| The first mend, without its limit of 15 ms, as in the live runs | 23.2; 23.8 | 3,933; 3,348 |
| And standstills left out | 50.4; 49.6 | 748; 415 |

With the limit of 15 ms and no standstills, the test passes. A robbed caller whose peers have more delay than that gains nothing.

## It no longer shows

The live run was repeated on a release of `8eb16274`, with all 44 processes stopped by signals for 0.67 s of each second. **None of 24,000 requests failed,** and the p99 was 0.85 s. No cgroup was used, so nothing competed in the time that was left, as the loops above did.

The simulator can now stop all hosts in that way. A host that refuses for standing still would refuse more than one that is steadily three times slower, and it does not. This is 40 peers on eight cores for 20 s, one seed:

| Requests a second | Refused with standstills | On steadily slow hosts |
|---|---|---|
| 1,600 to 2,400 | 0 | 0 |
| 2,900 | 610 | 531 |
| 3,400 | 8,174 | 8,727 |

Before that was known, standstills were left out of the windows once more, this time only where a wait was over four times the host's usual delay. It gained nothing there, and roles on the saturated machine waited 49 s, since [its delays read too low](idle-peers-of-a-full-machine-seemed-prompt.md). It was never committed.
