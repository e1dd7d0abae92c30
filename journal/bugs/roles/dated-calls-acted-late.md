# Dated calls acted after their stamp's end

**Found by** an independent test of roles and the request path.

| How it showed | Cause |
|---|---|
| A catalog's `set`, held in a cut, made a dataset public after a later `private` was confirmed. A stamped `append` acted late too | The router kept a call's age only for `$` methods, the peer checked only those, and the gateway passed no age for users' kinds |
| Reads showed a list and a version whole once the stamp was 10 s old, and then both went | The turn was taken in time, and its record was stuck on the owner's uplink. Replicas answered the reads without it |

**Fix.** Any call with a stamp carries its date, whatever its method or kind. The peer turns that into a deadline on the `Caller`, which the owner checks again after a wait for a quota. A call that was asked as a query and then as a call keeps its date; it used to get a new one.

No check can stop a record that has been sent from committing late. Replicas could refuse it, but the owner has it too, and a next owner may choose that log. So a read that carries a stamp first asks the owner for `$show`, which no replica answers and which waits for the owner's last turn. After that, the usual read is right. For a dataset, it asks the catalog. A read with no stamp may still come before such a commit, and the manual says so.

**Cost.** A stamped call takes one more round trip to its owner for the date, and is not gathered. A stamped read takes one more, and needs an owner.

**Tests.** `any_dated_call_has_only_the_rest_of_its_time` and `an_operators_read_waits_for_a_turn_that_only_the_owner_has`, in the peer's `late_orders.rs`.
