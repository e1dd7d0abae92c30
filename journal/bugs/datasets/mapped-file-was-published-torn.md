# A mapped file was published torn

An independent test of datasets wrote a count to a file's start and then its end, through a memory map. The published file had its end ahead of its start.

**Cause.** Both publishers trusted the file's times, which such writes move only at a page's first fault.

**Fix.** Both read each file a second time, and compare the hashes. Trusting old times would have been cheaper, but on tmpfs a mapped page never faults again, so no age is safe.

**Cost.** Each file is read twice, from the disk if it is larger than memory. A writer that pauses half-way for both readings still can't be seen, but then the file really had those bytes.

**Test.** `test_a_mapped_file_is_not_published_torn`, for both.
