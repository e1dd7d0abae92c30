# A voter was taken for its predecessor

**How it showed.** A review of the fix for waiting orders: a peer rebooted and asked to be admitted, an order was given, and the peer came back once more with an empty disk. Its new request was lost, and the order waived the votes that it had forgotten.

**Cause.** A vote named only the member. The proposer took the age of the voter from whichever request to be admitted it held under that name.

**Fix.** A doubted or blank vote carries its process's incarnation and age in the frame's body, and delegates pass those on. An order covers that voter only if each process that voted in its name is older than the order, or is the one whose request has shown that it is.

**Test.** `a_voter_is_not_taken_for_its_predecessor_that_asked_to_be_admitted`, with the planted `order-waives-later-voter`.

**Cost.** About 20 bytes in such a vote, and in a tally for each. An older build's vote or tally has none, and is judged by the request alone.

**Option that lost.** Comparing trust levels. One process can ask to be admitted as doubted and then vote as blank.
