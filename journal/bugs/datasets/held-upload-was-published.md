# An upload that a proxy had held was published

**Found by** a review of the fix for [requests that their senders gave up](../orders/requests-that-their-senders-gave-up.md).

**How it showed.** Python's `publish` raised `UnknownOutcomeError`, and `versions` showed nothing new. A proxy sent the upload on later, and it became a version.

**Cause.** An upload has no date that means anything, since a proxy that buffers it may rightly take hours. Only a later change to the dataset ended it.

**Fix.** The gateway offers the two halves that a native publisher always had. `draft` stores the tree and changes nothing. `commit` is short, so it carries a stamp and a revision like any other change.
A draft commits once, so Python now repeats either step when its answer is lost, and no longer uploads again when another change gets ahead of it.

**Not chosen.** A stamp at the archive's end: a proxy may take over 10 s to pass on what it has buffered, and every try would then fail.

**Missed at first.** An independent test found that both steps ignored an `Idempotency-Key`, and that JavaScript rounded a number in the draft of an unchanged tree. The key is now refused, and the number bounded (`a_draft_takes_no_key_and_its_answer_has_only_exact_numbers`).

**Cost.** Two more round trips. If an operator drops the catalog's pin between the steps, Python raises an error where it used to upload again.

**Tests.** The three tests of publications in `test_python_late.py`. The one for a lost answer replaces a test that expected `UnknownOutcomeError` there.
