# Claimed addresses, names and take-overs were tried on real processes

An independent test of the rules on claims and names, of the end of a replaced history, and of what a returning peer keeps.

## Finds

[An image of a large host forked the fabric](../bugs/views/an-image-vouched-for-itself.md), and [a take-over missed machines](../bugs/views/a-take-over-missed-machines.md) in several ways. Each passed with its trigger left out.

## What held

- Thirteen restarts from the release before's folders, under DNS names and behind routers: the upgrade, reboots, kills, an emptied folder, swapped numbers and late records. Each served within 11 s.
- Old machines that rebooted behind a cut of 3 or 30 s stopped after it.
- Rehearsals did not stop a real fabric that had restarted one peer of two in order, or one of three, or when the rehearsal's clocks jumped by an hour. The code suggests that such a jump should, and why it did not is unknown.
- A peer that returned after the grace time brought back none of 8 erased chunks or 10 deleted roles, and lost none of 392 chunks or 30 roles.

`found` was only read.

## Changed tests

| Change | Verdict |
|---|---|
| `outside_the_assumptions_most_old_folders_go_on_beside_a_fabric_that_was_taken_over` is gone | Sound. It expected the fault that is now mended. `replaced.rs` asserts the opposite for five sizes, with and without a cut. It has no fabric of two among its rehearsals, where a reboot does stop the real one |
| The sweeps' take-over skipped fabrics with peers behind NAT | It excused a bug: the manual promises that such a peer takes part like any other. The stage now runs if any peer can be dialled, and gives the order to one of those |
| `moves.rs` and `wandering.rs` follow a renamed field, and the latter has one more schedule | As strict |
