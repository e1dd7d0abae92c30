# Bugs that the simulator found

A seed number means something only for the commit that it ran on, so the cases are kept as shrunk scenarios in
`scenarios/regressions/`. The two that lost data also have unit tests, which do not depend on a schedule.

## Lost data

Both needed one damaged disk, a second holder that was only away, and a move. The first 10,000 seeds showed neither.

**The last copy was on a holder that was down** (`last-copy-on-a-down-holder.toml`; one seed in the first 25,000).
A chunk is on A and B. A is rolled back, and learns the chunk's name again. B goes down before A has the body, and
a move begins to replace B. Every member that is up says that it has no body, so all of them give the name up. The
chunk is now "absent", and the move may end without it.

Giving up exists for a write that was never acknowledged and reached only a holder that died. The options:

| Rule for giving a name up | Why not |
|---|---|
| All that stay are up (as it was) | Loses the chunk. |
| All members are up | One unfinished write blocks the replacement of a dead holder until an operator acts. |
| The down holder is past its grace time | It may still return, and until then the answer would be wrong. |
| No holder that is up can have lost the body | Chosen. |

A holder can have lost a body if it has restarted or found rot, and has not had the slot full since. It then waits
for holders that are down, and `status` names them. That is the case in which the rule for doubted disks waits too.

**The survivor was replaced before anyone had copied from it** (`survivor-replaced-before-copying.toml`; one seed
in 30,000). A is wiped and C is cut off past the grace time, so the slot is refilled from B, which has just been cut
off as well. C returns and takes the place of the holder that is down, which is B. The operator declares A lost, as
`status` asks, and the slot is whole without B: a role had run 5 of its 63 acknowledged calls. In a whole slot a
quorum stands in for the outgoing holder, and in an incomplete one nothing does. Such a holder now becomes missing.

## A late acknowledgement of an old generation

Three seeds in about 70,000 broke `fencing` (`fenced-acknowledgement-outlives-its-epoch.toml`). Two holders checked a chunk's fence and stored it, and their answers
then waited for seconds on failing journals. The slot moved, its new holders accepted a later generation, and then the old answers left and made a quorum.
The bytes had been stored in time, so the check could have dated each answer by when it was queued. But then it would no longer judge what a caller can see.
A holder now drops such an answer if the slot's epoch has changed. Any move needs one of the two to know the next epoch, and the caller asks again in it.

## Stalls

| Failure | Cause | Fix |
|---|---|---|
| Two holders are replaced, the survivor dies, and they return. Their chunks stay unreadable. | Taking them back needed the survivor to be out, and nobody goes out while over a third of the roster is down. | A refill takes them back even then (`holders-return-to-a-depleted-fabric.toml`). |
| A slot misses three holders, which all return, and one of its two stand-ins is cut off. Its chunks stay unreadable. | No refill can list a fourth missing holder, and reads asked only members. | Reads also ask missing holders that are up. The slot still waits for the stand-in or an operator (`three-missing-holders-return.toml`). |
| One of three peers is lost and another restarts. The slot waits in spite of the operator's order. | The view that the order set free made the order look out of date, and a repeated order counted as done. | The order stands while its peer is down (affdd23), and can be repeated (6b73f53). |
| The same, and the lost peer stays up in the view. | The order was spent on a view that admitted nobody. | It holds for later views too (f2cbd6b). |
| A joiner is never admitted. | Over slow links, the wait for the votes that make room for it ended before any came. | The proposer waits longer while there is no room (d6d4f06). |
| A move never ends. | A peer that had missed one answer from the proposer never tried it again. | It forgives the proposer (ba32d87). |
| Healthy slots never reach their targets. | Moves that could not end filled the planner's window. The first fix helped only after six hours. | A slow move with no ready holder takes no room (b18cb70). |
| A slot stays incomplete, and waits for one of its own holders. | A second refill made a missing peer a holder, and only an incoming holder counted as restored. | Every holder that has pooled its data counts (1c18230). |
| The same, where no further move was due. | The first fix needed some move to end. | The holders pool their data in a move that changes none of them. |
| Fifty dead peers stay up in the view for good, and no slot moves. | Ranks go by age. A third lost power while the rest restarted, so every judge and every early proposer was dead, and accusers seldom drew the same random judge. | Repeated accusations also go to the middle and the last rank. |
| One of three peers leaves, the other two crash at once, and no view is ever agreed again. | The leaver exited on a view that was on no other disk. The others came back to the view before, and needed its vote. | It stays until a member has that view on disk, for a minute at most. |
| A role has no owner for 50 s after the faults end. | Each retry of a call adds a record, and a replica with a gap pulls one page a round trip. With 2 KB pages and 16 MB allowed uncommitted, it never caught up. | At most 16 pages may be uncommitted, as the defaults already had it (1c18230). |

