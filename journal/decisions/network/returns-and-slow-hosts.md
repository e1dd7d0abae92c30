# A site's return, and hosts that are short of CPU

[At full size](../../measurements/fitting-1000-machines.md) these two caused most failures. Figures here are simulated single runs on seed 1, unless they say otherwise.

## What the live records showed

- While site 0 was dark, its HTTP requests waited for a gateway. Ten seconds of them met its peers as soon as those listened, 2.7 s before a view listed them. Each peer then made about 250 dials, and had about 200 QUIC links.
- Its native clients did well while it was dark, and were refused for 20 s once it was back. Four of their five machines had over a core idle, so the set-up was not at fault.
- Elsewhere most slow requests came from a few clients. We take those to be on the machines that lost most time to their hypervisors.

The simulator had neither gateways nor stolen time. With both, 480 peers on hosts that are 55 to 70% busy showed each collapse. We then counted dials and frames by kind, second by second.

## The return

Most of these rules hold only above 128 members.

| Seen | Rule |
|---|---|
| A peer that no view lists has no trunk and no datagrams, so each request dialled its holder, and the answer dialled back | It holds its callers' requests until it is listed, for at most 4 s |
| Late ends seemed dead, so frames dialled round them, which made them later | A starting site counts as late. While hosts are late, a process opens one such link a second |
| Clients took late answers for a full line, and so turned to the cold cache | Only downloads do. Cache, reads and clients' trunks then return one by one, over 10 s |
| Each gateway began 64 requests at once, the stalest first | Its window opens from two, with the newest |
| Each owner reminded its returned replica every 0.4 s | Every 4 s, while the others are a quorum |
| Each peer asked five others to dial it | One a second |
| Callers pinged every site whose answers were queueing | Silence must last 0.4 s, and a late caller pings once a second |

The first two rules alone cut the dials by more than half, and the site still never recovered. That site was a fifth of the fabric, and later runs have 64 of 480 peers there.

| With | Failed | The site's HTTP is slow for | Storm p99 | Longest without an owner |
|---|---|---|---|---|
| The first three, and a window that only starts small | 5 | 8 s | 802 ms | 1.9 s |
| All but the wait before a ping | 0 | 5 s | 608 ms | 2.2 s |
| All | 0 | 5 s | 470 ms | 1.8 s |

`scenarios/site-returns.toml` failed 1,060 requests before, and none after. We did not switch the rules off one by one.

## Slow hosts

A caller remembers a slow peer for a second, and in a large fabric asks each less often than that. So the peer says so itself, in the view's record of its [uplink](homes.md), and reads, cache and gathering go elsewhere.
With a tenth of 480 peers' hosts at half speed, 5,196 requests failed before. With this and the rules above none did, the p99 was 176 ms, and no role moved. `scenarios/stolen-time.toml` went from 1,006 to none.

**Moving hot roles failed.** At first an owner with 100 requests a second gave its roles up after 6 s of lateness. On 280 live machines of one core, a hot role's callers had filled the queues of all three holders.
The role left its working owner, and no other could start it for 55 s. Reports also made a view every 3 s. Now a role leaves only a host that is 150 ms behind, has no crowd, and hears no late fellow holder.
Once a twelfth of the fabric is listed, reports are made only every 15 s. Neither change has been run on those machines.

## Still open

- The goal of a storm p99 under 200 ms is missed. A returning site's own HTTP requests are slow for 5 to 8 s, and 100 peers take their roles back in one view, each with a short gap.
- A hot role stays on a slow host, which only loses its reads.
- Callers of a late role still retry, hedge and poll its replicas, and no role starts while round trips take seconds.
- A slow host keeps its copies and its own HTTP clients, and [now](shedding-sooner.md) sheds its trunks and roles. A queue before the kernel's stamps, as in a tunnel, does not count as a shortage.

## The stored format

In `0d25851f` the strain was a new field of the stored `Uplink`, under unchanged rules. So it could not open the folder of a peer that had run with `--max-upload`. Now snapshots list strains apart, and only rules 6 take them. The sample `rules-5` has such a peer.
