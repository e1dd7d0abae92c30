# Replies to roles stayed for good

**How it showed.** An independent tester on live peers had short-lived roles each call one hub for 100 kB. After about 315 of them, peers of 128 MiB refused every new role. Deleting the callers and the hub freed nothing.

**Cause.** A receiver keeps its last reply to each sender, in case the sender asks again. Only that sender's next message replaces it, and a deleted role sends none.

**Fix.** A role notes who has given it a reply of over 1 KiB. When it is deleted, it sends each an empty message. That is the question about lost replies, with nothing asked, which runs no code in any release.

**Test.** `a_role_keeps_no_large_reply_for_a_role_that_was_deleted`.

**Cost.** A note for each such pair of roles, and a message at the deletion.

## Attempts that failed

Further testers on live peers broke each of these. The kept reply counts as the role's growth, and a full role answers only because a new reply takes the place of the last.

| Attempt | What it broke | The test against it |
|---|---|---|
| Send a large reply as a message, as an async method's is | Where memory is short a message is refused and a reply never is. The calls that would have freed the memory waited behind those that needed more | `a_large_reply_waits_behind_no_message_and_grows_no_role_that_gave_one` |
| Have every caller send the empty message at once | A full role could no longer give the next reply, so a burst of calls stalled, and so did a clean-up that reads first | `a_role_reads_as_much_of_a_full_role_as_it_did_before` |
| Also let a full role keep one large reply beyond the budget | The caller's next write took that reply's room, and the role grew to seven times the budget. A write that waited kept the loan for good | `known_issue_a_role_cannot_read_more_of_a_full_role_than_it_did_before` |

Dropping the replies at the receiver's deletion, or after a time, lost too: a caller that asks again would get an error for a call that has run.

## Callers that live

A reply still stayed while its caller lived and made no other call, even in a deleted role. Now the keeper sends such a caller a reminder, which runs no code, and the caller answers with the empty message.
A deleted role reminds all who have a large reply. One that lives spares the first MiB of them, and any caller that has called within a minute, so a full role still has the room that the second attempt above took away.

It is safe because the rule for dropping a reply is unchanged: only the caller's next message replaces it. That message queues behind the call, and leaves only once the call's result has committed.
So a reminder that comes early, twice or from a deposed owner frees nothing that can still be asked for. `a_caller_that_is_reminded_before_it_has_its_reply_still_gets_it` plays the early one.

## Still open

A reply of up to 1 KiB stays with its sender's message number. So do the large ones of a role that an older release deleted, until it is deleted again. A full role makes a read wait whose reply is larger than the last.
