# Replies to roles stayed for good

**How it showed.** An independent tester on live peers had short-lived roles each call one hub for 100 kB. After about 315 of them, peers of 128 MiB refused every new role. Deleting the callers and the hub freed nothing.

**Cause.** A receiver keeps its last reply to each sender, in case the sender asks again. Only that sender's next message replaces it, and there may be none.

**Fix.** A sender that has got a reply of over 1 KiB, and has no later message for that role, sends an empty one. It is the question about lost replies, with nothing asked, which runs no code in any release.

**Tests.** `a_role_keeps_no_large_reply_for_a_role_that_has_it`, and `a_large_reply_waits_behind_no_message_and_grows_no_role_that_gave_one` against the failed attempt.

**Cost.** One more message after such a call, which the caller does not wait for. Smaller replies still stay, and so does a large one that an older release took, until its sender's next message.

**A failed attempt.** Large replies first went back as messages, as an async method's do. Another tester deadlocked two roles with that. Where memory is short a message is refused and a reply never is, so the calls that would have freed the memory waited behind those that needed more.

Dropping the replies at a deletion, or after a time, lost too: a caller that asks again would get an error for a call that has run.
