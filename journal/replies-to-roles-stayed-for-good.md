# Replies to roles stayed for good

**How it showed.** An independent tester on live peers had short-lived roles each call one hub for 100 kB. After about 315 of them, peers of 128 MiB refused every new role. Deleting the callers and the hub freed nothing.

**Cause.** A receiver keeps its last reply to each sender, in case the sender asks again. Only that sender's next message replaced it, since nothing else shows that the sender has committed the reply.

**Fix.** A reply of over 1 KiB goes back as a message, as an async method's does. It leaves the outbox once the caller has committed it. Every release reads such a reply.

**Test.** `a_role_keeps_no_large_reply_for_a_role_that_has_it`.

**Cost.** Such a call takes one more trip and one more commit on each side, and its reply waits behind a message that the caller can't take. Smaller replies still stay, and so does a large one that an older release stored, until its sender's next message.

| Option that lost | Why |
|---|---|
| Drop the replies at a deletion, or after a time | A caller that asks again would get an error for a call that has run |
| Run a read again in place of keeping its reply | An older owner would take the empty record for an async method's, and the caller would get an error |
| Turn a kept reply into a message after a minute | It sends the bytes twice, and keeps every such role loaded |
