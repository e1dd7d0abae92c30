# The stock `selvedge call` sent a read of a user's role as a write

**How it showed.** An independent tester on live peers called a read-only method of a user's role with the stock program. The read token was refused. With the write token, the read created the role and ran `on_start`.

**Cause.** A method that the program lacks was always sent as a call.

**Fix.** It goes as a query first. A call follows only if the answer is that there is no such read-only method, or that the role is suspended.

**Test.** `unknown_kinds` in `crates/selvedge/tests`.

**Cost.** A write of such a method takes one more round trip, and sends its argument twice.

**Still open.** A gateway whose build lacks the method tries a query only for the read token. With the write token, the read gives a right answer, but creates a role that did not exist.
The same fix there would give one request two time limits, and slow every write of a new method during an upgrade. The owner would have to make the choice, in one exchange.
The test is `known_issue_a_gateway_that_lacks_a_method_sends_a_writers_read_as_a_call`.
