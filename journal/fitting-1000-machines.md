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
[The relay](a-cheaper-relay.md) then had eight threads, each 62 to 69% busy on average, and bodies' alarms had lost their allowance for a busy host.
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

## 4. Do one-core machines fit, now that a site uses datagrams?

`933e0d10` sends requests and bodies as datagrams within a site and a region too, in pieces of the whole MTU. A returning site takes its duties by degrees, and a host that is short of CPU gives them up.
The simulator and thirteen namespaces show no dials and no failure, but neither has a tunnel that costs more than our own code, or real stolen time. We repeat the run of question 2, on the same 280 machines.

**Answer: at half the rate.** These are single runs, on fresh fabrics. Neither lost a write or gave a wrong answer.

| | 42,000 a second | 21,000 a second |
|---|---|---|
| Failed | 300,980 of 2,464,458 | None of 1,240,859 |
| p99, calm and storm | Over 1% failed in both | 383 and 315 ms |
| Longest without an owner; one view | 55 s; 45 s, two broken promises | 1.6 s; 2.1 s |
| Running peers marked down | 8 | 0 |
| Median machine's peers; client; idle; stolen, in percent | 21; 6; 15; 14 | 8; 3; 64; 0 |
| Its packets a second, in and out | 3,700 | 1,300 |
| Its TCP dials a second | 16 | 1 |
| A peer's links at the end | 289 | 72 |

At half the rate the links and dials are gone, and the return costs two slow seconds. The full rate was worse than in question 2, on machines that lost more time to their hosts, and 99% busy as those saw them. It showed two loops.

- **Lateness moved traffic to dearer paths.** Late datagrams counted as lost, and gates shut, so frames went back to trunks and dials.
- **Hot roles were taken from working owners.** All three holders of such a role got even views 3 to 10 s late. We infer a queue in the tunnel, filled by the callers' datagrams, second copies and retries.
  The new rule for hosts that are short of CPU then gave the role to a holder that was as late, and no activation ended until the load did.

## 5. Does the full size pass now?

Both loops have been cut: late hosts shut no gate, and no role leaves a crowded owner. Only the full size has the hottest role at 2,500 requests a second and a site of 300 returning, so we repeat question 3 on its 255 machines.
If the full rate fails, we look for one that passes. The same machines then answer what happens at twice their capacity.

**Answer: it fits, and misses only its storm p99 of 200 ms.** This is `9fab0737` from `cargo install`, with the method of question 3. No write was lost, and no answer was wrong.

| 150,000 a second | `961e0598` | `9fab0737` |
|---|---|---|
| Failed | 359,888 | None of 8,863,995 |
| p99, calm and storm | Over 1% failed | 190 and 240 ms |
| Longest without an owner; one view | 21.3 s; 32.6 s | 1.55 s; 1.95 s |
| Running peers marked down | 23 | 0 |
| Median machine, as its host saw it | 94% | 60% |
| Its peers; its client; idle, in percent of one core | 76; 15; 72 | 41; 11; 145 |
| Its packets a second; its dials | 28,000; 60 | 20,700; 2 |
| A peer's links at the end, and those with QUIC | 423, 119 | 115, 10 |

This compares whole builds, on other machines. Site 0's own clients had 31% of the slowest requests: the first two seconds of its return had p99s of 2 to 3 s.
After the loss, roles' p99 stayed near 200 ms where it had been 140. The second hottest role had 43% of the slow role requests, and 17 machines lost over 0.6 of a core to their hosts.

**We then wasted three runs.** We left 11 s for the command to reach the machines, it took about 50, and we had queued all three without looking. So the peers started a few seconds before the load, and nothing was preloaded.
They show only that a fabric which is founded under full load, with most reads for absent chunks, refuses most requests for that minute. No acknowledged write that was checked was lost.

## 6. Does it fit 1,000 machines of one core?

Question 5 left 40% of 765 cores free, with smaller chunks. One core must also carry a hot role's packets alone, and each machine talks to up to 999 others through tunnels that close when idle.
No smaller cluster has either, and 280 machines have not run since the two loops were cut. If the full rate fails, we look for one that passes.

**Not answered.** The provider offered no more than 500 machines.

## 7. Does it pass twice, and through the other faults?

The three wasted runs are still owed, so we take the 255 machines again. If there is time, 280 machines of one core then repeat question 4.

**Answer: every promise held, but the goals were missed.** These are single runs of `9fab0737`, on a new set of machines, some without AVX-512. None lost a write or gave a wrong answer. None of the misses was traced.

- **The site's loss again.** 8 of 8,864,067 requests failed. The p99 was 352 ms calm and 447 ms in the storm, the longest wait for an owner 2.01 s, and one view took 1.99 s. The return had six slow seconds.
- **Pauses and a cut, at the full rate.** A fifth of the peers paused from 8 to 26 s, and over 1% of some kinds of request failed for six of those seconds. Twenty sites were cut off from 42 to 60 s, and did not act.
  6.9% of the run's requests failed, and some still did 15 s after the cut. A role waited 27 s, one view took 28 s, and ten running peers were marked down.
- **450,000 a second for 20 s.** The fabric served 370,000 a second, and 346,000 within a second, so this was only 1.2 times what it carries. Twelve running peers were marked down.
  Over 1% failed for 12 s more, and roles' p99 was over a second for 23 s. In the 10 s before the flood, 0.4% had failed.

There was no time for the machines of one core. This cluster also stood idle for about ten minutes, through a schedule that was refused and a late return.
