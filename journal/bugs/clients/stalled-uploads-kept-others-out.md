# Stalled uploads kept other clients out

**How it showed.** 64 stalled uploads of 4 MiB made every other upload 503 for two minutes. Small ones on all connections made `/healthz` wait 30 s.

**Cause.** Only unread replies gave up their room, and a connection amid a request was safe for 30 s.

**Fix.** Uploads are counted with their connections, as replies are. One whose client has been waited for 2 s without sending 16 KiB is closed when its memory or its connection is needed. Time in which the gateway itself does not read is not counted.
A holder likewise forgets chunks that have had no part for 2 s, when its room for those is used up.

**Tests.** `stalled_uploads_give_up_their_room` and `stalled_uploads_give_up_their_connections`, in `crates/gateway/tests/http/stalled.rs`, and `uploads_that_have_stalled_make_room` in the peer's `wire`.

**Cost.** At a full gateway, an upload slower than 8 KiB/s is cut off.
