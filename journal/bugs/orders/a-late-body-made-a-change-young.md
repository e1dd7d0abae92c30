# A late body made a change young

**Found by** an independent test of [the look ahead's fix](given-up-changes-were-made-young.md).

**How it showed.** A `$delete` was pipelined behind a slow download. Its body came 15 s later, and it ran.

**Cause.** A request took its date from the connection's last read. The parser reads the body before the request's task first runs, so that read renewed the date. So did the late rest of a head.

**Fix.** `arrival.rs` dates a request by its first byte, and no later byte changes that. It sees the bytes as the parser gets them, so bytes that were read ahead keep their own date, and two special cases are gone.
A request begins in the last read of the one before it, or in the first read after that one's answer. The parser does not say which. The later date counts only if that read begins with a method.

| Option | Why not |
|---|---|
| Hold back each read's last byte until the parser asks | It is exact, but parses every head twice and splits every piece of a body |
| Always take the earlier date | Every change on a connection that had been idle for 10 s would be refused |

These were reasoned, not built.

**Cost.** A change whose head takes 10 s to arrive gets 503.

**What it can't see.** In TLS, a request counts from the end of its first record. A pipelined head that is cut just before a method's name in a header passes for new. Both are like a request that a proxy held, and a stamp covers them.

**Tests.** `the_late_rest_of_a_change_does_not_make_it_young` and `a_request_is_as_old_as_its_first_byte_wherever_it_is_cut`. The independent test's 144 layouts ran 3 old deletions before, and none now.

## An empty line made a change old

Another independent test found that this fix gave 503 to a change that an empty line precedes in the same packet, on a connection that was idle for 10 s. That read began with no method. Skipping the line, as the test advised, would make a pipelined head young whose last line comes late, just before another request.

So between requests the parser now gets an empty line alone, and the rest waits with its date. If the line ends a head, the parser says so before it reads on. That costs such a request one copy of its first read. `an_empty_line_makes_no_request_old_and_no_old_head_young` tries every cut on the real parser.
