# A retired version read as zeros

**How it showed.** An array of 2,000 ones was open in Zarr while its version was retired, or its dataset turned private. The sum became 0 with no error, over HTTP, s3fs and obstore.

**Cause.** Zarr stores no chunk that is all zeros, so it takes 404 for such a chunk. We said 404 for "never was" and for "is no longer".

**Rule.** 404, `NoSuchKey` and `Error::NotFound` are said only of what never was there. Every place that could say them was read:

| Case | Was | Is |
|---|---|---|
| A retired version, by `GET`, `HEAD` or a range | 404 | 410; `Error::Retired` in Rust |
| A dataset whose versions are all retired, with a token | 404 | 410 |
| A number that a restore has skipped, which the lost history may have used | 404 | 410 |
| A private or unknown bucket | 404 | 403, as at Amazon |
| S3's listing of the prefix `1`, with no `/`, once 1 is retired | Empty | 410 |
| A download whose first piece took over 2 s, while its dataset turned private | 404 | 403 |
| A range of `/v1/files/HASH` that begins in a part which is no longer stored | 404 | 410 |

A file that is taken down gave 410 already, and a lost one 500 or 503.

**How the catalog says it.** It knows the highest number that a dataset has had, so `resolve` rejects a lower one that it lacks. A second method that explains a `None` was the first plan. But an async call that is under way at an upgrade would then replay with one more operation than its journal has. A rejection keeps the operations as they were.

At first a read did not know of restores, so the gateway and the client each added the skipped numbers from their own history, and a role got `NotFound`. Now every turn and read is told the last skip, and the catalog alone decides. It can't tell a number that was used and lost from one that was only skipped, and calls both gone.

**What the readers do,** from their sources. fsspec and s3fs raise `FileNotFoundError` for 404 alone when they read, and another error for 403 and 410. Zarr passes those on. But fsspec's `exists` and `info` over HTTP, and s3fs's `walk`, take any error for absence, so no status helps there. `walk` still gets [its special answer](s3fs-walked-an-empty-latest.md).

**Left as it is.** A chunk whose pin was dropped, or whose loss was accepted, gives 404: remembering each such name would keep the space that deletion frees.
`latest` of a dataset that began after the restored backup gives 404 with a token, and each of its numbers 410. The fabric can't tell that name from a new one, so 410 would be the answer for every unused name, for ever, and no program could ask whether a dataset exists. `latest` speaks of the present, which a restore sets back for all datasets.

**Cost.** A Rust program that matched `NotFound` for a retired version must match `Retired`.

**Tests.** `test_only_what_never_was_there_is_absent`, `only_what_never_was_there_is_not_found`, `trees/absence.rs` and `a_restore_gives_no_version_of_a_dataset_a_forgotten_ones_number`.
