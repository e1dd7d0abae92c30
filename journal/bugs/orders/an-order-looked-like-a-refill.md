# An order looked like a refill

**How it showed.** A holder was cut off while another peer was declared lost and their slot began to move. It came back doubted, though it had kept running. Beside one wiped holder, the slot then waited for an operator. Two of 3,000 harsh runs did it.

**Cause.** A holder that has missed views doubts any slot that a refill may have given it in them. It took a raised floor for the sign of that, and every order raises the floor too.

**Fix.** The row says whether a refill did. Under rules 3 it also records a refill that leaves the slot complete.

**Test.** `a_holder_that_skips_views_doubts_a_slot_only_if_it_was_refilled_in_them` in the model.

**Cost.** None in formats. Under older rules any raised floor still counts.
