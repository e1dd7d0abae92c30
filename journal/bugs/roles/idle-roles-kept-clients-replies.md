# Idle roles kept their replies to clients

**How it showed.** An independent tester on live peers made one call with a reply of 200 kB to each of 233 roles. Peers of 128 MiB then refused every new role, and still did six minutes later.

**Cause.** A call with no key is remembered for 30 s, but only a later call forgot it. A timer did so only for a role with over 1 MiB of them.

**Fix.** The timer is set from about 32 KiB on.

**Test.** `an_idle_role_keeps_no_large_reply_for_a_client`.

**Cost.** Such a role takes one more turn a minute, and keeps an owner for two minutes after its last call. Less than that size still stays, since a timer for every role would bring back [the cost of idle roles](../../decisions/roles/idle-and-deleted-roles.md).
