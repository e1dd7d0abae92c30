# An empty folder followed a stray

**Who found it.** An independent test of [the first fix](old-folder-undid-a-restore.md) for strays.

**How it showed.** A host without an archive started just before the restored ones, beside a peer of the abandoned history. The restore then waited for it, until it was emptied again.

**Cause.** An empty folder belongs to whichever history first gives it a view.

**Fix.** That view is only borrowed until a view admits the peer. If none has after 8 s, and it hears from another history, it records that it has no view and starts again. It shuns the old history for 8 s, and no longer, so one that a mistaken mark has lured away comes back.
It forgets its votes, but those were blank already.

**Not chosen.** Taking a first view only from a peer with a majority. After a power cut, or in a restore, nobody has one until the empty folders vote.

**Tests.** `a_host_without_an_archive_joins_the_restore_though_it_has_first_met_a_stray`, and `a_new_disk_joins_its_fabric_though_it_has_first_met_a_folder_that_was_marked_by_mistake`.

**Cost.** While two histories are in reach and neither admits it, such a peer restarts every 8 s.
