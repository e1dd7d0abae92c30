# The promises, checked on `3b65d80d`

Someone who wrote none of the code ran [the independent recorder](promises-checked-on-9e969d87.md) on release builds: 13 short runs of three to six peers, on three saturated cores.
**Nothing acknowledged was lost, no call ran twice, and no read gave wrong bytes.** Seven runs held, and the other six are under Finds. The checker caught 166 of 166 doctored records.

The recorder now gives `allow_shrink`, follows a tag's redirect, and no longer excuses a gateway that is cut off. It has a new scene of late volumes, and all its clients run through the upgrade.

## Counts

There were 249,331 operations on chunks, roles and pins. They met 95 losses of power, 52 kills, 18 pauses or freezes, 22 wipes, 10 late volumes, 40 new addresses, 3 restores, 6 take-overs and 2 upgrades from `582652bd`.

| Promise | Judged | Verdict |
|---|---|---|
| Fences, and one order of calls | 29,988 generations, 8,202 effects, 64,414 reads, 13,161 repeated keys | Held |
| Chunks stay, and a minority refuses writes | 15,213 writes, 28,600 uncached reads, 2,319 writes behind cuts | Held |
| Drops and takedowns | 1,012 and 561 | Held |
| A commit acts once, and its repeat says so | 4,035 commits, 1,028 repeats | Held on this build |
| Tags, and retired versions | 11,206 and 96,781 checks | Held |
| A restore or take-over suspends public datasets | 2,023 strangers' reads | Held |
| Tokens' quotas, patterns and revocation | 69 tokens, 2,327 and 1,494 requests | Held on this build |
| Mirrors | 117 trees, 2,786 reads on a miss, 242 after `sync` | Held |
| Watches | 7,787 events | Held |
| The fabric recovers by itself | Every round of faults | **Broken once,** and slow twice |

## Finds

| What was seen | Runs | Verdict |
|---|---|---|
| Two peers of five lose power. One starts on its bare mount point while the other has yet to boot, and is then restarted on its volume. All run on intact folders, but 23 of 64 slots wait for `declare-lost`, which loses nothing | One, with three peers off, and 3 of 3 by a script. Its control passes | **A bug,** also in `582652bd`. By reading, `held_back` takes a fellow holder that is down, or not yet known to have restarted, for one that has no doubt |
| Refills of under 40 MB took about 110 and 155 s, and then ended | Two | The limit is 75 s. The cores were saturated, and the cause is not traced |
| `/v1/space` counted more than three copies of some pins under `healthy` | Two | Peers were back after the grace time. It fits their new habit of keeping leftovers for ten minutes, which was not waited out |
| Nine repeats of a commit were told that it had failed, and a token passed its quota | Both upgrades | All before the upgrade, so these are the old release's bugs |

Not judged: native clients' memories, crowds at a hot role, rollouts, rotations, delay between sites, and larger fabrics.
