# The catalog believed any commit

**Found by** a review of the promises. It was a known issue.

**How it showed.** A call of `commit` made a version, and could retire all others, though its chunks were missing or had only some other pin.

**Cause.** Only the [publisher asked the holders](../../decisions/disks/datasets-ask-the-holders.md).

**Fix.** `commit` runs an [audit](../full-disks/freeing-needed-what-it-frees.md) from the root. A quorum of each chunk's holders must have it under the draft's pin, and each page must be one. A chunk with too few copies is stored again from one. The last step checks again that the pin is live. The draft's lease stands still meanwhile, and a publisher whose call times out asks until the audit has ended.

The idea is from `0d25851f`. Its publisher asked only about changes, and its holders skipped the reading of bodies. Both are for speed, and stay out.

**Tests.** `a_commit_is_refused_whichever_chunk_of_its_tree_is_missing` and `a_commit_pins_a_tree_that_only_another_pin_keeps`. The test of malformed pages used to publish them. It now expects a refusal, and forges a kept version's page instead.

**Cost.** One more request for each chunk of a publication, for which each holder reads the body, and a read of each page. On three peers and two shared cores, a first publication of 20,000 small files took 2.2 to 3.0 s against 1.2 to 1.4 s, and one of 500 MB 2.4 to 4.2 s against 1.7 to 2.0 s. The new program was a development build, and the old a release.

**What it broke.** An independent test ended a publisher during the audit. Its commit went on, retired a newer version and undid `--private`. The last step now checks that the dataset has not changed. If it has not, such a commit still acts, however late.

**Not checked.** The totals and sizes that a hand-made page claims. Readers find a wrong size.
