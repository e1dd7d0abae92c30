# A repeat paid nothing of a quota

**How it showed.** [A check](../../reviews/promises-checked-on-6bb6d23d.md) stored 4 MB under a quota of 3 MB, while one holder of three was restarted about once a second.

There were two causes. The one that was found by reading was not the check's, which [comes last](#a-walks-debts).

**The first cause.** Only the writer knew [which shares were unpaid](a-missed-share-of-a-quota.md). A large chunk's writer is the holder that spreads it. When that died, the client asked the other holders, which had the chunk by then, and so charged nothing and said nothing.
The same rule failed with no fault at all. A write that met the quota left its chunk on the holders that had credit, repair copied it, and a repeat was acknowledged.

| In a model of real peers | Before | Now |
|---|---|---|
| The spreader is restarted once it has reached one other holder | 78% counted | 143% |
| The same before it has reached any | 44% | 100%, or not stored if nobody repeats it |
| 60 chunks at once, three times, where the quota has room for 24 | 60 acknowledged | Under 24 |

Those figures include about a tenth for the credit that a restart loses.

**The mend.** A holder keeps a *bill* for each share that it has charged, until the writer says that all are paid.

- A repeat hears of that share again, and so pays the rest, or is refused.
- After 10 s with no word, the holder repeats the write itself, on the token's behalf. So a dead writer needs no other code than a live one.
- A paid bill stays for a minute, so that a holder that was not told charges nothing twice.
- A peer that writes stores its own copy only once another holder has it, or has been sent all of it to spread. Otherwise its death would take the only bill along.

| Option | Why not |
|---|---|
| Holders tell each other what they have charged | It would also bind an altered client, but takes twice the messages and a new kind of request |
| No word from the writer, and each holder always repeats | Nine more requests for each chunk, and a restart would charge the last 10 s again |
| Charge the rest as a debt after 10 s | A refused chunk would then be paid for past the quota, and its repeat acknowledged |
| Bills in the journal | A second sync for each chunk |

Only the chosen one was built.

**What it showed.** A quota of 12 chunks then took 11. A call just before had drawn 11 KB of credit ahead, which lay idle on a peer that was no holder. A peer now draws ahead only from its second draw on.
A first guess, that one holder's refusal had overtaken the others' charges, was wrong there. It can happen now that a writer's own copy goes last, so a write outlasts one such refusal.

**The price.** Each of a named token's new chunks takes one more small message to each holder, and about 150 bytes of their memory for a minute, up to 65,536 bills.

**What is left.** Bills are in memory. If a write is never acknowledged, and every holder that charged for it crashes before the rest is paid, the rest is not counted until the dataset is next walked.
The chunks that are under way when a quota fills stay on disk, unacknowledged, until their pin is dropped. The stock command starts that walk itself.

**Tests.** `a_chunk_counts_in_full_though_the_holder_that_passes_it_on_is_restarted` and `repeats_get_no_chunk_past_a_quota`.

## A walk's debts

The check's case was then run live, with small publications until two had been refused. Bills changed nothing there.

A refusal starts a walk, which carries the versions to a new pin. That must never be refused, so holders charged it as a debt, and told the directory a second later. A holder that lived for less than a second never did.
The old pin's account then ended, and the new one had two thirds.

Now a holder acknowledges such a write only once the directory has answered, or has failed to. Its bill keeps the write from being charged twice. A resent request finds the bill and does not wait, so a directory that is down or full holds up no freeing.
To tell the directory at once without waiting would have left a round trip open, in which a small walk does all its work.

| Quota of 3 MB, one holder of three restarted each second | Runs that stored more | The most |
|---|---|---|
| Before | 2 of 6 | 3.8 MB |
| With bills | 2 of 6 | 3.8 MB |
| With this too | 0 of 12 | 2.8 MB |

A walk's writes for a token now wait for one call to its directory, which those under way share. Its speed was not measured.
A token that has no quota still pays a second later, so a crash can hide that second from a quota that it is given afterwards.

**Test.** `a_roles_write_for_a_token_counts_in_full_though_a_holder_crashes_right_after_it`.
