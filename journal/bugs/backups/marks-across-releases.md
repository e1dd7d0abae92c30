# The marks of a restore and a move did not hold across releases

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** A backup that the last release's `restore` had marked began no history, so a stray undid it and a dataset's number came twice. And that release started on folders that this one had vacated, and forked the fabric.

**Cause.** Each mark relied on a file that only this release knows: the restore's number, and `VACATED`.

**Fix.** A start draws the number for a mark that has none of its own. `vacate` also raises the folder's label, by which every earlier release refuses it.

**Tests.** `the_mark_of_an_earlier_release_keeps_a_stray_out_too` and `no_earlier_release_takes_a_vacated_folder`.

The first is also the port of the script that showed [a missed host](old-folder-undid-a-restore.md) wedging a restore. That wanted all five peers healthy, with the fifth on its old folder, which it could be only by discarding its data unasked.
That may be the last copy of the writes since the backup, and a rehearsal within reach would empty real peers. So the port wants it to exit with the cause, and then wants the same health, chunk and list once it is emptied.

**Cost.** A vacated folder's copy needs this release too.
