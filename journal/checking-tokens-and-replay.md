# Checking tokens, revocation and replay

A reviewer who wrote none of them tried them on loopback.

## What broke

**A quota kept the arguments of a catalog's async calls for ever.** Only a call's first turn was counted, and then `keep` and `commit` became async. Ten questions about 1,500 absent chunks each
used 1.4 MiB. The turn that follows an audit now counts too. To leave arguments out instead would have left versions' records uncounted. By reading, a `begin` that waits still leaves a few hundred bytes counted.

**Cancelling a catalog's `step` stopped its freeing for good,** as `is_stepping` stayed set. The flag now holds only while that call exists. Its `carry` can then outlive it, so that checks that its batch is still on the stack.
A watchdog's timer was not built, since it would pile up calls while a slot is away.

## What held

- 59 HTTP and S3 requests with 13 kinds of token, and 34 commands with 11. Native request kinds were read against `Need::of` and tried through commands, not frame by frame.
- A volunteer with a fixed site could pick no other, and all 50 files outlived its host.
- `revoke` of an unjoined host, a filling one and one under load. None could start again. It refused where a slot lacked two other holders, or no majority would be left.
- A balance cached in a static was found from a capture after a failover. A turn of the killed owner shows its wrong change, but has no input and can't run again.
- A capture had nothing from before a deletion. `replay` refused 120 cut or altered captures, and foreign files.

The changed tests, which now match `Forbidden(_)`, were not compared with the old ones.
