# Quotas were wrong in both directions

**Found by** an independent test of datasets.

**How it showed.** With `--keep 1` and a file of zeros, a quota of 10 MB refused a dataset of 1.7 MB from the tenth day on. With overlapping publishers it let 24 MB by.

**Cause.** A version counted what its publisher said that it added to its base. A retirement handed those bytes to the next version by number, up to a total that counts repeats. Neither is the number of distinct chunks, and the errors added up.

**Fix.** The catalog's [audit](../full-disks/freeing-needed-what-it-frees.md) counts the distinct chunks of the kept versions, from the oldest.

- With a quota, a commit counts the versions that it will keep, and its own tree. A version that came meanwhile counts in full. If that passes the quota, it counts again, up to 16 times.
- Otherwise the old guess stands until a count that begins at once has ended. No quota rests on it.
- A catalog of an earlier release counts all its datasets when it first runs.

Past a million distinct chunks the count scales up a sample of over half a million, which is good to a few thousandths.

**Test.** `counts_and_quotas_are_exact_under_repeats_retirements_and_overlaps` holds both the count and each refusal to a model.

**Cost.** Each commit or retirement has the dataset's distinct pages read once, but for those that name no chunk. With a quota the commit waits for that.

**A wrong guess.** An audit reports only the counts that differ from the record. But a commit with `--keep` changes the record of the oldest version that stays, after the audit has read it. The model found that at seed 5.
