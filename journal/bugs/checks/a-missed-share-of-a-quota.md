# A holder that missed a chunk cost a quota nothing

**The problem.** Each holder charges a token a third of a chunk, two holders are enough for a write, and repair is free. So while one was dead and still marked up, or behind, a token could store half as much again as its quota.

| Option | Verdict |
|---|---|
| Each holder charges half, and gives a sixth back later | An upload that fits the window is refused at two thirds of its quota |
| Repair charges | It knows no token, and comes after the acknowledgement |
| A commit raises the account to what its audit counted | That counts chunks that another dataset had paid for, and misses all that is never committed |
| The writer has one holder charge the missing shares | Chosen |

A holder that charges says so, and into how many shares the cost was cut. The write is acknowledged once every share is accounted for. If a holder is overdue, refuses or is skipped, one that has the chunk charges its share, and it is left to repair. Writes with no named token, and chunks that cost nothing, go as before.

**A wrong guess.** At first a holder said so only in its acknowledgement. One whose disk had stalled then charged its share and was paid for as well, and a quota of 39 chunks took 27. It now says so at once, which also spares the writer the third disk's sync.

**What the exact count showed.** A quota of 13 chunks then took 11, since credit that peers had drawn for the token's roles lay idle. The uncounted thirds had hidden that. A peer now gives back its other credit, and asks once more, before it refuses.

**The price.** A named token's write waits until the third holder has received the chunk or is overdue, so a slow line among its holders paces it. It takes one more small answer from each. A holder that charges after it was given up is counted twice, until the dataset is next walked.

**What was left.** A writer that died between the quorum and the last share had no acknowledgement, but [a repeat paid nothing](a-repeat-paid-nothing.md).

**Tests.** `a_chunk_counts_once_though_a_holder_that_is_marked_up_misses_it`, and `a_quota_counts_all_of_a_chunk_that_a_holder_misses_before_it_is_marked_down` on live peers.
