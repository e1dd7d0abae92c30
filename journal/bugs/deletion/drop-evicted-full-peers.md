# A drop evicted every full peer

**How it showed.** Six full peers in three sites were all put out by the drop that emptied them. Every slot went to three of them, two in one site, and the fabric then took half as much as before.
Apart from that, writes were told that the fabric was full while a shrunken peer's slots moved to others that had room.

**Cause.** A full peer is kept only while the fabric is full, and its 15 s had passed long ago. After the drop it reported its new space at once, but its condition 5 s later. Stand-ins were picked by id.
`View::is_full` counted a moving slot both as needing room and as having taken it.

**Fix.** The 15 s begin again when the fabric ceases to be full, by a clock that every peer keeps, and a peer keeps its figure for as long as it says that it is full. Stand-ins are spread over sites. A moving slot counts once, and a write that two full holders refuse says so if others have room.

**Tests.** In `view`'s tests: `a_drop_on_a_full_fabric_gives_every_peer_time_to_free_its_share`, `stand_ins_are_in_sites_of_their_own` and `a_fabric_is_not_full_while_a_full_peers_slots_move_to_others_with_room`.

**Wrong guesses.** The first fix kept that clock in the planner. But the first peer with a sound disk becomes the proposer, so the drop itself brought a new planner, and two peers were evicted in one run of two.
Then one still was, in one run of three: measured between a segment's removal and the next survey, its disk seemed to have shrunk. A peer now waits for that survey.

**Cost.** When peers join a full fabric, the full ones are put out up to 15 s later.
