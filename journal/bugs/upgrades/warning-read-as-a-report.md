# An older holder took a warning for a report

**How it showed.** It was found by reading `020da4d`, which treats every `SetAside` as a verdict. During a rolling upgrade, a method that ran for over 2 s on a new peer, such as a migration under a raised `--method-ms`, would be set aside by its next old owner, with an empty cause.

**Cause.** A warning is a report with the id 0, and older builds know no such rule.

**Fix.** A warning goes only to peers whose build knows view rules 3.

**Test.** `a_holder_that_may_run_an_older_build_is_sent_reports_and_no_warnings`, in the peer's `wire`.

**Cost.** While builds are mixed, an endless method on a starved host may reach an old holder before its report does.
