# Modelling the internet

## The problem

`run` and `sim` both added delay above the transport. Both gave the main job a p99 of about 150 ms. A throwaway relay, which carried the real packets of 400 peers in 8 sites, gave build `19a02d8` 560 ms without loss, 1.3 s with 0.5% loss, and a collapse on lines of 100 Mbit/s. Neither runner had seen a congestion window, a lost packet or a line, so neither could judge a cure.

## The simulator

| Option | |
|---|---|
| A formula for each frame, as `first_window_kb` is | It has no memory of a loss and no shared queue, so it can show neither the 1.3 s nor the collapse. |
| Packets | The load is about 4 GB, so about 3 million packets and half as many acknowledgements. Not built. |
| **Flights**: up to 32 packets or 4 ms of one link, with one receipt | Built, in `594a71b`. A run takes 18 to 27 s on one core of a busy machine. |

A flight crosses the sender's line when it leaves and the receiver's when it arrives, so each queue belongs to one thread and a run stays the same on any number of them. The price is that a large site is not split over three threads when there is a network.

No constant was tuned. The window is Cubic's as Linux has it, and the timers and the 256 KiB that wait in a socket are the live adapter's. These are seeds 1 to 3 of `scenarios/ordinary-internet.toml` under each profile, with TCP links alone. The relay ran `19a02d8`, and the simulator the code just before `594a71b`.

| Profile | | Storm p99 | Failed, of 87,000 | p99 of role reads |
|---|---|---|---|---|
| `clean` | Relay | 566, 564, 533 ms | 0 | 230 to 240 ms |
| | Simulated | 535, 572, 606 ms | 0 | 199 to 221 ms |
| `ordinary` | Relay | 1,310, 1,451, 1,319 ms | 0 to 4 | 787 to 1,286 ms |
| | Simulated | 1,215, 1,272, 1,081 ms | 0 to 5 | 795 to 896 ms |
| `thin` | Relay | Over 10 s twice, and 8.4 s | 345 to 759 | 7 to 9 s |
| | Simulated | Over 10 s; the preload fails; 4.6 s | 839; none run; 36 | 6.4 s; 3.2 s |

So the model is 7 to 18% too kind on `ordinary`, and on `thin` it collapses too, but by an amount that varies more with the seed. The relay's runs go on after a preload that is incomplete, and the simulator's don't.

With QUIC on distant links (the controller of `de9c2b1`), the same seeds give a storm p99 of 164, 156 and 152 ms on `clean`, and 154, 174 and 157 ms on `ordinary`. That half of the model has not been fitted to real packets.

### Wrong guesses

- The first runs of `ordinary` gave 1.5 to 9.2 s and failed their read-back, and we looked for a stuck flow. The cause was the stand-ins for chunks. The core chooses a frame's lane, and which chunks are worth caching, by a body's length, and a stand-in has 28 bytes. Correcting the lane alone left 91 to 213 failed requests, and real bodies 6. So a run with a network uses real bodies up to 8 GiB.
- A competing download that starts with the run took over 10 s to fill a queue of 100 ms, as Cubic does. It now starts with a full window.

## Live runs

The throwaway relay had one namespace for each site, and could only cut off a whole site. A connection's source port does not say which peer opened it, so cutting or silencing one peer needs an address for each. `run` therefore gives every peer a namespace (`4befe98`). Packets within a site then pass through the relay too, so they may be 65,000 bytes long, in place of a network card's offloads.

The kernel outlives an emulated loss of power, and would close the dead peer's connections as soon as the relay let it. The relay drops every segment of a connection from before the loss, except resets.

The NAT filters and forgets, but rewrites no address. It can't show a program that trusts the address that it sees.

## The rules in detail

- Once a NAT has forgotten a connection, packets from outside are dropped, and those from inside are answered with a reset. It rewrites no address. Traffic within a site crosses no line but the clients'.
- With a `[network]`, each peer gets a network namespace, and `run` forwards their real IP packets, with Cubic and an MTU of 1,500. This needs `ip` from iproute2, access to `/dev/net/tun`, and unprivileged user namespaces or root. It changes nothing in the machine's own network. Forwarding competes with the peers for cores, so a busy machine adds delay. A `one_way` cut loses acknowledgements too, so it soon stalls both directions.
