# A full role stopped hearing a sender that had moved

**Found by** a test of full disks, which had become a known issue.

**How it showed.** A call that only read another role timed out, if every disk filled while it was under way.

**Cause.** A role remembers each sender's generation and last number. Failovers make those longer by a byte or two. That counted as growth, so a full role refused the message for good.

**Fix.** A message's turn may add what those numbers have grown by. This comes from `0d25851f`.

**Test.** `a_role_reads_as_much_as_before_when_every_disk_fills_and_both_roles_move`, on seeds 1 to 12.

**Cost.** Two small encodings for each message.
