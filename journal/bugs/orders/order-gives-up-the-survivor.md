# Naming two dead holders gave up the survivor too

**How it showed.** Two holders died, the slot was refilled, and the survivor crashed. The operator named the two. The survivor came back with its disk and dropped the slot. Chunks got 404, and a role restarted empty. Once that was mended, the same schedule stalled: the stand-ins waited for an order that nobody had reason to give.

**Cause.** Readiness for a move, and names that were given up, had been earned under an incomplete slot's weaker rules, and the order made them count. The stall came from comparing the order with each holder's last change of state, which a pause moves.

**Fix.** The order restarts the move. No name is given up while a holder that was not named is down. The order covers the copies that were blank at the time, whoever pauses or restarts later.

**Test.** `order-overtakes-a-ready-move`, `order-follows-names-given-up`, `survivor-returns-after-the-orders` and `stand-in-restarts-after-the-orders`.

**Cost.** A restarted move compares again, but keeps the bodies that it has copied.