## What fuzzing the wire found

| Frame from a peer | Effect | Fix |
|---|---|---|
| A replica's answer that names the owner itself as its sender | The owner pulls a log from itself for ever. | Pulls refuse that source. |
| An image at the highest index | The next turn overflows, and the peer panics. | Such an image is refused. |

Reading the code for the first hang turned up another that needs no lie. A new peer at a dead member's address passed
others' petitions on to itself for ever. It now finds that rank silent.

## What the checkers had let pass

- **An incomplete slot was excused because the view said that it was incomplete.** It is now excused only while a
  peer that it misses is really lost. The next 10,000 seeds found the slot that waits for its own holder.
- **An unreadable chunk was excused wherever a role may wait**, such as after one loss and one restart. Serving a
  chunk needs no view and no trust, so now only two lost holders excuse it.
- **The test of schedule 6 never made A the owner.** A had just returned and was unsettled, so the empty incoming
  holder was never tempted. The script now settles A, and asserts who owns the role.
- **`longest-log-wins` did not adopt the longer log.** It only kept its own, and levelling nearly always mended that
  first. It now takes a longer log from another holder. Cutting an owner off with its clients then caught it in 1 of
  16 aimed runs, because the successor's log grew longer. Cutting it from its replicas alone caught it in 17 of 32.
- **Three planted bugs do harm only after a further fault**, which 1,000 seeds do not bring. The checks now catch
  the broken rule itself, from frames: a quorum of two epochs, a stale letter, and a log that lacks the last generation.
- **`watch-proof-from-arrival` took three tries.** Cutting off a minority again and again caught it in none of 1,000
  seeds, with long round trips or with short ones. The likely reason is that peers that start together renew together,
  so a cached proof is never old. Pausing the minority across the cut leaves a proof waiting in its queue.

## Found by seeds that had never been run

Seeds 0 to 99,999 passed, but the fixes had been made against them. Of 7,000,000 to 7,099,999, one failed, with a
wrong 404. A holder stored a chunk and said so, while the other two had full disks. Its copy rotted. It asked the others
for the body, neither had one, and it forgot the name, as it does for a write that never finished. Then a second holder
stored the chunk, the write was acknowledged, and the first and third holders said "absent".

It is the schedule of an answer from before a rollback, but rot changes no epoch, so the writer still counted the answer.
A timer would have closed it only for writers that are never paused. A holder now keeps a rotten chunk's name for the rest of
the epoch in which it found the rot. The price is that a chunk whose every copy has rotted gets 503, not 404, until then.

Seeds 8,000,000 to 8,099,999 then failed three times, with no wrong answer:

- A wiped peer got a slot's last body after the epoch had changed. It recorded that it was whole only when level in the
  present epoch, so a power cut before its next audit left it blank, and the slot waited. It now records its last level epoch.
- A write was acknowledged a millisecond before its slot's move ended. The check saw the disks 5 ms later, after the outgoing
  holder had dropped its copy, but not yet the view that allowed that. It now also takes views that the holders have adopted.
- A run ended 0.3 s after a cut healed, because recovery excused a joiner that had to wait even from holding the newest view.
  It no longer does.

After those fixes, seeds 9,000,000 to 9,099,999 all passed, at `1909f51`.

The five ranges of 100,000 behind those:

