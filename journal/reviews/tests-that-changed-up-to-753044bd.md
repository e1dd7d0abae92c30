# The tests that changed from `3d6cbb52` to `753044bd`

An independent review read each change to an existing test, checker or promise. It ran nothing. No existing scenario file or planted bug changed.

## Weaker

1. **The read-back eases off** (`load/errands.rs`). Seeds 1641006531 and 1641019703 failed, and their workload was changed: it begins nothing for 10 s once a read is refused as overloaded after half its time. The product was not mended for this, no test was added, and the line left the known issues. That breaks two rules. Undo it and list the issue again.
2. **A passing test has no successor.** `old_folders_that_were_copied_unseen_exit_at_every_start_within_reach` is gone. The README admits the wider fork, but both of its expected failures fork behind a cut. Also gone are the first-folder half of `a_fabric_that_has_moved_turns_its_old_and_first_folders_away_before_they_vote`, and `a_mover_that_was_replaced_at_its_old_address_does_not_end_its_successor`.
3. **P45 has a new condition.** A full disk's wait of 10 minutes left the known issues unfixed, and a test now demands that the disk keeps its slots. [The proof](../bugs/deletion/one-host-had-the-only-copies.md) that P60 forces this is sound, but the promise is less than in `5c587b5d`.
4. **P57 has a new condition.** A fabric is full once only one host has room, though the row still calls "a write is refused with room elsewhere" a breach. The test of small sites now stores only what the view accepts, at least 1,450 of 7,600 GB. This too has a proof, and buys a stricter P2.
5. **The simulator repeats a `declare-lost` with `operator = false`.** That changes the workload of failing harsh seed 750772418. Its line, which said that the last release passes, left with no fix to the product. The case is narrow, and has a scenario.
6. **`check_moves` has a new excuse,** for a chunk that only a failing disk had. A missing holder must still have it durably. The page on [the sweeps](sweeps-of-3d6cbb52.md) does not list this among the simulator's changes.
7. **`any_value_comes_back_as_it_was_or_is_refused` has a new excuse.** A set that came back across an await is now refused. The excuse is narrow, and the changelog has the break.
8. **S3's tools no longer read `latest/`.** Their tests read a number, and two cases now demand failure. The changelog has the break. `test_the_pages_of_a_listing_show_one_version` now lists a fixed version, so it shows little.
9. **`an_order_gives_up_no_later_absence` gained `Edit::Runs`.** A running peer that dies before its word is in a view now stays given up. [Its page](../bugs/repair/an-order-came-before-the-detector.md) names that cost.

## Looser, but the old check was wrong

- `handed_over` counts a holder that rightly handed the chunk on in a later epoch.
- A peer whose damaged disk spoilt a shelf starts over, as a live one does. It needs both the damage and that exact reason.

## As strict

- The two tests that got other clocks, the keyed discard, the list of roles, and the count of views for a lost answer.
- The refilled slot's model tests. Their script now cancels a move, and the second checks more.
- The publication's key, whose day now passes on a steady clock, and is checked from both sides.
- The demand that small sites keep all that fits, at 730 GB for 720.
- The other tests of moves, under the new rule. The two tests of access times went with their code.
- The expected failures for raw JSON, hash tables, replies, room to grow and spare files are narrower. Each old case has an ordinary test. The one for a frozen majority now has a sender that gives up.

## Stricter

P2, P60, P118 and A4. The audit's probation, `check_at_rest`, data that hovers, the rehearsed restore, the backup of stopped peers, the flood's cases, and the restore from two moments. Three expected failures became ordinary with their old faults: the slow checkpoint, the survivor that can't list its names, and the two holders that restart.

## Lines that left the known issues

Besides 1, 3 and 5, two have no new test. The slow host's line went as a leftover of an earlier fix. The false log line after a `$discard` was reworded. Each other line has a fix and a test, or remains in a narrower form.

## Expected failures with a loose symptom

- `known_issue_python_gives_up_a_file_that_its_gateway_still_passes_on` has a relay that passes nothing for 30 s. It shows a timeout on a stalled link, not on a file that moves.
- `known_issue_a_pool_that_hides_its_disks_promises_more_than_a_checkpoint_can_use` takes any disk error for a full disk.

## New live tests that could fail now and then

None was seen to fail. The likeliest come first.

- `a_sender_is_not_known_to_wait_while_its_goodbye_may_be_far_behind` writes the body and the 60 kB after it separately. A pause between them lets the gateway publish. A close with unread bytes may also reset the link before the 503 is read.
- `a_fetch_hears_of_the_takedown_of_a_file_that_it_is_done_with` needs a view confirmed within 2 s, just after its callback has blocked a thread.
- `dropped_chunks_are_recovered_last_and_leave_room_for_new_ones` has a few MiB of margin, and relies on fresh figures of room.
- `known_issue_a_young_upload_is_published_though_its_sender_has_left` needs a first publication within 10 s.
