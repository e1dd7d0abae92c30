# Disks that can't be read

## A storm of index reads

Seed 1301002 of [a sweep](sweep-of-fdccb5da.md) had a disk that failed 70% of its reads. A range is read from every piece of its shard, and the first piece to fail three times ended them all. With 230 pieces no read or merge could ever end, and each began again 5 ms later.

Now a reading goes on while any of its reads succeeds, and ends once all that is left has failed three times in a row. The rest after each failed reading doubles, up to 32 times.

## A bad sector on every holder

Bytes that can't be read may come back, so a search only waited for them, and no view listed the chunk. Now it is listed after 10 s, if only disks that are otherwise sound may have it. Unlike with rot, the holders go on wanting it and trying their sectors, so one that reads again ends the loss by itself. They give the sectors up once the chunk leaves the list.
A disk that fails as a whole is still only waited for: its chunks could fill the list.

## An order that ended no wait

In seeds 1311484 and 1302615 a holder's disk died, and its process ran on. The failed removals of a journal file were a wrong lead. With the index on the disk it could not list its names, so a doubted fellow, or an incomplete slot, waited to hear it. `declare-lost` excused only a peer that was down, since a running one used to have every name in memory.

Now a peer that is given up, whose disk the view calls failing, and that has itself said for 3 s in this round that it can't read its names, counts as one that is given up and down. The order allows that: it gives up what only that peer had, the peer acknowledges nothing while it stands, and a disk that recovers ends it. The rules for losses after an order are the same.
To have the dead disk answer that it has nothing was simpler, but it would then count as a trusted copy.

## Bad shelves

A [shelf](deleted-roles-on-shelves.md) that was bad or gone ended the process. Now its roles stay away, which only delays whoever needs them, while the journal is read again beside its writing. Each shelf's label has its roles' digest, of names, seals and log ends. The shelf comes back at the record where the digest matches, so neither a damaged journal nor a start that is still replaying can give other roles than were put away. A checkpoint can't pass the shelf meanwhile, and if one that had passed it removes the files, the reading begins again.

If the journal lacks them too, as when the folder is deleted, the peer does what a start in an empty folder does, in the same turn: every slot is blank, the journal and the boot record say so before any checkpoint can leave the roles out, and it catches up. That begins no epoch, so it uses the rules for names that a running peer loses: its earlier reports are void, it hears every member that is up, and no fellow stands in for it. Its live roles stay in memory.
One difference from a restart remains. An earlier `declare-lost` of another holder covers this loss too.

Catching up from the others alone would need no second reading. But deleting every peer's scratch files would then let a repeated call run twice.
