# Clients' links held memory without bound

**How it showed.** 40 links, each with three unfinished frames of 16 MiB, held 1.9 GiB for as long as they stayed open.

**Cause.** Each link had a limit, but there was no sum and no deadline. Likewise, past the budget for queues, each of 8,192 links could still take 1 MiB and a frame in each lane.

**Fix.** `pool/clients.rs`. A client's frame is no larger than a request can be. Unfinished frames share 256 MiB, and end after 30 s without a byte. When that budget or the queues' is passed, the client that holds most loses its link.
A client's QUIC connection may have 16 MiB unread, where it had 256. quinn does not say what it holds behind a gap, so only 32 clients get a connection, which makes 512 MiB.

**Lost.** Not reading at the limit would let stalled clients block sound ones.

**Tests.** `crates/links/tests/links/clients.rs`.

**Cost.** A client whose link is closed sends its requests again. A peer's further clients on lossy paths stay on TCP, which is slower there.
