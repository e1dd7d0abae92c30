# A model of one-core hosts that fails as they did

## The problem

On 280 rented machines of one core, `954cd35a` failed 8.4% of Lanternway's requests, and near datagrams brought that to 4.0%. The [host model](host-model.md) passed both.
It had one client for a whole site, with cores of its own. So it had 60 callers where the machines had 1,400, and no client ever sat on a slow machine.

## The model

`clients = true` gives each host a client, which takes turns with its peers and waits in the same queue of packets. The peers of a host share an IP address, and a fifth of the load goes through gateways.
One host in 28 loses 45% of its time. `scenarios/one-core-hosts.toml` has the settings. Only `packet_us` was fitted, in two tries. These are single runs, of 12 s and with no fault.

| | `954cd35a`: machines | Model | Near datagrams: machines | Model |
|---|---|---|---|---|
| Failed | 8.4% | 4.5% | 4.0% | 3.2% |
| Of role requests; of chunk requests | 17.9%; 4.8% | 7.0%; 3.6% | 12.3%; 1.0% | 5.1%; 2.6% |
| Running peers marked down | 8 | 7 | 3 | 6 |
| Longest without an owner | 72 s | 0.3 s | 16 s | 15 s |
| Median host busy or stolen | 83% | 78% | 76% | 74% |
| Its packets a second | 3,500 | Not comparable | 2,900 | 2,440 |
| The two hottest roles' share of the slowest role requests | 62% | 42% | 87% | 40% |
| Ten clients' share of the slowest chunk requests | 93% | 62% | 65% | 79% |

With `packet_us = 120` the old build failed 2.0%. The model fails both builds, in the same order and for the same two reasons. It is kinder to hot roles than the machines were, and harder on slow hosts.

## Where it is wrong

- Stolen time makes a host evenly slower. Real hosts lose it in bursts, and not always the same ones.
- Packets may take 95% of a core, so a drowning peer runs about once in 0.7 s.
- Packets between the processes of one host cost as much as any, and HTTP costs only its packets.
- One write of datagrams costs one packet, so sending each twice is free.

`scenarios/hot-busy-hosts.toml` stands for hosts that are 70% busy by making them 3.33 times as slow. Their capacity is right, but a backlog makes waits three times too long. It runs in 20 s.
