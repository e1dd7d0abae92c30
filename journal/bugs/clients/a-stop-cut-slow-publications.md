# A stop cut slow publications

**Found by** an independent test of late requests.

**How it showed.** Six publications were under way at a peer with `--max-upload 600kbit/s`. 60 s after SIGTERM, four were closed with no answer.

**Cause.** A stop [ends a request that has moved no byte for 60 s](a-stop-misjudged-its-clients.md), since its client may have left behind an unread body. Only the client's own socket counted, so a wait for the peer's line looked the same.

**Fix.** That limit now spares a request whose client is known to wait, and one that has chunks on their way to the holders. What a client that has left can still store is no more than the buffers hold.

**Cost.** A stop takes as long as such requests do. A second SIGTERM still cuts them off.

**Test.** `a_stop_waits_for_a_request_that_stores_chunks_or_whose_client_waits`.
