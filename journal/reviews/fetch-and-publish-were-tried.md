# Fetch and publish were tried

Somebody who had written neither read the new [fetch](../bugs/datasets/fetch-destroyed-edits.md) and publication for weak spots, and aimed at them through the command, Python and HTTP. The disks were ext4, ramfs, mergerfs, exfat-fuse and rclone's mount. No NFS or SMB was at hand.

## Found and mended

- **The command published a tree that never existed,** from a mount whose files were changed behind it. On FUSE and NFS the kernel answers `stat` from memory. A reading showed that `z` had changed, but the next look still gave the old time of `d/a`, so its folder was not read again: old `d/a`, new `z`. Each `stat` now asks the file system. Two guesses were wrong. A first test with both files in one folder passed without the mend, since small files are read again with their folder. And Python needs no mend, since it reads everything again, and a read refreshes a file's times.
- **The same memory made a fetch call its own file an edit.** Just after a fetch onto mergerfs, the file's remembered time of change differed from the one after reading it, so it counted as unreadable.
- **Four kinds of archive gave a wrong tree, with 201.** A sparse file with no `realsize` had its map for content, and one of Solaris lost its holes. A folder or link with a size swallowed the entries after it. All are now refused.
- **A kill made false edits.** On a disk with no extended attributes, a killed fetch loses its notes, so the next shelves what it replaces. When that was killed too, the third reported 47 untouched files as saved by a program. The hidden name now says which content may be shelved.

## Found, and left

Neither loses anything, and each has an expected failure.

- On rclone's mount with `--vfs-cache-mode writes`, a fetch that replaces files which are yet to be uploaded keeps each as `NAME.saved-…`, and fails. With `--vfs-write-back 0`, or with no cache, four updates in a row were right. We did not trace it.
- A leftover with no note counts as the user's once the copy has its notes. If a later version has that name again, the fetch refuses it as an edit. It takes a copy of an earlier release or a kill as above, and a retired version. It was [mended later](../bugs/datasets/a-leftover-passed-for-an-edit.md).

**A wrong guess.** An upload of 3 KB with a sparse file of 2^60 bytes kept a gateway's core busy after its client had gone, so we limited holes to 1 TiB. But we had watched for only 4 s, and a gateway [ends such a request](../bugs/clients/a-stop-misjudged-its-clients.md) after 30 s, as a test that the limit broke showed. The limit is gone again.

A global pax header is still ignored, so its `mtime` or `path` counts for no entry.

## What held

| Try | Result |
|---|---|
| 25 fetches of about 110 files with `--keep 1`, killed at drawn times, on each of four disks | No file ever had bytes of no version. Each rerun gave the version, but for the leftovers above |
| `--delete` of a folder beside a writer that appends and creates, 25 times | All of 1,500 writes were kept |
| Readers: an open file, a mapped one, a running program | Replaced with no error; the reader kept the old bytes |
| A user who is not root, with read-only files | Updated, with their modes. A read-only folder gives an error that names it |
| Mirrors that `954cd35a` fetched, with `--keep` 1 and 3, on ext4 and ramfs | They went on updating, links too, and an edit was kept |
| 30 publications, by the command and Python, while one file moved among ten folders about 12 times a second | Each had that file once |
| Trees with nothing, only a folder, or only a link | Refused all three ways |
| Only times or a group's right changed | The command made no version |
| Only the executable bit, a link's target, an empty folder, a name or an entry's type changed | A new version, and the copy followed |
| Some 30 other archives: twins, `..`, a file under a link, a header with no entry, two in a row, sizes in pax records, GNU's formats | The right tree, or 400 |

## Ordinary use

Seconds for 10,000 files of about 700 bytes, through the command, on three peers. Both programs are development builds, and ran in turn twice on four cores of a busy machine.

| | `954cd35a` | Now |
|---|---|---|
| First publication | 0.59, 0.53 | 0.72, 0.77 |
| First fetch | 4.6, 5.0 | 5.2, 4.8 |
| Publication, nothing changed | 0.25, 0.28 | 0.38, 0.35 |
| Fetch, nothing changed | 0.24, 0.22 | 0.31, 0.30 |
| Publication, all changed | 0.43, 0.53 | 0.64, 0.60 |
| Fetch, all changed | 3.2, 3.2 | 4.7, 5.1 |

Replacing a file takes half as long again, which is the price of judging it. On NFS each `stat` is now a round trip, which was not timed.
