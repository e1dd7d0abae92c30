# A crash made a holder unsure of what it never had

**How it showed.** In seed 8046475, a holder had the name of a write whose only body was on a dead peer. After a mere crash it would not give the name up, so the dead holder was not replaced until `declare-lost`.

**Cause.** That a holder has every body it owes was known only in memory, and is learned again only once nothing is wanted. Names that were given up also come back at a start.

**Fix.** The boot record lists the trusted slots that are not intact. The next start is sure of the others, if neither process has found any body bad or gone. Bodies that await salvage are exceptions.

**Test.** `a_crash_does_not_make_a_holder_unsure_of_what_it_never_had` in the model.

**Cost.** One more list at the record's end, which older builds ignore. After a reboot the wait remains, since the disk may be an old one.

**Wrong guesses.** Passing sureness on with trust alone would be wrong. The last batch's bodies count as wanted until they are written again, and one that has rotted would look as if it had never been there.
