# A role's messages go in batches

**Problem.** A receiver kept only its last reply to each sender, so a message left only once the reply before it had committed. That is a round trip and two commits for each, and after an outage new calls waited behind the backlog.

| Option | |
|---|---|
| A window of requests | Argued: they overtake each other and are retried apart, so the receiver would have to queue them, and could not tell a gap from a loss that an operator has accepted |
| **One request at a time, with up to 64 messages or 64 KiB** | Chosen. Order, fencing and retries stay as they were |

**Rule.** A batch begins with the sender's oldest message whose result has not committed, and has only committed messages. The receiver runs each as a turn of its own, and stops at the first that must wait.
It keeps the replies from the batch's first message on, and drops those before it.

**Why it is safe.**

- A message is opened only after the one before it was taken, in this batch or an earlier one. So the receiver's last number still tells every repeat.
- A reply is dropped only by a batch that begins after it, and that leaves only once the reply has committed at the sender. Replies are kept one by one, so a new owner may cut its batches elsewhere.
- A late copy of an old batch begins earlier, and so drops less. What it is told of dropped replies goes to a request that has ended, or to an owner that commits nothing more.
- The answer waits for the commit of the batch's last turn.

**Cost.** The replies of a sender's last batch stay for two minutes, until [a reminder](replies-to-roles-stayed-for-good.md#callers-that-live) frees them. They count as growth, so a full role takes calls one at a time, as before.
A first draft ran a whole batch in one input, so 64 methods of 100 ms would have got the peer marked down. Each side now takes eight turns at a time.

**Result.** 200 calls at once take at most 8 requests, which a test counts. Each used to take its own. `wire/batches.rs` of `peer` restarts either owner at each of the first 29 frames, and catches the planted `batch-forgets-replies`.
