# A review of the checkers and fault tests since 020da4d

A reviewer who wrote none of them asked whether any had become weaker, and whether each newer rule has a planted bug.

## What had become weaker

| Check | What it let pass | Now |
|---|---|---|
| A refill may wait for a failing disk | Any member's want of a body, in any slot, excused the slot. | Only a want in that slot does. |
| A slot has three holders if it can | A failing holder was left out of the peers that could hold, but counted as a holder. So a failing and a sound holder passed beside a sound spare. | It counts as both. |
| `full-outboxes` (new since 020da4d) | It saw only 1,000 messages arrive after the faults. | It waits for all 360,090 each way, once and in order. Each 1,000 have 60 s, so it takes over half an hour. |

Neither excuse was found to hide a bug. Of seeds 0 to 8,999, 103 leave a disk failing for good. They pass the narrower checks, as do the six such regressions on nine seeds each.

## What stays

- **`Step::Full` and `Step::Crowded` in `acks.rs`** make it stricter. An owner counts both as acknowledgements, so both must be backed by synced bytes. That file also lost its excuse for a slot that had moved.
- **The six excuses that a report counts** name what 020da4d let pass in silence. Of seeds 0 to 199, 16 excuse convergence, 6 recovery, 5 a workload's check, 2 chunks, 2 lists and 1 a role's gap.
- **New excuses with a documented reason.** A holder that an order wrote off need not keep its copy, if another really has one. A shift need not fill two bad disks, if two copies remain. A holder that only hands over need not write. A slot may wait for a body that only a gone member has. A call that can't end keeps a taken-down chunk in the role journal, if the peer says so. A dead disk is no voter for a joiner, and an incoming holder is no holder for health.
- **One limit is looser.** A move may outlast the audit's 180 s while bodies arrive at a seventh of the thinnest line's rate. It must still end. Bodies of any slot count, so this can hide a slow move, but not a stuck one.
- **From outside,** a view of one peer has one holder. A client now outwaits its gateway's famine, where its silence used to be excused.
- **The five regressions of 6b3a3d96** had faults that never struck, so they lost nothing. Each has [a sharper test](rules-that-no-test-guarded.md) beside it.

## The scenario that 212c31ee replaced

Its old form still fails at seeds 403 and 420 of 344 to 443. In the one that was traced, the peer that keeps losing power ends with a role journal that takes nothing, and stays behind for good. Health says so, and no write is lost.
That is a bug of the product, and [a known one](../bugs/full-disks/checkpoints-cut-short-on-a-full-disk.md) that a `known_issue_` test shows. Without the drawn tuning, 150 seeds of 150 pass.

## Planted bugs

Twenty-one were added. Each has a scripted test that runs with it and without. The sweep lists the two that drawn faults catch early, `holder-denies-wanted` and `holder-is-sure-before-copy`.

| Rules | Bugs | Tests |
|---|---|---|
| Giving a name up | Those two, `holder-is-sure-after-rot`, `record-forgets-losses`, `mending-ignores-missing`, `mending-is-sure-in-a-refill`, `mending-mixes-epochs`, `given-up-holder-acks` | `model/bodies.rs` |
| Refills and sole holders | `sole-holder-acks`, `skipped-refill-is-trusted` | `model/refills.rs` |
| What a stop vouches for | `stop-ignores-files`, `stop-ignores-lengths`, `old-stop-vouches-for-chunks`, `segment-reuses-number` | `wire/stops.rs`, `wire/starts.rs` |
| Going on without a file | `file-spared-without-bodies`, `file-spared-before-catching-up`, `file-spared-before-sync`, `file-skipped-beside-one-copy`, `journal-acks-after-a-skip` | `wire/starts.rs`, the store's `journal.rs` |
| Starts | `member-starts-unmarked`, `member-alone-skips-listening` | `wire/space.rs`, `fabric/folders.rs` |

About half give a wrong answer or a fork in their test. For the others, the test looks at the state that the rule is about. No script of the model had noticed `mending-mixes-epochs`, and no test of starts `file-spared-before-catching-up`.

The rules of views, and `held_since`, [were tried later](mutating-the-rules-of-views.md).

## Tests that had not been seen to fail

| Test | Without its fix |
|---|---|
| `nor_does_it_lose_its_own_if_the_removed_one_had_none` | Fails without either of the two parts that it needs. |
| The test of odd roles | Does not compile without any one of the four parts. |
| The boot record of a folder left behind | Fails. It would have passed had no record been kept at all, so it now checks that one is. |
| The two tests of a sole member's listening | Both fork without it, and the second also if a boot record spares it. |

Neither of the last two noticed when the proposer stopped calling the eldest member, since the detector's probes reach it too. `such_a_copy_without_seeds_is_called_on` does. No test needs the clause that greets seeds while listening: such a start greets them anyway.
The membership crate's tests of planted bugs had the feature only when built with other crates. They now ask for it.
