# The page cache vouched for a bad sector

**How it showed.** Found by reading. On a full disk, a body whose read had failed was held again in place once it read back right. That read could come from the page cache, while the scrubber's had come from the disk. So the peer counted a copy that a reboot would lose, and did not save the good bytes while it had them.

**Cause.** A cached read was taken as proof of what is on the disk.

**Fix.** The body stays in place only if an uncached read gives the same bytes. Otherwise the cached bytes are copied if they fit, and the name stays wanted if they don't.

**Test.** `a_full_disk_does_not_hold_a_body_again_that_only_the_page_cache_has` in the store's `tests/bad_disks.rs`.

**Cost.** One more read for each such body.
