# One address panicked a connection, and leaked its place

**Found by** an independent test of access.

**How it showed.** `GET /d?é`, with no token, ended its connection's task. After 4,200 of them other clients got no answer for 24 s, and one made `remove` take a minute.

**Cause.** The redirect that adds a folder's `/` put the raw query into `Location`, through a function that expected printable text. The connection's place was freed by a line after the request, which a panic skips.

**Fix.** `reply::header` takes any text, and escapes what is not printable. Making it fail was the other choice, but a redirect with an escaped query is the right answer, and fifteen callers would have had an error that never comes.
A place is freed on drop, as charges were already. The `expect`s that are left in the gateway are on data that it made itself.

**Tests.** `a_redirect_escapes_what_its_query_has`, `a_task_that_panics_frees_its_place`. `every_request_gets_an_answer` sends both servers 5,000 seeded requests of awkward paths, queries and headers, and `a_damaged_archive_is_built_or_refused` 10,000 archives.
