# Two runaway reports of one role chased each other

**How it showed.** With two reports for one role, its holders used a core each and logged 100,000 lines, with no client left. A role whose `on_start` and one read both overflowed restarted its holders over 100 times in 20 s.

**Cause.** Everything kept one report for a role: the peer, the next process and the role's own record. Each report evicted the other, which then looked new and was passed on again. A new owner applied only the latest, and ran the other bad method.

**Fix.** A peer keeps a report for each method, and passes on only what it hears first hand, so no report can go round. An owner applies all of a role's reports before its first turn, and a restart hands on all that the process knew.
The role remembers 256 earlier ids, after its record, so that none undoes a `resume`. A read of a role that was never created ran with no check at all. It now creates the role if there is a report.

**Tests.** `two_reports_of_one_role_come_to_rest` and `the_next_owner_sets_every_reported_method_aside` in the wire tests, `no_earlier_report_undoes_a_resumption` in the engine's, and `two_runaways_in_one_role_cost_two_restarts` on real processes.

**Cost.** None in speed. An older build ignores the ids after the record, and drops them when it writes it.
