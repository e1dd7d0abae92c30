# During an upgrade, a role outgrew two full holders and could not be deleted

**How it showed.** An independent tester on live peers gave an owner of 020da4d a large disk, and its two upgraded fellows small ones. Appends went on until those took no more records. Every append and `$delete` then got 504, until a pin was dropped.
With all three on 020da4d it is the same. With all three upgraded, the appends are refused and the deletions succeed.

**Cause.** Only an owner can refuse growth, and [a holder's word that it is full](../full-disks/roles-refused-in-a-full-fabric.md) was sent only under rules 3. So an upgraded owner did not hear it either, for as long as any peer was kept on the old build.

**Fix.** A holder tells every owner whose own build knows the word.

**Test.** `a_role_heeds_full_replicas_while_another_peer_has_yet_to_be_upgraded` in `peer`'s `wire/space.rs`.

**Cost.** None.

**Open.** An owner of 020da4d still lets its role outgrow the others. The only word that it knows makes it blame memory, and go on refusing after the shortage, which was tried and was a wrong answer.
A holder can't keep room for the deletion by refusing the large records, since the deletion follows them in the log.

The same tester saw the other way into that state: peers of 020da4d that were killed in checkpoints had journals of 33 MB for 10 MB of roles, and about 100 kB free. Upgraded, they stayed behind until a pin was dropped, and were then healthy.
[Resuming a checkpoint](../full-disks/checkpoints-cut-short-on-a-full-disk.md) needs room for its rest. No file can go before that is written, since later records lie among those of the unfinished checkpoints, and need the older files.
Such a disk [now takes deletions](../full-disks/role-journals-that-could-not-shrink.md).
