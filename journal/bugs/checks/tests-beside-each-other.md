# Tests that failed beside each other

**Found by** running all live test programs over and over, side by side, with over 20 runnable threads for each core.

## A stopped fabric's ports went to another

**How it showed.** In 2 of 18 runs of the ledger's tests, and 2 of 18 of the program's, `up` ended with "can't have its ports back".

**Cause.** `up` draws one of 704 blocks of ports, and holds it only while it runs. Many tests stop a fabric and start it again, while others found theirs.

**Fix.** A new fabric still needs a wholly free block, but an old one needs only its peers' ports. So a test keeps its block with a listener on the last port.

**Test.** `a_listener_on_a_spare_port_keeps_a_block_for_its_fabric` fails without it.

**Not chosen.** Holding `up`'s own marker while it is stopped leaves a gap at each end.

## A start after the loss of all segments took over two minutes

Such a start records a loss in each of 65,536 slots, for 3 s of processor time at each peer, and twice that when it is starved. Nothing was stuck: 18 such starts, six at a time on one share of the processors, all ended, in 28 to 66 s.
In CI it took up to 48 s of the 120 s that tests wait. Some 500 threads of modelled tests ran beside it at niceness 10, and so weighed as much as 54 others. They now run at 19. No limit has changed.

**Wrong guess.** That the views of small disks made the catching up begin again. It took as long without `--sizes`.

## A lock that a test took for a moment

Two tests waited for a peer's end by locking its folder, and one then closed the handle and started the peer. A child that another test is starting has a copy of the handle, and so of the lock. Both now unlock it, as a stop did already. This was found by reading, and never seen.

## The order in which seven hosts stopped

**Found by** CI. In `status_names_the_order_that_ends_the_wait_for_a_late_host_without_an_archive`, the advice to declare a host lost never came.

**Cause.** The test signals its hosts in turn, the two late ones first. On a slow machine, views then list those two as stopped while the others run. Their slots' survivors can [stand for them](../../../crates/core/repair/src/anti_entropy/survivor.rs), so the restored fabric gets healthy with no order. CI kept no status, but with up to 0.3 s between the signals, a script of the same steps missed the advice in 15 of 24 runs. All 30 lists were whole each time.

**Fix.** The two stop only once the other five have ended, when no view can be decided. With the same gaps, 80 runs of 80 passed.

**Wrong guesses.** The new check for later backups: the code before it did the same. Pauses of up to 7 s at each step, and late starts in any order, showed nothing in 139 runs.

## What is left

For a minute the load was doubled again. Six commands or calls then ran out of their 10 s, on peers that had lost their majority, were catching up or were overloaded. No test allows for that, and none was changed to.
