# s3fs walked an empty `latest/`

**Found by** an independent test of [the fix for `latest/`](s3-latest-mixed-versions.md).

**How it showed.** s3fs's `walk` of `latest/` gave one empty folder, and no error. So did `find` and `du` with a depth, and all three for a retired version.

**Cause.** s3fs turns every error of S3 into an `OSError`, and `walk` omits those by default. No status or code gets past it.

**Fix.** When aiobotocore lists one folder, a 400 is sent as a listing whose `KeyCount` is the error's text. Its parser raises a `ValueError` with that text. Other clients keep the 400, since some parsers might read such a count as 0.

| Option | Why not |
|---|---|
| List the newest version under `latest/` | A walk could span a publication, and rclone would again copy two versions |
| List its numbered keys | rclone skips keys outside the prefix, so `sync` would empty the mirror |
| Send broken XML | botocore makes a 500 of that, which is an `OSError` again |

These were reasoned, not built.

**Checked.** 43 ways to list or copy `latest/` and a retired version, with s3fs, boto3, pyarrow, aws and rclone. Each now fails or gives right files, with two exceptions that are the clients' own. s3fs's `isfile` is false after any error. rclone's `--files-from` skips absent files, as those of a retired version are.

**Cost.** aiobotocore's users get a `ValueError` for these mistakes. As at Amazon, `walk` still omits a 404 or a 503 unless it is given `on_error="raise"`.

**Test.** `test_no_walk_of_s3fs_takes_a_refusal_for_an_empty_folder`.
