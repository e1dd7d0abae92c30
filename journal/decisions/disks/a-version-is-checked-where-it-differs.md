# A version is checked where it differs

## The problem

Publishing again after one change had each holder read and hash the whole dataset twice: the publisher asked about every chunk, and the commit's audit did so again. Then a count read the pages of every kept version, 9,363 of them at 9,360 versions, and the commit decoded each version's record.
Yet a commit must never be acknowledged with a chunk missing. [Trusting the base](datasets-ask-the-holders.md) had once passed a hole on from version to version.

## The options

| Rule | Work for a small change | Misses |
|---|---|---|
| Holders answer from their index | A request for each chunk | Rot that nobody has met |
| Trust the base while the view lists no loss | Follows the change | Damage in the seconds before a view lists it, and disks that were put back from old copies |
| Trust the base while no peer reports a mishap | Follows the change, and one request for each peer | Rot that nobody has met |

The third is built, and the others were only reasoned about.

## The design

Each peer answers one small question with its process's number, a count of all damage that it has met, and its view's count of takedowns and digest of members and slots. The hash of all answers is the *witness*. An audit takes one before it asks about any chunk, and the catalog stores it with the version that was found whole, and the pin.
While witness and pin are the same, nothing that a holder could know of has happened to that tree. The next audit then goes down both trees a level at a time, and asks only about what the old one does not name. It always asks about the root, which shows a pin that an operator has dropped. A peer that is silent, down, new or restarted changes the witness, and all is checked as before.
So is a tree of up to 64 chunks, or of fewer chunks than there are peers.

The publisher asks the catalog whether it vouches for the base. A tree comes from its leaves up, so it holds 32 MiB back (a gateway 4), opens the base as far as the tree has come, and skips what that names. Comparing times skips the pages that two folders share. The audit believes none of this.

A count waits until a thirty-second of the versions and of the bytes has changed, or ten minutes. Small datasets are counted at once. A quota rests on an upper bound, the last count and all that audits have found since, and the commit counts exactly only where that does not fit.

**The first version lost data.** Its answers lacked the view's digest. An independent check had three peers join after a publication, take slots, die and be declared lost. The peers that were up were then just as before, so the witness had come back, and a version was acknowledged with 134 of 601 files missing.
What each process has met can't tell of one that came and went. The digest covers the number of the view in which each slot last moved and each member last changed, and those only rise. `a_peer_that_comes_and_goes_between_two_commits_is_a_mishap` has the case.

## Figures

Three peers, and one run of each release:

| One change in | Peers' CPU before | After |
|---|---|---|
| 100,000 tiny files | 0.85 s | 0.05 s |
| One file of 2 GB | 8.8 s | 0.10 s |

In the model, a change in 12,000 files and 90 MB takes under 80 requests with its audit and count, and the first publication over 10,000.

## What stands in the way

- Rot in all three copies that no read or scrub has met used to be found by publishing again, and now waits for the scrub. The promise had always left it out.
- One restart among a thousand peers costs the next commit a whole audit. A witness for each peer could spare the slots of the others, but would still have to read every page to find them.
- Freeing gives each kept chunk a new pin, which follows the dataset. It is [paced](datasets.md) by how much is dead, and the first commit after it is checked whole.
- The publisher itself reads all of its folder, twice.
