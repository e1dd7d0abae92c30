# Replies to roles stayed for good

**How it showed.** An independent tester on live peers had short-lived roles each call one hub for 100 kB. After about 315 of them, peers of 128 MiB refused every new role. Deleting the callers and the hub freed nothing.

**Cause.** A receiver keeps its last reply to each sender, in case the sender asks again. Only that sender's next message replaces it, and there may be none.

**Fix.** A sender that has got a reply of over 1 KiB, and has no later message for that role, sends an empty one. It is the question about lost replies, with nothing asked, which runs no code in any release.

The tester who had broken the first attempt, below, then stalled a burst of calls again. A kept reply counts as growth, so a full role had answered only with replies no larger than its last, and now that was gone.
Where only memory is short, a role may therefore keep one large reply beyond the budget, and the next caller gets its turn when that one is released. A small reply may grow for a sender that it knows.

**Tests.** `roles_read_a_full_role_whatever_the_size_of_its_replies`, `one_large_reply_at_a_time_may_pass_the_memory_budget`, `a_role_keeps_no_large_reply_for_a_role_that_has_it`, and `a_large_reply_waits_behind_no_message_and_grows_no_role_that_gave_one` against the failed attempt.

**Cost.** One more message after such a call, which the caller does not wait for. Each role that is being called can pass the memory budget by 1 MiB. Where a disk is full, a call with a large reply waits for room, even if the last one was as large: `known_issue_a_large_reply_to_a_role_waits_where_disks_are_full`. That room is what compaction needs, and a journal that can't be compacted is worse than a wait. Smaller replies still stay, and so does a large one that an older release took, until its sender's next message.

**A failed attempt.** Large replies first went back as messages, as an async method's do. Another tester deadlocked two roles with that. Where memory is short a message is refused and a reply never is, so the calls that would have freed the memory waited behind those that needed more.

Dropping the replies at a deletion, or after a time, lost too: a caller that asks again would get an error for a call that has run.
