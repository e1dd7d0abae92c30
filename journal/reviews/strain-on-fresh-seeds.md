# The scenarios of strain on fresh seeds

`selvedge sim` of `14a661a0` ran each on seeds 830101 to 830110. Every run kept its promises and limits, and no running peer was marked down.

| Scenario | Longest role gap |
|---|---|
| `homes-lose-their-hub` | 1.9 to 4.1 s |
| `full-lines-keep-requests-waiting` | None |
| `pause-busy` | 3.9 to 4.0 s |
| `site-restart-feeds-itself` | 1.8 to 2.8 s, but 13.6 s on seed 830104, which is not traced |

The thousand slow peers did not run.

The known issues still had a second line for the slow host, from before [its fix](../bugs/network/receipts-kept-a-slow-host-behind.md). Seeds 1 to 12 pass too, among them the four that showed it, so that line is gone.

## Live

`selvedge run` of `8b840311` ran the first two once on each seed from 9401, on four and five cores of a busy machine. No write was lost, and no running peer was marked down.

| Scenario | Passed | Result |
|---|---|---|
| `homes-lose-their-hub` | 9 of 10 | The longest role gap was 2.0 to 4.6 s, but 12.4 s on seed 9410 |
| `full-lines-keep-requests-waiting` | 8 of 9 | The reads' p99 was 10.0 s. On seed 9408, a write of the preload failed with no fault, as "stopped moving" |

Other live tests had begun on the same cores during seed 9410, and its load was sent up to 775 ms late. That is the likely cause, but it was neither traced nor run again. Seed 9408 is not traced either, and there was no time for a tenth seed of the second.
