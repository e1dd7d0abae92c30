# What is left of a request

The goal was to cut rounds and packets toward their floors. [Chunks in the caller](../decisions/network/chunks-in-the-caller.md) and [a guided build](../decisions/tools/guided-build.md) gave most of the gain.
This is what remains, and why little else was built.

## The rounds

Each round of the event loop was timed and labelled with its inputs. It is one run of 50 peers in five sites, with 37.5 requests a second each, on the ordinary network, with 4 MiB of chunks in each client.
The build was a development one from before near datagrams. A request took 584 µs, 2.5 wake-ups of the loop and 1.5 of disk threads, 12.6 packets and 39 kB.

| A round that | For each request | µs each | Share |
|---|---|---|---|
| Serves a chunk that it has | 0.32 | 260 to 320 | 15% |
| Misses the cache; takes the fill | 0.07; 0.07 | 284; 320 | 7% |
| Answers a query; a witness | 0.18; 0.18 | 220; 175 | 12% |
| Takes a call; a record; an acknowledgement; a reply to hand over | 0.06; 0.12; 0.13; 0.10 | 350; 210; 164; 87 | 13% |
| Takes a chunk to store | 0.08 | 330 | 4% |
| Hears that a sync has ended | 0.29 | 135 | 7% |
| Has only timers or the detector's frames | 0.18 | 220 | 7% |
| Has only a second copy, or nothing | 0.11 | 135 | 3% |
| The disk threads | 0.30 syncs | 230 | 12% |

The rest is carried frames, comparisons of slots and mixed rounds. No row can lose more than about 4% of the whole.

## One handed-over reply, not two

An owner gave its reply to each replica from which it would arrive sooner. Simulated, 64 peers in eight sites, role writes alone, seeds 1 to 3:

| On the ordinary network | Packets a write | Wake-ups | p99, ms |
|---|---|---|---|
| To both | 21.2 | 12.0 | 129, 129, 129 |
| To the better one | 19.1 | 11.4 | 158, 134, 157 |

**A wrong guess:** that the second was waste. It covers a burst of loss on the first. So it is left out only where a peer's datagrams show no loss.
There the main job's mix on rented machines falls from 5.82 packets a request to about 5.75.

## Logs written in place

A thread wrote 300 bytes and synced them 200 times, on ext4 on a busy virtual disk, in two runs:

| | µs of CPU | Sleeps |
|---|---|---|
| Appended, as now | 296, 238 | 3 |
| With `O_DSYNC` | 270, 216 | 3 |
| Into space that was set aside | 267, 201 | 3 |
| Over zeros | 234, 315 | 3 |
| Over zeros, past the page cache | 208, 201 | 3 |

The waits cost, and not the file's length. At best a quarter of the journals' syncs would go, or 2% of a request, for a new format whose end recovery must find.

## Not built

These are estimates. Packets are shares of the 7.5 that a request sent [at full size](where-the-time-goes.md).

| Option | Gain | Why not |
|---|---|---|
| A home fetches only at a chunk's second miss | 6% of a rented machine in the first minute, and 13% in the first seconds | A fifth more bytes between sites, and more far reads. Clients' ways to far holders are colder than homes', and only a run at full size could show what that does to a cold start |
| No word that a chunk is coming | 3% of the packets | A paused home would cost its readers a second far round trip |
| Probing each machine once, not each peer | 3.5% of the packets, with eight peers a machine | Its other peers would fail over a view later |
| The disk thread sends the acknowledgement | 4% of the CPU | A datagram would be numbered and sealed long before it leaves, and off the loop |
| The far replica's record wakes nobody, and shares a later sync | 3 to 5% of the CPU | It is the one that commits when the near one is lost, so the p99 would rise as above |
| The reply to hand over travels with its record | 1.5% of the CPU | The record would wait for the owner's disk, which today may stall |
| Fewer `stat` calls and timer settings | Under 1% in all, though they are a third of the system calls | Each `stat` guards against a deleted or replaced file |
