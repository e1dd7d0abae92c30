# Changed tests, checkers and promises since `8bcc9870`

A model that wrote none of the code read each change up to `bfde6ce7`, and asked whether it is at least as strict. It built nothing, so the verdicts come from reading, and the stricter forms are untried. It ran only sweeps and scenarios, on release builds.

**No loss or wrong answer was seen.** Two excuses are still wider than their reasons need, two weakened tests were tightened again, and four promises are knowingly weaker. Fresh seeds found a regression of recovery, and a panic.

## Checkers

| Change | Verdict |
|---|---|
| `has_lost_copies_of` counts a frozen holder's 3 s from its waking | **Too wide.** The reason is sound, and promise 4 states it. But one lost sleeper and any one lost present holder now count as two, though a lone stale holder can't complete a write. Stricter: count a configuration's sleepers only if two of them woke |
| `acks.rs` judges a witness by the seal that it had acknowledged when the question arrived | Looser, and right. A read needs an answer that was true at some moment after its question. A seal that is forgotten within an epoch is still caught. No planted bug aims at this check |
| The scenario's checker counts a revoked peer as lost (`losses.rs`, `doubt.rs`) | **Too wide.** It counts from when the order is given, even if that is refused. With one more loss, it would excuse what P143's refusal must prevent. Stricter: count it only if the view has it revoked. No sweep draws `revoke`, and two wire tests check the refusal |
| `minority.rs` and `stages.rs`, for a revoked peer | Sound. The first treats it as one that leaves, and the second goes by the view |
| A revocation that stays refused, or a revoked peer that lingers, fails the run | Stricter |
| `revoke` does not wait for the other holders to read their copies | Sound. Two are whole by their own word, and a loss needs both to be rotten, which is past A2 |
| Sweeps draw clients' caches, mirrors, edits and hot roles | Stricter. The reading back uses `GetHeld`, which skips the cache. Hot roles take one seed in 40 from the other kinds |
| The model counts one write of datagrams within a site as one packet, and TCP saturates at 4 MiB | Follows the product. Counts of packets don't compare with earlier ones |
| The owner no longer asserts that its record was logged | As strict, since `push` asserts that it follows the last |

## Promises

