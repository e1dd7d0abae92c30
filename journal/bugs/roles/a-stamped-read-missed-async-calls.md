# A stamped read did not wait for an async call

**Found by** [an independent test of roles](../../reviews/roles-tried-with-two-builds.md#finds).

**How it showed.** A stamped call slept for 13 s and then counted. A read with the same stamp, by then over 10 s old, showed no change, so the sender could conclude that the call never acts.

**Cause.** That read waited for the role's last turn, and not for its calls.

**Fix.** The gateway ends a stamped call's argument with white space that spells a hash of the stamp. An async call stores it with its argument, so it lasts through failovers and goes with the call. An idempotency key's digest leaves it out. A stamped read, now also `GET /v1/roles/KIND/NAME`, waits while the role has a call with its stamp, and gets 503 after 10 s.

| Other idea | Why not |
|---|---|
| Take no step after the stamp's end | The call would stay half done |
| Refuse stamps on async methods | A catalog's own methods are async, and need one |
| Wait for all of the role's calls | One that sleeps for a day would refuse all stamped reads |

**Cost.** 33 bytes for each stamped call, which count against an async method's limit. A stamped read looks at each running call's header.

**Limit.** Only the role that was called knows of the call. A read of another role, which the call may yet reach, shows nothing about it, just as with a plain turn's messages. The find's script reads such a role first, so it passes only with its two reads swapped.

**Tests.** `stamped.rs` in the engine's tests, and `settling.rs` in the gateway's.