| First seed | Commit | Failed | Seed | Cause |
|---|---|---|---|---|
| 20,000,000 | `46cbf15` | 3 | 20027073 | Detour searches and housekeeping kept 262 peers on 8 slow cores overloaded. Fixed in `da3a0d8`. |
| | | | 20084122 | The simulator showed a checker two events in the wrong order. Fixed. |
| | | | 20085754 | A storm of petitions among 112 overloaded peers. Fixed in `8faf223`. |
| 20,100,000 | `b0c5936` | 1 | 20105826 | A false alarm of the move check. Fixed. |
| 20,200,000 | `822d06c` | 3 | 20231255 | A false alarm of the gap check, on the stated wait of an incomplete slot. Fixed in `592d668`. |
| | | | 20232447 | A false alarm of the recovery check. Fixed. |
| | | | 20268209 | A read that three members had refused as busy waited for a dead fourth, and never asked them again. Fixed in `b1d0046`. |
| 20,300,000 | `cef1267` | 1 | 20328201 | A role waited 48 s, because the chunks of its incomplete slot were fetched last. Fixed in `da3a0d8`. |
| 20,400,000 | `b1d0046` | 1 | 20495706 | The simulator started a twin before the restarted peer was admitted, and the twin rightly won. Fixed. |

## Found by widening what is drawn

