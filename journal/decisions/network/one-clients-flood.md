# One HTTP client's flood

## The problem

A gateway's clients shared one window and one queue. Under one's flood, the others were refused half the time or more, and waited as long as it did.

## The design

An operation's handle names its client. The operation is *modest* if that client has at most a quarter as many as the client of the average operation. The plain mean would let a crowd of small clients hide a flood.
A modest operation goes first for the window, is never surplus on a full line, and has a seat at a hot peer's bar. It gets no higher priority there, or a crowd at many gateways would pass every bar.
Among equals, and in a native client, none is modest, so no simulated schedule changed.

That was half of it. Connections share a thread with their peer, whose every round waited behind thousands of them. So a client with over 128 requests open begins 64 in each turn of the thread.

## Trials

Three peers of a development build shared one core with a busy loop, at a niceness of 7 or 14. A flood kept 2,000 connections, each resting 0.5 s after an answer, and a polite client three.
Cells give the polite client's served and refused requests in 10 s, the median of the served, and then the flood's served requests. Each is one run on a busy machine.

| | 16 KiB writes, 7 | 16 KiB writes, 14 | Role writes, 14 | `bench http/role-update` for each core-second |
|---|---|---|---|---|
| Before, and before callers had patience | 25, 26, 0.52 s; 5,164 | 2, 7, 5.1 s; 12 | 1, 11, 2.7 s; 145 | |
| Modest operations | 44, 0, 0.58 s; 8,443 | 4, 0, 3.5 s; 64 | 15, 1, 1.9 s; 21 | 8,900 to 10,900; median 9,800 of seven |
| And 16 in a turn | 183, 0, 0.06 s; 12,727 | 47, **4**, 0.48 s; 1,441 | 32, **1**, 0.80 s; 271 | |
| And failures count for a second | 192, 0, 0.05 s; 12,934 | 42, 0, 0.64 s; 682 | 42, 0, 0.58 s; 2,383 | 7,700 to 11,800; 8,500 of seven |
| **With 64 in a turn** | 129, 0, 0.13 s; 10,338 | 39, 0, 0.66 s; 1,992 | 40, 0, 0.65 s; 1,905 | 8,400 to 10,400; 9,100 of four |

A flood that is refused at once has few unfinished operations, which is why failures now count. 16 in a turn seemed to cost a lone busy client its batches, so 64 was chosen. That may still cost it 7%.

## The price

A flood that fills the gateway's own processor waits instead of being refused: a median of 11 s in the second column, where refusals took 3 s. Refusing it there would cost much of what serving it does.
A client that keeps a full gateway's connections busy loses each after its answer, until it has half. Nothing shares out the memory for uploads and replies. Floods on a full line were not measured.

## A flood of fixed size

[A check of the promises](../../reviews/promises-checked-on-1bcf6e86.md) doubted P107, since 1,500 calls in flight were refused after a median of 1.25 s. The gateway's processor is not the cause.
In one run it had a core of its own, 13% busy, and the holders shared a busy one. Nothing was refused for 12 s. Then 429 calls were, after a median of 2.3 s, and the next 571 after 0.01 s. Then none was for 12 s.

Such a client asks only as fast as it is served, so its backlog does not grow, and no shortage lasts. When a dip makes one seem to, those that have waited are refused first, and only later calls are refused at once. P107 holds from then on, as its condition says.
Serving those that have waited would hold up all later calls for as long again. Nothing was changed.

That is not all of it. [A later check](../../reviews/promises-checked-on-d23e178c.md) saw the refusals for one busy owner stay slow for 14 s, which breaks P107.
