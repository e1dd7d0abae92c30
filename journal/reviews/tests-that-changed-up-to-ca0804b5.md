# The tests that changed from `ec891fac` to `ca0804b5`

An independent review read each change to an existing test, checker or promise, and each new test that uses real time or processes. It ran nothing.

No passing test became an expected failure, and no promise got weaker. P42 is stronger, and the README lists a case that still breaks it. No checker, scenario or seed changed in this range.

## Weaker

1. **A corner of `8421eaef`,** in the check of chunks. A damaged disk used to be excused only until it was repaired. `has_lost` now credits it for good with each chunk that it had before the damage, also in `handed_over`. So a repaired disk that lacks such a chunk passes for a copy. Ask for `damaged` too, and sweep that. In all other cases this excuse is narrower.
2. **The expected failure of a fetch into a folder has gone, and its steps would still overwrite the file.** `fetch obs/x mirror/` now fails while `x` is a file. Once `x` is a folder, it writes over `mirror`'s own files, as any folder's fetch does. The new tests show the refusal, and that no command which once worked can do this. That is a fair fix, but it is a break of the interface, which the changelog has.

## Faults or workloads that changed

- `status_names_the_order_that_ends_the_wait_for_a_late_host_without_an_archive` stops its two late hosts last. Its assertions and limits are the same. The old order did not always make the wait that it tests. No test now covers the other outcome, a fabric that gets healthy unaided.
- The expected failure of Python's slow upload has 64 slots, and a gateway that is capped from its first start. Its rate, bytes, seed and symptom are the same.
- CI runs modelled tests at niceness 19, not 10. No limit changed.

## Looser, but the old check was wrong

- The page's refresh waits for a view or a later one. It had waited for one number, which the page may skip.
- Random bytes in a `.csv` must be exactly `text/csv`. A new test checks the charset on real UTF-8.
- Two proxies wait 60 s for a peer, not 3. The clients under test keep their limits.
- The recovery with a small holder waits for that holder's admission, and two tests of the page for its first look at the metrics.

## As strict

- `a_stop_during_the_wait_for_a_knock_leaves_a_boot_record` demands admission, which is what a bookmark used to mean, and which still gives one.
- The fetch of one file, the two tests of a request's age, the waits for a peer's end, the failed download on the page, nginx's addresses, and the kept ports.

## Stricter

Eight expected failures have ordinary successors: the fetch above, the lone read (six delays, not two), the clock that is set back, wget from a link, the empty line, movers with new disks, the crash in the wait for a knock, and the later backup. For the last three, narrower cases remain as new expected failures.

## Two older changes

- **`8421eaef` is confirmed for acks, convictions and health.** Rot had excused every unsynced acknowledgement. It now excuses only a chunk that was synced before the damage, and no role's record. Convictions are also judged on hosts with queues. Leftovers are excused only if no other peer could take the slot. None of the three files differs since. The check of sites also runs beside small disks now, and passes over a view that begins a ration.
- **`orders.py` since `5c587b5d` is confirmed.** It gained `abandoned-order` and `order-behind`, lost them with the whole tree in `b3d2e4be`, and got the same text back in `2de3a71c`. No older line changed. CI runs neither episode, and `order-behind` judges only an answer of 200.

## New tests that could fail now and then

No race of order was found. These lean on time or on the machine, the likeliest first.

| Test | Risk | Remedy |
|---|---|---|
| `a_recovery_goes_on_past_what_is_deleted_while_it_runs` | It adds one more start after the loss of all segments, which [has taken](../bugs/checks/tests-beside-each-other.md) 48 s of its 120 in CI, and once more than all. `lose_all` polls with `json`, so one command that is refused on those busy peers fails the test | Poll with `run`, and take a failure for "not yet" |
| The same | If the recovery ends before it opens a pipe, `recover_beside` waits for ever, and hides the error | Open the pipes without blocking, inside `eventually`, and check that the command still runs |
| `known_issue_python_gives_up_a_file_that_its_gateway_still_passes_on` | On its full line, any other error than the client's timeout fails it, and so does a next part that never lands. It passed 20 runs of 20 | None |
| `a_restart_forgets_no_stop` | It makes its call once and ignores the answer. If that is refused, no restart comes. The listed loss of a SIGTERM can't touch it, since the method raises the signal before it overflows | Repeat the call until a restart shows |

`test_python_goes_on_sending_while_it_reads_a_file_again` needs `/proc/thread-self/io`, and `test_get_closes_its_file_before_it_shows_it` needs inotify. Neither is skipped where those are missing.