| Promise | Verdict |
|---|---|
| P69 | Stricter on losses, and **weaker on service.** After a rollback, an old build refuses most writes of a role that has stored a newer field. That is the price of mending a loss |
| P70 | **Weaker.** An old folder that goes further than its successor stays out until it is emptied. That mends a loss among clones, but [also strikes without any](#fresh-seeds) |
| P109 | **Weaker, by design.** A cut-off gateway serves a version that has since been retired or made private, for as long as the cut lasts. It gave 503. The guarantees now say so |
| P110 | **Weaker, by design.** A chunk may have been confirmed for an earlier version. Unmet rot was always excluded, but publishing again used to meet it. The witness has tests for rot, takedowns, dropped pins, restarts and a peer that comes and goes. The row does not define "mishap" |
| A2, A5, P61, P140 to P145, and the clocks' use for tokens | New, and they limit only new features. P141 lets a chunk count for two thirds if a holder misses it before it is marked down |

So the rule of `checks/promises.md`, that a row never loses strength, has these four exceptions.

## Tests

| Change | Verdict |
|---|---|
| The roles' tests that now expect waits: `club`, `inn`, `skew`, `replaced`, `rest`, `custody`, `newer_fields`, `upgrades`, `moves`, `inputs`, `timers` | They follow P69. Those that compared with the new build alone still do, and `LOSSES` grew from 14 cases to 25. `skew` allows a wait for all but four changes, and `club`, `inn` and `custody` still say exactly which turns go on |
| `wardrobe` | Stricter on losses, since it now copies and discards. Weaker on service: two thirds of its turns may wait, where it was half, and only a lone coat must never wait |
| `examples/upgrade` | Its tests are unchanged, but its workload was cut to what still goes on. It no longer shows records with newer fields being moved |
| `pieces_get_small_…` needs two vanished bodies in a row | Weaker by one retry for a pair, with a sound reason. It now pins four sequences, and the gates have a test of it too |
| `a_role_whose_packets_would_drown_its_hosts…` allowed no view | Weaker, since strain now makes views. At first it had no bound. It now allows ten, with no peer marked down and no new owner |
| `gathering.rs`: where gatherers are, and when batches leave | Follows the new design. The checks of fresh reads and of calls passed on once are unchanged |
| `a_mirror_of_all_datasets_keeps…` uses wget | As strict again. At first it could not see a deletion, since wget makes none. It now asserts that the list gives 503 |
| rclone and lftp left the other tests of mirrors over HTTP | They are now refused. The new tests assert that, and that the old copy is untouched |
| `a_few_bytes_inserted…` allows 24 and 14 requests, for 12 and 10 | The first now includes the `Keep`s, and is stricter. The second is looser by four, for the calls that spare thousands |
| The datasets' fabric in memory meets any chunk that a test removes | Kinder than a real one, as P110's limit is. The wire tests use real rot |
| `a_host_runs_its_peers_though…` allows a new `host.json` | As strict: the old one must be gone |
| `a_fetch_that_fails…` has larger files; `Forbidden(_)`; `obs@new` as a tag; new fields; tests that moved | As strict |
| `costs.rs`, `reads_go_before_a_refill`, and six expected failures that became plain tests | Stricter. The one of lines of 1 Mbit/s allows four third copies to be left to repair, and no failed write |
| `hosts_that_stand_still…` came and went | It went with its mend. The bug is a known issue with no test |

## The rig for many hosts

`ff2a3aa4` is sound. The peers are stopped and cut off before their unsynced writes are dropped, and they return with no boot records. The load and the rule for stranded requests are unchanged. It is kinder in three ways, so figures before and after it don't compare:

- Site 0's peers have a third more machines, and its clients four times as many.
- Those clients get a refusal at once from their own machine's dead peers, where a loss of power gives silence. They also have the machine to themselves meanwhile.
- Site 0's disks are files, so its direct reads can hit the page cache.

`lanternway.toml` also gained `client_cache`, at the clients' default. Some of its reads now reach no peer, so its figures should give that share.

## Fresh seeds

Of the 30,000 that were wanted, 9,900 ran, on four shared cores. About three in ten are harsh.

| Build | Seeds | Failed |
|---|---|---|
| `f97a3c99` | 9,700,000 to 9,705,699 | 1 |
| `f9a35029` | 9,705,700 to 9,709,899 | 1 |

### An intact copy is taken for a fork

In seed 9703378, a peer never came back. It passes on `8bcc9870`, and on `f9a35029`, where one of its faults is not set off. This scenario has the same steps. Of seeds 1 to 24, two fail on each new build (11 and 13 on `f9a35029`), and none on `8bcc9870`.

```toml
name = "old-copy-after-a-damaged-start"
duration = "20s"
fabric = { peers = 5, sites = 1, roles = 8, slots = 8, grace = "500ms" }
load = { rate = 30.0, preload_chunks = 8, chunk_sizes = { 4KiB = 1.0 }, mix = { chunk_get = 1.0, chunk_put = 4.0, role_write = 3.0 } }
fault = [
 { at = "2s", kind = "kill", who = "peer:0", lasts = "6s" },
 { at = "2s", kind = "kill", who = "peer:1", lasts = "6s" },
 { at = "2s", kind = "kill", who = "peer:2", lasts = "6s" },
 { at = "2s 300ms", kind = "old_disk", who = "peer:3", lasts = "300ms" },
 { at = "4s", kind = "lose_files", who = "peer:3", amount = "1%" },
 { at = "5s", kind = "power_loss", who = "peer:3", lasts = "100ms" },
 { at = "5s", kind = "power_loss", who = "peer:4", lasts = "100ms" },
 { at = "14s", kind = "old_disk", who = "peer:3", lasts = "1s" },
]
```

Peer 3 loses files of its role journal, and is next admitted across a cold start. Its slots begin blank, but it counts as a successor and lists its short [reach](../bugs/views/crashed-originals-passed-for-old-copies.md). An intact, earlier copy of its folder is then put back. That goes further, so it is reported as a fork and stays out until it is emptied. Nothing is lost.

P70's new limit allows this, but promise 7 lists no such wait. The mend for blank starts covers only those that are admitted as blank. By the same reasoning, a start whose slots begin blank should shut no folder out. That was not tried, and the bug has no expected failure yet.

### A peer panics after its index is counted again

In seed 9709037 on `f9a35029`, a peer whose disk had been dead mends its index, and 8 s later panics in `split_cells`. The seed passes on `8bcc9870` and `f97a3c99`, whose schedules differ, though the code of cells and counts is the same.

The cause is from reading. A recount copies the cells' bounds as it begins, and the old cells go on being split. `Counts::adopt` then puts the earlier bounds back, but keeps `large_cells`, which may name a cell that is gone. Listing the large cells anew there should mend it. That was not tried. The run ends at the panic, so it does not show the peer's restart.
