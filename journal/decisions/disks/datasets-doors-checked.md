# A check of datasets' new doors, and of refills

## What broke

- **`/d/` ignored `Cache-Control: no-cache`.** With every copy of a file rotten and any other request for a dataset open, it gave 200 from the shared reads, while `/v1/chunks` gave 503. With a token it now asks the holders. A stranger's header is still ignored, as for public chunks.
- **A shared read could give a stale absence.** A read whose reader had gone stayed listed with its outcome, and the next reader believed it, even after the chunk was stored again. Now an outcome other than the bytes counts only from a read that began after its reader asked. A crowd shares that second read too.
- **An old archive's empty folder became a file.** Such archives mark a folder only by a final slash.

## What held

On a live fabric: an archive cut at each 128th byte made no version. Dots, twins, a name that is both a file and a folder, a path through a link, a split folder, a NUL, 300 levels and two archives in one were refused. Python fetched 14 odd names whole. S3 listed them in pages of two from one version, with a publication after each page. It showed no private dataset, and kept to odd ranges.

By reading alone: a commit under an old pin during a walk that has met a hole; Python's fetch against links; a stale place in a refill, whose bytes are hashed unless the index vouches for it; and the index's sliced writes, of which one is under way at a time. The scratch file of a lost index and the reads of small ranges were not looked at.

## Changed tests

- `a_few_bytes_inserted_or_a_folder_renamed_cost_little` allowed a question for each chunk that the fabric had. It now allows one for each chunk of the new tree, which is the rule.
- The test of a base's lost chunks is stricter than the one that it replaced. `commit-forgets-base` is no bug under the new rule.
- Lanternway's invariants remain weaker: they don't check freeing, and its index may lag the last publication.
- The store's tests of deleted segments, of a full index and of reopening are at least as strict as before.
