# A hangup left a draft, and a refusal named the wrong cause

**Found by** an independent test of the clients.

| What happened | Cause | Fix |
|---|---|---|
| `get -o` left its hidden draft when its terminal closed | Only SIGINT and SIGTERM had a handler | SIGHUP has one too, unless it is ignored, as under `nohup` |
| `call ROLE '$resume'` with too low a token said that the role is suspended, and exited with 1 | It took the method for one that its build lacks, and tried it as a read | No `$` method is a read |

**Also checked.** `dataset fetch` keeps its drafts on purpose, to resume from them.

**Tests.** `a_terminated_get_leaves_no_draft` and `a_reader_is_told_that_it_may_not_resume_a_role`.
