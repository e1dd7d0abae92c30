# Two verdicts were too quick, and `run` had none for leavers

**How it showed.** Sound programs failed in the simulator. One had a message that was put off until a timer made room, 150 s later. In another, a resource took every effect on its fourth try, and 40 roles kept sending them. And `run` passed a leaver that never ended.

**Cause.** One more try of a message after the audit counted as stuck for good. A resource was judged by whether it was refusing anything, not the same effect. `run` waited 30 s for a leaver, and then went on.

**Fix.** A message or a timer has 400 s, as an effect has, and an effect's time runs from its own first refusal. After the read-back, `run` waits for each leaver for as long as views keep coming, and for 30 s after its removal.
It demands nothing while a fault lasts or two disks are damaged, since a handover may then rightly wait.

**Tests.** `a_message_that_is_put_off_only_for_a_while_passes`, `a_resource_may_refuse_some_effect_at_every_moment_if_it_takes_each_in_the_end`, `a_leaver_must_end`.

**Cost.** A run with a long handover lasts until that ends. One slot that takes over 180 s to move fails it. An effect that is first refused during the 400 s is not judged.
