# Some waiting messages were hidden, and could not be discarded

**Found by** an independent test of roles.

**How it showed.** `roles --stored` showed no message that waited for a missing kind, for memory or for a failed migration, and `$discard` found none.

**Cause.** Only the receiver noted a message, in a turn that these causes prevent.

**Fix.** The sender's owner lists whatever it fails to deliver. A failed migration notes its messages. An owner remembers those that it refused for room, and notes one when it is to be discarded. For a missing kind the router turns to the sender, which drops the message while it is not under way.

**Test.** Both tests whose names end in `is_listed_and_can_be_discarded`, in `crates/core/peer/tests/wire/memory.rs`, and the last in `crates/core/role/tests/engine/waiting.rs`.

**Cost.** A field `undelivered` in the list, and a table of up to 4,096 pairs on each peer.

**What was wrong.** The expected failure for memory never sent a message: its timer had no room to post one. Its replacement sends two in one turn, of which the first fills the memory.

Discarding always at the sender would be one rule. But only a receiver knows whether it has taken a message, and a caller refunds on an error.

**A regression.** Such a discard [could run twice](keyed-discard-ran-twice.md).
