# Five old notes on roles were checked

A review of the journal listed these as open.

| Note | Finding |
|---|---|
| A retry of a series' call 1 got its result after call 3 | It was [mended](gatherer-shared-an-older-call.md), and has a test and an episode. |
| An idle client's first call to a new kind gets "no such kind" | No longer so. The router says that only once a peer has confirmed its view, as `a_call_without_a_quorum_or_a_kind_is_certainly_not_done` shows. |
| Asking again with a key says "not done" | It was mended. The script that showed it caught only `RefusedError`, and so broke on the `UnknownOutcomeError` that is owed. `test_a_call_that_ran_stays_in_doubt_while_its_gateway_is_gone` is its port. |
| `Rest::NONE` drops a newer build's fields | It stays. The same code also replaces a record by a new one, which must not inherit the old one's fields. Refusing that turn would stop the role for good after a rollback. |
| Raw JSON that a role passes on can set a later build's field | It stays. A record that a role has turned into raw JSON looks the same, and dropping its fields would lose data. |

The last two have expected failures in `crates/core/role/tests/engine/slips.rs`.
