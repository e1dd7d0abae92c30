# A fetch changed what it had not judged

An independent test of datasets found that `dataset fetch` exited with 0 after it had:

- removed a file that the user saved while the download ran;
- removed `stations.csv` on exFAT, when the version had renamed it from `Stations.csv`;
- replaced a named pipe, removed the user's link where a folder belongs, or set the times of a `cp -al` snapshot.

**Cause.** The fetch read the copy once, and acted on names for as long as it ran. It took a link for no data, and renamed over anything that was not a folder.

**Fix.** Every rename, new time and removal without `--delete` goes through `Copy::change_if_as_found`, which reads the name again and acts only on the content that was judged. A changed leftover stays, with the usual note.
A changed file that the version would replace stops the fetch. Something of another type is an obstacle, and goes only by the rule for leftovers. So does a twin in another case, before the new name is written.
Two names of the version that the disk can't keep apart stop the fetch. A file with several names is written anew to get a new time. A folder's fetch holds its lock, so two can't mix versions.

**Wrong guesses.** Comparing inode and ctime looked cheaper than reading again. But removing one hard link moves the other's ctime, and FUSE need not keep inode numbers.
The property test then showed that a failed fetch returned while its other jobs still renamed files. It now waits for them.

**Also checked.** `--delete` removed by path, and so could follow a link that had replaced a folder meanwhile. It now goes through open folders. `get -o` already spares pipes, but let the umask change the mode of a file that it replaced, and now keeps it. Python fetches only into a new folder.

**Limit.** Linux has no rename or unlink that is conditional on content, so an edit in the instant after the last look is not seen. See [below](#the-instant-after-the-last-look).

**Cost.** A file that is replaced or removed is read twice. A link that becomes a file or a folder needs `--delete` once the version that had it is retired.

**Tests.** `fetches_drawn.rs` holds random fetches to a plain model, with changes of type and case, interruptions and edits meanwhile. See also `a_fetch_replaces_no_pipe_and_changes_no_other_name_of_a_file`, and exFAT in `test_dataset_disks.py`.
`a_fetch_follows_no_link_and_removes_the_users_files_only_if_told_to` had expected the link to go, and now expects the refusal.

## The instant after the last look

A later independent test saved one of 40 files at a random moment of their fetch. The save was destroyed, with exit 0, in 8 of 721 fetches. So that instant is not negligible.

**Tried, and undone.** In `8d533a612` a draft was exchanged with the file that it replaces, and exchanged back if what came out was not what had been judged. A leftover was renamed aside before its removal. That test's script then lost none of 215 saves.

But inotify reports an exchange as two moves, the last of them away from the file's name, and then the old file's removal. An independent test found that `lsyncd`'s direct mode thus deleted every updated file from its replica. On unionfs-fuse, leftovers stayed. A sure loss in plain use is worse than a rare one, so the plain rename is back.

One more event on the name after the exchange satisfies such watchers, and [that is now built](fetch-destroyed-edits.md).
