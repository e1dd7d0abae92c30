# The promises, checked again on `c54aca23`

[The independent check](promises-checked-on-9e969d87.md) was repeated unchanged, on fresh seeds, after the last change to the core. It used the release build, on 16 cores that CI shared.

Of 80 runs, 75 held. They recorded 834,604 operations under 176 kills, 165 losses of power, 81 pauses, 69 wipes, 21 minorities and 10 rollbacks, among other faults, with 19 take-overs and 22 backups. Folders of all five releases opened whole, after a stop and after a kill. All 131 doctored records were caught. **Nothing acknowledged was lost, no call ran twice, and no read gave wrong bytes.**

| Runs | Flag | Verdict |
|---|---|---|
| 3 | A copy on another port ended its running original | [The first mend](../bugs/views/a-copy-on-another-port-ended-its-original.md) left loopback out. With the second, the three cases held on a build for tests |
| 1 | A version's added bytes were too low | A known issue |
| 1 | A `$resume` got no answer for 14.3 s, at a gateway that answered others, on an imitated internet | Not traced. The machine's load average was up to 200 |

## Fresh seeds

Seeds 9,600,000 to 9,611,999 ran on `9e969d87`, and none failed. The next 18,000 ran on `c54aca23`, and three failed. One seed in three is harsh. **All three fail in the same way on `954cd35a`.**

| Seed | Failure | What was seen |
|---|---|---|
| 9612670 | 61 acknowledged writes can't be read back. They get a refusal that names the lost holders, and not "absent" | Two holders of one slot are frozen and cut off, wake for 0.3 s, and are then killed for good with a third peer. That is past the one lost holder that is assumed. Why the checker holds the slot to its promise was not traced |
| 9613701 | A view moves a slot into two sites | It shrinks to two faults among six peers in three sites: one disk is full for 1.6 s, and a peer leaves meanwhile. Nothing is lost. The planner's choice was not traced |
| 9614467 | A slot is still moving after 670 s | Two sites 280 ms apart, with 2% of loss and a download on the line, and UDP blocked at one. Nothing is lost. It resembles the known crawl of repair over lossy TCP, and was not traced |

No sweep draws a `take-over`, a backup, a fork, or a tick that is left out. Only the model and the wire tests have those.

No soak was run, and no counter but the view's was wound near its limit.
