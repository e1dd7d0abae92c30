# Small frames go direct, as authenticated datagrams

## The problem

A core served about 630 requests a second, and the profile was flat. The cost is in the count of hops: each is a wake-up
with cold caches. A role read took 8.8 frames and a role write 26, since every frame between sites crossed both ends of a trunk.
Links of their own don't help at full size, where a pair talks too seldom to keep one warm.

## The roofline

A minimal program (one thread, epoll, AES-GCM, no congestion control) ran the main job's mix on 100 processes.

| Architecture | µs a request | Wake-ups |
|---|---|---|
| The product at `ef8cb30d` | 1,320 | 11 |
| The minimal program, on the same paths | 765 | 9.4 |
| Small frames direct, also for clients | 505 | 5.2 |
| Bodies direct too | 298 | 4.0 |
| Logs written in place too | 264 | 2.6 |

A wake-up costs 58 µs, and the product spends 74 µs more on each frame than that program. So each hop saved is worth over 100 µs,
and sealing, at about 1 µs, is not worth tuning. The goal of 440 µs needs all three steps, and cheaper frames as well.

## The design

**What goes direct.** Each message has a `Manner`. One that `Asks` is answered, and is asked again if it is not. One that `Tells` is such an answer,
or can be asked for. All others are `Ordered`, and keep their links. Calls, queries, witnesses, polls, seals, records, their answers, and receipts
go direct if they fit one packet and would otherwise cross a trunk. A client's request goes to its site's end, which passes it on as a datagram.
Requests for chunks stay with their bodies, since they carry the trunk's backlog to the holder. Role copies, anti-entropy, views, beats and probes keep their links.

**No exchange for a pair.** A site is open once any of its peers has echoed a ping, both padded to 1,200 bytes. Until then frames take the trunk, and a ping goes beside them,
at doubling intervals. So where UDP is blocked for a whole site, no request waits. Peers behind NAT neither send nor are sent datagrams.

**The answer is the acknowledgement.** Each datagram says which of the last 64 its sender has taken. A question that is not acknowledged within the round trip and 250 ms
costs a ping. If the question is still not acknowledged, the peer and its site are closed, and callers are told to try again. Any other datagram that is shown to be lost closes the site too,
for a second at first and up to 17 minutes if that goes on. The trunk then finds refusals,
cuts and detours as before. A question that came by a link is answered by one, so a path that works only one way loses each question once at most.

**Large exchanges keep the trunk.** After a record or an answer that fits no datagram, that pair's questions take the trunk for a second. So small records don't pass a large one,
and the owner learns of the answers' queue again. Until then it counts all its large answers to that peer as unsent, so a burst of queries is refused as it was.

**Two copies,** in one write, unless the site's path is known to be lossless. A receiver counts missing copies and numbers to know that.

**Interfaces.** The core takes `Input::Datagram { bytes, arrived }` and gives `Outputs::datagrams`. Numbers, windows and choices of path are all in the core.
The adapter gives it a `Keyring`, which holds the secrets, so the simulator runs the same code with a cheap cipher.

| Next step | Where it fits |
|---|---|
| Kernel timestamps | `arrived` is for each datagram |
| Control read first | The lane is in the clear, and has its own numbers and window |
| Direct bodies | A frame has a body's length, `Bulk` has its own numbers, and `Paths::way` is where the gate chooses. The size must then follow the path |
| Clients' passes | Another mark in the second byte, and another label. `Session` needs only a `Cipher` |

## What it gains

