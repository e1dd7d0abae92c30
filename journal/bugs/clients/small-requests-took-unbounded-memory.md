# Small requests with large answers took memory without bound

**How it showed.** 3,000 queries in one write of 129 kB, each with a result of 1 MB, took their owner to 3 GiB.

**Cause.** The event loop ran a whole round's frames before any link was given an answer, so the links seemed empty. Only chunk reads looked at them anyway.

**Fix.** Every place where a result can wait has a budget.

| Where | Budget | Past it |
|---|---|---|
| A link's queue, counted after each frame, and within a step for parked frames and a peer's own | 48 MiB | Calls, queries and inspections are refused as busy. A client's request for views is dropped |
| A role's results that wait for a commit | 16 MiB | Busy |
| A replica's results that wait for its journal | 32 MiB | It reports its progress without running the method |
| A router's results that wait for witnesses | 128 MiB | The query is refused |
| A gatherer's copies of one result | 32 MiB | Further callers ask again |
| The head of an HTTP request | 32 KiB | 431 |

The link's limit is twice that for chunks, so that a download does not shut out its client's calls.

**Tests.** `nothing_with_a_large_answer_is_done_for_a_full_link`, `results_that_wait_for_a_commit_have_a_budget`, `results_that_wait_for_a_replicas_journal_have_a_budget`, `the_answers_to_parked_requests_count_against_their_link`, `no_view_is_sent_to_a_client_whose_link_is_full`, `results_that_wait_for_their_witnesses_have_a_budget`, `a_large_result_is_copied_for_only_so_many_readers` and `a_head_has_a_limit`.

**Cost.** A burst of large reads is served in several goes.
