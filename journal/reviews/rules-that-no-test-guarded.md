# Rules that no test guarded

Each rule below was switched off in a scratch build, to see what noticed.

## Regressions that no longer showed their bugs

Five scenarios had been [aimed anew](../bugs/checks/runs-that-passed-wrongly.md) so that their faults strike. That was not enough: on 16 seeds, four never failed without their fixes, and the fifth did once. They stay, and each has a sharper test beside it.

| Rule | Old scenario | New test | Fails without the rule |
|---|---|---|---|
| A leaver waits until its removal is on a disk | `crash-as-a-peer-leaves` | `power-fails-as-a-peer-leaves` | 9 of 16 seeds |
| A stream's end follows its slices | `end-of-stream-passes-its-slices` | `end-of-stream-behind-a-slow-card` | 10 of 16 |
| A half-ready move takes no room | `half-ready-moves-starve-others` | `half-ready-moves-fill-the-window` | 7 of 16 |
| A rolled-back holder is not sure | `only-copy-on-a-failing-disk` | `only-copy-cannot-be-read-for-a-while` | 15 of 16 |
| A late part measures no path | `late-part-shortens-a-path` | `a_late_answer_to_an_abandoned_request_does_not_shorten_the_path` | Always |

The first needs five peers, since three restarted voters of four can decide alone, and an `[expect]`, since the checkers excuse that wait. The last is a unit test, since such a crawl is still faster than the checkers demand. The fourth's own fix has since been replaced, so today's rule was switched off.

## The newer rules, worst first

| Rule | Noticed by |
|---|---|
| A holder that can't read a body does not deny it | New: `mending-denies-unreadable`, and `model/bodies.rs` |
| A start skips a segment only on its fellows' word | Wire tests and regressions. New: `segment-skipped-unasked` |
| A start forgets its votes only if views go on | A fabric test and regressions. New: `member-forgets-unasked` |
| A holder that was given up acknowledges no chunk | New: `model/bodies.rs` |
| An incomplete slot gives no name up on sure holders' word | New: `model/bodies.rs` |
| A sole holder acknowledges nothing; skipped views may hide a refill; a boot record passes on what was unsure | Scripts of the model |
| Segment numbers are not used again; a drop waits for the holders; a stale conviction takes nobody down | A wire, a routing and a fabric test |
| A slot that is not trusted stops being intact; a void record beside a given-up holder is blank | Scripts of the model, which look at the holder's state. No script gets a wrong answer without either. For the second, an order also covers no later doubted start while the named peer is a holder. |

## Planted bugs that were caught late

Five were first caught at seeds 314 to 541, so a change to the core could have pushed one past the 1,000 that CI runs. Each now has a scenario that catches it on at least 9 seeds of 10, and the sweep plays each once in 200 seeds. `longest-log-wins` then slipped to seed 364, and has one that catches it on 11 of 18.
Raising the odds of the general draws lost: the schedules need three or four faults in order. Running the scenarios only under `--planted` lost too, since they would then guard no real rule.

**Cost.** Each such scenario takes one seed in 200 from the draws.
