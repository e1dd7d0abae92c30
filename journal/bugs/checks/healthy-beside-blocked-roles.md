# `healthy`, though all roles refused their calls

A trial shipped a build that raised a kind's version, and rolled it back. All 24 declared roles then refused every call, and `status` said `healthy`, with 12 of 12 ready. So it did with methods that were set aside, and with an async call that a new build had parked, which showed only in its owner's log.
The verdict was about copies alone.

## The rule

The engine says why a role refuses calls after each turn that can change that: a start, and a change of its lifecycle. It also says why it has parked a call. The owner keeps both, and its report of health lists them while they hold. Kinds that no member runs are read from the view.
Nothing is stored, and a look at health costs nothing for roles that work. A start decodes the role's value once more, to find a build that can't read it.

## Choices

- **A condition of its own, `blocked`, and not `degraded`.** The way out of a bad build is a rollback, one peer at a time, and each step must know that no copy is missing. With `degraded` it could not.
- **Roles that are neither declared nor at work are left out.** They are active only for a while after a call, so the verdict would come and go with traffic.
- **Messages that wait for a build are left out.** A sound rollout has them whenever a new sender meets an old receiver, and would stop halfway. `roles --stored` shows them.
- **The cause of a parked call is kept in the owner's memory.** Storing it would write up to 400 bytes for each of 16,384 calls, into a role that may be parked for lack of room. A new owner tries parked calls at once, and so learns it again.
- **Counting refused calls at the owner** was rejected: a role that nobody calls yet would pass, and reads never reach the log.

A build whose methods only fail or panic is not blocked. Those are the methods' own outcomes.

Tests: `blocked.rs` in the peer's tests.

## In the sweeps

One seed in 80 then failed, since a mended fabric did not say `healthy`. The verdict was right: the sweeps' upgrade removes a method on purpose, and parks its calls for good. The checker now takes `blocked` in just those runs in which it already allowed parked calls. In all others it is a false alarm, and the claim of three copies is checked as for `healthy`.
