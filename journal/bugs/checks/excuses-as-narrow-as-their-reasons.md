# Reports passed what they had not checked

| How it showed | Cause | Now |
|---|---|---|
| A cancelled move deleted the last copies of 20 chunks, and `sim` ended `ok` | Losses were compared with the fewest holders that the slot ever had, which is one in a fabric that grew from one peer | A chunk is judged by its holders from its write on. One loss excuses it only if it had one copy when that loss struck |
| The sweep around `declare-lost` judged no list in 372 of 2,000 seeds | An order waited for a mark that never came, and two dead holders excused the list even once both were declared lost | The order is given when the load ends, and declared losses excuse nothing. 400 of 400 seeds read back every list and chunk |
| Seed 6503273 took a running peer for dead | The simulator timed an earlier probe's acknowledgement from a later probe: 6.8 ms for 177 | An acknowledgement echoes when its probe was sent |
| `run` said "every promise held" of a program whose workload fails | Only the simulator could drive a workload | A workload's task is a source of operations, which both drive |
| A live fabric that never served had acknowledged its preload | The count was the scenario's, less the failures | Acknowledgements are counted |

Dropping the marks from the sweep's orders would have judged every list too, but lost the schedules in which an order meets a move.

Workloads run in the runner's process, with a thread on each site's host. The load's worker processes can't have them, since a workload's records are not serialisable.
For the same reason `load` runs none, and `report` says so.

The narrower excuses failed none of 1,500 seeds of `sweep`, nor of 600 with overlapping faults.

Seed 6602110 no longer shows its starved reads, nor do the next 290. Its cause is not mended: a request to a dead holder stays charged for 0.5 s, and the oldest read then gets the next turn.
