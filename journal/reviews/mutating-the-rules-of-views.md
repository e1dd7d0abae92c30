# Mutating the rules of views

[A review](review-of-the-checkers.md) left five safety rules without a planted bug.

## `held_since`

It now has one, `level-ignores-held-since`, which gives a wrong 404 in `model/refills.rs`. Mutated scripts had missed it because it takes three refills and three orders, and the model had only one kind of refill.

Five of the clauses that keep `held_since` were also switched off by hand, and no script of the model noticed. A new one, which looks at the value, catches four.
None catches the fifth, that a move's next holders include all the missing. It matters only if one view both ends a move and completes the slot by an order, and the model's views have one edit each.

## The rules of views

Every peer must compute the same view from a change, so that code sees no probe, and can take no planted bug. Each rule was switched off by hand instead, under the view crate's tests and the model's scripts.
The new tests in `crates/core/view/tests/views/safety.rs` catch all but the planner's. Ten of the sixteen had passed those suites before. The simulator was not tried.

| Mutation | Caught before by | New test |
|---|---|---|
| A survivor makes way in a shift | `planning.rs` | `a_survivor_makes_way_for_no_missing_holder_in_a_shift` |
| A holder makes way after an order | `planning.rs` | `after_an_order_no_holder_makes_way_for_a_missing_one_in_a_shift` |
| The edit does not ask who makes way | `planning.rs` | Both of those |
| A holder that is down makes way with three missing | Nothing | `a_holder_that_is_down_makes_way_in_a_shift_only_if_it_can_be_listed_as_missing` |
| The planner refills with one holder | `disks.rs`, `sizes.rs` | |
| The edit allows that | Nothing | `a_refill_makes_at_least_two_holders` |
| A peer that no order named is given up | The model | `an_order_gives_up_only_the_peer_that_it_names_and_only_if_that_is_out_of_reach` |
| So is one in reach | Nothing | The same |
| An order outlasts the peer's going down, its coming up, or its disk's failing (three) | Nothing | `an_order_gives_up_no_later_absence` |
| An order under rules 2 gives up a running peer, at once or after the upgrade (two) | Nothing | `an_order_under_older_rules_gives_up_no_peer_that_runs` |
| An order starts no epoch | Many | `an_order_and_its_end_each_start_an_epoch` |
| Its end starts none | Nothing | The same |
| An order does not restart the move | Nothing | `an_order_for_a_missing_holder_restarts_the_move` |
