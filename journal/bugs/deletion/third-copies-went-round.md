# Third copies went round for ever

**Found by** the model of drawn fabrics, whose check then excused any fabric that was too full.

**Cause.** A peer that is out keeps its figure for a slot's size, while slots grow. It then seems to have room, is given a full peer's slots as a spare, fills, and hands them back. Only peers that take slots were also held to the others' word. Sizes had nothing to do with it, as was thought.

**Fix.** Peers that are out are held to that word too. A first version spared stand-ins, and seed 1661 still went round.

**Test.** `copies_come_to_rest_as_far_apart_as_there_is_room_for` has lost the excuse. Seeds 1189 and 2957 of 3,000 then failed, and none does now.

**Cost.** None.
