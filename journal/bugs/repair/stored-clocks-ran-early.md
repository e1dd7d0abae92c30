# The stored grace clocks ran early

**How it showed.** One peer ran alone for longer than the time for removal. When the others came back, a peer that had stopped just before them was out at once, and due for removal.
A disk that failed for a second time was out after 2 s, not 15, once the other peers had crashed.

**Causes.** The clocks stand still while a view has over a third of the roster down, but without a majority no view can say so. And the record of a disk's trouble outlasted that trouble,
since nothing is recorded while no clock runs. A start took it for the present one.

**Fix.** The clocks run only for 15 s after each proof of a majority. A start takes them through every view that it replays, and troubles count from zero wherever views were skipped.

**Tests.** `time_without_a_majority_puts_nobody_out` and `a_disk_that_fails_again_has_its_full_time_although_the_others_crash` in `core/membership`.

**Cost.** Repair is later by the time in which the proposer had no majority.
