# A timer that an old build had cancelled was tried again

**How it showed.** A review of [the retry of async methods](timers-async-method-was-dropped.md) found it. A new build fires a timer, and its method awaits. The second release owns the role for a while and cancels the timer. Back on a new build the method fails, and the timer is set again.

**Cause.** A timer that has fired is no longer set, so the second release writes nothing when it cancels one. The state is the same as if it had not.

**Fix.** Until the fabric follows view rules 3, which end any rollback, the tie between a call and its timer holds only in the generation that wrote it.

**Test.** `nor_is_one_that_an_older_build_may_have_cancelled` in the engine's tests.

**Cost.** In such a fabric, a method that changes its owner and then fails is not tried again. The second release never tries it again, and any role may be on that release. The tie has up to ten bytes more.

**Rejected.** If the timer stayed set while its method runs, the old build's cancellation would show. But that build would never remove it otherwise, and a method that sets the timer only if it is absent would stop for good.
