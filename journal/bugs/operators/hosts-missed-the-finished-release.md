# Hosts could not always reach the finished release

Two independent tests of the operator's tools found these on `582652bd`. One of access found the altered program.

| It showed as | Cause | Now |
|---|---|---|
| Hosts that were restored during a rollout kept their first build | A host followed one target, and the trial hid the finished release | It takes the finished one first, in turns that go on while a trial is paused |
| After a rotation, new and restored hosts refused that release | Only the old key had signed it | `rotate --finish` checks the old signature, and signs again |
| `undo` never ended, and `start` was refused | Such a host had nothing to go back to | It goes back to what it ran before. `start` replaces any undo |
| A restore undid an upgrade by hand | Only `state.json` knew of it | The role notes which builds stand in for the finished release |
| Restored hosts switched to the release that they had left | A word named no history | It does, and counts only there |
| A fetched program filled a disk for good | It ignored the reserve, and was never deleted | It leaves twice the reserve, and only programs in use are kept |
| A removed peer with a dead disk halted each rollout | Any peer's end was the trial's fault | Peers that are removed, or are down and hold nothing, judge no trial |
| A host stayed behind after `finish` | Its failure was never forgiven | `finish` and `resume` forgive, and so do ten minutes |
| A build that exits with 3 ended its host | That code means removal | It is believed only of a build that has reached the fabric |
| A second container could not start | The socket was named by process id | The name has the id's namespace too |
| An altered program ran at a peer's restart | It was checked only when `host` started | It is checked at each start, and fetched again |
| One wrong clock blocked rollouts for a year | The serial was the clock | It is at least the last one plus one |
| A removed host was `away` for 30 days | `View::find` finds removed peers | They are left out |

A change of program whose record can't be written now does not happen. Going back does.

**Options not taken.** "A host takes no trial before it has the finished release" would strand the hosts of a fabric that was rotated under `582652bd`, so one that *refuses* that release may take a trial.
"A host never takes a finished release that lacks one of its kinds" would keep a restored host on its first build after a kind was dropped on purpose, and would miss an upgrade by hand that adds no kind.
Passing the socket by descriptor would have needed a second frozen protocol beside the first, which older hosts still use.

**Left.** A host with a blank folder has no history, so it takes any word. So does a host of `582652bd`.

**The real switch.** Four hosts of `582652bd`, with two peers each, two mirrors and a named token, were moved to this release by `rollout start` under appends over HTTP. Those old `host` processes then took an ordinary rollout, were replaced by hand, and took another. None of 6,883 appends failed or was lost, and the slowest took 2.4 s. It ran once, with a build in the development profile.

**Cost.** Each start of a peer hashes its program. The mends in `host` need that binary replaced, which no rollout does.

**Tests:** `crates/core/rollout/tests/plans/ways_out.rs` and `crates/selvedge/tests/rollouts.rs`. The full disk and the containers have only the finder's scripts.
