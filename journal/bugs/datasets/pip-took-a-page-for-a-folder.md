# pip took a page for a whole folder

**How it showed.** `pip --find-links` of a folder with 1,200 releases installed 1.2000, and not 1.2200.

**Cause.** [The last fix](mirrors-took-a-page-for-a-folder.md) gave pages to whoever names `text/html` in `Accept`, as a browser does. So does pip. That entry had named the gap.

**Fix.** HTML is whole for everyone, unless the query itself asks for a part. Only JSON has pages by default, since it has `next` to say so. The links to later stretches are gone.

**A list that fails halfway.** It had a stated length, which took a first reading of the folder. But pip's copy of urllib3 does not check a length, and takes a closed connection for the end. It does notice a missing last chunk. So HTTP/1.1 now gets chunks, and one reading. HTTP/1.0 has no chunks, and keeps the length. The stream counts in the replies' budget either way.

**Cost.** A browser gets all of a huge folder, as from nginx.

**Tests.** `test_pip_takes_the_newest_release_of_a_wide_folder` and `test_rclone_copies_all_of_a_wide_folder_over_http`.

## A folder's own index

A mirror of a package index has `simple/NAME/index.html`, and pip found no package in the list that it got in its place.

| Option | Why not |
|---|---|
| The index for everyone, as nginx does | wget and rclone would copy only what it links to, and `sync` would delete the rest |
| The index and then the list, for everyone | pip takes every anchor for a package, so it would install a release that the index has withdrawn |
| The index for whoever names `text/html` | wget2 does, and would miss files |

These were reasoned, not built. The third is chosen, with one line added after the page: a `<link>` to `?list`. Browsers don't show it, pip reads only anchors, and crawlers follow it. So a wrong guess about the reader loses no file. `FOLDER/index.html` has the exact bytes.

**Test.** `test_pip_reads_an_index_that_hides_no_file_from_wget`.
