# A start votes only at the address that its view lists

**The problem.** A copy of a data folder has all of its original's votes. Two releases tried to tell which of the two may run: by the folder's [time of birth](../../bugs/backups/copies-hold-back.md), by [knocking](../../bugs/backups/images-met-no-knock.md) at old addresses for 30 days, and by a wait of 1 s at each whole start.
Each was a guess, and each independent test found a case that it missed. Six known issues were left, three of them forks. Images of disks have their originals' times of birth, and a knock needs the other side in reach.
The guesses also failed the other way. Overlayfs copies a folder up at its first write, so first folders in a container's image passed for copies. And a first start of an earlier release's folder that failed, and came back within 5 s, counted as new and skipped the wait.

**How we knew its size.** A review drew schedules in membership's model, with images, empty folders, crashes and cuts among 3 to 5 peers. With all the guesses in place, 366 of 3,000 forked.

**The rule.** A start is a voter at the listed address, and a newcomer anywhere else. Nothing is read from the folder. Each view then names the disks that decide the next, which is all that Paxos needs, and a move is an ordinary change of the roster. etcd and Ceph's monitors ask the same.
Where too few voters are left the fabric waits for `take-over`, which begins a new history.

## What counts as the address

| Option | Result |
|---|---|
| The number alone | Safe, but pods that all restart with new numbers wait for an operator each time |
| Any advertised name that resolves to this machine | A clone would give itself a new name, and vote. So the view must list the name |
| The listed name, or the listed number | Two voters: the machine that the name leads to now, and an old folder at the number. So a name replaces the number |
| The number that a start claims | A clone with its original's options claims the same one, and passes for a peer behind NAT |
| An *anchor* (chosen) | The name, or else the number, if the peer has found it on its own machine. If the view lists one, a start must have found the same |

A name is an anchor only if all of its addresses are on the machine's interfaces. One that two containers share is none, and nor is one for loopback, since Debian gives every clone's own name 127.0.1.1.
We look at the interfaces and don't try to bind, which always works where `ip_nonlocal_bind` is set. A peer behind NAT has no anchor, and its word is taken.

**A running process keeps its vote** at any address. It leaves no folder behind, so only an image that is put at its old address could vote twice, and that is a rollback with or without the move.
A start with a boot record could be given the same right, by the same argument. We did not, since containers would then move unattended until the first reboot, and no longer.

## Counts

`wandering.rs` draws 40 steps for each schedule. `SEEDS=200` gives 600 schedules of each kind.

| Schedules that fork | With empty folders | With `declare-lost` | With moves back | With live moves | With names |
|---|---|---|---|---|---|
| Every start votes | 124 | 145 | 128 | 85 | 87 |
| The listed name or the listed number | 0 | 0 | 0 | 0 | 12 |
| The rule | 0 | 0 | 0 | 0 | 0 |

So 569 of 3,000 fork with no guard, an eighth did with the guesses, and none does now. Under the rule, 10,653 copies and movers were still admitted.

## Cost

- P50 narrows. A fabric of one that moves, or one of three beside a dead peer, waits unless it has a name.
- A view must list a name before it counts. So the upgrade itself must keep the numbers, or be followed by `take-over`.
- A peer that moves first asks for a proof of a majority, which is one more round trip.

It deleted `twins.rs`, `home.rs`, the 30 days and the 1 s. The old addresses are still decoded, since stored views have them in their digests.

**`vacate` stays,** as an option. It is the only guard where the address or name moves with the copy and later comes back, and where old folders may start after `take-over`.

**What stays.** Clones that have their originals' own addresses, out of their reach, get the very inputs of a power cut. That is among the assumptions.
