# The Python client gave a final error for a call that then ran

**How it showed.** An independent tester on live peers delayed a call during a rolling upgrade. The retry met an old owner, which could not read the argument, and the client raised `RequestError`. The first attempt then reached the upgraded owner, and the payment was made.

**Cause.** The client knew one answer that no key remembers, `no_such_method`, and took all others for the role's own.

**Fix.** The rule is turned round. After an attempt that may have run, no answer under generation 0 is final, but for a read that an unused role rejects.

**Test.** `test_a_missing_method_or_unfit_argument_settles_a_call_only_if_the_role_said_so`. `test_a_gateways_refusal_says_nothing_of_an_earlier_attempt` had expected the final error, and now expects it only of a call with no earlier attempt.

**Cost.** A plainly bad argument that follows a timeout raises `UnknownOutcomeError`, with the cause in its text.
