# A holder that could write nothing handed nothing over

**How it showed.** On seven live peers, one disk was filled by another program and its peer restarted, while two others were away past the grace time. With all seven back and six of them roomy, 19 of 128 slots stayed incomplete and their roles waited, until that disk was freed. Nothing was lost.

**Causes.** Once its reserve was spent, a full holder reported a stalled disk. The view counted it as out of reach, and the planner began no move for it, nor for a holder whose writes fail.
And a start with no room at all was never admitted, since it could not record itself in the journal of views.

**Fix.** Handing over takes no write: the move ends when both other holders have taken everything. So a full holder is taken back however full it is. A failing or stalled one may never answer, so it comes last, and its move gives way to any better one.
A start that finds the journal full records itself as the name of an empty file, which the next start reads.

**Tests.** In `sim`'s `replacements.rs`: `a_missing_holder_that_can_write_nothing_hands_its_data_over`, `a_holder_that_starts_with_no_room_at_all_is_admitted_and_hands_its_data_over` and `a_holder_that_starts_again_and_again_with_no_room_keeps_its_data`. In `peer`'s `wire/space.rs`, `starts_with_no_room_are_marked_until_the_journal_has_them`.
Live, the full peer was restarted until its ballast was spent. On `0f83492`, 54 of 160 roles then waited until the run gave up after 77 s, in the second round. With the fix, all had an owner within about a second in each of three rounds.

**Cost.** An older build ignores such a file, and would take the disk for lost after a downgrade. So it is written only under rules 3, whose folders that build refuses (`no_start_is_marked_until_older_builds_refuse_the_folder`). Under older rules the start waits for room. A start with an empty or damaged folder still waits for room, as does one that can't even create a file.

**Wrong guesses.** That such a holder would have to record a seal. And a holder that had only handed over stayed blank, so that one loss of power beside it made the slot wait for an operator. It is now doubted, like [any that is taken back](../repair/returned-holder-stays-blank.md).

**An option that lost.** Admitting a start with no record would make the next start count as a lost disk.
