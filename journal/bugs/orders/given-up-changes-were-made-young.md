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

A later independent test of the clients found that both mends were special cases.

- **A goodbye hid behind later bytes.** After a pipelined request or a stray CRLF, the look ahead saw only those, and the publication retired a newer version. It now reads up to 16 KiB ahead, and a sender with more unread is not known to wait.
  That holds for plain TCP too, whose close waits behind a full window. So a publication of over 10 s gets 503 if that much is pipelined behind it.
  The tests are `a_goodbye_is_heard_behind_later_bytes_and_those_are_kept` and `a_sender_is_not_known_to_wait_while_its_goodbye_may_be_far_behind`.
- **Fresh writes still got 503,** if their heads came with the end of the body before, or long after a stray CRLF. The socket guessed from its stage which read began a request. The guess is gone: the parser reads only for want of bytes, so a request is dated by the last read before it begins.
  The test is `a_fresh_change_is_not_dated_by_earlier_bytes_of_its_connection`.

**The fix caused a loss.** An independent test of it pipelined a `DELETE` behind a slow publication. The look ahead's first read renewed the connection's date, so the `DELETE` ran at 19 s and erased a later write. A look ahead now leaves that date alone (`a_look_ahead_makes_no_waiting_request_young`). So a change that is pipelined behind a request of over 10 s is refused, however young it is.
