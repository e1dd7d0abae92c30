# What a restarted holder must do before it is believed

## The problem

No peer can tell that its disk was rolled back, so each restart puts its slots in doubt. The
starting design ends the doubt when the silent holders, plus one doubted holder, could not have
formed a quorum, and adds that a down holder stops counting once the other two have levelled. It
does not say who remembers that they levelled, or whether a holder with 60 GB to copy must copy it
before it may seal a role.

## Options

**Who remembers that a down holder no longer counts.**

| Option | Cost | Why not |
|---|---|---|
| The view | About 21% of 65,536 slots report to the proposer when a site of 300 dies | Puts housekeeping views in the middle of the storm |
| Memory only | None | Two holders that both restart wait for the third, even if it died minutes before |
| Memory, and one journal record per slot | About 10 bytes a slot, only while a holder is down | Chosen |

The first draft was memory only. Working through "C is dead, then a full power cut" showed that it
needed an operator for something from which the fabric must recover by itself. The record is enough even
though the disk that carries it may be the rolled-back one. If it is, it still has everything from
before the record, and the other holder was in every quorum after it. So one record on either disk
will do, which we had not expected.

Memory still matters. A level holder that every quorum needed stays level in the next epoch with no
message at all. That lets A bring a returning C up to date when B dies at the same moment.

**Names or bodies.** Waiting for bodies makes a role's failover depend on repair bandwidth. A holder
is level once it has role logs, fences and chunk *names*. It answers "unavailable" for a name
whose body it lacks. The end of a move waits for bodies. The journal record does [only in three cases](../../bugs/repair/a-record-waited-for-bodies.md).

**Levelling on every epoch change.** At founding, each admission view changes most epochs, and each
of 4,000 peers has about 98 fellow holders. A trusted holder among three that are up gains nothing
from being level, so it only notes the slot for an audit. Audits are driven by writes, and an idle
fabric sends none.

**Blank must outlast a restart.** A wiped peer that crashes before it has caught up would look merely
doubted the second time. Its journal says "blank unless levelled since", and the view records the
version of the last blank admission, which closes the gap before that record is durable.

**A stop vouches only for its own list.** An orderly stop leaves a token in the views journal and a list of
trusted slots in the role journal, and at first nothing tied the two together. A reading by a non-author found
two ways to pair a new token with an old list, and a test of each lost an acknowledged append
(`crates/core/peer/tests/wire/stops.rs`). In one, a backup taken after an orderly stop is restored, and its
first process is stopped while it still loads the disk: it leaves a token and no list, so the next is trusted
though the view had called the disk blank. In the other, the role journal's newest file is lost. Withholding
the token until the disk is loaded would have closed only the first, so the list now names its incarnation.

**The record of levelling speaks for two files.** It is in the role journal, and "a rollback keeps all that came
before it" holds only for the disk as a whole. Rot in a segment's last list looks like a torn write, and takes names
from before the record. If the other holder had not levelled yet, the two then denied a chunk that the third still had
(`tests/wire/rot.rs`). Dropping the record at every torn end would make two holders wait for a dead third after a
power cut under load. So the record notes how far the open segment was durable, and only a tear within that voids it.
It does not blank the disk, since a later process may use a removed segment's number again.

The entry that voids the record could rot in turn, as the journal's last block, once the segment had stopped showing
the tear. That is still one bad disk, and the same test got a wrong 404 from it. The journal's end mark now follows the
entry, and the segment is kept until both are durable. Deleting the journal's newest file at that point still undoes it.
A third variant rots the last list of an older segment, and its index. So a tear in any earlier segment voids the record
too. An old, harmless tear that is not yet sealed then voids it needlessly, which costs only a wait.

**A report comes in pages.** Messages were cut between slots, but one slot's roles and fences went in one report. At
about 50,000 of the longest names that passes the 16 MiB of a frame, and the slot could never level again
(`tests/wire/full_slots.rs`, with frames and pages scaled down). Sending all parts at once would only move the limit to
the link's queue, so the asker takes one page, pulls its logs and asks for the next. Pages go by name, because a
restart of the source changes any other order, and the least of the pages' claims counts. Each page costs both sides a
scan of the slot, so the time grows with the square of its roles. That was not measured.

## How it is checked

`crates/core/peer/src/model` drives the real data planes and routers: one slot, four peers and two
clients. We wanted stateright, as for view agreement, but it needs states that can be cloned and
hashed, and a holder contains a journal, segments and role code. So the check is stateless. It plays
a script again for every way of stalling up to *k* deliveries (frames, views or disk operations)
for 1 step, 3 steps or to the end.

| Bound | Schedules | Result |
|---|---|---|
| Up to 2 stalls, 7 scripts | 518,473, in 167 s of CPU | No violation, and the slot always recovers |
| 2 to 8 stalls, sampled | 3,000 in each test run | The same |

It finds the five planted bugs that it is tried on. At first it missed one, an acknowledgement before
fsync: with three holders up, losing a record takes two stalled disks and a rollback. A script with
one holder down finds it.

## Pacing

On three peers one view changes all 65,536 slots, and levelling them at once held up failover: a write
resumed after 0.47 to 0.53 s. Trusted holders now begin their rounds in steps, after the roles. A fixed
step of 128 slots was wrong for larger fabrics, where each step costs a message to every fellow holder:
`chunk-writes.toml`, with 60 peers, went from 413,000 messages to 582,000. The step now grows with the
roster. That left large fabrics unpaced, which [raised the tail on real machines](../../measurements/storm-tail.md).

## The rules in detail

- When a holder goes down, the two that are left catch up with each other. They begin within 0.1 s for each peer that is down, and 3 s at most, and then take up to 20 ms for each fellow holder, and 80 ms more. From 2,000 members, each fellow takes 20 ms for every 1,000, and 200 ms at most. If both lose power, their record of it may be up to 6 s behind.
