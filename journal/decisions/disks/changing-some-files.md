# Changing some files of a dataset, and tags

**The problem.** A new user who wanted to add one file had to keep the whole tree on a disk and publish it again. Two publishers of one dataset undid each other's work.

The options that lost were reasoned about, and not built.

## Who makes the new tree

| Option | Verdict |
|---|---|
| The catalog, from a list of changes | No retries, but a list of 100,000 paths fits no call, and each page would pass through the role's journal |
| A version is its parent and a difference | Commits are cheapest, but every reader pays for the chain, and the stored format changes |
| **The committer rewrites the pages on its paths** | Readers, the audit and freeing see an ordinary tree |

What is put is itself an ordinary tree, so a folder, a tar archive and a role's `Files` all serve, and no path needs memory of its own.

A folder's pages are cut by their keys. So the rewrite copies a page by its name whenever the builder stands between two pages, and opens it otherwise.
The last page of a level was ended by no cut, and is always opened. The result is then the very tree that a publication would make, which a test checks for 300 drawn edits.
One put, one new folder and one deletion in a flat folder of 50,000 files take under 40 requests and 150 kB.

## Two at once

The commit names its parent, and the catalog refuses it if another version is the latest. The revision would not do, since roles send none, and a change of settings raises it.
The committer then compares its paths in the base and in the latest, and lays the change over the latest if none differs. Of N at once, one wins each round.

The first draft let two commits that wrote the same bytes to one path both stand. That loses an update when two writers each add one to a counter with `--base`, so any change to a path is a conflict.

If the base has been retired and freed meanwhile, nothing can be compared, and that is a conflict too. To keep each path's old entry in place of the base would not fit a draft's answer over HTTP.

A refusal for a moved parent comes only from an open draft. So it also settles an earlier try whose outcome was unknown.

Deleting what the base lacks is an error, and so is a file over a folder without its deletion. Both are more often slips than wishes.

## Tags

`Address` keeps only numbers. A field for a tag would have read as `latest` wherever somebody forgot it, so a `Reference` must go through `locate`.
S3 refuses a tag and names its number, since a tag can be removed and given again between two ranges of one download.

`--keep` passes over tagged versions. A quota's audit counted one range of numbers, and would have counted either too little, or versions that the same commit retires. It now gets the tagged numbers too.

## Numbers that an earlier release skipped

`retire` succeeded for a number that a restore had passed by, if an earlier release had made the next version, since that noted no skip.
Which numbers it skipped is not on any disk. But a skip ends at a multiple of 1,000. So a number that is not kept, and from which that release got past such a multiple in a restored fabric, is refused as passed by or long retired.
Retirements of such numbers are noted from now on, so that a repeat still succeeds.

## Files that are taken down

A commit refuses to put one, but keeps one that its parent has, which no reader is served. A takedown names bytes and no path, so to find it would take a walk of the whole tree for each commit.
A mirror passes every file anyway, and leaves it out.