A twentieth of Lanternway (200 peers, 337,500 requests, a site's loss), live on 32 quiet cores, alternately with the commit before. The first pair met a busy host.

| | Before | With datagrams |
|---|---|---|
| Requests for each CPU second | 557, 584, 570 | 652, 713, 683: **1.2 times** |
| Frames a request | 8.4, 8.4, 8.3 | 6.6, 6.5, 6.3 |
| Packets | 29.2, 29.0, 28.9 | 27.0, 26.6, 26.2 |
| Wake-ups | 8.7, 9.8, 9.7 | 8.0, 8.5, 8.2 |
| Storm p99, ms | 244, 135, 134 | 143, 132, 133 |
| GB between sites | 7.66, 7.42, 7.46 | 7.66, 7.41, 7.36 |

Each frame saved was worth 150 µs. In the simulator a role write fell from 26 frames to 11, a role read from 8.8 to 6.2, and a chunk write from 19 to 15.
Four of a role read's six frames are at the client's end of the trunk, which passes for clients would remove. Chunks are 73% of the requests, and gain little yet.

Two ways to learn whether UDP passes were rejected on paper. A check for each pair costs as much as the frames that a cold pair exchanges. A gossiped list of peers without UDP
would miss cuts between two of them, so the pings would be needed anyway. The price is that one host that blocks UDP, in a site that doesn't, costs each sender one retry.

A review found three faults in the first version, which acknowledged only the highest number. A small ping's echo vouched for a large question that had vanished, so that question never arrived.
A sender never learnt of its losses, so it never left throttled UDP. And a datagram with a newer view had its receiver dial the sender for it. The figures above are from before those mends.
After them, the same load for 20 s took 219, 227 and 249 CPU seconds, against 289, 265 and 269 without datagrams. Two of the latter met a busy host.

**Against the last release.** The 1.2 times above predates the review's mends, and is against the commit before. `542e8718`, which has the mends, took turns with `ef8cb30d`
on one 32-core virtual machine, on seeds 1 to 3. This compares whole builds, not datagrams alone.

| | `ef8cb30d` | `542e8718` |
|---|---|---|
| The twentieth: requests for each CPU second | 620, 580, 617 | 644, 698, 672: **1.09 times**, by medians |
| Storm p99, ms | 10,000, 150, 135 | 603, 133, 137 |
| Calm p99, ms | 23,872, 157, 135 | 231, 242, 154 |
| Failed requests, without the dead site's clients | 27,114, 0, 0 | 0, 0, 0 |
| GB between sites | 8.44, 7.54, 7.37 | 7.70, 7.49, 7.41 |
| `ordinary-internet.toml`: peers' CPU seconds | 243, 197, 197 | 198, 187, 210 |
| Storm p99, ms | 213, 138, 175 | 154, 140, 175 |
| Failed requests | 0, 0, 0 | 0, 0, 0 |

No run broke a promise or lost a write. Seed 1 of `ef8cb30d` met a busy host: over its two scenarios the cores waited 1,425 s for the host's, against 46 to 265 s in the other five turns.
So its failures say nothing of either build, and its 620 counts requests that failed. Seeds 2 and 3 alone give 1.20 and 1.09 times, and on both the new build's calm p99 was worse. That was not traced.
`ordinary-internet.toml` shows no gain.

At `c39260df`, which has the fixes up to then but no datagrams and no link-time optimisation, `ordinary-internet.toml` took 214, 212 and 194 of the peers' CPU seconds on seeds 1 to 3. In that series `ef8cb30d` took 206, 193 and 182.
The storm p99 was 155, 145 and 165 ms against 156, 145 and 165, and no request failed. The cause of that 4 to 10% was not traced.

A wrong guess: that queries could go direct with no word of the trunk's queue, since they are small. Their answers need not be.

## Security

The attacker can read, drop, delay, repeat and forge packets from any address, and may hold credentials that were removed or rotated away. Members are trusted not to lie, as on links.

1. **Keys.** Each process draws an X25519 key from the system. Its *card*, with the public half, reaches the view over TLS, in the change that admits it, and no other edit sets one.
   The pair's root is HKDF-SHA256 of the shared secret, salted with an era's secret (4). Each direction's key is expanded with a label of fixed-size fields: the wire version, the fabric,
   and the id, incarnation, version of admission and public key of sender and receiver. AWS-LC refuses points of small order. This is static-static Diffie-Hellman with a pre-shared key, as in NaCl's box.
   A reflected or redirected datagram meets another key.
2. **Cipher.** AES-128-GCM-SIV (RFC 8452), from AWS-LC, which TLS here uses already. The nonce is the lane and a 64-bit count, and the header is associated data.
   A repeated nonce shows only whether two texts are equal.
3. **Replay.** Each lane has a window of 128 numbers, and older ones are dropped. Only an authentic datagram moves it. A session is never evicted, and makes way only for a later admission
   of either party, which has other keys. A process uses a card only if it is its own, so a restarted one can open nothing that was sealed for the last.
4. **Revocation.** Removal deletes the card, so the keys end with the view. Rotation doesn't change the view, so each issue of credentials has an *era*, whose secret is derived from the digest of its admin token.
   A card names the eras that its process has, and a pair uses one that both name. A host that missed a rotation has none in common with one that has finished it.
   Naming an era falsely gives no key. That is exactly when TLS shuts it out, and it needs no new field in credentials.
5. **Rollback.** A process whose memory was rolled back repeats nonces, which (2) survives, and its fellows drop as repeats. It exits at the first datagram that acknowledges a number that it has not sent.
6. **Cost.** Nothing unauthentic is answered or logged. Answers go to the address in the view, never to a packet's source, so there is no amplification. A forgery costs one decryption of at most 1,200 bytes,
   and once for each member one X25519. A repeat costs a lookup.

What this does not give:

- Keys last as long as the two processes. Whoever reads one's memory can read what it sent and received earlier in its life, which TLS prevents for closed links.
- A receiver that is rolled back with its memory forgets its window too, so an attacker can replay what it took since, until an honest datagram ends the process.
- A datagram that an attacker holds back is taken late, if fewer than 128 have passed it. A link allows such delay too.
- The sender's id and count are in the clear. A forged repeat can hide a lost copy, which at most turns second copies off until a number is missed.

## "Refused" still means "not run"

A caller clears an attempt's bit in `may_have_run` when that attempt is refused, and gives a call a new id only when no bit is left. That is sound if each attempt reaches its receiver's dispatch at most once.

1. The router sends each attempt once, and each process that has it chooses one way for it. `send_direct` keeps no copy, so nothing can send it again by a trunk or relay.
2. It is sealed once, under one number. Its copies are the same bytes.
3. Only the addressed admission can open it, and its window takes a number once. A repeat is dropped before it is decrypted, so it is never refused.
4. When datagrams go unanswered, the caller is told `Lost`. It sends a new attempt with a new bit, and the old bit stays set.

The schedule that broke the first draft had a call's datagram run and its relayed copy refused. By (1) there is no such copy.
The simulator fails any run in which a write arrives twice, and it sees the frames that the core takes from datagrams.

## Left open

- Native clients have no passes, so they keep their links and `shortcuts.rs` stays. Beats, refusals and requests for chunks keep links too.
- One loss closed a site, and second copies followed the wrong direction. Since then a loss only puts its peer in doubt until one echo, a site closes when it loses a tenth for a second,
  and each datagram says how its sender hears the other site. What a busy or silent peer misses does not count. [Bodies](../network/direct-bodies.md) came next.
- Cuts and throttling cost a tail that links don't have. With 40% of a site's datagrams dropped, a write's p99 was 169 ms in the simulator, and 64 on links.
- A receipt or a handed-over reply to a host with a closed UDP port is lost. The owner's reply and `Check` cover it, later.
- A peer that grew from a fabric of one keeps its first era until it restarts.
