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

I then guessed that the restarted peer held the others up, since it replays each journal file in one round of 300 to 600 ms of CPU. It does not: it owns nothing until it has caught up.
The time of each slow call showed that the longest waits, 242 to 358 ms in six restarts, all begin at the kill. They are about as long as the killed process takes to end, 220 to 300 ms.
Linux frees a process's memory before it closes its sockets, so for that long the peer looks paused. That is not mended.
The view that takes the peer back cost the others a round of 29 to 42 ms of CPU, half of it in looking up each slot's last catch-up. Without the needless lookups it is 16 to 25 ms.

Declared roles start at most 512 at a time. `declare list 1200000` had stopped every call. Now none fails, and under a load of 100 on 32 cores
their median was 30 ms. Undoing it visited every active role in one round, and with 150,000 on a peer a call waited 1.6 s (load 190).
Now a view that changes no member and no slot is passed on to 2,048 roles at a time, and a role that is called first looks for itself. With 170,000 on a peer, the longest round
took 14 ms of CPU, and the longest wait in the next 3 s was 65 ms (load 126). Any other view still visits every active role at once, since it may end an ownership.
Declaring 1,200,000 still has long rounds: 130 to 190 ms of CPU to index them by slot, and up to 130 ms when a table of roles doubles.

Unloading spends a generation, of which a view has 1,024 for each role. So a role that has been loaded 512 times in one view stays loaded.

## Deletion

| Option | |
|---|---|
| Remove the replicas | An old disk brings the role back, and the next owner starts its message numbers again. The planted `checkpoint-drops-deleted` is this. |
| List deleted roles in the view | Every peer pays for each, and each deletion needs a vote of the whole fabric. |
| **A turn that empties the role** | Chosen. The log, the seal and the message counts stay, so every existing rule applies, and there is no new protocol. |

A large role is emptied over many turns of 256 entries. What remains is never freed. That would need a floor on generations for the whole slot,
and an end to every sender's and receiver's memory of the role.

## The rules in detail

- Roles that are not always on: They are unloaded after 5 minutes without a call, or 5 s on a peer with over 4,096 active roles.
- So that nothing old runs twice, a deleted role keeps its generation, its counts of messages, its last [small](../../bugs/roles/replies-to-roles-stayed-for-good.md) reply to each sending role, and its idempotency keys with their replies. Without those it takes [about 400 bytes](../../bugs/roles/memory-that-was-never-freed.md) of memory. The deleted bytes leave the disks at the next compaction.
