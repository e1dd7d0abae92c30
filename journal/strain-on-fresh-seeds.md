# The scenarios of strain on fresh seeds

`selvedge sim` of `14a661a0` ran each on seeds 830101 to 830110. Every run kept its promises and limits, and no running peer was marked down.

| Scenario | Longest role gap |
|---|---|
| `homes-lose-their-hub` | 1.9 to 4.1 s |
| `full-lines-keep-requests-waiting` | None |
| `pause-busy` | 3.9 to 4.0 s |
| `site-restart-feeds-itself` | 1.8 to 2.8 s, but 13.6 s on seed 830104, which is not traced |

None ran live, and the thousand slow peers did not run.

The known issues still had a second line for the slow host, from before [its fix](receipts-kept-a-slow-host-behind.md). Seeds 1 to 12 pass too, among them the four that showed it, so that line is gone.
