# A history was guessed from a view's number

**Who found it.** A review that ran live faults against `954cd35a`.

**How it showed.** After view 16,777,216, a peer that restarted was shut out. Of four peers, two restarts refused every write. Datasets that are published every second get there in about a month.

**Cause.** [Earlier restores stored no history](earlier-restores-had-no-name.md), so any folder with so high a view was taken for one of theirs. The running peers kept the founding's.

**Fix.** A history is only ever read from the journal, or given by an order. `954cd35a` stored its guess in the folders that had restarted, so that name is read as the founding's, and such a fabric is one again after the upgrade. Names have 64 bits.

**The restores that stored nothing.** No field of a view shows one: the pins' count jumps at restarts too. So the number still selects which upgrades need a check, once, and decides nothing by itself. The upgrade's view keeps the processes that the last old view lists as up or stopped, and an older folder must show that it belongs with them.
That closes both known issues: a folder from between two such restores, and a marked folder from a later backup.

**A wrong guess.** Checking only the folder's own process would refuse any host that had crashed before the upgrade, even in a fabric that was never restored. Two facts spare nearly all of those. Rules 5 stored every restore, so two views of those rules need no check. And no process outlives a restore, so a folder whose view has a process up that ran to the end is from this history.

**What it costs.** A host refills if its fabric is past view 2^24 under rules 4 or less, it had crashed before the upgrade, and every other peer had restarted since. Datasets' numbers jump at such an upgrade, as they did under `954cd35a`.

**Tests.** `unnamed_restores.rs`, with the stray first and last, behind and ahead, and from a paused snapshot.
