# Mended damage counted at the next start

An independent test of the store found this. A sector of a holder's open segment went bad, the scrubber had its chunks fetched again, and health said `healthy`. After a later power cut every slot waited for `declare-lost`. Segments that had been cut short gave losses that nobody could name.

Only the bodies were replaced. The file stayed, so the next start met a bad list or a short file, and distrusted the whole disk.

Now a segment in which anything is found bad is closed and gets its index file within 10 s. It is rewritten as soon as nothing is wanted and no chunk is listed as lost, since until then its bad bytes may be all that is left. Health counts the peer as refilling until the file is gone. A read that only failed counts in a segment without an index file, so that a disk's short outage does not rewrite the store.

A second independent test broke this: any listed loss kept a file that had been cut short, which no index file hides from a start, and health did not count it. Such a file now goes at once, and counts until it has gone (`a_listed_loss_keeps_no_segment_that_was_cut_short`).

A sector can also hit a list and no body, which nothing used to read before a start. The scrubber now scans the lists of a segment that it finds open twice in a row. To do so at each visit broke the order of its reads on a busy disk, where segments close by themselves.

The cost is one segment's copy, of up to 64 MiB, for each that has rot. The role journal has no such fault, since nothing mends it between starts. Damage that a start finds gets an index file already.

The tests are those named `*_counts_at_no_later_start`, and `a_peer_is_not_healthy_until_its_damaged_segment_is_gone`.
