# Agreeing on views with every peer as a voter

## The problem

A role fails over only once a view says that its owner is down, so the time to decide and spread a
view is part of every outage. The promise about minorities speaks of the whole roster, so a small
group of voters won't do: it can end up on the small side of a cut. And no process can tell that its
disk is an old copy, which is exactly what Paxos assumes never happens.

All times below are virtual, with site round trips from 10 to 120 ms.

## What may a restarted peer's vote count for?

| Option | Result |
|---|---|
| Only listed processes vote | After a full power cut nobody is listed (schedule 1). |
| Every vote counts | The model checker found a fork among 3 members within 1,059 states. In a sweep, seed 103 was the first to fork. |
| A majority must remain without up to `f` doubted votes | No fork in any configuration below. |

The model runs the real acceptor and proposer. Any call may arrive late, twice or never, anyone may
restart, and one member also runs a second process from an old copy of its disk.

| Members | Rounds of the proposers | States |
|---|---|---|
| 2 | 0, 1, 1 | 351,344 |
| 3 | 0, 1 | 296,911 |
| 3 | 1, 2 | 496,926 |
| 3 | 0 withdrawn for 2, and 1 | 3,183,183 |
| 4 | 0, 1 | 5,316,469 |

Five members, the size of schedule 2, were not explored; that schedule is a scripted test.
Run them with `cargo test -p selvedge-membership --test model_check -- --include-ignored`.

Three exemptions looked harmless and are not. A founder's first start, a valid stop token and a
predecessor known to be dead all say nothing about a *copy* of the same folder that has voted on the
same version already. So all three are doubted. The price is that three peers need all three to
found, and that with one dead a second restart waits for an operator.

Silencing blank disks, as slots do, would have stopped two peers for good after one wipe. They vote,
and all of them are discarded first.

## Who proposes?

There is no election and no leader's heartbeat, so an idle peer sends nothing. Whoever wants
something gives it to the first in the view's succession that acknowledges, and proposes it itself
if nobody before it does. One path serves founding, a full power cut and a dead proposer. Ballots
name their incarnation, so a proposer writes nothing, and its full disk blocks nothing.

## How do calls travel?

Time from an urgent request at the proposer until every running peer of 1,000, in 30 sites, has the
view: median and worst of 20, in milliseconds. Run it with
`cargo test -p selvedge-membership --test fabric measure -- --ignored --nocapture`.

| Fan-out | None paused | 20% paused | 30% paused | Frames, none paused |
|---|---|---|---|---|
| The proposer to each peer | 124 | 138, 140 | 152, 152 | 4,033 |
| One relay a group, another after 300 ms | 124 | 462, 716 | 682, 978 | 3,131 |
| Two relays, others after 300 ms | 124 | 394, 448 | 456, 756 | 6,221 |
| One relay, others at the pace of those that answer | 124 | 342, 480 | 506, 772 | 3,127 |
| Two relays at that pace (chosen) | 124 | 316, 456 | 390, 686 | 5,187 |

We expected paused relays to matter little, since a majority needs only half of the groups. But the
decision has to reach all of them, and some group nearly always has a paused relay. Going direct
wins here, but this model charges nothing for links or CPU, and it needs a TLS link from the proposer
to every peer, and from each peer that steps in. So only rosters of up to 32 go direct.

## At full size

In `selvedge sim` with 4,000 peers in 60 sites and a light load, seed 1:

| Event | Result |
|---|---|
| Founding | 3 views, the last at 1.9 s. With 10,000 peers: 2 views, 2.1 s. |
| A site of 300 loses power | One view, decided 88 ms after the verdict. 90% of peers have it 59 ms later. |
| Those 300 return over 3 s | 5 views |
| A peer is killed | Decided 105 ms after the kill. 99% have it 60 ms later. |
| The proposer is killed | Decided 196 ms after the kill |
| `minority.toml`: 1,254 peers cut off for 45 s | All are up again 2.9 s after the cut heals, in 4 views |

## What went wrong on the way

- **Joiners vouched for joiners.** The view admits only as many as leave the up members a majority.
  Two joiners that vanished were still up 25 ms later and let two more in, which left 3 of 7. A
  change with joiners now begins with the first phase, and counts only those who have just voted.
  My first version of that stopped counting after 300 ms, so over slow links nobody could join.
- **Stand-in proposers duelled.** A proposer without a quorum asks two others to try, in case its own links are
  at fault. They and it outbid each other for over 5 s in 5 of 4,000 random runs. Now only the first
  in rank, once, may cut into a ballot that is moving: 0 of 6,000.
- **A relay dropped the lowest ballot** when it had too many calls. That proposer never heard that
  it was outbid, and called for ever. It drops the oldest now.
