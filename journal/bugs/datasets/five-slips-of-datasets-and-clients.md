# Five slips of datasets and clients

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `publish --keep 1 --public` opened 104 of 4,200 private versions | One commit retires at most 4,096 | It is refused if it would open any that it was to retire | `a_publication_opens_no_version_that_it_was_to_retire` |
| `aws s3 sync s3://obs/01 copy --delete` emptied the mirror | No key begins with `01/` | A prefix whose first step is not exactly a kept number gets 400 | `test_a_prefix_that_names_no_version_is_not_an_empty_folder` |
| Python's traceback had a token that ended with a line break | The HTTP library quotes a bad header | The client trims the token, and checks it without quoting it | `test_a_token_is_trimmed_and_no_error_quotes_it` |
| `rclone sync` of a file that was taken down emptied its target, as did `aws` for a link | rclone lists `FILE/` after any error, and both listings were empty | A prefix through a link gets 400, and for rclone one through a file. s3fs needs that empty list | `test_no_link_or_unreadable_file_passes_for_an_empty_folder` |
| `PATCH` with its settings in the body got 200, and changed nothing | Only the query is read | With no setting there, it gets 400 | `settings_in_a_body_are_not_taken_for_a_change` |

`PATCH` still ignores an `Idempotency-Key`. Its retry is made safe by `?revision=`.

**Cost.** A tool that probes for a folder at a link or a bucket's top gets an error, not an empty list.
