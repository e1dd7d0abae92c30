# Changed tests were reviewed

An independent review read every change to an existing test, scenario, planted bug, checker and promise from `2de3a71c` to `a75f23b4`, and five earlier ones. It ran nothing. The strict forms were tried afterwards. Where one fails, the weaker test stays, and the strict one stands beside it as an expected failure, among the known issues.

## Weaker

| What | Commit | How | What was done |
|---|---|---|---|
| `a_rehearsed_restore_leaves_the_real_boot_records_valid` | `8fa7c176` | The fabric now runs between backup and restore. Without that, two of three peers no longer decide a view after an orderly stop and a backup. That prevents a fork, but P42 still promises the view | It fails: `known_issue_a_backup_of_stopped_peers_costs_them_their_boot_records`. The view must come once the third peer starts |
| `uneven_sites_fill_their_disks_and_give_up_no_more_than_they_must` | `4b9a7773` | Past 1,500 GB a disk may be over 100% full, without bound. It is stricter about slots on one host | It fails: `known_issue_small_sites_beside_one_large_host_fill_completely`. No placement meets both demands past 1,500 GB, so a fix must refuse writes, and the model must learn that. Not done: stopping the model's holders at their capacity |
| `data_that_hovers_where_the_small_sites_fill_moves_no_slot` | `4b9a7773` | Moves are counted after a visit to 720 GB, where they were counted after 690 | It fails: `known_issue_a_little_growth_where_the_small_sites_fill_moves_slots_again`. That is the price of keeping every copy that fits, which the ordinary test demands |
| The simulator's audit, `keeps_copies_apart` in `check/balance.rs` | `4b9a7773` | Each slot needs its own excuse, but a holder with a full disk is a new one, for 640 s | Deleted, [see below](#the-audits-excuse) |
| P60 and P45 in `checks/promises.md` | `4b9a7773` | P60 lets a full disk keep slots for 10 minutes, while new chunks get two copies. P45 promises 15 s | P45 stays, and fails: `known_issue_a_full_disk_that_is_alone_in_its_site_keeps_its_slots_past_15_s` |
| `test_ranges_are_right_behind_a_cache` | `0dd15f13`, `00b08281` | The case with two proxies passed after a new wait of 2 s. Nothing checked for the old corruption during the lag | A copy before the wait must fail or be one whole version. It passes |
| `a_volume_that_makes_no_more_files_is_full_and_still_takes_journals` | `3573efd8` | It checked that under 25 MiB count as free, and now checks only a flag. The rule moved to `budget.rs` | `a_volume_that_makes_no_files_has_only_its_reserve_free` asserts it there, and passes |
| `roles_that_just_fit_a_lowered_size…` | `3573efd8` | Its checkpoint was a quarter of the journal, where it had been a third | A third again. It passes |
| `docs/guarantees.md` | `e88b09fb` | Clocks also mattered "for how long keys are kept" | Mended in `8657f5cb` |
| `upkeep-feeds-an-overload.toml` | `37249af5`, `2de3a71c` | Four of eight seeds failed after a fix, and the workload gained `repeats_removals = true` | The line is gone, and seeds 0 to 32 pass. `a_saturated_machine_recovers_while_its_operator_repeats_removals` keeps the other workload |
| `a_saturated_machine_marks_its_dead_down_within_a_minute` | `e4abc1c7` | It ran 20 seeds, where it had run 99 | 99 again. They pass, in 290 s of CPU time |
| `test_a_client_waits_for_a_first_view_that_still_arrives` | `5c19dee4`, `a75f23b4` | Its relay got a small buffer, since the link broke behind the usual one. A tunnel may buffer like that | Listed, with no test, since it is not steady. With `SO_RCVBUF` at 128 KiB, one run of three failed. At 64 KiB all three did, but after 30 to 50 s of the view's 90 |

### The audit's excuse

The excuse for a full disk was at first left in, as judged here, and then deleted.

It follows the new rule in `planner/apart.rs`. It holds only for a full holder that is up and out, and only if every peer of the target would bring copies together. Its 640 s cover the rule's 600.

It is wider than the rule, though. The planner waits only 15 s if a second holder can't write, or if the peer has outgrown its own size, and some drawn tunings shorten the 600 s to 20. The audit allows 640 s there too, so it would miss a planner that was late in those cases. `a_slot_that_refuses_writes_gives_up_one_site_and_no_more` guards the first. This was judged by reading alone.

## Stricter

