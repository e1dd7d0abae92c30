# Changes that were given up became young again

**Found by** two independent tests of the fix for [requests that their senders gave up](requests-that-their-senders-gave-up.md), on real peers.

| How it showed | Cause |
|---|---|
| Over HTTPS, a role's deletion ran 32 s late at a paused gateway, and a private dataset turned public | The kernel dates a socket's newest byte, which was the sender's TLS goodbye |
| A stamped `$delete` ran 54 s late, when its body came over a healed line | Only the head's age was checked |
| A deletion and a file's takedown that had waited 9 s acted at 13 s | Their operations got 10 s anew |
| A publication retired a newer version 24 s after its sender had closed | The guard noted the new revision before it refused, so the retry passed. And any bytes of a body counted as a sender that waits |

**The rule** is now that a request has one date, which goes with it to where it commits.

- It arrived when its socket was last found empty. That is asked of the kernel each second, and before a reply. A new connection counts from when it was made.
- `$` methods go as `Operation::LateCall`. One that has waited for its role's activation must be sent again, which reading the code showed to be a further gap. A takedown's orders carry the age until the first has broken the file; an erasure is then finished, since half of one helps nobody. A dataset's basis is dated back by the age.
- Only a publication or an ordinary call with no stamp may take longer, since its body may. It counts as waited for while its connection is open both ways and the sender's kernel answers keepalives. After 10 s of silence, a publication keeps the revision that it had.

**Checked:** every route that is not a read. Orders about pins, chunks, peers, kinds and losses had their age already, and `declare` takes it after its body. Chunks and files only add what their bytes name. An ordinary call may still run after its timeout once it has left the gateway, as promised.

**Not chosen.**

- `SO_TIMESTAMPNS` on the first byte: TCP gives merged packets the newer stamp.
- The runtime's word that a socket is empty: after a pause its timers can fire before it has asked the kernel.
- Bytes as a sign of life: megabytes outlast a close in the two kernels, ahead of the FIN.

**Cost.** An idle connection wakes once a second, and a request on one may count as a second older than it is. After a gateway's pause of 10 s, all changes that arrived during it are refused. A file whose lists take over 10 s to read, one for each 16 GiB, must be taken down with the command line. A sender that shuts its side has only 10 s for a publication in one step. A `$` method of an idle role takes one more try. A quick request saves a `getsockopt`.

**Tests.** `later_bytes_do_not_make_a_change_young`, `a_late_body_counts_only_while_its_sender_is_known_to_wait`, `a_change_that_has_waited_gets_no_new_time`, `an_operators_call_gets_no_new_time_while_its_role_is_activated` and `a_deletion_that_has_waited_has_only_the_rest_of_its_time`.

## What an independent test of the fix found

- **TLS has a goodbye of its own.** An `asyncio` client closed its connection, and its publication retired a newer version 22 s later. That client sends `close_notify` and keeps TCP open, so its kernel answered every keepalive. While a request takes long, `goodbye.rs` now looks ahead in the decrypted stream for its end. The test is `a_goodbye_in_tls_alone_shows_that_a_sender_has_left`.
- **A fresh write got 503 on a kept connection,** a regression. After an early 401, hyper drained the body, and that read passed for the next request's arrival. An answer that leaves a body unread now ends its connection, which costs that client a new one. The test is `a_body_that_is_left_unread_ends_its_connection_and_so_dates_no_later_request`.