A live run found a removal that cost a copy ([declaring losses](../decisions/views/declaring-losses.md#should-remove-go-below-three-peers)) after 100,000
fresh seeds had passed. So the question became what the sweep never did, or never judged. It gave no order but `declare-lost` and no fault
outlasted 13 s. Every hole in the network healed, no leaver crashed, no role migrated, and no weight changed. It also excused too much:

| Excuse | What it could hide | Now |
|---|---|---|
| A slot may wait after one loss and any restart of another holder | Any stall in a seed that had both | Only while that holder has not caught up, and with no 30 s of quiet between the two |
| The operator declares the lost peer lost whenever `status` waits | A wait that the fabric should end by itself | It acts only where the wait is allowed |
| Every peer that ever restarted has a doubted vote | Stuck views | Only a process that no view has admitted |
| A fence's quorum is judged by the newest view | Late vouches by the holders of an earlier epoch | By the epoch in which they vouched |

With all that, about one seed in 20,000 failed. Three were bugs of the product, and none gave a wrong answer:

| Failure | Cause | Fix |
|---|---|---|
| Of three peers one restarts and one stops. No view is agreed again, even by the operator's order. | The restarted process had taken a detour through the one that stopped. Only a listed process rechecked its detours, and it needed that very view to be listed. | Any member rechecks them (`detour-through-a-dead-peer.toml`). |
| Healthy slots stay off their targets. | Moves that waited for a lost holder took no room only if no holder was ready. One had been, before another restarted. | They take none unless all that stay are ready (`half-ready-moves-starve-others.toml`). |
| One of four peers leaves, it and another crash, and views wait for an operator. | The restarted leaver finished the vote on its own removal, and exited as it adopted that view, which nobody else knew. Only a listed process stayed to hand it on. | So does one that decided the view (`leaver-decides-its-own-removal.toml`). |

One was the model's: a link reported the time that its frames waited for the CPU as unsent bytes, so a slow peer refused every read.
One is a limit that remains: only a peer that is up carries detours, so a hole whose one bridge has restarted can stop the view that would admit it.
The rest were the sweep's own, such as checkers that did not know a refused leave, or whom a refilled slot waits for. The first excuse for the latter
was too wide, which a unit test of the checker showed.

Detours also healed the set piece for `longest-log-wins`, which 1,000 seeds then missed. Cutting the owner off a moment later caught it in 0 of 32
aimed runs: its callers retried at the successor, whose log was then never the shorter. Cutting it from each peer but not from its clients, and resting
the writes, caught 0 of 32 in one site, where levelling mends the old log first, and 30 of 32 over a 60 ms round trip.

Five fresh ranges of 100,000 followed, which [the earlier figures](../measurements/earlier-simulations.md#fresh-seeds) lists. Narrower excuses have a price: five of
the nine failures were the checkers' or the simulator's own. Two were bugs of the product: a storm of petitions, and a read that never
asked a busy holder again while another member was silent. I first took the latter for plain overload under odd tuning. The move check took two tries, because the first
only discounted the holder that went missing, and the incoming holder had just fetched one chunk from it.

## Found by following near misses

The next 575,000 seeds ran while the code changed, and 4 failed. None gave a wrong answer or lost a write.

| Seeds | Commits | Failed | Cause |
|---|---|---|---|
| 21,000,000 to 21,099,999 | `57a53e3`, `592d668` | 0 | |
| 21,100,000 to 21,199,999 | `592d668`, `c11bb15` | 1 | 21152917: 258 peers on shared hosts converge late. Its scenario passes at `bd966b5`. |
| 21,200,000 to 21,299,999 | `c11bb15` | 1 | 21290550: an activation ends 3.002 s into a cut. Fixed. |
| 21,300,000 to 21,399,999 | `ac382c7`, `408cdee` | 1 | 21376703: a false alarm of the move check. Fixed. |
| 21,400,000 to 21,499,999 | `1df2a39`, `173c796`, `492f1f6` | 0 | |
| 21,500,000 to 21,574,999 | `492f1f6`, `bd966b5` | 1 | 21519562: a third copy is not restored. Fixed. |

That is one failure in 25 minutes of sweeping. So a throwaway build also printed each gap of over 9 s and each wait of over a fifth of its limit, and
ran only the seeds whose scenarios resembled those. Choosing seeds for many faults found nothing in over 100,000 runs. Choosing them for a scarce resource
found five failures in about 7,000: four among 50 to 300 peers on shared hosts ([slow fabrics](../decisions/views/slow-fabrics.md)), and one with a hot role over long links.

| Failure | Cause | Fix |
|---|---|---|
| A move never ends. | Copying a role at one page a round trip took longer than a move may, and each new move began from nothing. With the defaults, any slot that needs over 6 hours would do the same. | Pulls come in [bursts](../decisions/roles/role-log.md), and each timeout doubles the next (`move-outlasts-its-timeout.toml`). |
| A peer activates a role 3.002 s into a one-way cut. | The record was on a quorum before the cut, and a late answer came through. Only the start of an activation needed majority contact. | So does its first commit (`activation-answered-through-a-cut.toml`). |
| An operator sees only after 26 s that a view waits. | A proposer that its own helpers had outbid had no votes to judge by, and `status` named nobody. | It keeps the votes of its last long call (c11bb15). |

Two more:

- **21519562, at `492f1f6`.** Under overload, a late answer to a repeated levelling question is taken by the next audit, before that has asked. The holder that
  lacks a chunk is then never shown the newer digest, and the chunk has two copies until the slot's next write or epoch. Such an answer now plans another audit (7d5a95e).
  With only that change the seed passes. Its scenario does not fail on later commits, so there is no regression file.
- **24885546, at `492f1f6`, is open.** 287 peers, 12 to a core, are all drained and undrained. The orders go to three peers on a saturated host, and drains still change
  30 s after the last fault, with a view every 0.65 s. The fabric recovers after 42 s. About 1 in 1,400 of the large fabrics on shared hosts fails so.

Seed 20231255 raised the question whether an incomplete slot could go on once one of its two missing holders is back, since that one and the survivor are a quorum.
It could only if both were trusted when the slot was refilled, which no view records. Otherwise the survivor may be the rolled-back disk, so the wait stays.

## Found with bad disks, sleeps and a drawn scale

Each has a file in `scenarios/regressions`, except where a test is named.

| Failure | Cause | Fix |
|---|---|---|
| An acknowledged chunk is lost. | A rolled-back holder passed over a failing one, on answers from before the view called it so. | All answers come from one view (`only-copy-on-a-failing-disk`). |
| A move ends without an acknowledged chunk. | One holder was failing, and the other had been declared lost, which counted as "never had it". | Every other holder must answer (`lost-holder-beside-a-failing-one`). |
| A minority takes writes after its 3 s. | The wall clock was set back during a sleep, and only a jump forward voided proofs. | Either does (`clock-set-back-in-a-sleep`). |
| A cut-off owner stays up for 30 s. | Each jump of the wall clock voided a proof, and each new proof began the count of silence again. | Only a lapse does (`clock-jumps-hide-a-silence`). |
| An order is applied again after its reversal. | A peer that heard nothing kept asking for it. | An order that is older than the last one carried out is refused (`peer/tests/wire/orders.rs`). |
| A refill never ends. | The survivor's disk died, and the missing holders that were back were not asked for bodies. | They are, and if all are sure, the survivor is passed over (`survivor-dies-during-a-refill`). |
| A role stays on two copies. | Its owner unloaded it before the third had its last records, and nothing compared the slot. | Being asked for a receipt that it can't give makes a holder compare (`role-unloads-before-its-third-copy`). |
| A role waits though its full holder was declared lost. | That peer had restarted, could not open its journal, and was up and silent. | Once declared lost, it answers as an empty disk (`lost-peer-is-up-with-no-disk`). |
| A twin displaces a running peer. | It had that peer's first rank, so it made the roll call itself, and could not reach behind NAT. | It asks members to make it too (`twin-of-a-peer-behind-nat`). |
| Repair moves 1 KiB a round trip for minutes. | A late answer to an abandoned request was timed against the new one, so the path seemed short and always queued. | Such parts are not timed (`late-part-shortens-a-path`). |
| A deleted chunk stays on a disk. | Its unread body was tried again after its slot, which had no other name, was dropped. | It is dropped too (`store/tests/pins.rs`). |
| A restarted peer is never admitted. | A patient proposer waits a minute for helpers, and called a voter only on a cut link. | It calls through relays (`patient-proposer-is-cut-from-a-voter`). |
| Health does not name a holder that lacks a chunk. | The one holder that knew went down; or the peer's own finding had yet to come back from the root. | `uncompared`, and own findings count at once (`watcher-stops-before-naming`, `own-finding-comes-back-late`). |

Four checks had become too lenient. A freeze anywhere restarted the minority's 3 s for everyone. Any pause excused a peer's verdict, and one bad disk excused all other troubles.
A router test passed if answers of two epochs were counted. With all four narrowed, 6,000 seeds showed no failure that they had hidden.

## Stalls in a sweep of 80,000 seeds

| Failure | Cause | Fix |
|---|---|---|
| A restarted peer is never admitted. | Each ballot waited 2 s for room for a joiner. Meanwhile its roll call lapsed, or a rival outbid it. | The wait is short while a restart is asked for (`joiner-starves-roll-call`, `joiner-keeps-proposers-duelling`). |
| `declare-lost` does nothing. | A proposer at a new address called helpers between its ballots, and they outbid it each time. | It calls them only while it has no bid (`helpers-outbid-their-caller`). |
| A view takes a minute. | It needed a voter at a new address, behind a cut link, and no detour leads to such an address. | A patient proposer calls helpers early if a few members have moved (`moved-voter-behind-a-cut`). |
| A peer stays on an old view. | It was down, and cut from all but a peer behind NAT, which had no reason to dial it. | Those dial members that are down (`down-peer-reaches-only-nat`). |
| A peer keeps the bytes of a chunk that is taken down. | Its name had rotted in the cache's index, so the takedown did not find them. | Index entries have a checksum, and a segment with a bad one is rewritten (`cached-name-rots`). |

Seed 1056985 left roles of an incomplete slot without an owner for 30 s, and unrelated changes made it pass. It has the marks of [the slow moves below](#roles-without-an-owner-and-health), but that was not confirmed.

## Peers that never catch up, or are never admitted

Each has a file in `scenarios/regressions`, except where a test is named.

| Failure | Cause | Fix |
|---|---|---|
| **Acknowledged chunks are lost, and called absent** (3027306). | A survivor with a full disk knew them only by name, and gave the names up after the refill. When its disk had room it entered the same epoch again, now "filled", and excused the one holder that had them. | Only the refill's own view judges a survivor (`survivor-enters-a-refill-twice`). Deleted files count as rot for it too, which I found by reading. |
| A move off a dead peer never ends (2064193 and four more; 1081914 looks the same). | One failed read made a holder unsure of the whole slot, so it kept a name whose write had never finished. | It is unsure of that chunk alone (`rot-of-another-chunk-holds-a-move`). |
| Two holders take their disks for damaged (2059580). | A process that was never admitted compacted its segments, and passed on the stop token with the old list of them. | No segment is removed before admission, or after the list is written (`unadmitted-process-compacts`). |
| A refill waits for ever (40041620). | It rightly waits for the survivor's dead disk if a missing holder has restarted, but `status` named only the missing holders. | It names the survivor too, and the check allows that wait (`refill-needs-a-dead-disk`). |
| No view for 35 s after a cut (2059059). | A proposer gives a rival as long as the contest has lasted. The rival had stopped, and had told nobody who could hear. | The proposer asks it every 2 s (`rival-cedes-behind-a-cut`). A recovery limit cut to a fifth then showed that word which came before the outbidding was ignored too (`outbid-by-a-ceded-ballot`). |
| A restarted peer is never admitted (2025249). | A peer was further from the proposer than its timeout, so it bid every time, and dropped each ballot half way. The proposer deferred to all of them. | A late acknowledgement lengthens the timeout, and an offer is seen through (`membership/tests/fabric/pace.rs`). |
| Two peers keep losing their majority (1093903). | With only TCP, at 2% loss, heartbeats waited up to 11 s behind the 256 KiB that a socket had taken. | A distant socket takes about one congestion window. Only the simulator has measured this, on that seed. |
| A disk whose syncs fail is written 2,400 times a second (3056460). | A failed trial write freed a segment, which brought a survey, which brought a trial. | Trials heed the backoff (`store/tests/bad_disks.rs`). |
| A move takes over six minutes (5013853, 5033578, 5073321, 5084606). | Repair took a detour, jitter or an endless download for a queue to yield to, and stayed at its floor of 2 KiB a round trip. | The floor is 100 kB/s while foreground work would accept the queue (`repair-beside-an-endless-download`). The delay is still misread, so a slot of tens of megabytes can outlast the check. |
| A disk keeps the bytes of a chunk that is taken down (62000664). | The disk was too full to record that, and then the slot moved away, which made the bytes dead after the search for them. | They are searched for once more (`takedown-in-a-slot-that-leaves`). |
| Behind refusing firewalls, a role has no owner for 5 s. | Two holders were marked down again as they returned, and a relapse waits. | Refusals by a process that has outlived one such verdict must last 2 s. In `sim/tests/holes.rs`, the longest gap of 36 seeds fell from 5.0 s to 2.5 s. |

In seed 3013333 every open seed of a joiner was cut off for good, which nothing could mend. A simulated process now gets one seed that answers.

## Roles without an owner, and health

Every role that waited over 30 s was in an incomplete slot, which takes its holders back in up to three moves. Whatever slowed a move showed there.

| Failure | Cause | Fix |
|---|---|---|
| Repair moves 2 KiB a round trip for minutes. | A freeze stopped the clock while parts were under way, so the path seemed short, and every later part queued. | A time is kept past 16 s only if four round trips in a row bear it out (`freeze-shortens-a-path`). One confirmation had failed, since freezes repeat and a path's first samples can be the frozen ones. |
| A role waits for such a repair. | It yielded to a download on its line. After the fix above it still crawled for 16 s in each of two moves. | A peer fetches in the foreground while an incomplete slot lacks bodies (`refill-yields-to-a-download`). |
| Moves that take a second begin 10 s apart. | The proposer rested 3 s for a laggard, and the planner took that for a slow view and waited five times as long. | A view is timed from its bid (`rest-is-taken-for-overload`). |
| A mended copy counts as behind for ever. | The only holder of the newer record was rolled back. | A lag ends when its source leaves the slot or restarts (`lag-behind-a-lost-record`). |
| Nobody names a holder that lacks a chunk. | The next holder in the ring could not read its own copy, and so waited for no receipt. | It waits all the same (`watcher-cannot-read-its-chunk`). At first it also did for a pin that every disk had refused, and so for ever (`receipt-for-a-refused-pin`). |
| The same. | The one holder that waited for the receipt left with a move. | Holders compare as soon as a move ends (`watcher-leaves-with-a-move`). |

The rest were the simulator's own. A client's only seed outside NAT left before it was dialled. Every member that was left was behind NAT, for a client or a joiner.
A chunk that its holders withheld for a missed takedown was excused by the last refusal, which may be anyone's. And a holder was given 60 s to fetch 7 MB over a TCP link with 2% loss
(5085118). Fetching in the foreground whenever a fellow holder is down did not help, since the link then gave only about 50 kB/s, so the check now waits while bodies arrive.

## False alarms

- A trunk repeated a request to confirm an absence, and then its old answer, which was judged by the second arrival. It is now judged by the first.
- A frozen peer woke in a minority and lent its old proof, so a role activated, as promise 4 allows. The check now allows it for 3 s, in a view from before the cut (`frozen-peer-lends-an-old-proof.toml`).
- A peer changed its address while cut from all but peers behind NAT, so neither side could dial the other. Such a founder no longer counts as a bridge for it.
- A fenced write's answer waited on a failing journal until its pin was dropped and the chunk freed. A last read of pinned chunks was refused by its own full client.
- A peer that had left was expected to be named for its dead disk. A disk that died every 2 s was taken for dead throughout, since the check looks every 2 s.
- A run could end milliseconds after repair made room for a joiner, which then seemed not to converge. Runs now wait
  for recovery again after the audit.
- A fenced write's answer can wait on a failing journal until the slot has moved and its chunks are dropped. It was
  true when it was made, so it is not compared with the disk if the slot has moved since. At first any newer view was excuse enough.
- A peer says that it has caught up before its disk records that. Damaging the next disk at that instant, with a power
  cut, made two blank disks. The next damage now waits half a second, and for the disk to be idle.
- An activation had its proof, waited out one cut, and committed inside a second. The check of the minority already
  allowed for pauses there, and now also for a second cut. At first a pause or cut anywhere counted; it must be one that the owner could feel.
- In an incomplete slot, a write that a cut had delayed reached the survivor just before a move ended, and the move
  seemed to have skipped it. The missing holders had it all along, so a chunk on one of their disks is not demanded. That excused
  nearly every chunk of such a slot, so it now holds only for one that no running holder had when the move began.
- A view that admitted a restarted peer was known only to a minority that was then cut off. The rest rightly waited.
- A missing holder came back empty and held the slot again, which the gap check took for the end of the slot's wait. It now takes the holder's disk too
  (`wiped-holder-stays-missing.toml`).
- A move that only pools the holders' data was cancelled, which leaves the same holders as its end does. It now counts as ended only if it restored a missing holder
  (`pooling-move-is-cancelled.toml`).
- The recovery check took a restarted process for up while the view listed its predecessor. That once let a twin start too early, and it could have hidden a process
  that is never admitted. It now demands the admission, and no seed has failed for that.
- Two holders crashed before they had synced a new generation's fence, and later took the old owner's chunk. Neither had answered the new owner, but the check
  counted a vouch when it was queued. It now counts each when it leaves, and as late if its holder has vouched for a later generation (`fence-is-lost-before-any-vouch.toml`).

## Three more sweeps

| Seeds | Commit | Failed |
|---|---|---|
| 30,000 from 6,000,000 | `585e861a` | 6003605, 6015199 |
| 100,000 from 7,000,000 | `2bc2c8bc` | 7091575, 7092350 |
| 100,000 from 8,000,000 | `5ac5d97c` | 8046475, 8074024, 8077796 |

- **7092350 lost an acknowledged chunk.** Of the two holders that had it, one could not read its disk and was declared lost, and the other was paused past the grace time.
  A search does not wait for a holder that is being replaced, because whoever may have had the other copy refuses to deny it. But one that is declared lost was passed over, and its refusal with it.
  So the third holder gave the name up, and the move ended without it. A lost holder is now passed over only if no other is away. Shrunk, it failed 8 of 200 seeds before and none after (`lost-holder-beside-a-paused-one.toml`).
- **6003605 never made a third copy.** A cut lost an audit's question, and a late duplicate of an earlier answer said that the chunks were the same. Health did report it.
  An answer to an earlier batch now starts another audit. An answer that is split across messages is still only partly guarded.

The planted bug `record-trusts-all` had drifted to seed 1,070, past the thousand that are tried. A quarter of one set piece's runs now aim at it, with no further faults.
It is still caught by only two seeds of the thousand, and several others need over 500. So a change of draws can make the planted sweep fail.

## Open at `020da4d`

All have been settled since, each in a file of its own. None gave a wrong answer or lost anything. Seeds 7091575 and 8074024 were [false alarms](../bugs/checks/false-alarms.md).

- **6015199: the last peer waits for one that has left.** Of two peers, one leaves and restarts meanwhile. It votes for the view that removes it before it is admitted again,
  and so ends at once. Only an admitted process stays until a member has that view on disk. The other peer loses power before its write is synced,
  returns to the view before, and waits for a vote that never comes. The likely fix is to let an unadmitted process wait too.
- **8046475:** a holder's move waits for a fellow that lost power for good, after failed reads and several cuts. The cause is not known.
- **8077796:** one peer of four stops for good while another restarts, and the view that would admit the second waits for the first one's vote. It is not known whether safety demands that.
