# A version was no tree that had existed

**Found by** a review of the known losses.

**How it showed.** A publication stood still in a large file while `git checkout` ran. The version took `a` from one commit and `z` from the other, with exit 0. A file that git had unlinked while its folder was listed was left out, though it was back long before the end. GNU tar notices that. On overlayfs, `publish .` in a removed folder of the lower layer gave an empty version.

**Cause.** Each file and each listing was checked by itself. Nothing said that they were all from one moment. [Two](a-saved-file-was-left-out.md) earlier [fixes](a-swapped-folder-was-published-empty.md) had each mended one case.

**Fix.** The tree is read between two looks, each of which takes every name's mode, size, `mtime` and `ctime`. If they agree, nothing has changed between them, so what was read is the tree of that whole time. If not, it is read again, and any error of the reading is forgotten. This replaces the repeated listings, and the check of each folder's place. The root must still be at its absolute path, which `getcwd` denies to a removed folder.

The command keeps the result for each folder and each file of 256 KiB or more, so a later reading takes only what has changed, and it tries eight. Python can't take back a part of its archive. It withholds the archive's end, so that no draft is answered, and sends all again, up to three times.

**Options.**

- *Take the stamps during the reading, and look once afterwards.* It saves one walk, but ties the look to the reading and to its errors, in both languages.
- *Keep every entry in memory.* Small files lie in their entries, so a million could take 4 GB.
- *Hash young files in each look,* as git does for racy entries. Two changes in one tick of the disk's clock get one time. Waiting out that tick after a look is simpler: up to 20 ms, or 2 s on a disk with whole seconds, and only if the tree has just changed.
- *Compare inode numbers.* FUSE and FAT draw new ones for what the kernel has forgotten, so a large tree would never seem to rest. A replacement moves its folder's times anyway. The numbers only decide what may be reused.
- *Let a tree pass that only grows,* as before. A file that is away for a save looks just like growth, and two folders that grow are listed at different moments.

**Cost.** A tree that never rests can't be published. With 50,000 small files, in a debug build, four runs each:

| New files a second | Outcome | Seconds |
|---|---|---|
| 0 | Published | 0.70 to 0.83 |
| 1 | Published | 0.72 to 1.02 |
| 5 | Published | 0.78 to 1.43 |
| 50 | Refused, with the newest path and the advice of a snapshot | 1.38 to 1.93 |

**What it can't see.** A program that stands still halfway through its work, for a whole reading. That tree did exist. Writes through a memory map move no time, so each file is still read twice, which keeps it whole but not in step with others.

**Leases.** A file is opened without waiting, lest a pipe has taken its place. A lease of Samba or an NFS server then gave `EWOULDBLOCK`, and failed the publication. The refused open asks the holder to let go, so it is now repeated. What the holder then writes out is a change like any other.

**Tests.** `test_publishing_folders.py`, and `changes` in `source.rs`.
