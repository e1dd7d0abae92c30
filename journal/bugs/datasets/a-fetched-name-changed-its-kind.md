# A fetched name changed its kind

**Found by** an independent test of [the fix for links](a-fetch-followed-its-own-link.md).

**How it showed.** A job ran `dataset fetch obs/x mirror/`. When the file `x` became a folder, the job replaced the user's `mirror/notes`. When a folder became a file, `fetch obs/x mirror/x` wrote `mirror/x/x` beside the old files. Both exited with 0.

**Cause.** A destination that was a folder meant "into" for a file and "as" for a folder, and the publisher chose which.

**Fix.** The destination always names the copy, as the command's help said all along. A file is refused if that is a folder, or is written as one, and the error gives the path to use. So no command works for both kinds, and a change of kind fails with nothing written.

| Option | Why not |
|---|---|
| Always "into" | It moves every folder's copy, which is the common use |
| Allow "into" for a numbered version | A job that fills in the newest number has the same loss |
| Refuse a folder if the destination has a file of its name | It guesses. It misses a file that the job has moved on, and refuses a true `x/x` |

These were reasoned, not built.

**Cost.** `fetch obs/FILE .` now fails, and so does `Client::fetch`, whose documentation allowed it. The changelog has the step.

**Tests.** `test_a_fetch_puts_no_file_into_a_folder` and `test_a_fetch_fails_once_its_name_has_changed_its_kind`.
