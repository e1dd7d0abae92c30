# Fitting Lanternway to 1,000 machines

[The last attempt](full-size-on-an-ordinary-internet.md#1000-machines) failed 61% of its requests. Since then small frames and most bodies go as direct datagrams, which have never left one machine.
Each question below was written before its machines were started.

## 1. What does a datagram cost on a rented machine?

On one machine a packet costs a few microseconds, and every path carries 1,500 bytes. Rented machines send through a tunnel on their own core, with packets of either 1,500 or 60,000 bytes.
The estimate of 50 µs a packet and 10 ms a megabyte was fitted to TCP and QUIC. Do datagrams use the large packets, and how much of one core do four peers, a client and the tunnel take at 150 requests a second?

Twelve machines of one core answer that, in four sites. They also show whether `bench/many_hosts` works with a real loss of power.

**Answer,** from one run of `c9545047`. No request failed, and none was lost. The median machine was 37 to 50% busy by its own count, and 56% as its host saw it.
Its peers took 12% of the core, its client 5%, and the tunnel and the disk's drivers about 20%. It passed 2,100 to 2,800 packets a second, so bodies did use large packets.
The storm p99 was 280 ms. All of it came from the site's return, when the p99 of one second was 1.7 s.

The simulator gave the same fabric 15%, with the hosts of `lanternway-shared-hosts.toml` and no client on them. It gave the full size 30 to 35%, and no failure.
So it is about three times too hopeful, and it says that sixty sites cost twice what four do. If both hold, the full size just fills its machines.

## 2. What do sixty sites cost, and a first packet above 256 machines?

Above 256 machines, a tunnel closes when it has been idle for half a minute, and the next packet waits for it. Direct datagrams need every machine to talk to every other.
Neither one machine nor the simulator has that. 280 machines of one core are about the fewest that do: 1,120 peers in 60 sites, at 42,000 requests a second.

**Answer,** from one run of `c9545047`. The provider listed no missing link, and the machines were full: the median one was 90% busy as its host saw it.
5.4% of the requests failed, from the first seconds on. No write was lost and no answer was wrong, but nine running peers were marked down, and the promises of an owner and of one view in 30 s broke.
By our mistake the site came back at 41 s instead of 27, which may have lengthened those waits.

| For the median machine, 10 to 15 s into the load | 12 machines | 280 machines |
|---|---|---|
| Peers; client, in percent of the core | 9; 5 | 20; 6 |
| Idle; stolen | 59; 2 | 28; 6, and up to 32 |
| Packets a second, in and out | 2,100 | 4,400 |
| The same before the load | 300 | 670 |
| Datagrams received a second | 400 | 660 |
| MB a second | 11 | 20 |
| TCP dials a second | 2 | 18 |

So about 70% of the packets were still TCP. The median peer had 249 links, each with its keepalives, and 18% of its frames were carried for others.
Callers' own windows refused 86,000 requests, and peers 9,000. The run can't tell a first packet's delay from that of a full machine.

We first suspected the second copy of each datagram, since no pair hears enough from the other to call its path lossless. In the simulator those are 1.6 of 22 packets a request.

## The tenth on one machine

Full size waited until `lanternway-tenth` fitted 32 cores. It first got worse: `b94f9a7e` refused 55,875, 33,935 and 15,580 requests on three seeds, mostly for a full line, with 4.4 to 5.4 frames a request.
[The relay](../decisions/tools/a-cheaper-relay.md) then had eight threads, each 62 to 69% busy on average, and bodies' alarms had lost their allowance for a busy host.
`961e0598` has a relay thread for every two cores, that allowance, and fewer wake-ups for writes. It failed no request on three seeds, with 3.0 frames each. We did not try those changes apart.

## 3. Does the full size pass with ordinary packets?

The simulator passes `lanternway-ordinary-hosts.toml` on `b94f9a7e` with a storm p99 of 157 ms, and hosts that are 20 to 29% busy. Three times that would still fit.
Only 4,000 live peers can show the hottest role at 2,500 requests a second, a site of 300 returning, and what 1,500-byte packets cost in a tunnel. We use 255 machines of three cores, as before.

**Answer: not yet.** These are single runs of `961e0598` from `cargo install`, each on a fresh fabric, with seed 1 and Cubic. Sites lay in eight regions, 10 to 120 ms apart, with 0.5% loss each way.
Those of one region were about 2 ms apart, without loss, so they used TCP. Processors differed, and some lacked AVX-512. Most machines ran 16 peers and a client, whose HTTP went to those peers.
Site 0 had 14 machines for its peers, and five for its 15 clients. No run lost a write or gave a wrong answer. Failures leave out the stranded.

| | 150,000 a second | 90,000 a second |
|---|---|---|
| Failed | 359,888 of 8,861,819 | 15,548 of 5,289,035 |
| p99, calm and storm | Over 1% failed in both | 398 and 1,509 ms |
| Longest without an owner | 21.3 s | 3.5 s |
| One view after the return | 32.6 s, a broken promise | 1.6 s |
| Running peers marked down | 23 | 4 |
| Median machine, as its host saw it | 94% | 71% |
| Its peers; its client; idle, in percent of one core | 76; 15; 72 | 50; 12; 134 |
| Its packets a second, in and out | 28,000 | 17,600 |
| Its TCP dials a second | 60 | 37 |
| A peer's links at the end, and those with QUIC | 423, 119 | 319, 90 |

The machine's own counts are of seconds 10 to 15. In the second run the site came back at 31 s, a few seconds late. One more run was lost, since its command reached the machines after its start time.

- **A few machines are far slower than the rest.** Their hosts took over 0.6 of a core from 15 of them, and up to 1.9. Their peers keep full shares of slots, cache and roles.
  At 150,000, the hottest role had 39,000 of the 49,000 role requests among the slowest 2%.
- **The site's return is the storm, not its loss.** At 90,000 the loss cost one second with a p99 of 1.4 s, and the return 20 s with p99s of seconds. Four fifths of the failures were site 0's own clients'.
  One of their machines made 640 dials a second as the site came back. They had half of the slowest requests at 150,000 too, and may have had too few machines.
- **Links still multiply,** though requests need none. We did not trace who opens them. Sites of one region, and each client's trunks, are the suspects.
- **The simulator was wrong again,** at 20 to 29% against 94%. It has one client for each site, on a host of its own, and no gateways, stolen time or acknowledgements.

A last run had 15,000 requests a second, and the other two faults. Every promise held.

- From 10 to 35 s a fifth of the peers paused for 2 to 4 s, every 5 s. No view changed, and no request failed.
- From 45 to 70 s twenty sites were cut off, and did not act. 19,135 of the whole run's 1,232,154 requests failed, and the longest wait for an owner was 6.5 s. One view came 2.2 s after the cut healed.
- During its read-back, seven running peers were marked unreachable for a few seconds. That was not traced.

We did not go on to 1,000 machines of one core, since 280 had been full and their main cost, TCP within a site and a region, is unchanged.
