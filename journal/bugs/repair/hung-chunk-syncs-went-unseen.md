# On two hosts, one disk with hung syncs failed every chunk write

Two peers shared a host, and the third's syncs hung. All 450 writes of 90 s got 504, and its `/readyz` stayed 200. With syncs of 8 s, 375 failed. With role calls beside the writes, none did.

A write waits for a slot's second host unless the view has that disk as stalled. A peer judged that by its journal of roles, its failed reads and its idle probe, which only reads. The chunk writer kept the time at which its commit began, and only a test asked for it.
It now counts like the others, so a commit of over 3 s marks the disk as stalled until the writer is idle again.

Test: `a_disk_that_only_keeps_chunks_waiting_is_stalled_too`.
