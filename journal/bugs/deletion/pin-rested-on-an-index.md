# A pin came to rest on an index alone

**How it showed.** One of 60,000 runs of a fuzzer of the store lost a pin on one holder, after a failed sync, a restart, a loss of power and a deleted index.

**Cause.** A start rewrites what the last batch of a segment adds, but a record that only repeated known pins needed no copy. The segment's new index still listed it with its pins.
The next start took it for the name's newest record, and removed the segment with the older, durable one. The batch itself had never reached the disk, so the pin was only in an index, which is meant to be disposable.

**Fix.** The index lists the names of such a batch with no pins, which is enough for a takedown to find their bytes. A name whose body in that batch is torn is now written again too, since the index no longer keeps it.

**Test.** `no_pin_comes_to_rest_on_a_record_that_only_an_index_has` in `store`'s `pins.rs`.

**Cost.** None. The format is the same.
