# A saturated host was given work that could wait

**How it showed.** A site of 30 peers on one core restarted, in a simulated fabric of 120. One view came after a minute, or never. With seed 1 the fabric had made 99 views, and was still making them.
An independent tester on live peers first found the collapse, and [backing off probes](lateness-feeds-itself.md) had mended only part of it.

**Cause.** A tally of the site's frames and new links showed no single one. Levelling was about a quarter of the frames, and overload moved it onto links of its own, each with a handshake.
Late peers were marked down and came back, and each of those views cost every peer of the host again. And a peer whose start was merely slow asked all its fellows whether they could spare its disk.

**Fix.** In a fabric of over 32:

- A peer whose timers are over 200 ms late says on its frames that it is overloaded.
- Levelling with overloaded fellows takes one turn a second, or one in four while the peer recovers. Overload moves no levelling, repair or health report onto a new link, and peers then open no shortcuts.
- A peer that last said it was overloaded may be silent for twice the longest pause.
- Views rest for 3 s while an overloaded peer is behind. That needed over 128 peers and several views before.

In any fabric, a start asks to be spared only once a read has failed.

**Test.** `a_saturated_host_comes_to_one_view_within_30_s`. Seeds 1 to 8 take 6 to 32 s, and 20 s on average, so one of the eight still misses.

**Cost.** An overloaded peer that dies silently is found in 9.5 s, not 5. Beside one, returns and convictions for silence wait up to 3 s. Levelling is slower under overload, so a second failure is more likely to make a slot wait. Proofs last no longer than before.

**Wrong guesses.** Over 6 or 8 seeds, these made no clear difference, and were dropped: slower site monitors, slower repeats of seals, keeping a delegate that answers, and no passing on of decisions by a starved peer.
Without the rules on links, the calm p99 was about 10 s, and a third of the seeds missed. Allowing an overloaded peer 3.2 s more, not 4.35, missed in one seed of four.
Calling a peer overloaded from 60 ms of lateness did a little better here, but sent callers round the trunks of sites that were only busy.

## What is left

Roles still wait where the whole machine is saturated. These are dev builds, with 240 live peers on one core of a busy machine, and the loss of 60. The first pair ran one after the other, and the second side by side.

| | Calm p99 | One view | Without an owner |
|---|---|---|---|
| Before | 2.4 and 1.7 s | 19 and 22 s | 72 and 82 s |
| After | 10 and 1.4 s | 10 and 9 s | 90 and 64 s |

So one view comes sooner, and the roles show no clear change. We did not trace the one calm p99 of 10 s.
We take the cause to be [the one traced before](lateness-feeds-itself.md#what-is-left): three round trips must fit in a proof's 2.8 s. `known_issue_roles_on_a_saturated_machine_wait_over_30_s_for_an_owner` shows the wait in the simulator: 48 s before these changes, and 53 s after.
