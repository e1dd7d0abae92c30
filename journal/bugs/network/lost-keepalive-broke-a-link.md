# One lost keepalive broke a link

**How it showed.** Busy QUIC links, whose TCP connections are idle, broke 5 s after one lost TCP packet.

**Cause.** Linux applies `TCP_USER_TIMEOUT` to keepalives, counted from the last packet received. At 5 s it had run out before the first probe left, so that probe was the only one.

**Fix.** A connection that a sweep finds with nothing unacknowledged gets a limit of 15 s, with a probe each second from the tenth. The next write sets 5 s again.

**Lost.** A keepalive of our own, which TCP would resend, wakes the process at the other end of every idle link.

**Test.** `an_idle_link_outlives_a_lost_keepalive`, in `crates/links/tests/links/paths.rs`.

**Cost.** Up to three system calls for each link in 5 s. A dead idle link is still found after 15 s.
