# A disk that was refilled long ago became blank again

**How it showed.** After a power cut that lost nothing, a peer that had once been wiped called all its slots blank. The other two were doubted, so every role waited for an operator.

**Cause.** A slot counts as refilled if its record of catching up is newer than the wipe. Voiding the records was meant to leave doubt, and erased that too.

**Fix.** Voiding lowers the record of a refilled slot to the wipe's own version, and no further.

**Test.** `a_disk_that_was_refilled_long_ago_is_only_doubted_when_its_records_are_void`.

**Cost.** None. The lowered record still needs a second, like any on a doubted disk.
