# Untrue exit codes and counts

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `get -o` and `put` exited with 0 when their reader had gone, and an error with no standard error panicked | Any broken pipe counted as success | It exits with 1, in commands that need no fabric too, and nothing that is written panics | `a_command_whose_output_is_lost_exits_with_1` |
| `SIGTERM` left the hidden draft of `get -o` behind | Only `SIGINT` was handled | Both are | `a_terminated_get_leaves_no_draft` |
| A removed peer mostly exited with 0 | One that saw its own removal through ended like an orderly stop | It exits with 3, unless it was told to leave | `a_peer_exits_with_3_when_it_is_removed_and_its_site_is_no_longer_counted` |
| `status` counted sites with no peer | A view keeps every site's number | It counts the roster's sites | The same |
| Writes were told that the fabric is full while a shrunk peer's slots moved away | A moving slot counted for both its old holder and its new one. Mending that for full holders alone was not enough, as slots also move between the others | It counts for the new one | `a_fabric_does_not_seem_full_while_a_full_peers_slots_move_to_where_they_fit` |

**Cost.** `selvedge get HASH | head` now fails under `pipefail`, as `cat` does.
