# Making the simulator as slow as real machines

## The problem

The simulator said that a site's loss leaves the p99 nearly alone, and that 400 peers are back 1.7 s after a
full power cut. On 104 real machines the p99 doubled, and they took 16.8 s. On one machine, 4,000 peers took 12.3 s
over a failover that was simulated at 0.77 s. A model that can't show an overload can't be used to cure one.

## What the live records said

We read the clients' records, the peers' events and each machine's CPU time from the 104-machine run.

- The site went dark at 15.0 s, and the others had the view by 15.6 s, as in the simulator. Detection was not the difference.
- Its roles came back between 16.2 and 16.5 s. The time was lost after the view.
- In that second the median machine went from 35% busy to 61%, but its five peers only from 8% to 13%. The rest was
  the kernel and the tunnels, so the cost was packets and not handlers.
- Chunk reads, which need no owner, were slow in the same half second. So something was holding up everything.
- After the full power cut, the machines were about 75% busy for five seconds, and up to a third more was stolen.

## Options

| Option | Outcome |
|---|---|
| Raise `cpu_cost_percent` alone | Not tried. It makes handlers dear, where the records blame packets, and no peer would wait for another. |
| Charge packets to the host as they arrive, as interrupts do | Not built. A burst would hold up every process until its last packet, and the tunnels were ordinary processes. |
| **A queue of processes for each host's cores. Each end pays for packets, bytes and handshakes in its own batch** | Kept. A host lies within a site, so it needs no lock and the trace is the same on any threads. |
| One machine as many hosts, each with its share: half a core for 63 peers | Built, and dropped. The returning site could not borrow idle cores, and had not recovered after 60 s, where the real machine did. |
| **One machine as two queues, for cores and disk, that are updated between windows** | Kept. Sites add up their work, and all later work waits for the backlog. |

The defaults stay as they were, with a fast machine for each peer. Costs like these belong to one kind of hardware, and
older scenario files must keep their meaning. One default was simply wrong, and changed: a stalled link broke after 10 s,
and a live one after 5.

## Fitting

The product was that of `d70f502`, close to what had run live. The machines had been measured at about 55 µs a packet and 3.4 ms
a megabyte. A simulated packet also stands for its acknowledgement, so we began at twice that.

| Packet, megabyte, handshake, clients' cores | Storm p99 | Without an owner | The same after a full power cut |
|---|---|---|---|
| Live | 406 ms | 1.5 s | 16.8 s |
| 110 µs, 3.4 ms, 1.2 ms, 3 | 421 ms | 2.2 s | 43 s |
| 90 µs, 6 ms, 0.8 ms, 3 | 355 and 384 ms | 2.0 s | 37 and 43 s |
| **90 µs, 3.4 ms, 0.8 ms, 4** | 317 to 367 ms | 1.5 to 1.7 s | 31 and 35 s |

The first try already had the shape of the live run, second by second. No setting matched both faults: the simulated power
cut tipped into false verdicts, with 68 to 91 views against 3 live. We kept the one that fits the main job.

One machine took five tries, and is a weaker fit. Three numbers were turned to match two.

| Sync, packet, handshake | Storm p99 | Without an owner |
|---|---|---|
| Live | 7.0 s | 12.3 s |
| 200, 40, 600 µs | Never founded | |
| 80, 50, 600 µs | Never founded | |
| 80, 30, 400 µs | 1.1 s | 2.6 s |
| 200, 40, 400 µs | 2.6 s | 4.9 s |
| **400, 30, 400 µs** | 6.6 s | 12.6 s |

Small changes decide between a slow recovery and none, as they did live. The chosen fit puts most of the blame on the disk,
though the real machine's cores were as busy. Use it to see whether a change helps, and not for its figures.

## The test that counts

A fit proves little. The product was then [changed on the model's advice](../../measurements/storm-tail.md), and run again on 104 machines, with
the costs left alone.

| | Simulated, three seeds | Live, one run |
|---|---|---|
| Site loss: p99, calm | 127 to 145 ms | 128 ms |
| Site loss: p99, storm | 146 to 160 ms | 136 ms |
| Site loss: without an owner | 0.83 to 0.94 s | 0.71 s |
| Full power cut: without an owner | 4.3 to 5.7 s | 4.2 s |
| Full power cut: failed requests | 82 to 1,303 | 194 |

## What it missed

- **The receiver's first window.** We modelled slow start at the sender, with ten of those machines' 60 kB packets. At 4,000
  live peers, chunk writes had a p99 of 388 ms, and simulated ones about 123. The cause was [at the other end](../network/first-window.md).
- **1,000 machines.** With the same costs it gave no failed request and 1.2 s without an owner. Live, 6.8% failed and the hottest role
  had no owner for about a minute. Those machines saturated at 1,000 to 1,500 requests a second, and the fitted ones carry the hottest role's 2,500. [Paying for packets first](../network/hot-roles.md) mended that.
- **Clients.** Each site's had the same cores at first, so the largest site's drowned and the run showed only that. They now
  grow with the site.
- A handler still costs the same whatever it does, so a view that touches 5,000 slots is as cheap as one that touches 50.
