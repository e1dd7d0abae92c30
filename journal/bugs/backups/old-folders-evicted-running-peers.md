# Old folders evicted running peers when a cut healed

**Who found it.** An independent test of [copies that hold back](copies-hold-back.md), on real processes. The last release has it too, and the knocks had hidden it.

**How it showed.** Five peers moved one at a time without `vacate`, and their old machines started behind a cut. When that healed, one view admitted four old folders as blank, and the four real peers exited.

**Cause.** A process may replace another that has been silent for 5 s. An old folder counted its own time behind the cut as that silence, caught up, and proposed with the checks that had ended.

**Fix.** A process that no view has admitted forgets such silences whenever it adopts a view. Others have decided without it, so it may have been the one that was away.

**Test.** `old_folders_that_waited_behind_a_cut_replace_no_peer_that_runs`, which fails on seed 4 without the fix.

**Cost.** Such a process waits its 5 s again, unless an admitted member proposes for it.

## Behind a firewall that rejects

An independent test of that fix found it incomplete. A refusal was kept, as proof that the process was dead, but a firewall refuses too. And an admitted member on the old folders' side proposed for them with its own stale checks.
Refusals are now forgotten with the silences, also by a member that a view shows to have been away. A dead port refuses again in one round trip. The test is `refusals_from_behind_a_cut_replace_no_peer_that_runs`.
