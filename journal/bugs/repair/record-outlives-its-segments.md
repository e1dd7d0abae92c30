# A record of catching up outlived its segments

**How it showed.** Two holders had a chunk. One went away, and the other recorded that it had caught up with the third, which had yet to hear of the chunk. It then lost a segment and the power. Reads got 404, and after the grace time the chunk was gone.

**Cause.** Only a tear before the recorded extent voided the record. A missing file is no tear, and salvage and compaction move names past the extent.

**Fix.** A doubted disk's record counts only beside another member's. A boot record that differs from the files voids the journal's records too, of takedowns as well. A doubted disk does not tell the view which forgotten takedowns a slot had, and relies on its record of them only once their bytes are erased. That part rests on argument, since only views of rules 2 forget any.

**Test.** Four tests in `tests/wire/rot.rs` of `core/peer`, and `lost-segment-under-a-caught-up-record.toml`.

**Cost.** If the two remaining holders lose power before both have recorded, they wait for the third.

**Wrong guesses.** Listing the files behind each record would need a new format, and would have to follow every salvage and compaction. Checking only the newest segment missed 3 seeds in 60.
