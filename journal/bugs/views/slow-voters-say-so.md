# Proposers across a cut link outbid each other beside a slow disk

**Who found it.** The work on [two leaders](two-leaders-outran-a-slow-disk.md), which left it as an expected failure.

**How it showed.** Two of five peers could not reach each other, one was dead, and a needed voter's disk took 8 s for each operation. Some cases had no view after 400 s.

**Causes.** Traces showed three, each of which began a ballot that cost the slow disk another write.

1. Every wait was sized by the proposer's own disk.
2. A helper gave up before the slow vote came, and began anew when it was next asked.
3. A proposer that had briefly tried an earlier rank began a new ballot, though its offer was about to succeed. One did that every 8 s for ever.

**Fix.** A voter whose vote takes over 2 s says so at once, to whoever calls. That needs no link between the rivals. A call is seen through for so long, and after two failed ballots all waits follow it.
An offer that nobody has outbid is taken up again, unless its value is the proposer's own, which may have gone stale.

| Slowest of 1,200 cases, in s | Disk of 2 s | 4 s | 8 s |
|---|---|---|---|
| Before, by the earlier entry | 59 | 158 | Over 400 |
| Waits follow the voter | 44 | Over 400 | Over 400 |
| And offers are taken up again | 44 | 164 | 218 |
| And calls are seen through | 29 | 60 | 154 |
| The same, with waits that follow it after one failed ballot | 39 | 70 | 144 |

The last has a mean that is up to a quarter longer, since most quorums don't need the slow voter, and was not kept.

**Wrong guesses.** That timeouts which follow the voters' disks were the whole fix. And that a voter's last write tells its pace: after a full disk one announced 27 s, and two random schedules recovered late.
It now announces no more than its present write bears out, and the slowest cases take 27, 71 and 161 s.

**Test.** `proposers_on_both_sides_of_a_cut_link_leave_a_very_slow_disk_time_to_vote`.

**Cost.** After two failed ballots beside a slow disk, a dead rival is waited for as long as four of its writes take. Rosters of over 32 vote through delegates, and are as before.
