# A leaver left before its view was stored

**How it showed.** Sweep seed 6015199: of two peers, one left, and the other lost power before that view was on its disk. It then waited for ever for the leaver's vote.

**Cause.** A leaver stays until a member has the view on disk. One that had restarted, and was not admitted yet, did so only if it had been the proposer, and not if it had merely voted.

**Fix.** It stays in both cases. **Test:** `a_restarted_leaver_that_voted_for_its_removal_stays_until_another_has_that_on_disk`, since [its regression no longer shows it](../../reviews/two-stalls-and-changed-tests.md#the-changed-tests). **Cost:** none.
