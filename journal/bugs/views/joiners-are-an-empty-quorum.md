# Two joiners were an empty quorum

**How it showed.** Two peers were dead. Two joiners' disks stalled for 2 s, in which the dead were named and their slots refilled. A joiner then activated roles on an empty log, with the other as its quorum.

**Cause.** A first process trusted every slot that it held when its disk had opened, though it can vouch only for those it held at its admission. A stop or boot record had the same fault, for a slot that had left the peer and come back. So had a process that skipped views.

**Fix.** All three ask whether a refill may have happened since the last view that their trust speaks for. If so the copy is doubted.

**Test.** `joiners-are-an-empty-quorum.toml`, and `an_old_record_does_not_vouch_for_a_slot_that_a_refill_brings_back` in the model. The case of skipped views rests on argument.

**Cost.** The view does not say which holders a refill brought, so a survivor that missed the refill is doubted too, until it has compared.
