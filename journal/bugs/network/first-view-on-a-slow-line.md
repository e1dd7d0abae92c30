# A client gave up while its first view arrived

**Found by** an earlier check of slow lines, and named again by an independent reading of the known issues. At 5 kB/s a view of 460 kB takes 90 s, and every command failed with "no peer answered".

**Cause.** `Client::connect` gave the whole view 10 s.

**Fix.** It waits again for as long as more of an unfinished frame has come. A line that dies amid the view now costs up to twice the timeout.

**Test.** `test_a_client_waits_for_a_first_view_that_still_arrives`, which was an expected failure. As written it could never pass: it took the view for 60 kB, and allowed 60 s. Its relay also kept its window shut for over the 5 s after which a link breaks, which no line does. It keeps its rate and its view, and its limit now follows from them.
