# A token's file kept the old key

**Found by** an [independent test of rotations](../../reviews/rollouts-and-rotations-were-tried.md#finds). After a finished rotation, a named token's file published to a copy of the fabric that ran on retired credentials.

**Cause.** Peers show bridges from the old key to the new, so the file went on working, and was never replaced.

**Fix.** A certificate that is issued outside a rotation says so. A named token's client that reaches one by way of a bridge takes that bridge as its only authority, and writes it into its file, whose owner and mode stay. A file that is used also outlasts any number of rotations.

**Not chosen.** Moving at the first bridge, which would refuse the peers that have yet to be renewed. Dropping the bridges, which makes files fail at the fabric, but not at a copy.

## What stays

A file that has met no renewed peer has the same bytes as before the rotation, and a copy answers as the fabric did. So nothing can tell them apart but a date, and certificates have none, so that no clock can split a fabric. A read-only file learns only for its process, and warns.

An independent test found that a client hung in its handshake if its file was a named pipe, which it opened again. Only a regular file is rewritten now.

**Test.** `succession.rs` in the links.
