# One view number was decided twice

**How it showed.** Peers exited with "disagrees with the fabric", or pins vanished. Four schedules led there: a wiped voter beside a rolled-back one;
a lost member that voted in a quorum lowered for its silence; a view that a lost member had helped to decide, followed by one wipe; and two empty folders of three.

**Cause.** The quorum rule had grown by cases, each of which took votes off a count. Nothing showed that any two of the cases overlap.

**Fix.** `paxos/quorum.rs` lists five kinds of quorum, with the reason why each pair shares a voter who remembers. Three need no order. The two that do each give up
one named assumption. The argument also shows that an even roster needs one doubted vote less, so one reboot beside a dead peer no longer stops a fabric of four.

Views then wait in cases where a lost member is needed, so `declare-lost` now always takes a view and can be repeated. Before, an order for a peer that was lost
already counted as done, and two lost peers of three stopped views for good.

**Tests.** The unit tests try every pair of ballots in rosters of up to seven. The model check and the chaos test have wiped and lost voters. `tests/fabric/waits.rs` takes
each wait from both sides. The regressions are `lost-voter-and-a-wiped-disk-fork`, `two-lost-names-stop-views` and `lost-peer-*`.

**Cost.** A majority of blank folders waits for an order, and so does a sole peer whose journal of views is damaged. Three peers with one lost for good need the order again
after a wipe. Each repeat of an order makes that peer's slots activate their roles again. While builds are mixed, an old proposer counts in the old way.

A quorum was still lowered for lost members then, which [forked the views in one more way](../orders/lowered-quorum-met-a-returned-peer.md).

| Option that lost | Why |
|---|---|
| For even rosters: discard the doubted votes, and ask only for half of the roster | Wrong from 20 members on. Two bare majorities, each with one doubted voter, may share just those two. |
| Count members that were lost earlier as named | An order for the wiped peer would then give up a view that only a lost one has. |
