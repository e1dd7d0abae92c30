# Saying where a request waited

A histogram shows that requests are slow, but not which, or for whom they waited.

| Option | Against |
|---|---|
| A trace through every peer | Bytes in each frame, and a clock on each step, for the one request in a thousand that matters |
| `Server-Timing` on every response | A string and 60 bytes for each, on a path where a packet is the main cost |
| A timer that looks at a request while it waits | A timer for each request |
| **Note slow operations as they end, and find words later** | It names the peers that were asked and the last refusal, but not what a holder itself waited for |

The router compares each operation's age once, and keeps the last 64 slow ones of gateways, with no text. The gateway reads the clock three times. Only a request of 250 ms or more visits the peer, which joins the two by client and time, and prefers the role or chunk in the path.
Under overload every request is slow, so at most 50 a second are explained. The cost was counted, and not measured.

The request's arrival in the kernel is not a part. The gateway knows only when the socket was last found empty, which on an idle connection is far too early. So a peer whose whole thread is late shows that only for the requests that it had begun.
Native clients' requests are not listed.

## Alert rules

They replace the manual's table. A method's counts begin with its first run, so `increase` alone never fired for a method that panics on its first call, or whose peer has restarted after a runaway. A new series now counts whole.
The table's `healthy == 0` for 15 s would fire at every rollout, so it waits five minutes, and a peer's own trouble one.
