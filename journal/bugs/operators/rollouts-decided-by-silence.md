# Rollouts decided by silence, and by old flags

Two independent tests of the operator's tools found these on `582652bd`, and a week's work by the manual found the soak.

| It showed as | Cause | Now |
|---|---|---|
| With slow downloads, three gateways of four were closed at once, and `finish` passed | A host reported only through peers that stayed. After 20 s it counted as away, while its draining peers still counted as copies | Draining peers pass reports on. A turn ends on its host's word, or once a view has its peers down |
| A build that always panics reached all sites | The soak counted the 20 s in which a returned peer owns nothing | It counts from when the canary has settled, and the status says if no method ran |
| `undo` passed after roles had migrated | A second holder was inferred from the present canary | The plan keeps the sites that may have the higher version, and heeds a canary that becomes crowded |
| The wrong file shipped with no consent | `start` inherited a flag | Consent is the text of the change, which names all its parts. Changes are judged against the finished release |
| Three runaways sent all hosts back below a migration | A host went back at any failure | It stores the least build that it may run, and reports the failure |
| A canary that reached nobody never heard `undo` | A local answer passed for proof | A trial must bring a plan within two minutes |
| Two peers accepted a rollout that could never move | Nothing checked | `start` refuses |

The peer that passes a report on adds what its view shows: who is down, settling or idle. So the rules for turns and soaks also hold for a `host` of the release before, which stays in place after a switch.
The soak is summed in steps of at most 3 s, since each owner of the role has another clock.

**What failed.** The first form trusted a host's own word that it was restarting. A sweep of orders and faults on model hosts then changed two sites at once: `pause` ended a turn whose host had fallen silent before it said so. Now the role notes a restart as soon as it has told a host of its turn.
Binding a host to a migrating build at once would have left one that can't start deaf for good. It is bound only once it has reached the fabric, and goes back after all if no peer answers it for two minutes.

**Cost.** A rollout with a soak takes about 20 s longer. One download can hold a turn for five minutes, and that gateway is closed meanwhile, as it was. A cut of over two minutes just after a host's turn halts the rollout. `--soak 0s` waits for nothing.

**Tests:** `crates/core/rollout/tests/plans/ways_out.rs`. Its hosts are models; the simulator's sweeps draw no restores or rotations with rollouts.
