# Names

## The problem

The code had a private vocabulary, so a reader who knew Raft, SWIM and Dynamo could neither recognise a part nor look it up.
Worse, a dozen words had two meanings or more: a *holder* was a replica, a proof's keeper and a struct of shared state.

## What was renamed

The other pages of this journal keep the old words.

| Area | Then | Now |
|---|---|---|
| Requests | `Ask`, `Say`, vouch, `Standing`, `Barred`, letter | `RequestKind`, `Response`, acknowledge, `TrustLevel`, `NeedsOperator`, message |
| Data plane | `Holding`, `Shelf`, `Around`, `Parts`, `Asks`, `Contact` | `DataPlane`, `LocalStore`, `OwnerCx`, `PeerState`, `Upcalls`, `QuorumCheck` |
| Catching up | levelling, level, pooled, agenda, introductions, mending, learner | anti-entropy, caught up, merged, `QuestionQueue`, initial rounds, repair, `Reconciler` |
| Replication | image, `Outline`, handover of a reply, `Claim` | snapshot, `LogSummary`, `DirectReply`, `OwnerClaim` and `CopyState` |
| Detector | watch, accusation, judge, verdict, sentry, panel, parole | detector, suspicion, aggregator, conviction, site monitor, sample, `RejoinPolicy` |
| | patrol, ward, witness, inquest, strain, rush, allowance | monitor, target, helper, investigation, `LocalHealth`, startup grace, timeout slack |
| | contact, `Desk`, `Holder`, `Post`, a group's relay | `quorum_check`, `ProofCache`, `Renewer`, `DetectorCx`, delegate |
| Membership | ask, wish, petition, `Desk`, `Courier` | `ChangeRequest`, `MemberRequest`, `Submit`, `PendingRequests`, `ProposerClient` |
| | `Office`, `Terrain`, `Summons`, roll call, farewell, `Folder` | `ProposerCx`, `FanoutCx`, `PaxosCall`, duplicate check, removal, `ViewLog` |
| Overload | bar, gap, `Crowd`, `Echoes`, patience | `shed_below`, send interval, `IngressPacer`, `DelayProbe`, timeout |
| Store | a segment's seal, `Site`, `Claim`, `Pace`, riders | finalise, `Location`, `Waiter`, `Bandwidth`, lazy records |
| Simulator | crew, wing, commons, slip, mischief | window threads, shard, shared host, mail index, fault generator |

Three obvious names lost because they were taken: *sync* for anti-entropy (disks), *confirmation* for a verdict (views), and
*replica state* for a standing (votes have one too).

## How we know that nothing changed

The simulator's trace digests every frame, disk write and deadline. Drawn seeds 1 to 30, or 1 to 40, gave the same trace before and
after the renames, the split of the data plane and the change of tuple parameters. That caught one slip which compiled: a test role's
method `post` had been renamed with a struct of that name, and a method's name is on the wire.

## What was left

- **Words that users see:** holder, trusted, doubted, blank, `gap_ms`, `standing`, `--patience` and the role API.
- **Marks and planted bugs.** Scenario files name them, and they are in the trace's digest. The glossary gives their older words.
- **`MemberRequest` is not merged into `ChangeRequest`,** since that would change the wire and is no rename.
- **Plain words in their plain sense,** such as lender, errand and source. *Verdict* still names health's and a checker's conclusion,
  and *probe* both a kernel probe and the simulator's hook.
- **Tuples behind a named alias:** a role's `Write` and `Reply`, which the engine returns too, and the map key `PartId`.
- **The journal still takes the roster's size** for its lazy records. The wait is one of the store's tuning values, and moving it would change what each seed draws.