| What | Commit | How |
|---|---|---|
| A thousand overloaded peers, a slow host after a site's restart, and homes that lose their hub | `e1f2efcc`, `985422f5`, `1b104c9d` | Ordinary tests now, with the same workloads and seeds. No running peer may be marked down. One scenario's comment changed |
| Tiny journal files | `3573efd8` | Ordinary, on the same 1,000 seeds |
| Dark hosts after a mass start | `42493834` | All 44 must be out in 12 s, where it was 33 |
| Proposers beside a very slow disk | `893dbdb7` | Ordinary, with the same limit and one more case |
| A frozen peer's order, and a sleep during `declare-lost` | `8bf98c77` | Ordinary, with many more cases. The freeze lasts 30 s, not 60. A frozen majority is a new expected failure |
| A host without an archive | `6d9c7737`, `21a81203` | Ordinary, and the fabric must end whole |
| A commit after a long audit, and a publication that a proxy held | `69070e9a`, `c555b7af` | Ordinary, and no version may appear |
| A larger read of a full role | `91ddc623` | Ordinary, on 12 seeds |
| A message that waits for memory | `91ddc623` | The old test never sent its message. The new one also checks the list, and that the message never comes |
| A role journal that filled its disk, and a pool that stays full | `3573efd8` | Ordinary, with the old cases and more checks |
| Small sites that stay full | `4b9a7773` | Ordinary. They are full for a day, not a minute, and now also report their space |
| `assert_copies_apart`, and the seeds of drawn fabrics | `4b9a7773`, `b554da06` | It compares the whole exposure. There are four more seeds |
| The simulator's checks of sites and of stuck work | `4b9a7773`, `91ddc623` | A needless move into fewer sites fails a run, and so does a message that crashed |
| The report's count of violations | `3cc0e0f7` | One check's violations no longer hide another's. `strain::run` skips only the line that counts the rest |
| P46 | `b4da1988` | A dead peer's removal waits until the copies have been read |
| Cache headers, a publication's key, a takedown's record, certificates, `get`'s draft, a folder's mode, revisions after a restore | Several | More cases, or exact answers |
| Limits that tests had lost | `fce5f303` | All were tightened, and two ignored tests run. Each new expected failure is a new or stricter case, and names its symptom |
| A second `rotate`, in `program/deploy.rs` | `c29ea075` | It must be refused, and still change nothing. The test of volunteers came and went with its feature |

## As strict

| What | Commit | Why |
|---|---|---|
| `wire/orders.rs` | `1fc2f30b` | It holds the dated attempt, since an undated one can no longer act. Its assertions and planted bugs are unchanged |
| `gateway/src/patron.rs` | `eef6fc10` | One assertion was reversed with the rule: a local client can no longer pass for several by its headers |
| Unvacated folders, now in `moves.rs` | `8fa7c176`, `02d0f693` | Both pass where the copy shows, and stay expected failures where it does not. Only new tests set `may_fork` |
| `about_to_be_removed`, and the reports of copies in tests of views | `2dee82da`, `b4da1988` | They wait for the view that a removal now adds, and fill in its new field. The later limits are unchanged |
| `peers_that_are_about_to_settle_count_as_room_elsewhere` | `4b9a7773` | Only failing disks now reach the state that it judges |
| An archive whose answer is lost | `c555b7af` | Its replacement loses the answer to each step, and wants exactly one version |
| A refilled slot's roles | `d7fd766e` | The ordinary test stays beside the new expected failure |
| Crashes in checkpoints | `3573efd8` | The test tells the checkpoint of a copy, as the store does |
| The engine's costs, and a removed boot record | `46a3e097`, `8a735549` | The thread's own clock, and a clean start. Sizes and limits are unchanged |
| The planted bugs `ended-visit-returns`, `commit-trusts-dropped-pin` and `planner-puts-sizes-before-sites` | `c61d7b73`, `69070e9a`, `4b9a7773` | They follow the code, and their scenarios are unchanged. The second now also skips the quota, and the third the new guard |

## Known issues

Each line that left the README has a fix and a test, or a narrower line in its place. One part has no test: a seed that moved was checked only by hand (`54a73ead`). Each new expected failure names its symptom, and no test was found that asserts nothing.

Two new lines break promises, and seem to come from fixes. `latest/` can lag (P111, `0dd15f13`). And a peer can pass a size that was never lowered (P56), since `3573efd8` lets a checkpoint do so. Both have expected failures.
