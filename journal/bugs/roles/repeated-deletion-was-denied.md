# A repeated deletion was denied once the role was declared

**How it showed.** An independent tester on live peers repeated a keyed `$delete` after the role had been declared. It got 400, though the deletion had happened.

**Cause.** The owner denied the call before the role had looked for its id.

**Fix.** A call that the role remembers keeps its answer. Only a new deletion is denied.

**Test.** `a_keyed_deletion_keeps_its_answer_once_the_role_is_declared` in `http`.

**Cost.** A denied deletion computes a turn, which is thrown away.
