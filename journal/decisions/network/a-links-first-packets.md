# A link's first packets

## The problem

After a blackout, [136 live peers open all 9,200 links between them](../../measurements/the-live-blackout.md) within 7 s. On rented machines a packet costs about 150 µs at each end, and a handshake's cryptography about 190 µs.
So what a new link costs there is its packets. A dial, a question and its answer took 11.

## What each change gains

| Added in turn | Packets, on loopback |
|---|---|
| Before | 11 |
| The dialler's last words of TLS share a write with its hello and first frames, and its kernel lets that write acknowledge the other's | 9 |
| The listener's kernel lets the answer to TLS's first message acknowledge it | 8 |

`a_new_link_and_its_first_answer_take_eight_packets` counts them. Linux does the same by itself once a connection has answered something, so an open link is as it was.
Probes and enquiries share the port, and get prompt acknowledgements back when they are told from links. The gateway's port is left alone, since a client with Nagle's rule would wait 40 ms.

**The live blackout hardly shows it.** Over whole runs, on three seeds, TCP's segments were 1,076, 1,054 and 1,063 thousand before, and 1,033, 1,070 and 1,009 after. Retransmissions halved, from about 6,400 to 3,300. Failures did not change.
With 34 processes on each core, many answers take over 40 ms, and the kernel then acknowledges for them. The gain on rented machines was not measured by itself.

## Not built

| Option | Why not |
|---|---|
| TCP's third packet carries TLS's first | The listener would time the dialler's process, not the path, and take near peers for distant ones |
| Resuming sessions, or remembering checked certificates | After a blackout each peer meets each other once, and has forgotten everything |
| A budget for the handshakes of one round | A round accepts 32 at most. After a blackout the votes need new links too, so a budget could delay what it is to protect |
| Fewer acknowledgements on open links | They are 46% of a blackout's segments, but a link's frames are over 40 ms apart. Only datagrams avoid them |
