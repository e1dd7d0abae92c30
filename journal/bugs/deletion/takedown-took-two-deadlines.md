# A takedown took two deadlines

**How it showed.** An independent tester on live peers paused two holders, and then two other peers. One chunk's takedown was answered after 13.5 s, where 10 are promised.

**Cause.** The order had 10 s, and the search for calls that still have the bytes had 10 more.

**Fix.** The search ends with the request's 10 s. If it had under half of them, going without the silent holders would prove little, so the outcome is unknown and the caller repeats it.

**Test.** `a_takedown_ends_in_its_requests_time_and_says_so_if_too_little_was_left_to_ask`.

**Cost.** A holder that is silent for 5 to 10 s may now be left out of the search, and a slow takedown may need a repeat.
