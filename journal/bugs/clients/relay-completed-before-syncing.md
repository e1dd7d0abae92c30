# Lanternway's relay completed a transfer that was not on disk

**How it showed.** An independent tester saw it by reading, and `strace` showed a rename and no sync. After a loss of power, the folder could exist with empty files, and later relays would take it for whole.

**Fix.** A fetch syncs every file and folder before the rename, and the folders above after it. A relay that finds the folder there syncs those again.

**Test.** `a_relay_syncs_what_it_has_fetched`, which needs `strace`. No power was cut.

**Cost.** A sync for each file.
