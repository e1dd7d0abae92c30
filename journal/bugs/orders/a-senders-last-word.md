# A sender's last word can always be late

Three ways remain for a change to act after its sender gave it up. Each was looked at again for a fix.

## A frozen majority

However many confirmations a protocol asks for, one is the last, or no order would ever act. Take two runs. In one, the peers read that word and carry the order out. In the other, they are [frozen with all their clocks](frozen-peers-carried-old-orders.md) just before they read it, the sender gives up and exits, and they wake.
Their inputs are the same, so they carry it out. A wait after the last word is measured by the clocks that stood still. An operator's answer is one more last word. A peer that stayed awake may be behind a cut in both runs.

The sender already confirms once, when it answers a stamp. So an order that is sent to a frozen fabric never acts, and the freeze must begin in the few round trips after that answer.
The expected failure used to freeze the sender too, which then never gave up. It now has a client that times out, and `a_frozen_fabric_carries_out_no_order_that_its_sender_has_not_confirmed` freezes one frame sooner.

**Not built.** Asking the sender once more after a majority has promised. The order would still act on waking, but no view could be confirmed without it first, as one now can in that moment.
It would not reach a sender behind a gateway. And those who have promised confirm no view, so every 404 in the fabric would wait for a client that may have gone.

## An upload whose sender has left

The same argument, with no freeze. A sender that leaves just after the gateway's last look at it can't be told from one that stays, and one that loses power says nothing at all. What can be had is a bound, and the catalog holds it at 10 s.
A close is no sure sign either: TCP shows a sender that has only shut its side, and still waits, in the same way. So a young request is taken from it.

## A request with no stamp

A proxy that has held a request for an hour sends the bytes of one that it got a moment ago, on a new connection. The gateway must treat both alike, and waiting shows nothing, since the proxy waits too.
So it can only ask the sender, which is what a stamp is. Both clients and the command line send one unasked.

**Not chosen.** Refusing every such change that has no stamp. That would end this, and with it every `curl -X DELETE` and each released Python client that drops, retires or removes. It is done only for `declare-lost` and `accept-loss`, which give up what their sender never named.
Refusing only where a header shows a proxy breaks the same programs, and misses proxies of TCP and a sender's own kernel behind a cut.

**Since then** every such change [needs a date](undated-changes-acted-late.md) after all, which also settles the upload. The frozen majority is among the manual's assumptions.

**Tests.** `outside_the_assumptions_a_majority_that_was_frozen_with_its_clocks_carries_an_old_order_out`, and the gateway's `late.rs`.
