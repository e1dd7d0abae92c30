# A copy from a fabric of one forked the views

**How it showed.** An independent tester on live peers founded a fabric with one peer, copied its folder, and added three peers. Started on that copy, the founder decided a view by itself, denied an acknowledged chunk, and acknowledged an append that was lost. Then it exited, at every start.

**Cause.** In the copy's view it is the whole roster, and so a quorum. It admitted itself before anybody could tell it of newer views.

**Fix.** A sole member that has restarted decides nothing for 3 s, and greets its seeds meanwhile. A founder often has no seeds, so the proposer also greets the eldest member twice a second while that is down. No other member can have been alone.
The copy then adopts the newer views, and rejoins like any old disk.

**Tests.** `a_copy_from_when_a_peer_was_alone_decides_nothing_and_rejoins`, with seeds and without.

**Cost.** A fabric of one takes 3 s longer to restart. A fabric whose eldest member is down sends it two small frames a second.

**What stays.** If nothing from the fabric reaches the copy in those 3 s, it still forks, and a `known_issue_` test shows that. No fix exists. Its disk, its options and all that it hears are then those of a fabric that never grew, which must be able to start.
A longer wait only moves the limit, and a fabric of one has to restart within 4 s.

A review tried three other ways. The copy was made before the fabric grew, so nothing that growth writes is in it. Waiting for the seeds to answer stops a founder whose seeds are its future peers, and a founder often has none.
A mark outside the folder, on the machine's own disk, misses a copy that runs on another machine or a machine that is restored whole.
