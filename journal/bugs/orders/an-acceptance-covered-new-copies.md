# An acceptance covered new copies

The author of [the fix for accepted losses](an-accepted-loss-came-back.md) saw this by reading. A lost chunk is stored again, just before or after `accept-loss`, and the write is acknowledged. The holders stop before their next look at the list, and the new copies rot. The chunk then gives 404, under `healthy`. The window was called a second, but it stays open for as long as the holders are off.

Views keep an accepted name until each holder has spoken, and any bad body of it is no news until then. Nothing told the old copy from the new one.

A holder now acknowledges a chunk only while its view neither lists it as lost nor waits for this holder to erase it. It tells the view as soon as the new copy is durable, and the writer's retry gets the acknowledgement. So no order can bear on an acknowledged copy, unless that is lost and listed anew.

To remember the new copies in the process would need no view. It was not built, since the test shows the bug only across a restart: running holders found the rot in time.

The test is `an_accepted_loss_does_not_cover_a_chunk_that_was_stored_again`. The cost is that a write of a lost chunk takes a view and a retry. While views wait it ends as unknown, though the bytes are stored and served.

An independent test on live peers measured that: `lost-chunks --recover-from` took 6.0 s for 200 chunks, and 0.27 s before.
