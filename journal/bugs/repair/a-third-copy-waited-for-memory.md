# A third copy waited for a peer without memory

**How it showed.** A small peer joined four large ones, and one of those failed. Twenty minutes later some slots still had two copies, though three peers had room.
A review of [the limit on copies](../roles/moved-roles-outgrew-the-memory.md) found it.

**Cause.** The peer refused to copy, and told only its log. The planner chose it again after each timeout.

**Fix.** For a minute after a refusal, the peer reports a space in which no slot fits. The planner already passes over such a peer. It now also cancels a move that waits for one, if the slot must move and a spare has room.
A peer that holds the slot already, and can't complete its copy, yields it. The planner replaces a holder that has yielded and lacks memory.

**Tests.** `a_third_copy_passes_over_a_peer_without_memory` and `a_holder_that_comes_back_without_memory_for_its_slots_is_replaced`, in the peer's wire tests.

**Cost.** No new format: the report is the disk's, and is sent only under rules 3. A peer that stays short is offered its share again each minute or so, which takes a few views.
