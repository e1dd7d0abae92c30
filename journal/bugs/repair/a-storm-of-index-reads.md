# A storm of index reads

[The sweep](../../reviews/sweep-of-fdccb5da.md) found this as seed 1301002: six million events after the faults had ended.

A disk failed 70% of its reads. A range is read from every piece of its shard, and the first piece to fail three times ended them all. With 230 pieces no read or merge could ever end, and each began again 5 ms later.

Now a reading goes on while any of its reads succeeds, and ends once all that is left has failed three times in a row. The rest after each failed reading doubles, up to 32 times. So a disk that recovers is tried up to 32 rests later than before.

The mend was first made in `0d25851f`. Its test is `a_shard_of_many_pieces_is_read_from_a_flaky_disk_and_seldom_from_a_dead_one`.
