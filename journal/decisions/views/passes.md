# Native clients send datagrams, with passes

## The problem

Members sent each other small frames as datagrams, but a native client still used links. Each of its requests to another site, and each answer,
woke its site's end of the trunk. That was four of a role read's six frames.

## The design

**A pass** is a client's public X25519 key, signed by its token. A token already seeds an Ed25519 key, whose digest is in every peer's credentials.
So any member can check a pass, and nobody issues it.

The first plan had a peer issue it over TLS, under a secret that all members share. A removed host keeps every such secret until the next rotation,
so it could have made itself an admin's pass, which it can't do on links. A pass signed by its issuer would need a second key in each card, and would end
with that peer's process. The token's own signature needs no message at all. Its price is a signature check and an X25519 at each first contact: 52 µs for the member and 23 for the client.
That is less than one of the two hops that it saves, so it pays even where no pair meets twice.

**A visit** is one session of one client with one member. The client names it by a *ticket*, which stands where a member's id would, and *stamps* it with its wall clock.
Until it has heard the member, each datagram has the stamp and the pass before it, in 138 bytes. So a cold pair needs no exchange. The rest is the members' `Channel`.

**The way back.** Each request names a trunk's end to which the client has a link. What can't go back as a datagram goes through that end, as before: large answers,
bodies that the gate refuses, and replies handed over by a replica that has not heard the client for 20 s, which a NAT might drop. A request by link is answered by link.

**A rebuff** tells a client that the member has no keys for its visit. The client takes it for a loss, keeps to links for 2 s, and then tries a new visit with a ping.
Without it, every eviction would cost its client half a second.

A client sends no datagram in its first 2 s, so short commands do as they did. Requests within a site keep their links: the minimal program served a near read
in 72 µs by TCP and 58 by datagram, and 55 kB in 118 and 109.

## What it gains

Frames that peers receive for each request, upkeep included, among 64 simulated peers in four sites on the `ordinary` network (`costs.rs`). Both builds have direct bodies.

| | Without passes | With |
|---|---|---|
| Chunk read | 3.1 | 3.1 |
| Role read | 6.1 | 3.7 |
| Role write | 11.1 | 8.7 |
| Chunk write | 11.5 | 6.9 |

Live, 24 peers in four sites took the main job's mix at 600 requests a second for 20 s, in a dev build on four cores of a busy machine. One program ran with its clients' passes on and off.
In the first round the three variants ran at once, and later each ran alone.

| | Passes off | Small frames only | Bodies too |
|---|---|---|---|
| Peers' CPU seconds | 10.9, 10.4 | 9.9 | 8.9, 9.0, 8.6 |
| Frames a request | 3.3, 3.3 | 2.7 | 2.5, 2.5, 2.4 |
| Clients' CPU, in ms a second | 165, 163 | 170 | 173, 179, 182 |
| Chunk writes' p99, ms | 182, 144 | 154 | 693, 139, 145 |

So peers save a sixth, and clients pay 5 to 12% more, since they now seal each piece and compute its parity. Peers save about five times what clients pay.
The 693 ms was not traced. It came in the round that shared its cores, and no run alone showed it. In an earlier pair of runs that saturated those cores,
5 of 24,000 requests failed with passes and none without, and the cause was not recorded. A second saturated pair had no failure,
and a p99 of 327 ms with passes against 376, for 9% more bytes between sites.

A chunk write first fell only to 11.2. A piece has no preface, so a client that only stored chunks never began a visit. Now a body that finds none takes the trunk, and a ping goes beside it.

**A wrong guess: that passes would replace `shortcuts.rs`.** They do where UDP gets through. Where it is blocked and no packet is lost, shortcuts keep the four kinds at
4.6, 3.6, 8.3 and 6.5 frames. With one packet in a million lost, which turns shortcuts off, they take 6.1, 8.7, 25.7 and 10.6. So the file stays.
On a lossless network with UDP, passes gain nothing over a warm shortcut: a role read takes 3.5 frames either way, and a role write 8.6 against 8.1,
since a replica that the client has never asked hands its reply over through the trunk's end.

## Security

The attacker of `direct-datagrams.md` may now also hold a valid token, and lie.

1. **Keys.** The root is HKDF-SHA256 of the X25519 secret of the client's key and the member's card, salted with a secret derived from the token's digest. Each direction's label has
   the wire version, the fabric, the member's admission, the ticket, the stamp, the client's key and the token's. Only the two processes have them: no other client of that token, and no other peer.
2. **Access** is that of the token that signed, looked up again for each packet. So a visit ends with its token, also in a peer whose credentials are renewed while it runs.
   A peer's credentials can't sign. A pass that was overheard is useless without its secret key. What it signs is 58 bytes long, and a link's proof 32.
3. **The member is authentic,** since its card reached the client in a view, over TLS. Removal deletes the card. A host that missed a rotation lacks the new token's digest, and so the salt.
4. **A guest makes only requests,** which pass the same checks as on a link, and never in the control lane. Its client id is its own word, as in a hello, and is sealed. It can't take the id of a guest with another token.
   A receipt for what was never sent ends the visit, and not the member.
5. **An ended visit never returns.** A member keeps 2,048 visits, and ends the one that has been silent longest. It keeps a *floor* above the stamp of every visit that it has ended,
   and begins none below that. The stamp is in the key's label, so no key meets a fresh window or counter. The floor lasts as long as the process, and so as long as its card.
   No clock need be right for this. A stamp over a minute ahead is rebuffed, so that one wrong clock can't raise the floor for long. Only an authentic datagram begins a visit or evicts one.
6. **No amplification.** An address is sent no more bytes than have come from it, until it has shown that it receives. To that end the member's numbers skip by a secret 32-bit multiple of 65,536,
   so that the client's next receipt is the proof, at no cost. The credit is checked where datagrams are sealed, so it covers echoes and copies. Bodies wait for the proof.
   The newest authentic datagram may bring a new address, with a new skip and no credit. A rebuff has 30 bytes, and no shorter packet draws one.
7. **Cost.** A pass that names no token of the fabric costs a hash. At most 1,000 others are checked a second, and as many rebuffs sent. Past that, new clients keep their links.

What this does not give:

- The token's public key and the client's are in the clear, so an observer can tell which clients share a token.
- Whoever sees a client's packets can forge a rebuff, or race a copy from another address. Either loses datagrams, which it could do anyway.
- A token's holder can keep the table full and the floor a minute ahead. Other clients then use links.
- Whoever reads a member's memory can read its earlier visits. A member that is rolled back forgets its floor and windows, until a fellow's datagram ends it.
- A client whose clock is over a minute fast, and a peer whose credentials have no digests of the tokens' keys, use links.

## "Refused" still means "not run"

The four steps in `direct-datagrams.md` hold. A client chooses one way for each attempt, seals it once and keeps no copy. The member's window takes it once, and by (5) no second window
ever exists for that key. A new visit has another ticket, so other keys, and nothing that was sealed or drafted for the old one moves to it.

A rebuff is never a refusal. It may answer the repeat of a call that has run, so the caller is told `Lost`, and that attempt's bit stays set.
A guest's refusals are datagrams too. One that is lost leaves its bit set, and none is sent for a repeat.
