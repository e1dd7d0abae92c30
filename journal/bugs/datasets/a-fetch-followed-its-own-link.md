# A fetch followed the link that the one before it had made

**Found by** an independent test of the clients.

**How it showed.** A job fetched `obs/current` to `current` for each version. While that was a link, the copy stayed at its first target. Once it became a folder, the fetch overwrote and deleted files where the link had led, and exited with 0.

**Cause.** The first fetch made the destination itself a link. Links in a destination are followed, since the user chose it, but the publisher had chosen this one.

**Fix.** The fetch of a link alone fails, and names the link's target. So does `--delete` with a file that would go into a folder.
Following the link within the version was not chosen: `fetch obs/current . --delete` would then have emptied the working folder.

**Cost.** Such a command now fails. A link that an earlier release made can't be told from the user's own, so the changelog says to remove it.

**Test.** `a_fetch_makes_no_link_for_the_next_one_to_follow`.

**The first fix** let a link go into `mirror/`. An independent test then made the link a folder, and the same command with `--delete` emptied `mirror/`. The publisher chose whether a destination meant "into" or "as", so no such command now works in the first sense.

**The second fix** still let a file go into a folder without `--delete`, which had [the same flaw](a-fetched-name-changed-its-kind.md).
