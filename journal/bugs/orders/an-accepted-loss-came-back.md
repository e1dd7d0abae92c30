# An accepted loss came back

An independent test of the store found this. A segment was deleted under all three holders, and the loss was accepted. After a restart of the fabric its 20 chunks were listed again.

Each holder had written a record that says "this body went bad here". An acceptance rewrites the segments with dead bytes of the name, but a running store counted only bodies as such, though a start counts those records too. Now both do.

A holder that was down at the order never saw the name leave the list. It now erases its records when it gives up a name that it once held and that no view lists.

If every holder stopped between the order and that rewriting, the loss was still listed again. So views now keep each accepted name until each of its holders has said that it has erased the records, or has a good copy again. Until it has, that holder's bad body is no news. `a_loss_stays_accepted_if_every_holder_stops_before_it_has_erased_it` tries rot, bad sectors and deleted files. It costs a view for each holder. At first that [covered new copies too](an-acceptance-covered-new-copies.md).

The test is `the_accepted_loss_of_a_deleted_segment_stays_accepted`. The cost is the copy of those segments.
