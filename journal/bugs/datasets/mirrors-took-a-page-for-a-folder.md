# Mirrors took a page for a whole folder

**Found by** an independent test of the clients.

**How it showed.** A folder grew from 900 files to 1,100. Over `/d/`, `rclone sync` and `lftp mirror --delete` then deleted 100 files from their copies, and exited with 0. The last release does the same.

**Cause.** A list in HTML had 1,000 names, and links with `?from=` to the rest. Such tools skip links with a query, as they must for Apache's links that sort.

**Fix.** Only a reader that is known to understand pages gets one: it names JSON or, as browsers do, HTML in `Accept`, or gives `from` or `to`. Any other gets the whole folder, as a stream with a stated length.

| Option | Why not |
|---|---|
| A stream with no length | nginx asks in HTTP/1.0, where a cut looks like the end, so a fault would again delete files |
| Whole lists for the tools that we know by name | The next tool would fail in the same way |
| Whole lists for browsers too | A million names make a page of 100 MB |

These were reasoned, not built.

**Cost.** For such a reader, a folder of over 1,000 names is read twice, and the answer begins only after the first reading. `?from=` gives the first page as before.

**What it can't see.** A tool that asks for `text/html` by name, and ignores the links.

**Test.** `test_rclone_copies_all_of_a_wide_folder_over_http`.

## The first fix let strangers stall a gateway

An independent test of it sent 100 requests for a folder of 200,000 names. Other requests then took 6 s, and 250 for a million names took the peer past its memory. Each request measured the folder by itself, in no budget, and never yielded while its pages came from the shared reads.

Now two folders are measured at once, the last 256 lengths are remembered, and both readings yield after each 1,000 names. A request that gets no turn in 10 s gets 503. The stream itself was in the replies' budget already. The test is `a_crowd_has_few_folders_measured_at_once_and_each_few_times`.

## The list of datasets had the same mistake

The same test killed two of five peers. `/d/` left the datasets of absent catalogs [to its next page](one-catalog-hid-all-datasets.md), so a mirror of `/d/` deleted 9 of 12. Readers that don't understand pages now get 503 there, as in the last release. The test is `test_a_mirror_of_all_datasets_keeps_those_whose_catalog_is_away`.
