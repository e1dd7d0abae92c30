# An accepted loss came back

An independent test of the store found this. A segment was deleted under all three holders, and the loss was accepted. After a restart of the fabric its 20 chunks were listed again.

Each holder had written a record that says "this body went bad here". An acceptance rewrites the segments with dead bytes of the name, but a running store counted only bodies as such, though a start counts those records too. Now both do.

A holder that was down at the order never saw the name leave the list. It now erases its records when it gives up a name that it once held and that no view lists.

If every holder stops within the moment between the order and that rewriting, the loss is listed again, and must be accepted again. Views could remember each accepted name instead, but for ever.

The test is `the_accepted_loss_of_a_deleted_segment_stays_accepted`. The cost is the copy of those segments.
