"""Aimed episodes in which a peer has the last copy of a slot that no longer names it.

They go before the load, since the operator gives up disks on which the load would have left data.
"""

from functools import partial

from ..judge.views import RECOVERY_S
from ..processes import SetupError
from .stage import Aimed, Stage, between, nothing

# A move gives a holder that is down 30 s.
_PAST_CANCELLING_S = 45


def _store(on: Stage, gateway: int) -> dict[str, bytes]:
    """Returns chunks that were acknowledged. The read-back owes them, as it does any others."""
    bodies = [on.rng.randbytes(2000) for _ in range(20)]
    puts = [(on.probes.client.put(gateway, body), body) for body in bodies]
    if not (chunks := {put.target: body for put, body in puts if put.ok}):
        raise SetupError("no chunk was acknowledged")
    return chunks


def _expect_back(on: Stage, gateway: int, chunks: dict[str, bytes]) -> None:
    def reads(name: str) -> bool:
        return on.probes.client.ask(gateway, "GET", f"/v1/chunks/{name}") == (200, chunks[name])

    on.expect_within(RECOVERY_S, "the last copies were served", lambda: all(map(reads, chunks)))


def _cancelled_move(on: Stage, *, restarts: bool) -> None:
    """A founder dies in its first move. A joiner has the second copy of what it acknowledged."""
    [founder], client = on.peers, on.probes.client
    # These have one copy, and go with the founder's disk. With the cap, they hold the move open.
    for _ in range(24):
        on.ask("POST", "/v1/chunks", on.rng.randbytes(1 << 20))
    on.fabric.options = dict.fromkeys([1, 2], "--site-repair=1Mbit/s")
    for _ in range(2):
        on.fabric.join()
        on.until_up(len(on.peers), founder)
    joiners = on.others(founder)
    on.sleep(2, 2)
    chunks = _store(on, joiners[0])
    on.probes.touch(joiners, on.fabric.roles)
    if not client.look(founder, "status")["slots"]["moving"]:
        raise SetupError("the first move ended too soon")
    if restarts:
        for joiner in joiners:
            on.fabric.stop(joiner)
            on.sleep(1, 1)
            on.fabric.start(joiner)
            on.until_up(3, founder)
    on.fabric.kill(founder)
    if not restarts:
        on.sleep(_PAST_CANCELLING_S, _PAST_CANCELLING_S)
    gone = sum(not any(on.fabric.has(it, body) for it in joiners) for body in chunks.values())
    on.expect(not gone, f"no joiner has {gone} of {len(chunks)} chunks that two acknowledged")
    on.fabric.wipe(founder)
    on.fabric.start(founder)
    on.until_up(3, joiners[0])
    on.give_up_if_awaited(founder)
    on.probes.glance(on.peers, list(chunks))
    _expect_back(on, joiners[0], chunks)
    on.restart_with("", joiners)


def _woken_holders(on: Stage) -> None:
    """Two paused holders have the only copies, and wake after both were declared lost.

    No process can stop its boot clock, so they acknowledge before the pause and not after it. Their
    disks end up as those of frozen machines would. The chunks may read as absent until they return.
    """
    on.probes.is_well_within(RECOVERY_S)
    *frozen, absent = on.rng.sample(on.hot_holders(), 3)
    gateway = on.others(absent, *frozen)[0]
    on.fabric.stop(absent)
    on.sleep(2, 2)
    chunks = _store(on, gateway)
    on.cut(between(frozen, on.others(*frozen)))
    on.fabric.pause(*frozen)
    on.fabric.start(absent)
    on.until_answers(absent)
    on.until_up(len(on.peers) - 2, absent)
    for peer in frozen:
        on.insist(gateway, peer, "declare-lost")
    path = f"/v1/chunks/{next(iter(chunks))}"
    on.until("the slot went on", lambda: on.probes.client.ask(gateway, "GET", path)[0] == 404)
    on.sleep(5, 5)
    on.fabric.resume(*frozen)
    on.sleep(4, 4)
    on.cut([])
    _expect_back(on, gateway, chunks)


def _growing(*, restarts: bool) -> Aimed:
    prelude = partial(_cancelled_move, restarts=restarts)
    return Aimed(nothing, peers=3, slots=4, grace_s=600, joiners=2, prelude=prelude)


AIMED: dict[str, Aimed] = {
    "cancelled-move": _growing(restarts=False),
    "restarted-joiners": _growing(restarts=True),
    "woken-holders": Aimed(nothing, peers=7, grace_s=600, prelude=_woken_holders),
}
