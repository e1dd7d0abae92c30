# Idle and deleted roles

Every role with a replica was activated at each restart and failover: a seal and a record on three disks. With 500,000 idle roles on three
peers, twelve busy ones were down for 46 s.

A role is now activated without a call only if it is declared, or has a timer or an unsent effect. The catch is that the new owner's copy may lack
the very turn that set the timer. So each other holder of such a role has the slot compared, and the owner wakes the role when it has pulled the log.
A message that says "wake up" would be quicker, but would need retries of its own, and levelling has them.

Three live peers on a busy machine, one run each. The figure is the longest wait of a call to the twelve:

| | All restart | One restarts |
|---|---|---|
| Before | 46 s | |
| Activated on demand | 2.7 s, of which 0.9 s is replay | 576 ms |
| And slots' digests kept for roles that have not changed | 3.0 s, which is mostly replay and one pass over the roles | 169 ms |

I had guessed that activation was the whole cost. Levelling also looked at every role four times, to compare slots. A third run of the last row, under a load of 240
and with a disk that stalled for seconds, took 17 s.

A profile of a peer that stayed up then showed two causes of the 169 ms. Its first failover summed up every role that had changed since the last comparison, and questions were
allowed to queue for 100 ms in front of calls. Now at most 16,384 roles are left out of the sums, and questions queue for 5 ms on a short path. That peer's longest busy stretch fell
from 127 to 30 ms of CPU, and is now a view's pass over its slots. The waits did not show it: at a load average of 150, `bench/bystanders.py` gave 121 to 264 ms with no idle roles, and 257 to 581 with them.
The restarted peer was not profiled.

Declared roles start at most 512 at a time. `declare list 1200000` had stopped every call. Now none fails, and under a load of 100 on 32 cores
their median was 30 ms. A view still visits every active role: with 200,000 on a peer that took up to 1.9 s on that machine.

Unloading spends a generation, of which a view has 1,024 for each role. So a role that has been loaded 512 times in one view stays loaded.

## Deletion

| Option | |
|---|---|
| Remove the replicas | An old disk brings the role back, and the next owner starts its message numbers again. The planted `checkpoint-drops-deleted` is this. |
| List deleted roles in the view | Every peer pays for each, and each deletion needs a vote of the whole fabric. |
| **A turn that empties the role** | Chosen. The log, the seal and the message counts stay, so every existing rule applies, and there is no new protocol. |

A large role is emptied over many turns of 256 entries. What remains is never freed. That would need a floor on generations for the whole slot,
and an end to every sender's and receiver's memory of the role.
