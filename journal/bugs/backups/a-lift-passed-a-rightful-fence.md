# A lift passed a rightful fence

[Lifts](a-resource-remembered-more-than-its-role.md) took more than restores for restores. The first four cases had no restore in the lifting fabric.

| How it showed | Cause | Fix |
|---|---|---|
| A deposed owner raised the resource's generation above its successor's | It and a fellow holder had stood still, and were declared lost. They were still a quorum to each other, so the lift committed | A lift waits for a confirmation of the view that began after the refusal. A proof of contact would not show a newer view |
| A record that was raised by hand did not hold the role off | Any higher generation counted as a restore's | The role records a view in which the resource was not ahead. While a holder has run since then, there was no restore, and it makes no lift |
| An old fabric that still ran overtook the restored one | The same | The same |
| One booking was applied without end | The resource had another process apply it, and then called `admit` on the record. That says "repeat" of an effect that no fence was seen to pass | An equal number is lifted over only once, and only if the resource was seen to ask first, or to have a forgotten history |
| Effects that waited in a backup of a restored fabric were applied twice after an unmarked restore | Being made after the last skip counted as being new | That rule is gone |

**Tests.** `forgotten_effects.rs` in the peer's `wire`, which also draws sequences of faults and restores.

**Cost.** One more record for each role and resource after a holder has started, which older builds ignore. A lift takes a confirmation and one more attempt.
Two cases count as repeats again, each with a warning and a `known_issue_` test: a new effect after a low skip if all holders restart before it arrives, and after an unmarked restore a role's first effect if it has the number of the only forgotten one.
Each looks exactly like one of the last two cases above. The second [has since been fixed](first-effect-passed-for-a-forgotten-one.md).

## Options that lost

| To tell a new effect from a forgotten one with its number | Why not |
|---|---|
| Put chance or the clock into the number | The view takes its upper half, and the count its lower. Anything added to the view can be lost by `declare-lost`, and the next owner's numbers would then fall |
| Read the record first, by sending generation 0 or the previous effect | Every fabric's resources would see that after every rolling upgrade |
| Commit a note before each attempt | An owner can still die during one |

`OutsideEffect` keeps its new field. The only other way from `admit` to the owner is state for each thread, which the core has none of, and which misses a resource's worker threads.
