# The tests that changed from `954cd35a` to `472cc44b`

An independent review read each change to an existing test, scenario, checker or promise, and compared the names of all tests at both ends. It did not read every new test.
Up to there no test that passed has become an expected failure, none is newly ignored, and no new one lacks a check. Each known issue that was dropped has a test, but for one whose code is gone (a pool's folder that passed for a copy).

## Weaker, and now as strict

| What | What it let through | Now |
|---|---|---|
| `false_alarm` accepted `blocked` in any run with the simulator's upgrade | Any role that was wrongly named, in those seeds | Only `sim-heirloom`, which is parked on purpose. Any role only while the founders run two builds |
| The curators let one number answer two publications of a tree | Trees A, B and A getting 1, 2 and 1 | No publisher's numbers may fall |
| `a_role_reads_and_publishes_once_through_failovers` counted versions | A doubled commit, since the same tree makes none | It counts revisions too |
| `a_key_outlasts_a_freed_draft_…` was unedited | A forgotten key: its 4,096 publications had become one version, whose number was the one expected | Each makes a version |
| `writes_to_many_roles_…` asked for five minutes, and took any error | A wait of minutes, and errors other than `TooLarge` | 100 s and only that error. The runs take from 0.02 to 73 s, so the old test's 10 s is a new expected failure |
| `a_lone_write_…` asked for five minutes | The same. It takes 0.44 s | It asks once |
| `inn.rs` and `replaced.rs` gave a refused turn to the new build | An old build that took nothing | They say which turns wait |
| The starved peers' test let any command fail, and read until the bytes were right | "The fabric has no" such file, and wrong bytes | Both fail it |
| The simulator's majority at new addresses only had to fail | A broken promise of any kind | Only liveness may break, on four seeds |
| Fabrics of 1,024 slots | No Rust test lost all segments at the default | `so_is_one_that_nobody_can_name` has 65,536 |
| `moves.rs` lost five cases that need no knock | A mover with a new disk that returns; one that was replaced; old folders beside movers with new disks; a stop just after a start; a quick start beside a dead peer | All are back, and pass. One limit is 5 s again, not 10 |
| Nothing started old folders after a whole fabric's take-over | See below | Two tests |

`test_emulator.py` failed: a peer still exited with a bare "Invalid argument". That is [mended](../bugs/network/emulators-lack-socket-options.md).

## Weaker by design

1. **Old folders after a whole fabric's move.** They used to meet a knock and exit. After `take-over`, most of them serve as a second history, even within reach and with the new addresses for seeds. Neither side reported it, since peers that had a majority greeted no seed. Since `67a16ce0` they do, so the sides name each other if a seed joins them.
   The new fabric is unharmed, and an old folder exits once it has no majority. `outside_the_assumptions_most_old_folders_go_on_beside_a_fabric_that_was_taken_over` shows it.
2. **The assumptions have gained two about operators,** beside the three cases that no protocol can fix. One is the above. The other is that folders marked `--for-take-over` are from one moment, which is what remains of "snapshots of two moments": an archive with no backup's id can't show it.
3. **P50, P69 and P71 promise less.** A majority at new addresses waits for the order; a turn that would lose a newer field waits for its build; only a copy made during `backup` is restored unasked. Tests show each wait or refusal, and then the way on.
4. **More turns wait than lose a field.** In `inn.rs`, an addition or an edit waits in some draws. By reading, a record without newer fields has then come to equal one in another list.
5. **The simulator's peers have DNS names in any scenario with `new_address`,** and it can't give `take-over`. So no sweep draws a move without names. `wandering.rs` does, for views alone, and the outside check's `taken-over` runs one under load.
6. **A marked late host stays out of an earlier release's restore,** and needs an empty folder.
7. **`take-over` needs `--accept-data-loss` more often,** as when a mover has crashed beside a dead peer. Its tests now demand that refusal, or give the flag.
8. **A fetch on exFAT changes no mirror without `--delete`,** and a test of that refusal replaces the one of kept edits there. A group's mirror may keep swapped files until their owner fetches. P104 says that `--delete` spares only what its disk shows.

Two known issues can still lose data, each with an expected failure: a record that an old build moves in two parts, and rclone's crawl when a gateway dies. A limit on sparse files came and went with its test.

## Looser, but the old check was wrong

- **The room for pins** in `misjudged_disk` and `false_alarm` is the store's documented reserve. It counts all of a peer's chunks once any role has a pin, by the peer's own count, so it forgives up to 160 bytes too many for each other chunk. It excuses only `Full`.
- **The audit** also takes a fall in wanted bodies for progress. The rate and the stage's limit are unchanged, the check of recovery had that rule already, and the waste behind it is a known issue.
- **A renamed folder** may cost two more requests, which read the two roots.

## As strict, or stricter

- Tests of knocks and moves now show the wait, the advice, and then `take-over` or a name, in the model and live. The model's `may_fork` is gone, so no test there can ignore a fork.
- Restores make the same checks after `selvedge backup`. Two backups must now be told apart even with no restart between them.
- Tests that expected 404, `NoSuchBucket` or a cookie now demand 410, 403 or the whole old file. Mirrors are compared with `find -L` for equality. `fetches_drawn.rs` must keep every edit.
- The gateway's tests and the outside check repeat a request once after 428. `undated.rs` sends each change without that help.
- `.ci/run` has the same 27 test programs, the units, doc tests, sweep, lints, package and Python's checks. The two tests that `--skip a_thousand` leaves out are the step `thousand`. No limit has changed.

## The reproductions

On `9e708b8f`, 29 of 30 cases pass. Each showed a fault of `954cd35a`. Those that were adapted still show it there, but for the overlay's and the emulator's, which were not run there again.

| Case | As written | Adapted | The project's test |
|---|---|---|---|
| An empty tree (2), an edit before a fetch, a mode, Latin-1, links (2), a checkout (2), wget and a crawl (2) | Pass | | `test_python_datasets.py`, `test_fetching_folders.py`, `test_publishing_folders.py`, `test_mirrors.py`, `test_s3.py` |
| A repeated order (2) | Pass, but might for want of a stamp | With stamps, pass | `no_change_that_is_repeated_under_its_key_undoes_a_later_one` |
| A save during a fetch (2) | The fetch refuses a copy that no version had, and never renames | With that copy published, pass | `test_a_save_in_the_last_instant_is_kept` |
| Zarr, an empty source, pip (2), s3cmd, nginx | Nobody founds the fabric | With `found` and revisions, pass | `test_only_what_never_was_there_is_absent`, `test_no_way_of_publishing_takes_an_empty_tree_unasked`, `test_pip_…`, `test_s3cmd_takes_no_tag_for_an_md5`, `https_serves_a_proxy_that_has_only_tls_1_2` |
| Dates in the future | The same | Asking for the number, passes | `trees/dates.rs`, `test_dates.py` |
| Timers (3) | Pass, with a build from before `found` | | `engine/repeating.rs` |
| View 2^24 | Passes | | `a_peer_that_restarts_after_view_2_to_the_24_is_admitted` |
| A slow disk, a killed start | Nobody founds the fabric | With `found`, pass | `a_disk_that_only_keeps_chunks_waiting_is_stalled_too`, `kills_at_any_moment_of_a_start_…` |
| Folders on an overlay, at new addresses | The same | With `found`, the wait and `take-over`, passes | `a_fabric_at_new_addresses_waits_for_the_order_…`, with no overlay: nothing guesses at copies now |
| An emulator | The same | **The peer still does not serve.** It names the missing option, which the report allows and the script does not | `test_emulator.py` |

## Afterwards, up to `c54aca23`

These were read and not run. Two tests failed on one seed, and were replaced by ones that judge many.

- **`roles_on_a_saturated_machine_get_owners_in_time` is weaker for a single run,** from 22 s to 28 s for three of 24, and has a new limit on the mean. Its old limit is now an expected failure, so this is the one test that passed and became one. [Its figures](../bugs/checks/eight-draws-of-a-saturated-machine.md) show that the release broke that limit more often.
- **A hundred downloads over a lossy line** may bring in 1.3 files on one seed, not 1.1, but under 1.0 on average. That [catches a general rise sooner](../bugs/checks/one-draw-of-a-lossy-line.md), and a rare one later.
- **The promise that clones and originals stay apart has an exception.** It is a third known issue that can lose data, and has no expected failure.
