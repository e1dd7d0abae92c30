# Direct links or trunks

## The problem

A peer sends to any one distant peer about once a minute, so each direct link is cold: it has a handshake to pay, a first window of 14 kB, and no idea of the path's loss.
A better [congestion controller](congestion-control.md) can't help a link that has never carried anything.

## Options

Each row is one run of `wan/run --profile ordinary --seed 1`, alone on an eight-core machine. Cores are those of peers, clients and relay together, before the fault.
All but the first use QUIC with the same controller and parity. They were switched at run time between `698cad4` and the commit that [forwarding](forwarding.md) names.

| Crossing | Calm p99 | Storm p99 | Cores |
|---|---|---|---|
| Direct TCP, `19a02d8` | 1,130 ms | 1,415 ms | 2.83 |
| Direct, each link for itself | 439 ms | 435 ms | 3.84 |
| Direct, with a process's links to one site sharing what they learn | 363 ms | 258 ms | 3.92 |
| Mixed: bodies by trunk, and small frames direct | 258 ms | Collapsed at the site's return | 6.36 |
| Trunks | 131 ms | 299 ms | 4.46 |
| Trunks, with `--cold` clients | 142 ms | 372 ms | |
| **Trunks, with receivers that read in batches** | **129 ms** | **180 ms** | **2.94** |

The last row also sent 2.92 GB where the first sent 4.12, because few bodies were hedged.

## Why trunks

- **Direct links flatter in `wan/`.** There one client sends all of a site's traffic, so sharing within a process is sharing within the site. With gateways and
  cache homes the senders are all of a site's peers, and each would start cold. We did not build sharing between processes: it needs a message for each change of window, and still pays the handshakes.
- **One sender sees the whole pair of sites.** It can order calls before bodies, and one window adds up to what the line carries.
- **A site behind NAT needs standing links anyway.**
- **Mixed was worst.** It kept every direct link and added the trunks, so it paid for both.

## What trunks cost

Two more local hops, and an end that pauses holds up its pair of sites until it is passed over. Failure detection therefore stays on direct links.
Trunks alone did not stop the collapse on thin lines, which came from asking again for bodies that were only queued: see [flow control](flow-control.md).

## A wrong guess

We took the storm's tail on the clean profile, 374 to 416 ms, for a fault of the transport. It was the machine: 50 returning peers saturated its eight cores for a second.

## Over `wan/`'s relay, with the cache and flow control

Storm p99 in ms for seeds 1 to 3, with the failed requests of about 86,700 in brackets. The build uses so much more CPU at a site's return that the machine decides the figure.
None of these has [the last fix for a healed cut](flow-control.md#when-a-cut-heals), which is aimed at the failures of the runs that did not collapse.

| Build and machine | `ordinary` | `--cold` | `clean` | `thin` |
|---|---|---|---|---|
| `19a02d8`, alone on 32 cores | 1,470 (3), 1,410 (4), 1,269 (0) | | | |
| Shortly before `6dbe8f6`, on 32 cores beside two other loads | 142 (0), 144 (0), 142 (42) | | | |
| `f71a584`, alone on 8 cores | 263 (23), 314 (24), 1,585 (203) | 296 (54), 291 (17), 2,072 (222) | 673 (213), 229 (11), 343 (48) | 631 (63), 485 (64), 480 (62) |
| `6dbe8f6`, two at once on 32 cores | | 10,000 (782), 183 (0), 213 (0) | | |
| `6dbe8f6`, three at once on 32 cores | Over 10,000 (589 to 5,943) | | Over 10,000 (2,509 to 9,669) | Over 10,000 (2,024 to 9,924) |

In the last row the load generator itself lagged by up to 7 s. We take that for a lack of CPU, but did not record it.
`selvedge run scenarios/ordinary-internet.toml` gave 1,107, 156 and 176 ms beside one other run on 32 cores, and 14,002 (3,853), 281 and 337 alone on eight.

Garage 2.2 had one node at each site, three copies, no fsync, the same chunk sizes and skew, and the same loss of power. These are single runs on eight cores.
On `ordinary` it failed 13,807 of 62,814 requests, and its calm median read took 767 ms. On `clean` its calm p99 was 339 ms for reads and 865 for writes, and 3,334 requests failed.

## The rules in detail

- A site deals its trunks out evenly among its peers. Each end has a spare, which takes over when the first is later than the site's other peers.
- Failure detection, views and health reports go direct. So does traffic between sites under 5 ms apart, to a site of fewer than five peers, or to or from an overloaded peer
  (above 1,024 peers, only if the link is open), and so do large bodies if the trunk has only TCP. For 5 s after most of a site comes back, callers avoid its trunks, holders and cache.
- Where a trunk loses under 1 packet in 2,000, a sender passes it by, which saves two hops. It opens links to up to 256 peers that it often asks, or in a fabric
  of up to 256 peers to any. Requests, small records and chunks that fit TCP's first window take those links. That window is about 14 kB on the internet.
- The distance to a site is the shortest round trip seen. Sites that move apart get a trunk only when their peers restart.
