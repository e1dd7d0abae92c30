# The tests over several seeds, and three other changed tests

An independent review, at `3b65d80d`. **Several replacements are weaker than the old tests.** Nothing was built, so no changed test was run, and no proposed limit was tried on the present core.

## [Several seeds](../decisions/tools/tests-that-judge-the-system.md): `59e86dcb` and `09be30d4`

The last release's reports on 10 or 20 seeds were resampled 4,000 times, with the measure multiplied. The table has how often a test fails, in percent, as old / new. The limits were set from those same reports, so the first column flatters the new tests.

| Test | No slowdown | 10% | 30% | 100% | Verdict |
|---|---|---|---|---|---|
| Blackout | 0 / 0 | 0 / 1 | 0 / 76 | 5 / 100 | Stricter, but chunk writes lost their cap of 5 s, which all 20 seeds met |
| Costs | 0 / 0 | 20 to 100 / 93 to 100 | 100 / 100 | 100 / 100 | As strict, but a chunk read's frames have 2% more room |
| Hot crowd, other roles | 0 / 0 | 0 / 32 | 100 / 100 | 100 / 100 | Stricter in the median, with no cap on a seed |
| Hot crowd, all requests | 0 / 1 | 10 / 1 | 20 / 15 | 100 / 100 | **Weaker.** A median of 300 ms gives 6, 16, 84 and 100 |
| Stolen time | 20 / 1 | 20 / 1 | 19 / 1 | 61 / 76 | **Weaker.** Five seeds of eleven may fail any number of requests, and take any time. 300 ms gives 1, 7, 36 and 100 |
| Chunks on full lines | 15 / 0 | 15 / 5 | 58 / 83 | 99 / 100 | **Weaker** at 10%, where the old test's failures were all noise. 2,400 ms gives 2, 37, 83 and 100 |
| Calm homes, all send more | 66 / 0 | 75 / 7 | 85 / 91 | 100 / 100 | Weaker at 10%, but the old test was mostly noise |
| Calm homes, only the busiest | 66 / 0 | 74 / 2 | 85 / 26 | 100 / 100 | **Weaker.** Its limit rose from 200 to 320, and its ratio of 1.5 is gone. 290 gives 3, 14, 54 and 100 |
| A quarter to spare, processor time | 0 / 0 | 100 / 96 | 100 / 100 | 100 / 100 | Nearly as strict. Failures are judged as before |

- **A thousand peers: weaker.** A fault that spoils 40% of seeds is caught 25% of the time, against 40. It is stricter only above half. Five seeds of eleven may now mark running peers down.
- **Lossy TCP: sound.** It is an expected failure, and still needs the same message.
- Nothing holds chunks on full lines to the 3 s in the test's name. One seed took 3,077 ms, and that is no known issue.
- The known issue of stolen time omits that those seeds' worst late second has a p99 of 3.5 to 10 s.
- The released program gives the busiest calm home 257 kbit/s on seed 1, which the old test would have failed. So its seeds may not replay the tests' runs. The cause was not traced.

Three slowdowns were planted in the last release, through a scenario's settings.

| Planted | Old test | New test |
|---|---|---|
| Blackout, round trips 30% longer | Passes on all five seeds | Passes, with a median of 477 ms against 500. So the table's 76 is too hopeful for this cause |
| Stolen time, the same | Fails on four seeds of eleven, as it does without. Two of them fail no request, but take 538 and 732 ms | Passes, and would with a median of 300 ms. Only a cap on each seed sees those two |
| Full lines, a quarter narrower | Passes | Passes. The p99 fell, so this shows nothing |

## Leftovers: `f7415281`

**As strict for a drained peer, and narrower.** No assertion changed, and without the drain a peer rightly deletes nothing. But neither test now shows that a peer which expects its slot back hands over a pin.
`only_a_takedown_or_the_drop_of_its_pins_deletes_a_leftover_that_nobody_has` **became weaker with no edit.** Its peer is not drained, so it keeps the chunk whatever the rule for deleting says. Both that and the pin's test should run with and without the drain.

## `test_frozen.py`: `163c1878`

**Stricter.** The publication's case is unchanged, and a call and an order are new. Those two check only the status, and not that nothing was done. They wait half a second, so they don't try a body that comes just after the peer's return.

## The simulated operator: `22fa86d6`, recorded in `418f94f0`

**Stricter than sparing the mark, and weaker than the last release,** where such a folder had to recover unaided. No real peer did that.
The operator acts on a missing mark and the peer's own word, and does not check that views were lost too. So it would hide a peer that wrongly stays out with a whole journal, if that gave the same advice. Its test does not assert that the operator ever acts.