- **A declared loss was spent on the wrong view,** one that admitted nobody and left the lost peer
  up, so the next view stuck again. That view now also marks the peer down, and from then on all the
  others together are a quorum.
- **Late promises revived a beaten ballot.** Its proposer offered a value that was bound to be
  refused, and backed off a second time: 1 of 3,000 random runs took over 5 s to recover.
- **Nearly everyone stepped in.** In a live founding of 4,000 processes on an overloaded machine, 3,867
  of them gave up on every earlier rank, trying up to 64 new ones each 450 ms, and each try was a
  handshake. In a large roster the patience now doubles up to 3.6 s, with at most 8 ranks at once.
  That left 4 proposers, and still no view in 135 s: 638 warnings showed starts that took over 15 s to
  reach the shared disk, far longer than a proposer gave its rival. A test with 300 peers on disks
  of 8 to 15 s an operation failed too. It passes now that a large roster gives each phase as long as
  the contest has lasted, calls stand-ins only after 60 s, and keeps relays that answer.
- **Each voter copied the change into its journal record, twice.** Storing it by reference was the
  main change between two runs of 4,000 peers that peaked at 3,894 MB and 758 MB.

One risk was met before it was seen. A proposer on the small side of a cut offers "the others are
down", and Paxos would make it finish that once the cut heals. Only a ballot's owner counts its
votes, so an owner may withdraw a value that it chose freely and has not learned. It does so after
1 s without a quorum, and the model covers it. Another proposer that finds the value must still
finish it, and those peers then come back up by themselves.

## Forgiving the dead

Each view made a petitioner forgive every silent rank. In `the-dead-hold-the-first-ranks.toml`, 44 of 140 peers are dead, listed
as up and first in rank, and a patient search takes about 30 s to pass them. The first view admitted only those who had got
through, and then everyone searched again. The test's eight seeds passed, but others missed its time limit.

| After a view, in a large roster with a long run of silent ranks | Failing of seeds 1 to 40 | Of 1 to 200 |
|---|---|---|
| Forgive all | 4 | 18 |
| Keep those that the view did not change, but for the proposer | 3 | Not run |
| **Also keep them for 30 s after the last ask is met** | 1 | 4 |

The second did little, because the view's maker had nothing left to ask, and so forgot, just before the rest reached it. In the
one remaining failure that I looked at, no view came for 45 s. My guess is that the petitions ended at a peer which had yet to
make the search itself. A petition could say whom its sender found silent; that is not built.

## Getting past dead ranks

A large roster tries at most eight silent ranks in 3.6 s, since silence there mostly means overload. With 44 of 140
peers dead in the first ranks, 18 of 200 seeds had not recovered within a minute, and the regression's eight seeds had passed by luck.

| Change | Seeds that fail, of 200 | The dead are marked down, median and most |
|---|---|---|
| A view no longer forgives the silent that it did not change | 4 | 41 s, over 67 s |
| Also, each host that takes no dial lets four more ranks be tried at once | 0, and 0 of 400 | 36 s, 50 s |

An overloaded host still takes a dial, so the second does not add to an overload. It is capped by the roster's size,
and changes nothing above 2,048 members.

## Petitions that fed an overload

Sweep seed 20,085,754 put 112 peers on 8 slow cores, and roles waited 43 and 50 s. A roster of up to 128 had fixed
patience, so each late answer doubled the ranks that a petitioner greeted: 16,674 petitions went unanswered. Petitions that
are not urgent now get the watch's allowance for overload. That scenario failed 9 of 24 seeds before, and fails none of 48.

The rules of these three sections were later replaced by [one for patience and one for width](slow-fabrics.md#one-rule-for-patience-and-one-for-width).

## The rules in detail

- After an orderly stop: The peer is admitted and trusted at once. This works once for each stop. If that process stopped before it had loaded its disk, the next start counts as one after a crash.
- Only the process that the view lists acts for a peer, and one that finds another in its place exits. A second process under the same name is turned away while the first answers, and takes over once the first is dead or has been silent for 5 s. A peer that computes another placement than the fabric agreed exits, and names both digests.
- Joiners are admitted only while the members that are alive would stay a majority without them. So a fabric at most doubles in one view, and three peers of which one is dead admit no new name. A sole founder admits one.
- A peer that restarts without a boot record can't know that its disk is not an old copy, so its vote is doubted until a view admits it. [Which votes are enough](../../bugs/views/one-view-number-decided-twice.md) follows from that.
- An orderly stop asks for a view that hands the peer's roles over, and waits for it for at most 1.5 s, or 4.5 s among more than 128 peers. If none comes, the peer still stops, and its next start counts as one after a crash. A peer that leaves hands over its slots too, and exits when a member has the view that removes it on disk, or after a minute.
- Failures and operators' orders are proposed at once. Joins, returns and stops are batched for up to 0.8 s.
