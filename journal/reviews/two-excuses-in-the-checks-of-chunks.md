# Two excuses in the checks of chunks

[A review](tests-that-changed-up-to-753044bd.md) found that two of the simulator's checks had been loosened. Neither excuse can go, and both are narrower now.

## `handed_over`

The old check demanded that the holders who gave the receipts still have the chunk when the giver deletes it. No protocol can keep that. A process can be paused between its last look and the deletion, for any time. The holders could then never hand the chunk on, since they can't tell that giver from a dead one.

The excuse counted a holder that had rightly deleted the chunk in a later epoch. It did not look at where the chunk is now, so it would have let the giver be one of those later copies, and delete it on its old receipts.
Now a quorum of some epoch since, on two disks and without the giver, must also have the chunk at the deletion. Where nobody has handed it on, that is the old check.

## `check_moves`

The old check demanded that a move end with every chunk that a running holder has. Take a refilled slot whose survivor's disk has died. One chunk is on that disk and the first missing holder, and another on that disk and the second.
A move takes in one holder, and copies from the slot's members. So whichever comes first, its move can't get the other's chunk. Keeping the old check means waiting for good, with two sound disks that have everything, which promise 7 forbids.
A protocol that copied from peers outside the slot could keep both. That would be a second way for data to enter a slot, and would keep no chunk safer.

The excuse needs the failing disk to stay a holder, and a missing holder to have the chunk durably. So the chunk stays on the same two disks, and the slot stays incomplete and denies nothing.
Now the move must also take a missing holder back, in a slot that no order has touched. The demand is thus only put off: the move that makes such a slot whole must have every chunk, also those that the failing disk can't read.
