# A watch hid its gaps

**Found by** an independent test of watches.

A watch reads the kept versions, so it left out those that `--keep` had retired between two reads, and nothing said so. They can't be sent: their records are gone, and a watch writes nothing that could keep them. The next event now names their numbers as `missed`. A new kind of event would have broken readers that take each event for a version.

**Test.** `test_a_watch_names_the_versions_that_it_has_missed`.
