# Compaction never began, or never ended

**Found by** an independent test of the store.

**How it showed.** Dropping a quarter of 40,000 chunks of 64 bytes freed nothing. After a restore, idle peers rewrote one segment 20 times a second for ever.

**Cause.** A segment's dead space was its real size less an *estimate* of what is live. The estimate charges each name a whole batch header, which hid dead small chunks. It charges a pin 5 bytes, and a restore's ids take 7, so a fresh copy looked dead.

**Fix.** Like is compared with like: the estimate of what is live, against the same estimate of all that was written. A fresh copy has no dead space by definition.

**Tests.** `a_drop_of_a_quarter_frees_a_quarter` and `compaction_ends_though_pins_have_the_long_ids_of_a_restore`.

**Cost and limits.** No file has the second figure, so a start takes the larger of a segment's size and what is live. A segment with long ids may so be copied once after each start. Small chunks that died before a start, and were not compacted by then, may wait until another sixteenth dies.
