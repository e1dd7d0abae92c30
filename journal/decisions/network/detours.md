# Holes in the network: go round them

## The problem

On 1,000 machines about a quarter had no link to some of the others. Views came once a second, and roles
had no owner for minutes. `scenarios/partial-cuts.toml` showed the same from a seed. Nine failures in ten
said "too few of the slot's holders are up", although every peer ran and reached three quarters of the rest.

A verdict needs two accusers out of four neighbours and three judges. A peer cut from a quarter of the
others often has them, so it went down. That gave it and its neighbours new neighbours, and so new
verdicts. [Parole](../views/failure-detection.md#what-failed) had been tuned to end such loops, and did for one site cut
from some peers. It could not when a quarter of the fabric had holes.

## The options

**Mark down the badly connected, and keep them down.** This is what there was. Done perfectly, it leaves a fabric in
which everyone reaches everyone. Here that takes out about a quarter of the peers, and then one slot in
six has no quorum. So better tuning could only have traded views for unavailable slots.

**Ask more peers before a verdict,** as SWIM's indirect probes do. Not built. It stops the views, but leaves
up an owner that can't reach its fellow holders, a holder that can't level and a client that can't reach
an owner. Each would need its own remedy, and the one that existed, giving up the slot, takes 8 s and a view.

**Carry the frames round the hole,** as Nifty does below unmodified systems (Alfatafta and others, OSDI 2020). Kept.
It is one module below every protocol. Nifty has every node track its links to all others, which 4,000 peers
can't afford, so here a peer searches only when a link has failed it.

Simulated, seed 1, with 400 peers unless it says otherwise. Before is `c25b401`, and after is `9c695c9`. The first
row has 240,000 requests and the others 60,000.

| Cut | Views | Longest time without an owner | Failed requests | Worst p99 |
|---|---|---|---|---|
| `partial-cuts.toml` | 282, 0 | 47 s, 0 | 2,578, 0 | 10 s, 157 ms |
| 30% of the peers from 45% | 231, 0 | 30 s, 0 | 319, 0 | 10 s, 191 ms |
| 25% from 30%, one way | 196, 0 | 25 s, 0 | 240, 0 | 10 s, 160 ms |
| One site from another, with their clients | 70, 0 | 1.4 s, 0 | 92, 0 | 6 s, 221 ms |
| One site from three of the other seven | 36, 0 | 0.5 s, 0 | 681, 0 | 10 s, 1.5 s |
| 20% from 25%, and a site loses power | 153, 7 | 26 s, 1.4 s | 200, 0 | 10 s, 608 ms |
| Three of 60 peers from 90% | 6, 0 | 26 s, 0 | 48, 0 | 140 ms, 140 ms |
| The hottest owner of 24 peers from its fellow holders | 1, 0 | 0.1 s, 0 | 0, 0 | 7.7 s, 149 ms |
| Two of three peers from each other | 0, 0 | 0, 0 | 1,150, 0 | 10 s, 275 ms |

The p99 of the site's loss includes its own stranded clients. `lanternway.toml` at 6,000 requests a second,
with a quarter of its 4,000 peers each cut from a quarter of the rest, failed no request and left no role without an owner for
over 2.0 s. The second row was also run live, with 40 peers: no view and none of 12,000 requests failed.

## When to search

A pause and a cut look alike to the core, and a search opens links. In a pause storm of 4,000 peers,
searching at the first missed beat would have opened about 160,000 in a minute, by arithmetic. So the usual trigger
is the adapter giving a link up, which a pause never causes, because the paused peer's kernel still
acknowledges. That takes 3.5 to 5 s, so only those who can't wait search sooner: an owner with no quorum, a
holder that can't vouch, and an observer that is about to accuse. A detector that watched every frame for
a reply was dropped on paper. It costs a lookup for each frame, and can't tell a reply from a request.

## What failed

- **Callers that alternated.** Clients speak no detour, and go through [doors](reaching-peers.md). The first version
  tried the link and a door in turn. An answer through a door cleared the peer's silence, so requests already on
  their way went on trying the dead link: 70, 13 and 82 failures in the three cuts that part clients from peers. Now a
  peer that is cut off is asked through doors only, and pings find out when its link is back.
- **Waiting for the next resend.** An owner found its detour and then sat out its backoff. Resending at once took
  the longest gap in the site's loss from 1.9 s to 1.4 s.
- **Petitions.** A restarted peer is not yet listed and has no detours. Each view made it forgive the gatherer that it
  could not reach, and try it again. It now moves on after each silence. Of 300 returning peers three had
  taken over 8 s, and one still does: seven gatherers in a row were cut from it.

A detour can reorder frames, which a link never did while it lasted. No protocol relied on that order for safety, as far as
sweeps show: a redial could already do the same.

## Firewalls that refuse

The live checker then made its holes with TCP resets in place of dropped packets, and got 888 views in 36 s from 40
peers. A refused dial had been proof of a crash, so it ended any search, and two of them made a verdict. The simulator
had no such cut, and now has `cuts_refuse`. A refusal now starts a search, and the question was how many
accusers may convict without waiting for it. Fewer must repeat themselves, 0.4 s later for each one short.

| Accusers for a verdict at once | Views, 30% of 120 peers cut from 45% | Failed | Roles back after a kill, `crashes.toml`, three seeds |
|---|---|---|---|
| 2, and no search | 129 | 601 | 345 to 395 ms |
| **3** | 31 | 0 | 404 to 498 ms |
| 4 | 23 | 0 | 449 to 550 ms |

With four, the views came in the cut's first 2.3 s and then only to hand roles back. Crashes are far commoner than such
firewalls, so three it is, and a kill costs about 80 ms more than it did.

## What tests of the module alone found

Whole-fabric tests count failed requests and views, and missed two faults that cost neither. A detour is checked only when
a frame uses it, so an idle one stayed in the status for good after its link had healed. A timer could have ended it, but
forgetting a detour whose link is still cut costs the next frame 4 to 5 s. So it is kept, and only left out of the count. And a
detour adopted from the other end kept the rest that a failed search had set, so it went unchecked for up to 16 s.

## The rules in detail

- A request finds such a *detour* in about a second, or a few seconds under overload. The direct link is tried again every 2 s.
- An owner that no other holder answers for 8 s, by any way, gives the slot's roles up.
- A firewall that refuses connections looks like a crash. A peer that it hides from three of those that watch it is marked down once, for a second or two.
- A site that is cut off from two of the peers that watch it is marked down before a detour is found. Its roles fail over, and its peers then return.
