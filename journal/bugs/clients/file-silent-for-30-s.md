# A file's transfer was silent for 32 s

**How it showed.** A download through a cut-off gateway sent its head and then nothing for 32 s. `put` took as long to fail.

**Cause.** Each part was tried three times, and the router gives each try 10 s.

**Fix.** No try begins later than 2 s after a part's first. That still rides out refusals from a moment's overload, which come at once.

**Lost.** One deadline over all tries would cut off a second try that is moving on a slow line. Only the router knows of that progress.

**Test.** `a_chunk_that_the_router_has_given_up_is_not_tried_again`, in `crates/core/types/src/file/transfer.rs`.

**Cost.** An outage of 10 to 30 s now ends a transfer. A repeated upload sends no stored part again, and a download resumes with `Range`.
