# A fetch destroyed edits

**Found by** a review of the known losses.

**How it showed.** All with exit 0:

- A save between a fetch's last look at a file and its rename was destroyed: 3 of 300 saves by rename, and 5 of 300 in place.
- An edit from before the fetch was overwritten, as rsync does, though a file that the version lacks was spared.
- A program that had the file open wrote on into a removed one.
- An updated file of mode 0600 became 0644.

**Cause.** The fetch judged a name, and then acted on it. Linux has no rename or unlink that depends on content. And it asked only whether a file had changed during the fetch, never whose it was.

## Judging what was taken out

The new file is exchanged with the old, and a leftover is renamed aside. No save can then reach it by name. It is removed only if it has no writer, and the content that was judged. Otherwise it gets its name back, or lies beside the new file, and the fetch fails. The same race now destroys 0 of 300 saves, in both styles. The old file is read as often as before, since the look before the exchange takes only its size and time.

- **Writers.** Only a lease tells of one: `F_RDLCK` is refused while the file is open for writing or mapped. Its signal is turned to `SIGURG`, since `SIGIO` would kill the process. A program that has looked the name up is not yet a writer, so the judging waits 50 ms, in a queue that costs a fetch that time once. Files of a folder that goes, with it, don't wait.
- **Crashes.** What was taken out must not pass for a draft, which the next fetch deletes. So the draft first gets a name with the hashes of the two contents that may go. Whatever has that name later is judged by it alone.
- **No exchange,** as on NFS and most of FUSE: the old file is moved aside, and the new one takes the name only if that is free. Readers can miss the name for that instant. Linking the old file aside and renaming over it would avoid that, but lose a save by rename.
- **Watchers.** [The first attempt](fetch-changed-what-it-had-not-judged.md#the-instant-after-the-last-look) made `lsyncd`'s direct mode delete every updated file. Now the exchange's last event leads to the name, and the new file is then opened and closed. With lsyncd itself, 40 of 40 files were right in each of 10 rounds, in direct and rsync mode, with and without a delay.

**Tried, and dropped.** Holding the draft open across the exchange gives the same event, but rclone's mount logs an error for each such open. A link can't be closed, so direct mode keeps its old target. Exchanging twice got it copied, but then the last release's links turned out wrong there too, since that mode follows them.

**A surprise.** unionfs-fuse sometimes refused a removal with `EXDEV`. The likely cause is that FUSE tells of a close late, so that libfuse tries to hide the file by a rename. That may be why the first attempt's leftovers stayed. Such a removal is tried twice.

## Whose file it is

Without `--delete`, a file is replaced only if a fetch has noted its hash, or one of the 16 nearest kept versions has it. Kept versions alone would stop every mirror of a dataset with `--keep 1`.

- A note is an extended attribute, so that `diff -r` and a publication of the copy see nothing. Where the disk refuses it, notes go into one list. Appending to that failed on rclone's mount, so it is written whole.
- A link takes no attribute, and can't be edited either. It counts as fetched if its time differs from its birth, and the root has its note.
- Files that already equal the version get their note too. After a whole fetch the root gets one, which says that any file without one is the user's.

**Mirrors of earlier releases** have no notes, and their version may be retired. A file that was written after its birth is an edit, and stays. But one that is older than its birth may be from a fetch or from `cp -p`, and nothing on the disk tells which. Refusing it stops every such mirror at the upgrade, and replacing it can destroy the only copy. So it is replaced and kept in `.selvedge-replaced`, once. Mirrors of `5c587b5d` and `954cd35a` went on updating so, and kept an edit.

## The rest

A replaced file passes on its mode, ACL, group and owner, with the version's executable bit. Its draft is private until then. If the group can't be kept, the new group gets no more than others had. In a group's mirror, a folder that is another's keeps its time, and another's file is written anew to get one.

On FAT every file is executable, so no leftover had ever matched its version. Only the bytes count now.

`get -o` is as it was. Its user names the one file to overwrite, as with `curl -o`, and it keeps the mode. Python fetches only into a new folder, and sets the notes.

## Where no lease tells

At first such a file was removed, so that a writer which had it open wrote on into nothing. Now "can't tell" is an answer of its own, and without `--delete` only "no writer" lets a file go.

- **Another user's file** keeps its hidden name. Each later fetch judges it as it does after a crash: any reports it if it has changed, and its owner's or root's removes it. That is one copy for each change of owner. If its folder is to go, it moves to `.selvedge-replaced`.
- **A container's root** lacks `CAP_LEASE`, and gives each new file to the old owner, so it would have kept a copy at every fetch. It asks again under the owner's `setfsuid`.
- **NFS and SMB.** We hoped that a writer there gets an error. One on another NFSv3 client does, `ESTALE`. But for one on the same client the kernel renames the file to `.nfs…`, and removes it at the close, so every write succeeds. That comes from reading, since no such mount was at hand.
- **FUSE** grants a lease and knows nothing of a writer behind the mount, which mergerfs showed. So a lease counts only on a disk with a device, or of a kind that is known to be local. Linux 7.3 has no leases on ramfs either.

On these disks old files go to `.selvedge-replaced`, and each fetch says so. No later fetch can prove them idle, so the folder grows until its user empties it. A time limit would only make the loss rare. A refusal would stop every mirror on NFS, and send its user to `--delete`, which destroys more.

**No safe rename.** With neither `RENAME_NOREPLACE` nor hard links, as on exfat-fuse and rclone's mounts, a save can come between finding a name free and taking it. Reserving the name with `O_EXCL` does not stop a save by rename. Copying the bytes into the reserved file would spare that, but writes all twice, and a kill leaves a torn file under the real name. So a fetch there is refused without `--delete`, before any old file has left. The price is that a first fetch needs the flag too.

**`--delete`** is the order to destroy what the version lacks, edits included. It spares the writers that it can see, and removes the rest. Otherwise nothing could clear what was kept, or remove a file that is taken down.

**Tests.** `test_fetching_folders.py`, which holds renames with strace, also on mergerfs and exFAT. The model of `fetches_drawn.rs` now keeps every edit.
