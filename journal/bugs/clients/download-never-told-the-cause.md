# A resumed download never got its bytes or the cause

**How it showed.** An independent tester on live peers took down a file's second part, and asked for a range that began just before it. There was no response at all, at every try. The Python client went round all peers and raised `UnknownOutcomeError`.

**Cause.** The body gave its first bytes and its error back to back, and the HTTP library drops what it has not sent at an error. The Python client also dropped the last partial piece before a cut, and so resumed just before the bad part.

**Fix.** The body waits 100 ms before its error, so each try sends the head and at least what the socket takes. The client keeps every byte that arrives.

**Tests.** `a_download_from_just_before_a_part_that_is_gone_gets_the_bytes_up_to_it` and `test_a_download_that_is_cut_short_keeps_every_byte_and_then_gives_the_cause`.

**Cost.** A failed download ends 100 ms later. The Python client needs urllib3 2.2.
