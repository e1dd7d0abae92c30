# A publisher asks the holders about every chunk

## The problem

A publisher left out whatever the last version named. Once a chunk of that was lost or taken down, each later version was acknowledged with the same hole, though its publisher had the bytes. `--repair` mended it only for those who knew.

## The options

| Rule | Requests for a small change | Misses |
|---|---|---|
| Trust the base while a count of losses and takedowns in the view is unchanged | Follow the change | Every loss that no view records: rot that the holders have met and no view lists yet, rot in a write just before a power cut, or a slot whose disks were all restored from before its catalog's |
| The catalog walks the tree at each commit | Follow the dataset, in turns of 4 pages and 64 pieces | Nothing, but every page passes through the role's log, and small files lie in pages. One large version would hold up a sixteenth of all datasets |
| The publisher asks the holders to pin each chunk that it leaves out | One of about 50 bytes for each chunk, 512 at once | A writer that calls `commit` by hand and lies |

The third is built, and the others were only reasoned about. It lists no causes of loss, so it can't forget one. The base now only says what is worth asking about, and what counts for the quota.
A chunk that is missing is sent again, which also mends the older versions. A chunk or a file that is taken down ends the publication with its path.

So the whole tree is under the draft's pin before a commit is sent, and the catalog refuses the commit unless that pin is still live. It does not check the tree a second time.
A writer who lies to it can also retire every version, so that check would protect nobody.

A holder answers from its index. Rot that no read or scrub has met yet is not seen, as for any write of a chunk that is stored already.

## What went

The first reading of the folder, which found what to leave out: a publisher now reads it once, asks as it goes, and counts for the quota at the end. `--repair`, a version's resting on its base's pin, and the catalog's doubt of bases after a hole. The planted bug `commit-forgets-base` had become the right behaviour, so its scenario now aims at `commit-trusts-dropped-pin`.
