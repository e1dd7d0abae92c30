# Methods that run away

One call that looped or overflowed its stack took down the owner, and its retry the next. From a timer it came back after every restart.

| Option | Why not |
|---|---|
| Every turn on a worker thread or process | Two wake-ups a turn, on the path that sets requests per core. Not built. |
| Jump out of the method from a signal handler | It may be inside the allocator, which a user's program chooses. A corrupt heap can give wrong answers. Not built. |
| A note on disk, read at the restart | The retry reaches the next owner before the first is back. |
| **Report to the other holders, then start again in place** | Chosen. A turn pays two uncontended locks. |

A watchdog thread looks twice a second. It sends the report over new links, since the peer's own are stuck with the event loop, and then
replaces the process, so that no supervisor is needed. The next owner writes the report into the role's state before its first turn.
Only the method is set aside: suspending the role would let one bad argument stop all of its users.

The watchdog counts only time in which the thread computes or sleeps. Wall time would set a sound method aside for good on a starved or paused
host. The price is that on such a host a loop may outlast failure detection, and reach a second peer.

Replicas run a read when its owner is late, so an endless read would have stopped all three holders within a round trip. They now run it
on a thread that they leave behind after 40 ms. That is why a log's state is behind an `Arc`. The stock list's reads are known to end, and skip the thread.

Five live peers on a machine with a load of 50 on 32 cores, 39 other roles called ten times a second, one run each:

| The method | Peers restarted | Other roles' failures | Their longest wait |
|---|---|---|---|
| Loops | 1 | 0 | 4.3 s |
| Overflows its stack | 1 | 0 | 249 ms |
| The same from a timer | 1 | 0 | 287 ms |

In seven alternating runs of `bench native/role` on that machine, the medians per core-second went from 183,000 to 184,000 reads and from 25,800 to 24,800 updates.
That covers the lifecycle checks too, and runs of one build differed by 12% or more.

The first caller waits its whole 10 s and is told that the outcome is unknown, with the cause, since its first attempt was never answered.
A bug in a method that many roles run costs one restart for each of them.

## The rules in detail

- A method that runs for over 2.5 s (`--method-ms`), overflows its stack or aborts makes its peer start again. The peer first tells the role's holders, and the next owner sets that method of that role aside. Calls to it are refused with the cause, and its messages and timers wait. The role's other methods go on. `roles --stored` shows what is set aside, and `resume` brings it back. The same bug in another role costs another restart. Time spent waiting for a processor [does not count](../../bugs/roles/watchdog-blames-sound-methods.md).
