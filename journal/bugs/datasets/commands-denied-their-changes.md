# Commands denied changes that they had made

**Found by** an independent test of the clients.

**How it showed.** Two of three peers were killed beside 48 loops of `dataset set`. A fifth of the commands that said "refused" had taken effect, and some had made a dataset public. `remove --wait` said the same of a peer that was then removed. The last release's `set` does so too.

**Cause.** Each command read something after its change, and gave that read's refusal as its own.

**Fix.** `dataset set` describes the dataset from the read that precedes its change, so nothing is asked afterwards. `--wait` sits out an outage that comes before its first view, as it did any later one. Without `--wait`, `remove` then says `leaving`.
The other commands that change something were read for the same mistake. Takedowns and `put` already call a later failure unknown.

**Cost.** `set --json` does not show a version that was published during the command.

**Tests.** `a_setting_that_has_acted_is_described_though_the_fabric_then_fails` and `a_wait_gives_no_refusal_of_an_order_that_stands`. Both are modelled, since nothing can stop live peers just between the two steps.
