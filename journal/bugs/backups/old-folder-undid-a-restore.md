# A folder of an abandoned history undid or wedged a restore

**Who found it.** An independent test of suspected losses, on real processes.

**How it showed.** A host that had joined after the backup started on its old folder, was admitted, and repeated the deletions that the restore had undone, under `healthy`.
One that started beside the restored hosts gave them its views, and no view was decided again.

**Cause.** Nothing named a history. The mark only skipped numbers, and a folder was checked only for its fabric and name.

**Fix.** Each restore begins a history. The journal of views stores it, each frame's envelope carries it, and one check ahead of every protocol drops the frames of another. That covers links, datagrams and forwarded frames.
A peer of an earlier history exits, and names the cause. [The rules](../../../crates/core/membership/README.md#histories) say when.

**What made it hard.**

- Hosts are marked apart, and their last views differ, so `restore` can't derive a name. The skip gives it. Until then all marked peers share one, with those that take their first view from them.
- A marked peer that hears of a skip may be late, or may have met a leftover of an earlier restore of the same backup. A count of restores can't tell those apart.
  Believing only senders with a majority would stop for good after a crash just behind the skip. So it also takes a view that lists a process which it knows, and which was admitted since the backup.
- The file `RESTORED` and the journal can't change together, and a mark that outlived the skip would begin a second history. So each mark has a number, which the journal takes up once.
- Ending every peer that hears of a later history would let one folder that was marked by mistake end a fabric. A peer with a majority only warns.

**Wrong guesses.** An independent test of the first fix found three faults, and each now has its test.

- Peers gave way to a restore that had yet to skip, so that a missed host would exit sooner. Then one marked folder and one outage ended both sound peers of three, with advice to empty them.
- A skip was believed if it listed the same process for the peer as the backup did. That holds in every earlier restore from which the peer was away, so a stray captured it.
- A skip that listed an unknown process was refused for good. So an archive that turned up after its host had started empty never joined.

**Also checked.** A link's greeting tells a peer that it was removed, which ended a restored peer on the word of an old folder. That word now carries its history.
A refusal for a taken address needs a majority. The newest view that a peer has heard of no longer counts frames from before it knew its own history.

**What stays.** A stray folder records its start before it can hear anybody, and until it hears, it acts like any peer behind a cut. `status` shows it only as down, and the logs have the cause.
A late marked host joins only while the others have a majority without it.
Restores by earlier releases [share one name](earlier-restores-had-no-name.md). `restore` does not check that the folders are of one moment. Native clients are not checked.

**Tests.** `crates/core/peer/tests/wire/strays.rs`, and `a_missed_host_is_refused_and_ends_no_peer_that_it_saw_removed` on live peers. The simulator has no restores.

**Cost.** Up to 11 bytes in each frame of a restored fabric, and none otherwise. A host that was left unmarked no longer joins, nor does one marked folder among unmarked ones.
