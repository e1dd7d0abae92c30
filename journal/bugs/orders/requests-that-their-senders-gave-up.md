# Requests that their senders gave up

**Found by** independent tests of the clients and of suspected losses, on real peers.

**How it showed.** Each request timed out at a paused gateway, in a hung proxy or on a cut line, and ran a minute later.

- `remove` took a peer out for good, after an `undrain` that had succeeded.
- `declare-lost` struck a later absence. It lost 20 acknowledged calls, or forked the views.
- `set(public=True)` opened a dataset that had been made private since, though every call had succeeded.
- A publication with `keep=1` retired a newer version.

**Cause.** The gateway dated a request from when it read it, and nothing in a change said what it rested on.

**The fix** has a part for each place where a request can wait.

| It waits | What ends it |
|---|---|
| In the gateway's socket | The kernel's time of arrival, from `TCP_INFO`. A change that is 10 s old gets 503, and an order gets only what is left of its 10 s |
| In a proxy, or its sender's kernel | A stamp of a peer's monotonic clock, which the sender gets first. `declare-lost` must have one, and Python sends one with every order, retirement, setting and `$` method |
| Between gateway and event loop | The loop adds a pause that it has just had to the order's age |
| In a gateway that is paused between steps | A publication or a file's takedown takes no step after 10 s without a turn |
| On a link to a role's owner | `$delete`, `$suspend`, `$resume` and `$discard` are dated [like orders](orders-that-outlived-their-callers.md) |
| Anywhere, for a dataset | The change names the dataset's revision and the catalog's clock, which the committing turn checks |

A sender that still waits takes the new revision and sends again, so publishers may still overlap. A gateway does that for its client only within 10 s of the body's last bytes, and never if the request names a revision.
A publication's key goes on the call that begins it. A retry then gets the same draft, and a draft commits once.

**What else was checked.** Chunks and files are named by their bytes, and a write under a dropped pin is refused. `accept-loss` had its view, which HTTP now requires. A late `dataset free`, `abandon`, `renew` or `replace_pin` frees nothing that a version needs.
A role's own changes to pins and datasets need no date, since a role never gives up. An ordinary call may still run after its timeout, as promised, and has its key.

**Not chosen.**

- The client's wall clock as the date: clocks need not agree.
- A view number for `declare-lost`: views are stuck just when it is given, so the number would not show a disk that was wiped since.
- A stamp on publications: a proxy that buffers a long upload would make every one too old.
- A redirect in place of 428: `curl -f` would call it a success.

**A mistake on the way.** A commit that had timed out was first sent again with its old basis, which was too old by then, so the publication ended unknown. Each try now takes a new one.

**Cost.** One `getsockopt` for each read of a client's socket. One more round trip for each change to a dataset and each `$` method, and one or two more in Python.
Python uploads a tree again if another change gets ahead of it, and raises `UnknownOutcomeError` if that follows a try with no answer.

**What is left.** Python's publication, held before the gateway, still acted [until it had two steps](../datasets/held-upload-was-published.md). Plain HTTP with no stamp or revision is not protected from a wait before its arrival.

**Tests.** `crates/gateway/tests/http/late.rs`, `checks/users/test_python_late.py`, `a_change_that_waited_acts_only_if_nothing_has_changed_and_its_time_is_not_up`, and `so_does_the_deletion_of_a_role`.
