# A publication's key gave wrong answers

**Found by** two independent tests, of late orders and of recorded requests.

**How it showed.** A retry was told to "publish it again" once its version had been retired. The same key with `public=false` got 201, and the dataset stayed public. After a cut and a walk, every retry got 409.

**Cause.** The key was on the call that begins a draft. So it remembered a draft, which can die, and neither the options nor the outcome.

**Fix.** Each try has its own draft. The turn that makes the version stores a receipt under the dataset and the key, with the options and the version. A try that finds one answers from it, or gets 422. Each new receipt removes two that are over a day old.

**Not chosen.** The role's own key on `commit`: each try has another draft and basis, and an outdated one would be its answer for good.

**Cost.** Some hundreds of bytes for each keyed publication. A catalog keeps its last day's receipts until more come.

**Tests.** `a_key_outlasts_a_freed_draft_and_gives_the_first_answer_for_a_day` and `two_tries_with_a_key_make_one_version_and_leave_no_draft`. The gateway's test of retries expected the 409 after a retirement, and now expects the first answer.

**A wrong clock.** The check of all promises then found that one owner whose clock was a day off expired fresh receipts. A retry published the older tree again, and its `keep` retired the newer version. The newest 4,096 now stay whatever their age. Ageing them by a steady clock would end the rest, but role code has none. `a_key_outlasts_a_freed_draft_and_gives_the_first_answer_for_a_day` now wants both an age and that many later keys before one is forgotten.

[A steady clock](a-wall-clock-aged-publications-keys.md) has since ended the rest.
