# An order came before the detector

The sweep found this at seed 1641000101. A machine lost power, and was declared lost at once. The order was confirmed. Five seconds later the peer was marked down, which ended the order, and a later refill waited for the peer for good.

Going down must end an order for a peer that ran on, since it has stored more. But the rule took "listed as up" for "running". Now the named peer says that it runs when it sees the order, and only after that does its going down end it.

| Option | Verdict |
|---|---|
| Confirm the order only once the peer is down or has answered | It would then be refused, and given again |
| The running peer ends the order itself | A start that can't read its disk needs the order while it is up |

The cost is one view for an order that names a running peer. One that dies before that view stays given up, with what it acknowledged in that moment. The second holder of those writes still has them, and the order covers no later loss of that one.

The tests are `an_order_outlasts_the_finding_that_its_peer_is_down_unless_that_has_run_since` and the scenario `declared-lost-before-it-is-marked-down`, whose eight seeds all failed.

## What is left

An order covers the starts that its view or an earlier one admits. In harsh seeds 1642004655 and 1642007386 a peer had restarted before the order, but was paused or cut off, and was admitted later or not at all. The fabric takes that for a later loss, and `status` asks for the order again. To tell the two apart, the order's date would have to outlast its view, on a clock that every later proposer can compare with a start's. That was not built.

An order that a restart overtakes is refused, and no protocol can help that: the restart may have lost data since the operator consented. Nor can a peer that was frozen with its clocks date an order that it holds.
