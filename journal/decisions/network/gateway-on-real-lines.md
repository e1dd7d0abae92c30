# The gateway on thin lines, behind proxies and in small containers

| How it showed | Cause | Now |
|---|---|---|
| On a busy 5 Mbit/s line, 23 of 40 downloads were cut off as unread, and no newcomer got 503 | A full socket takes no write for many seconds, and only writes counted | Acknowledged bytes count. So do bytes on their way, for 30 s, since a full line pauses TCP for longer than 2 s. None of 40 is cut, and 24 get 503 |
| Behind default nginx a download stopped at 1 GiB | nginx pauses while its buffer drains, and an unread reply was closed after 120 s | The timer is gone. The budgets already close a stalled reply when its room is needed |
| Over HTTPS, a refused upload became an unknown outcome after 34 s | The gateway drained for 2 s, and urllib3 reads no answer after a TLS error in sending | The gateway drains for up to 30 s, which helps any client, and the Python client reads the answer, which covers any size. A refusal now takes as long as its upload, up to those 30 s |
| 64 uploads took 317 MiB of an allowed 256 | Their budget was fixed | It is a quarter of the memory. They take 115 MiB, and 53 of the 64 must be repeated |
| An expired certificate replaced a good one | No dates were checked | A renewal is refused. A start only warns, since the peer's data matters more than its HTTPS |
| A half-closed call ran and got no answer | hyper took the end of input for a client that had left | It is answered. A request whose client has closed now runs to its end |
| A slicing cache got 416 for an empty file | No range fits it | The range is ignored |
