# Changed tests, checkers and promises since `8eb16274`

A model that wrote none of the code read the changes to tests, checkers, scenarios and promises up to `744c87ea`, and asked whether each is at least as strict. It built nothing and ran no test, so every verdict comes from reading.

**No scenario's limit was loosened, and the one new excuse in a checker is sound.** One promise is knowingly weaker, one claimed too much, and four known issues were removed too soon. `6ba5152e` put three of those back, and listed what P70 and P141 lack.

## Promises

| Change | Verdict |
|---|---|
| P70 keeps out only the original of an *undamaged* clone | **Weaker.** Beside a clone that stays damaged, the original joins as an old copy, and loses what only the originals had acknowledged. `8eb16274` kept it out. Such clones are outside A3, and the change mends a loss within it, so the trade is right. But the guarantees still said that the two sides stay apart |
| P141 drops the limit of two thirds | **Too strong.** [Its own journal](../bugs/checks/a-missed-share-of-a-quota.md) says that a chunk is still undercounted if its writer dies after the quorum and the write is repeated. A live check then passed the quota with a holder that kept restarting, which `6ba5152e` does not cover. The new allowance for counting a late holder twice is a small weakening |
| P109 says "no token or keys", and P145 leaves out `--on-miss` | As strict for all that existed. P170 and P172 cover the rest |
| P146 to P148, P160, P170 to P172 | New |
| A machine is spared for 5 s after it was late, not 10 (`4ca91c10`) | P44 holds. A paused process's kernel still acknowledges, and frozen machines were always excepted. More of those are now marked down, and no test has a freeze soon after lateness |
| Moves get at least 0.8 MB a second, not 2 | Weaker, to spare requests on busy lines. The manual says so |
| Chunks of 1 MiB can be refused in a flood | P107 holds. Files and datasets ask again |
| The alert on ill health waits 5 minutes, and on a peer's trouble one, not 15 s | Later, since each rollout would fire them. Unavailable data still takes 15 s |

## Known issues that were removed

| Issue | Verdict |
|---|---|
| Roles wait 25 s on a saturated machine | **Too little evidence.** There is a mend, but the bug showed in one seed of 30. With no mend, 36 seeds are all clean three times in ten. Its test of 200 seeds was deleted and not made plain, and the other test allows three of 24 over 22 s |
| Refusals under a CPU quota | **Too little evidence.** Nothing was mended. The new run used signals and had no competing load, and no build that had failed was run that way |
| Failures after a healed cut | **Too little evidence.** Nothing was mended. It was seen on 192 peers, and tried again on 144 with one seed |
| Roles wait 2 s longer on a saturated machine | Mended: 13.5 s on 24 seeds, from 15.2 on 12 |
| Running peers are marked down at full size | None was in the second run. That is one run, as the first was |
| The next hottest roles are gathered too | **It still shows.** `hot-crowd.toml` misses its limits on two seeds of six, and its test runs only seed 1 |
| A hot owner's death; added bytes; a drain into two sites; an intact copy taken for a fork; a million slots | Each has a mend. The expected failures became plain tests. Two narrow cases of the fork [are left](../bugs/views/a-damaged-start-shut-an-intact-copy-out.md) |

## Checkers and tests

| Change | Verdict |
|---|---|
| `sites.rs` compares regions before sites | The old check where no region is named, and more where one is |
| `acks.rs` takes `Shared` for `Stored`, and `Charged` as not final | As strict. Both acknowledgements need a synced copy |
| With `held`, 2,048 preloaded chunks are read back | A sample, but only with that new setting |
| Sweeps draw regions and rollouts | More kinds. A rollout replaces one ordinary seed in 50 |
| Five tests went with their rules, and three lost their lines on alarms (`aeb92bb8`) | No promise or page of the manual named those rules. Alarms were measured with and without. Stalls and the sparing of overloaded ends rest on other tests passing |
| A silent gatherer's stand-in need not be in another site | Weaker. Nothing now checks that a caller's second gatherer survives the first one's site. One that is marked down is passed over at once |
| A surge gets 50 to 64 gatherers, not 64, and a shortcut opens at the sixth frame | They follow the design. The range is wider than a fixed run needs |
| lftp behind a cache must fail with "inflate", not with advice | A worse message. Its copy must still be untouched |
| The rollouts' model hosts run the real follower | Stricter |
| `hot-busy-hosts.toml` needs an owner in 2 s, and time constants may number 144, not 202 | Stricter |
| A site's return must be prompt in six seconds | New, but it first asked for five, and the miss was not traced |
| `sites.rs` asks no region's safety of a fabric with two takers (`96903bfb`) | A new excuse, and narrow. The third copy has no good place there, and fabrics with no names are judged as before |
| `one-core-pauses.toml` allows 12 changes of owner | A new limit, fitted to a breach of P44, which is a known issue. An older run on 192 peers had none, so a regression is not ruled out |
| A refilled slot's wait for a dead disk is now a plain test | Its scenario stopped showing the bug, for no known reason. The issue stays listed, with no test |
| The other mends from `78d448d5` to `b345c8ad` | They change the product, and no test's limit, seed or load. None adds a test of its own |

## Two designs

| Design | Verdict |
|---|---|
| The overlapped failover (`0569a355`) | Safe. An unasked seal only refuses more, and is reported once it is durable. The first commit and every handed-over reply wait for a proof that began after the activation, and answers and effects wait for that commit |
| The damaged start's word (`39e5114e`) | It closes the gap that it aimed at: the word is listed only once the blank marks are durable. P70's row above is what remains. Such a start now writes while it owes its word, which a comment in `successions.rs` denied |

## Switches

`--on-miss`, `--allow-origin` and the simulator's `pads` have their gain, reason, use and journal entry beside them. The simulator's `held` does not say why it is off, and its `rollout` gives neither that nor an entry.
