# One holder acknowledged writes alone

**How it showed.** Of three peers, two were out and the second of them stopped in order. Its last vote decided a refill to the survivor alone. One wipe then lost 39 of 180 acknowledged writes, on live peers. A fabric that was founded with one peer did the same after others had joined, in each slot whose move had not begun.

**Cause.** A majority of one holder is one. The planner took any list of peers that were up, and holders never looked at the roster.

**Fix.** A refill needs two holders. A sole holder refuses puts, takedowns and calls while the roster has another peer. Such slots all begin to move at once, outside the planner's window, since the incoming holder can acknowledge from then on.

**Test.** `refill-to-a-single-holder.toml`, `one-founder-and-three-joiners.toml`, and `a_sole_holder_acknowledges_nothing_while_the_roster_has_another` in the model.

**Cost.** Writes pause when a second peer joins, and when the last but one leaves. A slot's roles pause until they are copied.

**Wrong guesses.** Mending the refill alone left the growing fabric. Forbidding one holder outright can't work, since growing from one peer and shrinking to one pass through it.
