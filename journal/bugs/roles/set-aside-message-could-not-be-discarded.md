# A message for a method that was set aside could not be discarded

**How it showed.** An independent tester on live peers sent a message on which its method loops. The method was set aside, and the sender's later messages waited. `roles --stored` named no waiting message, and `$discard` denied that there was one. `resume` only restarted the peer again.

**Cause.** The refusal for a method that may not run came before the step that notes a waiting message, and `$discard` needs that note.

**Fix.** Such a message is put off as any other is, also in a suspended role.

**Test.** `a_message_whose_method_is_set_aside_is_reported_and_can_be_discarded`.

**Cost.** A note and a warning for each sender that waits. A message that a peer refuses for want of memory or disk space still has no note, which would itself need room. `status` names that cause, and `known_issue_a_message_that_waits_for_memory_cannot_be_discarded` shows it.
