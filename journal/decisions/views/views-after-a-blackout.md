# Views after a blackout and a heal

## The problem

On 280 one-core machines that had all lost power, the peers started from second 23 to 28, and four views came between seconds 29.6 and 48.6.
The first listed 42% of the restarts. Roles began after the last. A healed cut took nine views.

A trace of each call in the simulator, with 248 peers on 62 such hosts, showed these serial waits.

| Wait | Cause | Now |
|---|---|---|
| A second view for each restart | A start that follows a process across a cold start must list where its folder ended, and asked only once it was admitted | Its request carries that once the folder is read. The edit is the old one |
| 3 s before a view | Every returning peer is views behind, so the proposer rested for the very peers that waited for it | Nothing that a running process waits for rests, unless it has fallen silent during its probation |
| A new proposer after each view | Views prefer settled members, and those were the ones that had yet to start. Each was searched for, and began with promises and without links | The first view marks the absent down, and its proposer stays |
| Requests that came seconds after their peers' votes | They searched the first ranks, one timeout after another, while votes took the tree | A restart sends its request to the delegate that has called it, and that one to its proposer |
| A cold start in each view | The proposer had no proof of a majority yet. Each one changes what frames show, and costs those who missed its vote a snapshot | It asks for promises until they show the majority |
| Up to 3 s between calls; 2.8 s before a later rank bids | Both spare an overloaded roster | Neither applies to a peer that holds most of the roster's restarts |
| 1 s from a cut-off peer's first proof to its request | It wanted a fresh proof, which has every peer pinged | The proof that ends a lapse will do |

In a large fabric, a decision also goes to the voters that are down, and votes are spread out at leisure only while nine tenths of the members are settled.

**An early view gives few roles an owner.** Two doubted holders can't speak for a third, so after a loss of power a slot needs all three. The view is for keys, proofs and ranks.

## What each gained

Membership alone: 600 peers start over 6 s, and messages cost nothing. Each figure is the longest that a peer took to serve, once it and a quorum ran, in three seeds.

| | Machines refuse dials, s | Machines are dark, s | Also |
|---|---|---|---|
| Before | 2.6; 2.9; 4.9 | 2.9; 3.1; 5.8 | Several cold starts |
| **All** | 1.3; 1.0; 1.6 | 1.5; 1.4; 1.3 | One cold start |
| Without the reach in the request | 1.5; 1.3; 1.6 | 1.6; 1.6; 1.7 | |
| Without marking the absent | 1.2; 1.1; 1.6 | 1.6; 1.6; 1.7 | Up to three more views |
| Without requests that follow the call | 1.4; 1.3; 1.3 | **4.6; 4.8; 5.1** | |
| Without keeping the proposer | 1.2; 1.0; 1.3 | 1.5; 1.1; 1.2 | |
| Without promises in place of a proof | 1.2; 1.1; 1.5 | 1.2; 1.3 | Several cold starts |
| Without the quicker calls | 1.2; 1.3; 1.6 | 1.5; 1.3; 1.3 | |
| Without the quicker bid | 1.3; 1.0; 1.3 | 1.5; 1.4; 1.3 | |

The last two show nothing here. They are kept for starts that are spread over a minute, where the rests have grown to their ends; that was not run.
This model has no laggard, and no cost for a change of proposer. The host model has both. These are single runs of it, before callers and dials had changed:

| 248 peers on 62 hosts, under load | Before | After |
|---|---|---|
| Blackout: half of the peers have taken up their slots, s after the first start | 8.7 | 5.2 |
| The last has, s after the last start | 6.4 | 2.9 |
| Half of the roles have an owner, s after the last start | 5.9 | 3.3 |
| Heal: half of the cut-off peers have asked to come back, s | 1.5 | 0.5 |
| All are up, s; views | 6.5; 6 | 3.4; 4 |

Of the heal's gain, the end of the rest gave 2.3 s, and the first proof and the voters' decisions 0.7 s.

On the 280 machines, one run had views at 25.6, 28.4, 36.2 and 40.8, where the run before had 26.3, 33.0, 37.9 and 41.3. Half of the roles began 9 s sooner, but **the last peers were listed no sooner.**
The lead changed hands after the second view and the third. The first had spared 56 voters whose requests were late. They were the only settled members left, so they became the proposer once the sitting one's standing changed, as a report of strain does.
That is read from the code and from who adopted each view first. Such voters are now marked down too.

## What failed

- **Marking the absent down, with nothing else,** made five cold starts in a row. A member that is down since before the last one owes no reach, so that would have weakened the check for clones. Hence one cold start, and no marking unless the view lists a majority.
- **Waiting for the proposer's proof** in place of promises took up to 3 s, since it needs nearly all who are listed.
- **Greetings among the first ranks, and delegates chosen among the applicants,** gained nothing beside requests that follow the call. "Remove two aids to finding the proposer that gained nothing" took them out.
- **Holding a restart's request for up to 1 s, until its folder was read,** spared a twentieth of the peers a second view, about 0.9 s, and the host model's figures above include it.
  But a returning site's request then queued behind its callers' handshakes. In three seeds of `site-returns.toml` 7, 0 and 8 requests failed with it, and none without. "Ask to be admitted before the folder is read" removed it.
  That scenario is marginal in any case: with none of these changes, the third seed failed 6.
- **Asking a cut-off group's delegates less often** left the detector's dials into a cut at 8 a second for each host.

## Costs

- A site that has kept its power is marked down if none of its votes has come 0.45 s after the call, while a majority of restarts has voted. It then asks to come back.
- Views follow each other as fast as they are decided while peers start: 13 in each of three seeds, where there were 6, 7 and 16, with 1,120 peers and free messages.

## What stands in the way

- A phase of a ballot takes 0.1 s in calm, 0.5 to 0.9 s on the simulated full hosts, and over a second on full machines. It has four hops and a sync, and each queues for the host's core.
- After a heal, the last cut-off site hears of a newer view only 1.1 to 1.7 s later, when a stalled link tries again.
- Peers settle 28 at a time, so views go on for two minutes after a blackout. The first to settle take their slots' roles, and give them back as their fellows follow.

The tests are in `crates/core/membership/tests/fabric/recovery.rs` and `pace.rs`.
