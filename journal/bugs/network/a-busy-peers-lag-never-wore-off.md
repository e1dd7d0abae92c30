# A busy peer's lag never wore off

**How it showed.** After [a healed cut](a-healed-cut-swamped-its-hosts.md), one role of `one-core-long-cut.toml` waited 13.7 s for its owner. Rented machines had shown 16 and 18 s.

**The first cause.** The owner had sealed the role, and both replicas had its records within a second. It lacked only its contact with a majority. It had asked one delegate, which was starved and declined, and asked the next 10.4 s later.
That timeout is 0.8 s plus 32 times the peer's lag, and was fixed as the question left. The peer had lagged by 0.3 s then, and was prompt a second later. The timeout now follows the lag.

**The second cause.** The test of that mend failed, because the lag stayed as it was. It wore off only when a timer fired. But a peer that is awake anyway does its periodic work up to 25 ms early, so one that gets a few hundred frames a second may have no timer fire at all.
Such a peer went on counting as starved: it declined to make proofs, investigated no silent machine, and told its own monitors every 2 s not to trust their probes. The lag now wears off at every look.

| A peer that lagged by 0.39 s, and is woken every 5 ms | Asks again within 7 s | Its timeouts' slack then |
|---|---|---|
| With the first mend alone | No | 2.6 s |
| With both | Yes | Under 0.8 s |

Taking early work for a timer that was on time would end the lag sooner. It was not tried, since an overloaded peer is often early too.

**A guess.** [One region's blackout](../../reviews/promises-checked-on-6bb6d23d.md) took 4.5 s soon after another had restarted, since one machine was found dead only by its silence. A lag that the restart left behind would do that. The blackout was not repeated, so it stays a known issue.
