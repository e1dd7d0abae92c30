# Clients took all of a peer's links, or its visits

## Links

**Found by** an independent test of the network. Beside 300 slow uploads, a restarted peer was not admitted for as long as they ran, and `status` got no answer.

**Cause.** Accepting and dialling stopped at the limit, whoever was at the other end.

**Fix.** `pool/room.rs` replaces the queue of strangers. A sixteenth of the links is kept for connections that have yet to say who they are, since any may be a member's. A member displaces a client. A client displaces one of an address and token that has more, or one that has been quiet for a second, and is otherwise closed. Strangers displace the oldest of the address that has most.

An independent test of the fix found two regressions. 4,000 bare connects a second saturated the peer, since each searched all links; strangers now go in batches. And a quarter was kept at first, so busy clients failed beside free links, with nothing in the log.

**Cost.** Past the limit, quiet clients pay for more handshakes. Busy ones keep newcomers of their own address out, which the peer now logs.

**Test.** `clients_keep_neither_a_member_nor_an_operator_out`, which fails without the fix.

## Visits

**Found by** [the review of passes](../../decisions/views/passes.md), by reading. One holder of a token could force all other clients onto links, in three ways. Each now has its rule, in `datagram/src/door.rs` and `guests.rs`.

- The end of a visit stamped a minute ahead raised the floor over everybody's stamps. Ended visits are now remembered one by one until their stamps are a minute old. Only 1,000 can begin in a second, so that takes at most a few megabytes.
- Its visits evicted the quiet ones of others. The address with most now loses one.
- It used all 1,000 checks of passes. An address now leaves more of the burst the more checks it has had. A fixed allowance of 16 a second was tried first, and refused an address that began 25 a second.

A sender that forges its source can still use up the checks. Clients then use links.

**Test.** `one_clients_endless_visits_neither_end_anothers_nor_keep_one_out`, which fails without the fix.
