# A stop cut clients that moved, and waited for one that had left

**Found by** independent tests of access and of the design.

| What showed | Cause | Fix |
|---|---|---|
| One SIGTERM cut 196 to 294 of 400 small replies under `--max-upload` | A connection counted as idle once its reply was made, unless the reply had a charge | It is idle only when the body has ended and no write waits, for the socket or the cap |
| It cut `curl --limit-rate` | That reads megabytes, and then keeps its window shut for over 10 s | Bytes that a reader takes earn it a rest, at 16 KiB/s and up to 2 minutes. The first 256 KiB earn nothing, since a kernel takes those unread |
| A peer still ran 75 s after SIGTERM, cutting a sparse 4 TiB file for a client that had gone | The gateway answers clients that shut their side, so hyper never looks for the end | The socket's state is read every 2 s while a request runs. 30 s after its client has closed, the request ends, stop or no stop |

An independent test of the third fix left amid a longer upload. Its goodbye then waited behind the unread body, and the stop hung as before. So a stop also ends a request that has moved no byte for 60 s, even a publication whose client still waits. Keepalives end it when there is no stop.

**Cost.** A stop can wait 130 s for a reader that took much and then died in silence. A client that shuts its side gets no answer that takes over 30 s.

**Tests.** `a_stop_cuts_no_small_reply_that_waits_for_the_cap`, `a_stop_waits_for_a_reader_that_rests_after_a_burst` and `a_publication_ends_when_its_client_has_left`. Each fails without its fix.
