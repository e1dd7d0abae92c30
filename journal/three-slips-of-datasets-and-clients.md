# Three slips of datasets and clients

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `publish --keep 1 --public` opened 104 of 4,200 private versions | One commit retires at most 4,096 | It is refused if it would open any that it was to retire | `a_publication_opens_no_version_that_it_was_to_retire` |
| `aws s3 sync s3://obs/01 copy --delete` emptied the mirror | No key begins with `01/` | A prefix whose first step is not exactly a kept number gets 400 | `test_a_prefix_that_names_no_version_is_not_an_empty_folder` |
| Python's traceback had a token that ended with a line break | The HTTP library quotes a bad header | The client trims the token, and checks it without quoting it | `test_a_token_is_trimmed_and_no_error_quotes_it` |

**Cost.** A tool that probes for a folder at a bucket's top gets an error, not an empty list.
