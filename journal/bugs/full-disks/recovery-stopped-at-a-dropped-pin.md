# A recovery stopped at a pin that it had freed

**Found by** an independent test of `lost-chunks --recover-from`. The command ended half-way with "pin 1 has been dropped", and unrelated chunks stayed lost until it was run again.

**Cause.** It chose each chunk's pins by the view of its start. A catalog whose move to a new pin had waited for the lost chunks finished as they came back, and dropped its old pin. A takedown during the run ended it in the same way.

**Fix.** A chunk that is taken down is passed over. At a dropped pin the command takes a new view, and judges all remaining chunks by that. Those that have no live pin left come last, within [their half of the room](recovery-filled-the-fabric.md). A drop of `recovered` itself still ends the run.

The first fix left out the last step, which gives the catalogs' pins to what other runs have stored. Another independent test found that, and it now passes over a dropped pin too.

**Not chosen.** Skipping only the failed write would have counted a retired version as live, and could have filled the fabric.

**Test.** `a_recovery_goes_on_past_what_is_deleted_while_it_runs`. It failed with that message before the fix.

**Cost.** One view for each pin that is dropped during a run.

## A test that did not wait for the view

`a_recovery_does_not_fill_the_smallest_holder_and_ends_once_that_has_room` failed in one CI run, and in 2 of 24 runs on a starved machine. It restarted the small holder with more room, and waited only until that peer's own status showed the room. A status answers before any view lists the new process. The command then found the holder down, gave it nothing, and said so, as it must.

The test now waits for `admitted` too. What it demands of the command is unchanged.
