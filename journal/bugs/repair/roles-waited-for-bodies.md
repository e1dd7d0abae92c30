# Roles waited for bodies

A slot that had lost two holders ran no role until two moves had taken both back, with every body. The model showed a wait without end, for one body on a disk that could not be read. The sweep's seed 1641003449 showed the ordinary case: both were back, and roles waited 41 s for a slow line.

Roles need only the logs. A holder that has caught up in such a move now says so at once. When most of the holders have, a view marks the missing holder as *heard*. The planner then gives that move up for the other missing holder's, and roles run once all are heard. A move that ends within a second is left alone, so small slots take no more views than before.

| Option | Verdict |
|---|---|
| End the moves on names and logs | The stand-in that makes way may hold one of two copies, and the list of missing holders has no room for it |
| Missing holders offer their logs as leftovers | One that is also a member has no leftover, so that needs both ways |
| Let roles store and pin chunks there too | A pin without a body would get "absent" for a chunk that only missing holders have, and a catalog might then drop the old pin |

Records are now committed in incomplete slots, so three rules changed with it. A holder that catches up there must meet a complete slot's rule too. A holder that leaves is no longer heard, and after a refill nobody is.

Reading those rules showed an older gap: a holder whose disk could not list its names was skipped even if it was itself a missing holder, which nobody had heard. It is waited for now.

The tests are `a_refilled_slot_runs_its_roles_although_a_body_has_yet_to_come`, `roles_wait_only_until_two_holders_have_the_logs_of_each_missing_one`, and a script of the model check in which the first to be heard was rolled back. The cost is up to four more views for a slow refill. Health still calls the slot unavailable, since it denies no chunk.
