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
