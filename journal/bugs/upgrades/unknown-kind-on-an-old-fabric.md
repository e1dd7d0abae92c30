# A call of an unknown kind timed out on a fabric of the last release

**How it showed.** An independent tester on live peers saw the new `call` take 10 s on a fabric of 020da4d, and exit with 1 in place of 2.

**Cause.** The client had its view confirmed before it named the kind, and those builds ignore that request.

**Fix.** While no peer that is up can confirm a view, a client asks one for a report, and waits if the answer shows a newer view.

**Test.** `an_unknown_kind_is_named_by_a_fabric_whose_builds_confirm_no_view` in `routing`.

**Cost.** On such a fabric the answer rests on one peer's view, which may be old. That release's own clients asked nobody.
