# A commit acted long after its publisher had gone

**Found by** the sweep, in seed 470: "no version has chunk 371fa730b4c7, and it is not freed".

**How it showed.** A catalog's slot waited 90 s for a lost holder while a commit's audit was under way. Its publisher gave up at 73 s. At 100 s a new owner began the audit again, a reader listed the versions, and a second later the commit made another.

**Cause.** A commit's date was checked when it arrived, and not in the turn that makes the version.

**Fix.** That turn checks it too. A publisher that still waits sends the commit again with a new date. The draft keeps its audit's scope and count, so the second commit needs no audit. Keeping only the root, as before, would not do: a dataset with a quota would be counted again each time, and one whose count takes over 10 s could never be published.

**A wrong guess.** The message blamed freeing. Freeing was right: the chunk was of a version that the checker could not have seen.

**Also checked.** `retire` and `set` are single turns. A late `begin` opens a draft whose lease ends.

**Tests.** `a_commit_whose_audit_outlasts_its_publisher_does_nothing` and `a_publisher_that_waits_through_a_long_audit_needs_no_second_one`.

The fix moves the schedule, so that scenario ran with the seeds 1 to 40 too: four failed before, and none after.

**Cost.** An open draft keeps up to 4 KB more in its catalog.
