# Limits that stay

The manual has each of these. Most were written after a failing run, so each was looked at again for a fix. One has since gone: [effects are named by origin](../roles/effects-are-named-by-origin.md), so no new one counts as a repeat.

## No protocol removes these

| Limit | Why |
|---|---|
| A frozen minority acknowledges writes for 3 s after it wakes | [Its inputs are those of a majority](../../bugs/views/a-minority-went-on-acting.md#what-no-protocol-can-do-cheaply), unless each write waits for a round of the roster. |
| A majority that is frozen with its clocks carries out an order that was given up | [Some word of its sender is the last](../../bugs/orders/a-senders-last-word.md#a-frozen-majority), and the freeze can follow it. |
| A frozen peer gives its old verdict on health | The same. A round of the roster for each question would end it, but any verdict is old by the time it is read. |
| A peer that is cut off serves a chunk that was taken down | A minority must serve what it holds, and can't hear of the takedown. |
| Roles on a saturated machine wait over 30 s for an owner | [No bound holds](../../bugs/views/lateness-feeds-itself.md#what-is-left) on an arbitrarily slow host. How slow it must be is a matter of speed. |
| A move waits for a disk that can't be read | Beside a holder in doubt, a chunk that was never acknowledged and one whose only copy is there [look alike](../../../crates/core/README.md#giving-a-name-up). |
| A start waits for a file that can't be read, while another holder is down | The file may have the only copy of something. |
| Views wait while half of the disks are dead | A vote that is not on disk can be given twice. |
| Views wait for more votes after reboots | Counting every vote [forks the views](../views/view-agreement.md) of three members. |
| A stranger can't reach a fabric that is wholly behind NAT | Neither side can dial, and nobody can introduce them. |
| A refilled slot stays incomplete while no two peers have its data or room for it | A whole slot has everything on two of its three holders (`a_slot_that_no_two_disks_can_hold_waits_until_peers_with_room_join`). |
| An async call keeps a chunk that was taken down | It [needs the bytes to resume](../../bugs/deletion/takedown-left-bytes.md). |
| After some restores, a new effect counts as a repeat | The disks and the resource's record [are the same](../../bugs/backups/a-resource-remembered-more-than-its-role.md#what-cant-be-known) as if it had waited in the backup. |
| A chunk's 10 s run from its last progress | 4 MiB takes 34 s at 1 Mbit/s. |
| The first write that does not fit may end as unknown | A holder can fill between any promise of room and the body, since other programs share its disk. The answer is true, and two copies keep promise 2. |

## These could be removed

None gives a wrong answer. Each would change what a quorum or a move proves, or who may carry frames, to shorten a rare wait.

| Limit | What it would take |
|---|---|
| A slot that misses three holders waits for a stand-in that is cut off | A list of missing holders with room for a fourth. The slot would take chunks sooner, but its roles would wait for that fourth (`a_slot_that_misses_three_holders_waits_for_its_stand_ins`). |
| A role waits while one holder is down and another copies it | [Logging records](../roles/copying-roles.md#what-is-left) without the state beneath them (`a_role_waits_for_a_holders_copy_only_while_another_holder_is_down`). |
