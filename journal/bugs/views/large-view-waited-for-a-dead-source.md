# The download of a large view waited for a dead source

**How it showed.** A follower that was fetching a view of over 16 MiB asked nobody else until its source had missed three parts, which took 28 s.

**Cause.** A download shut out every other question, so that a slow line would not carry two snapshots.

**Fix.** Each late part lets the follower ask one other peer, whose first part takes over if the source is still late. The new download keeps the doubled waits, so on a slow line they grow until one source keeps up. A refused dial ends the download at once.

**Test.** `another_peer_is_soon_asked_if_the_source_of_a_large_view_dies`.

**Cost.** Up to 2 MiB more for each late part. A change of source begins again from the first part.
