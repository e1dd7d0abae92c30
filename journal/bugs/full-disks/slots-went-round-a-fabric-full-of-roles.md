# Slots go round a fabric that roles have filled

**Found by** an independent test of the operator's tools. Roles filled four peers of 100 MiB, and a fifth was added, as `status` advises. For all three minutes that it watched, there were two views a second, 1.3 GB were sent for 60 MB of data, and three writes in ten were refused or slow. Nothing was lost. The last release has it too.

The tester later found that it keeps itself going in a fabric that is a quarter full: with four more peers, or after three of seven had outstayed the grace time and returned (4 runs of 5). Under load with faults, 83% and 96% of chunk writes failed. Restarting all peers did not end it. Deleting the roles did, as did a size four times as large. It did not happen if chunks were four fifths of the data.
Those cases have not been modelled or traced. In them a peer was seen to count as full with nine tenths of its disk free, and so to shed nearly all its slots, which the cause below does not explain.

## In modelled time

It showed in all eight fabrics that were tried: peers of 8 or 16 MiB, 16 or 64 slots, 6 or 40 roles. Each made one to two and a half views a second until the run ended.
With 6 roles and 64 slots, two peers that are out pass the same 48 slots back and forth. One of them says:

| It holds | Its files take | Its disk is | Slots that it says fit |
|---|---|---|---|
| 48 slots | 44% of its size | full | 43 |
| none | 0% | sound, after 5 s | 84 |

## Cause

A byte of a role takes about two and a quarter of a disk, since the reserve keeps room for the next checkpoint. A peer's word on its space takes that reserve off its capacity, and does not add it to the size of a slot. So once it has shed its slots, its capacity doubles, while its slots seem as small as before.
It is then the only spare for the slots of a full holder. It takes them all and is full, by which time the other is empty. No wait grows, since neither ever settles.

By reading, the same figure starts it: a peer that roles have filled can give a capacity of under half its size. It then passes for one whose disk is too small, and is put out even of a full fabric. With 40 roles all four were out before the fifth came.

The tester guessed that an empty peer says nothing of its space. In the model it did say, and said too much.

## The mend

In `disk_report::space`, the roles' part of the reserve now counts both as held and as capacity, so capacity stays the same as slots come and go. What roles hold is two and a quarter checkpoints. The journal's own size would not do, since it keeps the garbage of slots that have left.

The modelled fabric comes to rest on all three seeds. The tester's live cases were not run again. Room is still counted in average slots, while a role's bytes lie in one.

**Test.** `slots_come_to_rest_once_a_peer_joins_a_fabric_that_roles_have_filled`.
