# A read-only method heeded its key

**How it showed.** An independent tester on live peers called a read-only method with a key that a write had used, from a program that lacks the kind. It got `key_reused`.

**Cause.** Such a caller sends every method as a call, and the owner looked the key up before it knew that the method only reads.

**Fix.** A read runs whatever its key was used for, also if that call's answer has been dropped. Only the same request still gets its remembered answer, since an earlier build's method of that name may have written.

**Tests.** `a_read_only_method_ignores_its_key`, and the end of `no_retry_runs_again_across_a_deletion_however_short_memory_is`.

**Cost.** None.
