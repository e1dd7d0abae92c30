# Two moments in a queue renewed a read's 10 s

**How it showed.** An independent tester on live peers had a read of 37 bytes refused after 13.8 s. Its slot's holders were dead or catching up, and the same peer served files of several MB meanwhile.

**Cause.** Time in a moving queue is free, and a wait goes on while a read tries again where it has failed. Nothing ended that wait if the read then stayed out of the queue. When it next queued for a moment, as for a new holder, all the time in between was given back.
This was found by reading, and a test gives 14.06 s that way. The live record fits, since the refusal came 10 s after a new view, but it is too coarse to prove that this was the cause.

**Fix.** A read that has not been in its queue for 2 s begins a new wait. The same goes for a write.

**Test.** `the_time_between_two_moments_in_a_queue_counts_against_a_read`.

**Cost.** None in format or protocol. A break of under 2 s is still free.
