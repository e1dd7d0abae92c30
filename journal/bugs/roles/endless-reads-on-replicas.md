# An endless read ran for ever on both replicas

**How it showed.** After one read that loops and allocates, the owner restarted, and both replicas kept a core busy and grew by 60 MiB a second.

**Cause.** A replica left the read's thread behind, and nothing ended it.

**Fix.** Once the thread has computed for the method limit, the watchdog signals it to stand still for good. It does so only in the program's own code, since inside the C library it may hold the heap's lock. The signal is repeated until then.
A program may link an allocator of its own, so a peer with such a thread restarts if its event loop makes no round for 15 s. It also restarts at the eighth such thread, which frees their memory and lets it read for other roles again.

| Option | Why not |
|---|---|
| Restart the replica | One bad read would cost three restarts, two of them at once. |
| Run each read in a fork | Copying page tables takes milliseconds for each read, just when a site's owners are all late. |
| Cancel the thread | Unwinding Rust from a signal is undefined. |

The thread first ran at the lowest priority. Beside one busy process on each core it then took 100 s to use a limit of 1 s, so it now gets a tenth of a core.

**Test.** `each_runaway_costs_one_restart` waits until no read's thread runs.

**Cost.** What the read allocated within the limit stays until the peer restarts.
