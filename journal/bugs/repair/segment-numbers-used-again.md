# A reused segment number stalled a slot

**How it showed.** A drop removed two holders' newest segments. They restarted, and later lost power during a write. With the third holder away, the slot never served again.

**Cause.** A start took the highest file's number plus one. The harmless tear in the new segment 1 lay before the extent that was recorded in the old segment 6, and voided the records.

**Fix.** The store writes nothing until the role journal has been read, and numbers its segments after any that the journal names.

**Test.** `the_number_of_a_segment_that_is_gone_is_not_used_again` in `tests/wire/starts.rs`.

**Cost.** The last batch is written again after the journal's replay, and not during it.

**Wrong guesses.** An empty file that keeps the highest number would be lost along with the others.
