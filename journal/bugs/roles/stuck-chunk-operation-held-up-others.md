# A stuck chunk operation held up a role's others

**How it showed.** An independent tester on live peers filled a fabric, and had 16 calls of one role wait to store a chunk. That role could then read no chunk, so it could not read the manifest of what it would have freed. One read from a slot without a quorum stopped every 16th operation.

**Cause.** A role's chunk operations go through 16 queues, by their numbers. One that failed stayed at the head of its queue.

**Fix.** A new operation takes an idle queue if there is one. One that fails moves to a second set of 16 queues, which back off and take their operations in turn.

**Test.** `chunk_reads_that_get_no_answer_hold_up_no_others`.

**Cost.** A role can have 32 under way after failures. An operation can still wait for the first attempts of those before it, at most 10 s each.

Only rotating the queue lost, since each failure can take 10 s and would be met in every round. A queue for each operation lost too: thousands would each back off alone, and together never rest.
