# Missing holders that returned full were never taken back

**How it showed.** Two holders at their size were away past the grace time, and came back whole. Their slots stayed incomplete beside four empty peers, even after the pin that filled them was dropped.

**Cause.** Only a holder that could write was taken back, and a holder freed nothing in an incomplete slot. So each waited for the other.

**Fix.** A missing holder with a full disk joins its slot to hand its data over. It may have no room for what was written meanwhile, so the move ends once the other two have everything, provided that it has been up throughout.
A second such holder takes the place of the first, which keeps two holders with room. Where the stand-ins are full too, they make way instead: they never become ready.
Simulated full fabrics under restarts showed that this is not enough, since a full old holder may lack a third copy too. So no slot is refilled onto a full peer, unless a holder has been given up. A full holder also frees dropped chunks whatever state their slots are in.

**Test.** `missing_holders_that_return_full_hand_their_data_to_two_others` and `in_a_full_fabric_missing_holders_take_the_places_of_the_stand_ins` in `view`'s tests. The simulator's check of moves excuses such a holder on the same terms as one that stays with a bad disk: both others must have the chunk, and it must have been up throughout the move.

**Cost.** None.

Holders that fill up after the refill are [another case](two-full-holders-kept-a-slot-incomplete.md).
