# A robbed host refused its own requests

At [full size](../../measurements/where-the-time-goes.md), nearly every failure without a hot role was a caller's own refusal, on a machine whose hypervisor took a third to a half of its time. One such machine refused half of its requests for 36 s.

**The cause.** A tight window is what the fabric finishes in a round trip and 150 ms. If answers are 400 ms late whatever is sent, each step shrinks it again, down to two.
A trial ends that: lateness that stays when the window has been halved is distance. But it was skipped whenever the hosts' delays added up to 15 ms, since then all callers must yield together. A robbed host's own delay is always more.

**The mend.** The trial also runs when the caller's host has over twice the delay of the peers that answer. A caller that swamps its own host finds that the lateness falls, and is refused as before.

In the window's own model, a caller offers 18,000 requests in 60 s to a fabric with room for all. Its host adds a fixed time.

| Added | Refused with the old rule | With the new |
|---|---|---|
| 250 ms | 0 | 0 |
| 400 ms | 17,090 | 0 |
| 700 ms | 17,178 | 2,207, all before the trial ends in the ninth second |

This has not been run on rented machines.
