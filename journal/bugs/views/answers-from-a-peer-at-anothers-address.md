# A peer answered for the member whose address it had taken

**How it showed.** An independent tester on live peers restored peers at absent members' addresses, and `status` showed their reports as those members'. A review of everything that asks an address for a member found four more places.

**Cause.** An inspection took the first report, whoever sent it. And a process that no view lists has no id, so its answers were put down to the member at its address.

**Fix.**

| Question | Rule |
|---|---|
| An inspection | Its body names the member, and no other peer answers. A report from a listed process must have that member's id. A status from any other must have its name. |
| Whether a member has heard of a dropped pin | Only a listed process counts, under its own id. |
| Whether a member's cache lacks a chunk | The same. |
| Which chunks a holder has, for one that catches up | The answer must come from the holder that was asked. Another holder could have said that nothing was missing. |
| Whether a holder lacks a body | The answer must come from the member that the view has at that address. |

Votes, acknowledgements, heartbeats and anti-entropy went by the sender's id already.

**Tests.** `a_peer_at_an_absent_members_address_does_not_report_for_it`, `a_holder_at_anothers_address_does_not_answer_for_it`, and the router's `impostors`.

**Cost.** A few bytes in each inspection, which older builds ignore. `status` waits for its timeout on such a member, as on any that is silent.

**Limit.** An older build that is not admitted yet still answers inspections other than a status, whoever is meant: `known_issue_an_older_build_that_is_not_admitted_reports_its_roles_for_another`.
Its report looks like the member's own before its admission, and believing neither would leave a fabric that has restarted without a majority unable to report.
