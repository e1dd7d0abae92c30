# Python could not tell a slow gateway from a hung one

**How it showed.** Through a gateway on a line of 5 Mbit/s or less, `put_file` gave up files that still moved. And `publish` waited 146 s for a gateway that hung, however small the tree.

**Cause.** Both were guesses from the body's size. A block had 12 s to be taken, but a gateway reads nothing while eight parts cross its line three times each. The answer had the time that 16 MiB need at 1 Mbit/s, since an archive's size is unknown when the request begins.

**Fix.** On one connection the two look the same, so the client asks on another. After half its `timeout` with no progress it requests `/healthz`, and an answer counts as a sign of life. The time for bytes that are under way follows what was really sent.

| The gateway | While the body is sent | For the answer |
|---|---|---|
| Is silent | `timeout` | That, and the time of what was sent at 1 Mbit/s, up to 134 s |
| Answers `/healthz` | `timeout`, and three times the body's time, up to 403 s | The same |

The second row has an end, since behind a balancer another gateway may answer for one that hangs. There the wait is longer than it was. A commit counts as the largest body, and one of up to 64 KiB asks nothing.

**Not chosen.** Giving each block the time of all that is under way needs no question, but a hung gateway would then hold a large upload for 45 s or more. Interim answers would say the same on the one connection, but hyper sends none, and proxies drop them.

**Tests.** Three in `test_slow_line.py`. The first has a line of 16 Mbit/s and a `timeout` of 2 s, so that it can wait for the whole file. The expected failure that it replaces had 1 Mbit/s and 12 s, where the file takes too long for that. With 20 MiB the new test passed on the old client too, since so much fits in the sockets and the gateway. With 32 MiB that client fails each time.
Once, at 1 Mbit/s and the default `timeout`, the old client gave up within 16 s, and the new one stored the 32 MiB in 310 s.
