# A fetch's note went with its file, and five more faults of clients

An independent test of the clients and connectors found these.

| How it showed | Cause | Mend |
|---|---|---|
| After `cp -a today baseline` in a copy, the next fetch destroyed that edit | The note had only the content's hash, and `cp -a` and `mv` take it along | It has a mark of its path too |
| `get -o` dropped a file's ACL, which opened the file to its group | It had its own, weaker copy of what `fetch` does | Both call `pass_on_access` |
| An open fsspec file that was pickled after `refresh()` mixed two versions | It was opened again by its unresolved path | It keeps the resolved address |
| `curl -C` stored a file's tail, with 201 | `Content-Range` was ignored | 400 |
| Python could not fetch paths of over 4,096 bytes | It gave the system whole paths | It opens a folder on the way |

**A wrong guess.** A note of another path seemed proof of an edit. But a fetch of one folder into its place in a larger copy makes such notes too. So that file counts as unknown: it is replaced if a kept version has it, and otherwise moved to `.selvedge-replaced`.
Notes of earlier releases have no mark. They were believed at first, which [kept the fault](../../reviews/access-and-clients-were-tried.md) in every older copy, and now count as unknown too. A fetch renews those of the files that stay.

**Mended later.** `s3cmd sync` kept a changed file of the same size, since it compares only sizes when a tag is no MD5. Amazon's tags are that only for uploads in parts.
A true MD5 would have to be stored with each file, and a false one makes other tools report damage. But s3cmd asks for the head of each such object, and takes an MD5 from its own header there. So the gateway reads the file for a `HEAD` that names no agent, two at a time. Beyond 256 MiB it gives a sum that matches nothing, and each run downloads that file. The test is `test_s3cmd_replaces_a_changed_file_of_the_same_size`.

**Tests.** The last in `test_fetching_folders.py`, `test_fsspec.py` and `test_python_datasets.py`, and the last two in `test_single_files.py`.

The same test found that a tag with a dot could not be read from Python, since the gateway decoded every step of an address but the version, and that `?bytes=` was neither decoded nor kept by a redirect. `test_every_step_and_range_of_an_address_may_be_escaped` shows those.

Its worst find was that zarr read zeros behind a proxy that answers an outage with 302. Python took any redirect for a folder, and zarr takes a folder for an absent chunk. Now only a redirect that names a version counts, and any other goes on to the next peer. `test_a_proxys_redirect_shows_no_folder` shows it.

Python also called a commit of 1,200 deletions unknown, since the bare 431 passed for a proxy's answer. It is now a refusal with its cause. The paths still go in the address, so such a commit must be split.
