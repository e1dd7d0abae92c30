# A resource's answer passed for its failure

**How it showed.** An independent tester on live peers had a method await `outside::<u64>` and refund on an error. The resource applied the payment and answered `null`, as the manual's does for a repeat. The method got `Crashed` and refunded. An answer of over 4 MiB did the same, with `TooLarge`.

**Cause.** A call that can't read an answer is parked, since an error would say that the effect had not happened. `null` was exempt, because the simulator answers so for a resource with no stand-in. Live peers ran the same exemption.

**Fix.** No answer becomes an error. The exemption is gone. An answer that is too large to store is not taken, so the effect is sent again, and later effects for that resource stay behind it.

**Tests.** `a_null_that_the_method_cannot_read_is_no_failure_of_the_effect` and `an_answer_that_is_too_large_fails_no_method_and_lets_no_effect_overtake`.

**Cost.** In the simulator, such a method now waits as it would live, until the program gives it a `simulated_resource`. A second spelling of `null` for the simulator would have spared that, and kept the simulator from showing this very wait.
