# A test killed a founder before its admission

`a_second_order_from_an_old_copy_of_the_plan_never_mixes_with_the_first` failed once on a busy machine: the host that had kept its folder was up in the second founding. Forty more runs on eight cores passed.

Three founders of four are enough to serve, so the test could kill the fourth before any view had admitted it. Its folder then has no data, and rightly gives its history up for the one that it meets. Pausing that host just after the order gave the same in 3 runs of 16, and the log of the one that was read says so. The failed run kept no log, so the cause is from this reproduction.

The test now waits until that host is ready. Its assertions are unchanged.
