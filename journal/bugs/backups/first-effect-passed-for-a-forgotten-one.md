# A role's first effect passed for a forgotten one

**How it showed.** A review of the [lifts](a-lift-passed-a-rightful-fence.md) found it. After a restore without `selvedge restore`, a role's first effect had the number of the only one
that the restore had forgotten. The resource called it a repeat, and the booking was lost, with a warning.

**Cause.** Some resources have another process apply an effect, and call `admit` afterwards. They say "repeat" of every new effect. An owner that had never seen the resource ask first could not tell the two kinds apart.

**Fix.** `admit` also notes whether the record had seen the effect's generation. A resource that asks afterwards always has. So an owner that gets "repeat" for an effect that nobody else has sent raises its generation by one, and sends it again.
If the record then lacks that generation, and has it at the next attempt, the resource asks first and the number is a forgotten effect's. The owner lifts its numbers as usual.

**Tests.** `a_roles_first_effect_does_not_pass_for_the_only_forgotten_one`, with a resource that is sound, down, or loses its answers.
`a_resource_that_asks_its_fence_after_another_process_has_applied_the_effect_gets_it_once` guards the other side.

**Cost.** A resource that asks afterwards gets up to four more attempts at one effect, and a generation that is higher by one, each time that all the role's holders have restarted. That effect waits for view rules 3. An independent tester on live peers saw it do so during an upgrade. Believing the resource there would bring the loss back, so the wait stays.

**Wrong guess.** One attempt with a new generation seemed proof enough. But a resource that asks afterwards, and stores no record for a repeat, looks the same, and would have applied the effect twice. Only the next attempt shows that it stores them.
