# The promises, checked on `7a1ddcdb`

Someone who wrote none of the code ran [the independent recorder](promises-checked-on-3b65d80d.md) on the changes to recovery since `09df9cfb`, on a saturated machine.
**Nothing acknowledged was lost, no call ran twice, and no read gave wrong bytes.** Three regressions cost availability. Two have been mended.

## Counts

Twenty runs had 296,719 operations, with 10,727 generations, 7,483 repeated keys, 59,243 uncached reads and 1,010 writes behind cuts. Eleven of them had 132 live peers in 12 sites, and the others 3 to 48.

| Build | Runs | What they met |
|---|---|---|
| `458b6cf9`, release | 14 | Random faults, blackouts, healed and partial cuts, a freeze, a third killed, NAT, no UDP, floods |
| `83314453`, release | 2 | Random faults on 5 peers. On 132 a blackout, a cut, a third killed and a freeze |
| A development build with the mends | 4 | Both mended finds; a blackout, a cut, a third killed and a partial cut |
| `7a1ddcdb`, development | 3 more, with 35,071 operations | Random faults on 5 peers. On 132 a blackout, a healed cut, and a flood after a blackout. All three held |

- After those blackouts, cuts and restarts of 132 peers, no request that began after the last start or the heal failed, floods aside. That includes lone commands, idle gateways and a program with 100 in flight.
- A program with 120 in flight on three distant peers had no failure in eight cuts, restarts and pauses.
- At the first `healthy` among 36 peers, all 8,555 items that were due had three copies on disk, in four looks. Each of 12 first `ready`s was followed by a served call.

## Finds

| What was seen on `458b6cf9` | `09df9cfb` | Verdict |
|---|---|---|
| After a blackout, a gateway got three times the writes that its line carries. From the fifth second on, 1 and 25 of some 4,700 were served, and about 4,000 had no answer in 14 s | Refuses the excess, and 207 had no answer | **Mended** by `05222712`. On `7a1ddcdb`, 1,237 are served and the rest are refused at once |
| A gateway that also has callers of waiting roles is cut off for a few seconds. 37 of 1,280 calls to sound roles failed, though their peers were back | 3 of 1,280 | [**Mended**](../bugs/network/hopeless-calls-took-every-retry.md): 1 of 960, on 7 peers. It was not tried on over 128, where a known issue stays |
| A third of the sites go behind NAT. On 48 peers 9 of 13,900 requests failed, and a running peer was twice marked down. On 132 it was 22 to 148 in a round | None; 2 and 7, under another load of the machine | **Open,** not traced, and in the known issues |
| Without UDP, 132 peers kept going back to `degraded` for 100 s after a heal, in 3 of 3. No request failed | 1 of 2, and slow in the other | Not new, and not traced |
| `/v1/space` counted too much for nine pins, in one run with a short grace time | Not run | As in the last review. It fits leftovers, which were not waited out |

Once the check for one view fired. The recorder took 4 s to ask all peers while views went on, and none of them had shown a view older than one already seen.

## Changed tests and promises

| What | Verdict |
|---|---|
| `a_late_host_lets_the_backlog_of_a_long_outage_out_by_turns`, removed | **Weaker, by design.** It also held that a late host sends its whole backlog after an outage of 8 s. Its successor holds the new rule exactly, and `overload.md` now says that the oldest can fail after any outage |
| `a_return_waits_for_a_laggard_only_if_no_slot_needs_it`, split in two | As strict. That a restart no longer waits is the change itself, and a flapping peer still must |
| Two tests of a process that is cut off, in `detours.rs` | Stricter: 48 frames for 1,080, and 4 stalled links for 49 |
| `a_peer_that_is_marked_down_is_answered_without_a_handshake` | Stricter: the first answer too |
| Two known issues in `replaced.rs` | Now plain tests, one of them on 16 cases |
| `a_backlog_is_repeated_sparingly…` | Back at its old bounds |
| The helpers of `heat.rs`, `roles.rs`, `mesh.rs`, `paths.rs` and membership's world | No check has changed |
| The simulator's `false_alarm` | As strict. It allows `kept_roles` only after an order, with such files and nothing else amiss |
| The simulator's dials; P41 | Stricter: failed dials cost time, and so does a chunk's wait for busy hosts |

Not judged: couriers, native clients' memories, a flood of calls that fills processors, and delay between the sites of a large fabric.
