# Health said `healthy` while a holder lacked chunks

**How it showed.** For about 5 s after a full disk got room, and for about 4 s after a frozen holder woke.

**Cause.** The first peer stopped reporting its disk at once, but looked for what it had missed only when the view had the disk as sound, 5 s later. The second counted its own looks to tell when a receipt was late, and its clock had stood still.

**Fix.** A disk is reported for as long as the view lists its trouble, and its slots then count as refilling until they are compared. A peer takes the receipts that it awaits as overdue when the view brings it back, or when a fellow asks late for its own.

**Test.** `healthy-after-a-full-disk.toml` and `healthy-after-a-frozen-watcher.toml`.

**Cost.** `degraded` lasts a few seconds longer.
