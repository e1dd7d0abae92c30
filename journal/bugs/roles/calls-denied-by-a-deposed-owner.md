# A deposed owner denied a deletion or a method

**How it showed.** An owner that had just been cut off said that a role is declared, and that an unused role has no such method. The others may have lowered the count by then, or given the role an owner with a newer build.
The Python client also took such a denial to settle an earlier attempt whose outcome was unknown.

**Cause.** Both denials come before any turn, so no commit showed that the owner was current.

**Fix.** Both wait until a majority has confirmed the owner's view. The Python client reports an unknown outcome.

**Tests.** `an_owner_that_was_just_cut_off_denies_nothing_from_its_own_view` in `wire`, and `test_a_missing_method_or_unfit_argument_settles_a_call_only_if_the_role_said_so`.

**Cost.** A round of confirmation for each such denial, and one more look-up of the method for each call.
